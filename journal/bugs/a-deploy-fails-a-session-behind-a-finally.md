# A deploy failed a working session behind a `finally`

**Who found it.** A tester of upgrades. The first fix covered only sessions whose row said that they waited.

**How it showed.** New code raised in a replay, and a `finally` made a call. The replay passed, the call ran, and the session then failed for good.

**Cause.** At the end of the journal such an agent looks like any other that has a call in flight.

**Fix.** A step that makes a call while it handles an exception records that exception's type among its decisions. Under other code, an open call with no such record parks the session. Parking for every exception that is being handled was rejected unbuilt, since each deploy would park the sessions that are in a retry.

**Cost.** One small record for each step that makes a call in an `except` or a failing `finally`. A sound edit that moves a call into an `except` parks the sessions that have that call in flight, until they are resumed. Sessions of earlier rules have no records, and a clean-up that first sleeps or waits for another task is not seen.

**Test.** `test_a_working_session_parks_only_for_an_exception_that_is_new` in `tests/host/test_changed_code.py`.
