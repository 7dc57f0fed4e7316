# A dumped history parked its session after a fallback

**Who found it.** A tester of the frameworks.

**How it showed.** The emitted text differed on replay.

**Cause.** `failed_attempts` holds times.

**Fix.** `dump_messages` leaves that field out.

**Cost.** A dumped history does not list failed attempts. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_a_history_with_a_fallback_can_be_emitted_and_read`.
