# A freed reply was told as a conflict

**Who found it.** A tester of the clients.

**How it showed.** The retry of a full gateway session's oldest key got a 409 about dropped events, where a 410 `reply_freed` is documented.

**Cause.** The retry's own order made the session drop that reply, and the relay went by a count of dropped events that it had read before.

**Fix.** It reads the reply, and asks for the count only if that is refused.

**Cost.** Two more reads for a key whose reply was freed long ago.

**Test.** `test_a_reply_that_is_freed_while_its_retry_is_under_way_is_told_as_freed`.
