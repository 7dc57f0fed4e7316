# A call imported old code after its own program had rewritten it

**Found by** a tester of sandboxes.

**How it showed.** A tool ran a generator through `run_in_executor` or `pty.spawn`, and imported its output. It got 0 while the file said 333.

**Cause.** The time of a call's first program was set through a context variable, which a pool's threads do not have. A fork with an `exec` was not counted as a start.

**Fix.** A start counts for every call that the worker is running, whichever thread makes it, and so do a tool's forks.

**Test.** `test_nor_if_a_thread_or_a_fork_has_started_the_program`.

**Cost.** In a shared worker, another call's program also counts. That matters only if a release that changes no loaded module is copied in during the call.
