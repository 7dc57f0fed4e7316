# A cancelled session whose clean-up blocked never ended

**Found by** a code review, and shown by a tester of sessions.

**How it showed.** The cancellation was acknowledged, the agent's `finally` computed without end, and the session stayed parked.

**Cause.** Parking ended a cancelled session only if its agents had yet to hear of the cancellation.

**Fix.** It also ends if one of its agents blocks or keeps killing its worker, or parks at any time other than in a replay.

A session whose clean-up has begun and then fails to replay still parks. That is what a bad deploy does to every session at once, and
ending those would drop clean-up that a rollback and a resume can finish. A second `cancel` ends one.

**Test.** `test_a_cancelled_session_whose_clean_up_blocks_ends` in `tests/host/test_resuming.py`.

**Cost.** Clean-up that blocks cannot be fixed and resumed.
