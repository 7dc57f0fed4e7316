# Old sessions parked over the order of a union

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** Two agents asked for one union, written in two orders. Sessions that began on 0.3.0 parked after a plain restart.

**Cause.** Their codecs were cached by equality, so the schema was that of whichever agent a worker ran first.

**Fix.** They are cached by spelling too, as newer codecs are. That alone parked a session at every replay if it had already sent the other order. So when a model call of rules 1 or 2 does not match its entry, the replay tries the other orders of the request's unions, and reads the reply in the order that matches. Sorting the members could not help, since the digests are already stored.

**Cost.** Up to 720 orders are tried for such a call, and beyond that it still parks. Only a union at the top of `returns` is read in the order that was sent.

**Test.** `tests/workflow/test_exact_conversions.py`.
