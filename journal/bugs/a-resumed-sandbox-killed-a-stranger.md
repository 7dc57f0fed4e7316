# A resumed sandbox killed another cluster's node

**How it showed.** In one full run of the suite, a node of `test_disks_fill_up_and_are_freed` died of SIGKILL with an empty log. The machine had not run out of memory, and the test kills nothing.

**Wrong guesses.** The test's own fault ended in the same second, but that sends no signal. No other test that was running then kills by an old id.

**Cause.** A `chaos` run shared the machine. One of its sandboxes had been paused for 30 s, and noticed its lapsed lease within the 230 ms in which the node died. A paused node's stateful workers are killed by the kernel, and their reapers wake to collect them, which frees their ids. The test's node started during that pause. When the sandbox resumed, it dismissed its workers before it read of their deaths, and `kill_tree` went by the number. The victim's id was not recorded, but those of its neighbours in time put it in the same range as that sandbox's workers.

**Fix.** The node notes a worker's start time when it learns its id, for about 20 µs. It checks that before it kills the worker, interrupts it or lists its programs. The old test is unchanged.

**Test.** `tests/sandbox/test_reused_ids.py` gives a dead worker's id to a stranger, in a namespace of its own. All three actions reached the stranger before.

**The same at a worker's start.** A node that was paused between a worker's fork and the reading of its id noted whoever had the id by then. The fixer of the eased tests reproduced that, with the action `start` of the same test: the stranger was killed in three runs of three. The worker now sends its start time with its id. The node arms its kill switch, compares the two times, and disarms it if they differ. Comparing first would leave a gap before the arming. It costs two reads of `/proc`, of 8 µs each, for each worker.

The lease's watchdog had [the same mistake](the-watchdog-aimed-at-a-stranger.md).
