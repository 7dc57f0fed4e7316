# An exception after `restart` was dropped

**Found by** a tester of sessions.

**How it showed.** An agent called `stoker.restart`, and its `finally` raised, or awaited a final save that failed. It restarted all the
same, and the session ended as done.

**Cause.** `restart` sets the run's outcome and raises `CancelledError`. The run recorded an exception only if it had no outcome yet.

**Fix.** Any exception other than a cancellation replaces the restart. Under rules 3 the agent fails there and then. Under rules 1 and 2 a
failure would cancel calls whose results may be in the journal, so those still run to their end, and only the run's last word changes.

**Test.** `test_an_exception_after_a_restart_fails_the_agent` in `tests/workflow/test_wind_down.py`, for all three rules.

**Cost.** None.
