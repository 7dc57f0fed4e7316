# A leader with a slow disk made every step late

**Found by** a tester of the ledger.

**How it showed.** With syncs of 0.4 s on the leader alone, a step of 0.25 s took 1.5 s for as long as that lasted.

**Cause.** Its heartbeats still came in time, and nothing else moves the lead.

**Fix.** While its own commits take over 50 ms, the leader's supervisor reads every member's sync times from etcd's metrics. If most are four times faster for three readings in a row, it hands the lead to the fastest.

**Cost.** None while commits are quick. **Tests:** `tests/ledger/test_leadership.py`.
