# A rehearsal passed where a cluster differed

**Who found it.** A tester who used Stoker as a newcomer.

**How it showed.** Tests passed with `date.today()` in a prompt, a global shared with a tool, a swallowed or blocked timeout, and a database left open by the import. A tool that raised `CancelledError` hung the test.

**Cause.** A rehearsal has one process, and a clock that stands still while code runs.

**Fix.** Its replays see a date 400 days later. It refuses an agent that changes a global which a tool names, and a plain class beside an open SQLite file or socket. Timeouts count the time for which an async tool blocks. Refusing every change of a global would have broken the lists in which tests watch their agents.

**Cost.** Tests of such apps now fail. Only `stoker dev` finds every import that a fork cannot copy.

**Test.** `tests/testing/test_like_a_cluster.py`.
