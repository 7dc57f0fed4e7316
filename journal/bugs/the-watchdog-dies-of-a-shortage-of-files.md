# The watchdog's thread ended when its process had no files left

**Who found it.** A code review, during a search for tests that fail now and then.

**How it showed.** Only in a test so far. A step slept while its process could open no file. From then on, no agent that blocked by sleeping was interrupted in that process, so the host's harsher guard, which kills the whole worker, was all that was left.

**Cause.** The thread that looks for sleep reads the process's state from `/proc`. The `OSError` ended the thread, and nothing starts it again. The collector's reading of memory already allows for the same shortage.

**Fix.** A look that fails is skipped. Sleep during the shortage itself is not counted.

**The same mistake elsewhere.** The first fix missed the host's own look at a busy worker, which allowed only for a process that had gone. A tester lowered a host's limit on files for 2 s while a step ran, and the host exited. That look is now skipped too (`test_a_look_at_a_busy_worker_outlasts_a_shortage_of_files`).

**Test.** `test_a_sleeping_agent_is_still_caught_after_a_shortage_of_files`.

**Still open.** A later tester found the mistake twice more: `Room._free_now` ends a sandbox node, and `Folder.override` ends a ledger's supervisor. The limit was lowered from outside, and others may lie behind these two. No fix was tried. The tests are in `tests/known/test_shortages.py`.
