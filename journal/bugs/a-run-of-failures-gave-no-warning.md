# A run of failures gave no warning while it happened

**How it showed.** After 200 successes, 20 sessions failed in a row. The page said nothing until the successes had left its half minute, and the warning then lasted 12 s.

**Cause.** [The warning](the-first-look-misses-recent-failures.md) judged the last half minute, and all kept sessions. In both, 20 of 220 is under a tenth.

**Fix.** It first judges the last 50 sessions that finished or failed, whatever their age. Each host reports its own last 50 with their times, and the viewer merges them. The sixth failure in a row warns. With a window of 20, an app of which 5% always fail would warn 8% of the time, and with 50 it is 4% (calculated).

A list in each host's memory would be cheaper, but a deploy, which is the likeliest cause of failures, would empty it. So the hosts read their sessions' rows, which they already walk for the counts.

**Test.** `tests/observe/test_failures.py`.
