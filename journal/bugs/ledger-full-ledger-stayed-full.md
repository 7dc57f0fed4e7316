# A ledger that filled after a follower had restarted stayed full

**Found by** a tester of the ledger.

**How it showed.** Nothing committed, not even a deletion, though live data was well under the quota.

**Cause.** A member restarted on a large file gets a higher limit, and saw no need to defragment. The leader held every file against its own lower limit before it lifted the alarm.

**Fix.** An alarm names the member that raised it, and that member lifts it once it is under its own limit. The leader lifts only those of members that are away, or under the quota itself.

**Cost.** None. **Test:** `test_a_follower_with_a_higher_limit_does_not_keep_the_ledger_full`.
