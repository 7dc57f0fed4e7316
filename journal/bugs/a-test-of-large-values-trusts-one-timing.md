# A test of large values trusted one timing

**Found by** a fixer who measured the margins of tests that depend on time. It was never seen to fail by itself.

**How it showed.** The test timed a piece of work, gave the agent a quarter of that, and ran the work again. With Stoker's allowance of eight times the
limit, it would fail if the second run took 2.25 times as long as the first. On a busy machine, 130 runs of that work took 0.38 to 0.82 s of CPU time,
and one took 1.72 times as long as the one before it.

**Cause.** CPU time depends on what else the machine is doing.

**Fix.** That test now shows only that work on values is not charged to the agent, where the agent used under a tenth of its limit. The size of the allowance
has a test of its own, which reads how much the watchdog has excused when it interrupts a check that never ends. That demands all eight times, where three were enough.
The grace for filling tables is off, since it let the test of events pass with no allowance at all.

**Tests.** `tests/workflow/test_large_values.py`. Five of its tests fail if nothing is excused, and the new one fails if the allowance is seven times the limit.

**Tried.** The recently changed tests of real processes and sockets ran with a pause of 1 s about every 5 s, eight at once on five cores. Four of 1,791 failed:
three in this file, and one whose sandbox lost its lease. Such pauses came from [other tests' heap](a-test-pays-for-other-tests-garbage.md), which is now frozen.
