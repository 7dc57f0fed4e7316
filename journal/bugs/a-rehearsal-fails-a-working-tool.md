# A rehearsal failed tools that work on a cluster

**Found by** a tester who rehearsed real tools.

**How it showed.** `asyncio.run` in a `def` tool raised, and a tool that polled a `Popen` of one second timed out after 30 virtual seconds.

**Cause.** Plain tools ran inside the rehearsal's loop, and its clock knew only of processes that asyncio had started.

**Fix.** A plain tool or method finds no loop running. Time is real while a tool runs and a child process that is newer than the rehearsal lives.

**Test.** `testing/test_real_tools.py`. **Cost.** A look for child processes before each jump of the clock while a tool runs.
