# A leader with a slow disk handed the lead over late

**Found by** a rerun of a tester's script for the slow leader, after other fixes.

**How it showed.** With syncs of 0.4 s, a session made 18 to 40 steps of 0.25 s between 10 and 25 s later, where 58 are possible. The first guess was the new commit that each member makes every second, but the code without it did the same.

**Cause.** The readings were taken at the end of the upkeep's round. On a slow leader that round is long, and one whose commit timed out gave no reading.

**Fix.** The leader's supervisor times an empty commit of its own each second, and a timeout counts as slow. The script then made 57 or 58 steps in five runs of five.

**Cost.** One more empty entry a second. **Test:** `test_a_commit_that_times_out_counts_as_a_slow_one` in `tests/ledger/test_leadership.py`. It calls the new chore directly, so only the script shows the old delay.
