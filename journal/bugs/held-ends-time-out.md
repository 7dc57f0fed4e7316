# A child that had ended in time was timed out while its result waited for space

**Found by** a tester of the first attempt in `agents-results-ignore-the-pause.md`, on real processes and with no fault. No release had it.

**How it showed.** A child returned 5 KB after 40 s, under a `wait_for` of 55 s. Its tenant was paused until 65 s, and the parent got `TimeoutError`.

**Cause.** The result waited for the pause to end, and was dropped when the caller cancelled the child.

**Fix.** Ends no longer wait.

**Test.** `tests/host/test_ends_in_a_pause.py::test_a_child_that_ends_in_time_during_a_pause_does_not_time_out`.

**Cost.** Large results can again take a tenant past its share.
