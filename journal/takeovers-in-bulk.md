# Taking hundreds of shards over

**The problem.** Each shard had its own transaction, reads, `Sync` and queue of sessions. With 4,096 shards an heir gets hundreds, and an order within each of them is no order at all.

Now heads are taken 99 to a transaction, neighbouring shards are read as one range, one `Sync` asks about all of them, and the host replays from one queue. All figures are from a shared 32-core VM whose load was 30 to 58, and the same run varied by a factor of two with that load.

**Batches go side by side.** The first version sent them one after another, to spare the ledger. In `benchmarks/fault_pauses.py` with three hosts, a kill then paused sessions for 2.3 s. Side by side it was 1.5 and 1.7 s, against 1.8 and 1.4 s with 12 shards. Beats have a task of their own, so that no reading or taking can delay them.

These are the longest waits in seconds, from `benchmarks/takeover.py --scale 0.1 --settle-s 3`:

| a host is killed | seed | a working agent | a message to an idle session |
|---|---|---|---|
| 0.4.0, 12 shards | 1, 3, 4 | 4.5, 6.4, 7.2 | 1.2, 1.5, 1.5 |
| the oldest result or request first, 12 shards | 2 | 4.7 | 2.5 |
| the same, 4,096 shards | 1, 2, 3, 4 | 1.8, 1.9, 4.0, 3.3 | 2.4, 2.8, 4.9, 4.4 |
| **requests first, then the oldest result,** 4,096 shards | 1, 2, 3, 4 | 3.5, 2.6, 3.0, 2.9 | 1.9, 2.0, 1.9, 1.8 |

Replay and storage changed between the releases too, so the gain over 0.4.0 is not that of the order alone. That was not measured by itself.

A result carries its age, but a request's is lost while other hosts retry it. In one queue by age, requests therefore waited behind results that were younger than they were. I suspected that putting requests first would undo the order, since clients repeat their interrupted polls. Seeds 1 and 2 seemed to show it, and seeds 3 and 4 did not, so it was probably the machine. Requests go first. Messages to idle sessions still wait about 0.4 s longer than in 0.4.0, and the survivors' own steps are slower meanwhile (p99 0.2 s, against 0.1 to 0.2), for half as long.

**Drains and balance are paced by sessions.** One working shard a second would have taken twenty minutes to fill a third host. A round now has about 16 working sessions for each heir. In a drain the longest wait was 1.5 s, against 6.1 s in 0.4.0, and 2.7 and 3.1 s in two earlier runs, before heads were read in one round trip. Sixteen was not tuned. Shards that fall quiet later wait for a round, since each move restarts the calm that a round needs.

A handover is still about nine round trips to the ledger: the release, a beat, the block's heads, the heads again, the take, the shard's pages and a last check. A giver that named its heir in the head would save five of them.

**A session that cannot be fetched** steps out of the queue, and requests for it get a 503. Its shard is not compacted or listed meanwhile, and balance waits.

The benchmark's report has `faults[].agent_wait_s`. The older `overhead_ms` of a fault left out the steps that were under way when it began, which are the ones that wait.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

A new owner moves the heads, 99 to a transaction. Then it reads the shards' rows and logs, and meanwhile asks each node in one message which of their steps it holds.
From there on it serves idle and new sessions. The others, of all its shards, are replayed from one queue, and each agent goes on as soon as it has replayed:

1. those that a request waits for. A long poll that names its generation counts only once its time is up;
2. those for which a controller has a result, the oldest result first;
3. those of which no controller holds a step;
4. those whose steps are all running.

Among equals the smallest goes first. Until a session has replayed, the host keeps what controllers say of its steps, and drops none.
Until a shard's last session has, the shard is left out of listings and counts.

When only results wait for a session, the host replays their agents and those agents' callers, and any agent of which no controller holds a step. The rest are *dormant*. The session goes back in the queue for them, and its next result or request brings it forward again. A session with a borrowed object or an open question is replayed whole.

A host fetches the next 64 sessions ahead of the replay, and passes over any that it cannot fetch yet. Up to 16 MB of sessions replay at once, in up to four workers, or a quarter of that while nothing waits for them. In each turn of the event loop the takeover gets as much time as the host's other work, up to 15 ms.
