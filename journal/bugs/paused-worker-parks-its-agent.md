# A worker that woke from a pause of about 10 s parked a healthy agent

**Found by** the audit, in `lost_workers`.

**How it showed.** Agents that compute for 0.3 s at most were parked for "one long call that ignores signals", after their host's workers had been stopped and continued.

**Cause.** A worker that shows no progress for 10 s is killed, and its step is blamed unless the process is stopped *at that moment*. The time for which it had been stopped counted toward the 10 s. So one that was continued just before the limit was found running, and blamed.

**Fix.** The count starts again when a stopped worker runs.

**Test.** `test_a_worker_that_wakes_just_before_it_would_be_killed_is_not_taken_for_stuck` in `tests/execution/test_workers.py`.
