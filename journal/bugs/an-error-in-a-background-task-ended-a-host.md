# An error in a background task ended a host

**Who found it.** The developer who wrote the first guards, as a gap in them. No user's input is known to reach it.

**How it showed.** An exception planted in a commit, a compaction, an expiry, the check of a deploy, a move or the count of space ended the host. One that stored data causes would end each next owner too.

**Cause.** All of these ran in the host's one task group.

**Fix.** An error in a shard's commit or upkeep makes the host forget that shard, as if another had taken it. The head still names the host, which already treats that as a takeover whose answer was lost, and so takes the shard again from the ledger. Tasks that work from the ledger alone start again after two seconds.

**What lost.** Giving the shard up would commit what waits in memory, which the error may have left half made. Only repeating a compaction would trust the rows in memory.

**Cost.** The shard's sessions are replayed after each such error. If a compaction always raises, that is about once a minute, and the shard's log grows. If building one commit always raises, that shard's other sessions get little done.

**What is left.** An error in applying a committed record, in heartbeats or in the ownership of shards still ends the host. Requests that waited for that commit have been woken by then, and could read a half-applied history.

**Test.** `test_an_error_in_the_background_ends_no_host_and_loses_nothing` and `test_a_compaction_that_always_raises_stops_no_session`.
