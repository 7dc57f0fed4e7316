# The lease's watchdog aimed at a stranger

**Who found it.** The fixer of [reused ids](a-resumed-sandbox-killed-a-stranger.md), by reading.

**How it showed.** Only in a test that hands a dead worker's id to another process. The watchdog kept that process among those that it kills when the lease ends.

**Cause.** It knows a group by number at two moments: when it reads a worker's request, and every 20 s when it replaces the group's alarm. The worker may have died before either.

**Fix.** After arming a kill switch, it checks that the asker is still waiting, and disarms the switch if not. Before it replaces an alarm, it compares the start time of the process that has the id with the one that it noted.

**Cost.** One read of `/proc` for each group, when it is taken and every 20 s.

**Test.** The actions `request` and `renewal` in `tests/sandbox/test_reused_ids.py`.
