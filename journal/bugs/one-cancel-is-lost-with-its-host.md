# A cancelled session that lost its host, and failed to replay, needed a second cancel

**Found by** a tester of the core. It was the cost of `bad-deploy-drops-a-clean-up.md`.

**How it showed.** A cancel was acknowledged during a replay of over a second, and the host was lost. The next host's replay strayed, and the session parked. With no loss of the host it would have ended as cancelled.

**Cause.** Only the first host's memory knew that no clean-up had begun. A call that has started leaves no record, so the next host had to assume that one had.

**Fix.** A cancel that comes during a replay is followed by a record, `Unheeded`. No step starts while that stands. The host lifts it when the replay ends or a call has to wait, and the step starts once that has committed. So the ledger never says "no clean-up has begun" of one that has.

**What was rejected.** Holding the request until the replay has ended, as for a message, stores nothing new. But a wide fan-out counts as replaying until its last child has been launched, and could not be cancelled for that long. Lifting the mark without holding the step would bring the earlier bug back for the length of a commit.

**Tests.** `test_one_cancel_is_enough_if_a_slow_replay_then_parks` and `test_a_clean_up_that_follows_a_slow_replay_outlasts_a_bad_deploy` in `tests/host/test_bad_moments.py`.

**Cost.** Format 3 has one more kind of record, and a history one more field. After such a cancel the first step of the clean-up waits for one more commit.
