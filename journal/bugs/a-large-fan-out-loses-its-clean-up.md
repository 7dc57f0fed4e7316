# Cancelling a large fan-out dropped its clean-up

**Found by** a tester of the change that [tied work to a clean-up](clean-up-guesses-what-it-waits-for.md), which caused it.

**How it showed.** A crawler with 3,000 tasks was cancelled, and its `finally` made no call.

**Cause.** The search for tasks that share a signal began afresh after each one that it found, so it walked the shared data once for each
task. That passed the limit on a step's time, and the agent was blamed for blocking.

**Fix.** One search records who refers to what, and is then followed backwards from the signals. The sweep's time also counts as Stoker's own,
like its work on values, and not as the agent's.

**Test.** `test_thousands_of_tied_tasks_that_share_much_data_do_not_block_their_agent` in `tests/workflow/test_ties.py`.

**Cost.** The search holds a list for each object that it meets. On a busy machine, such a session of 3,000 tasks ends 1 to 3 s after its cancel.
