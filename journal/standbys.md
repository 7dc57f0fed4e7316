# Standbys

## The problem

A takeover replayed every working session from its first line. That costs about 80 µs an entry and 13 ms a MB, and 2.5 to 5 ms an entry in a framework. One host of eight has about 1,000 working sessions at peak, so an heir gets 140. At 2 MB each, their agents waited 3.5 s. A drain of 40 sessions in the Agents SDK stopped them for 55 s. [Replaying before a handover](replaying-early.md) helped drains only, and left 0.4 to 1.5 s, because the core still took one event for each entry.

## The limit

| Part of a takeover | Least time | Counted as |
|---|---|---|
| Noticing a killed host | 0.01 s | A reset, a refused dial, and one heartbeat |
| Noticing a silent one | 0.6 s | It must outlast a stutter, for which we take 0.6 s |
| Claiming, and reading the log's end | 0.03 s | Five round trips to the ledger |
| Going on, with no replay | 0.1 s for all of 140 sessions, and a third of that for those with a result | 700 open steps at 0.15 ms |
| Going on, cold | 10 CPU-seconds for the same 140 | 86,800 entries and 280 MB |

Results reach one heir at 100 a second. Each makes a cold heir load a session, at 70 ms, so the queue grows seven times as fast as it shrinks until most sessions are in. No order of replays changes that. So the limit is about 0.1 s after a kill and 0.7 s after a silence, and only a design with no replay can come near it.

## The design

**A copy is a replay whose journal has yet to end.** `host/core/copies.py` holds it, `host/standby/feeder.py` is the owner's side, and `follower.py` the standby's.

1. The owner names a standby for each shard that has worked for a second. It chooses by work and weight, and the standby lists the shard in its heartbeat. So a lost host's work is spread evenly, and no longer goes to whoever lacks most shards, which was often a host that had just been starved.
2. For each session that is dear to replay, the owner sends the history once, and then the committed records every 100 ms, on a stream that is numbered and acknowledged.
3. The standby applies them to a `History`, and feeds real `AgentState`s that never leave their replay.
4. A takeover reads the ledger as before. If the copy joins up with the log, it gets the log's last records, and its history is used.
5. The session then wakes by the usual path. Only where `Agents.add` would start an agent, it takes the copy's, if that has had exactly the same inputs. So trials of new code, parks, cancellations and restarts need no second set of rules, and any doubt costs a replay and nothing else.

A drain, a balance and a return use the same copies. The owner makes the heir the standby, has it copy every working session, and then lets go.

### Choices within it

| Question | Chosen | Why not the other |
|---|---|---|
| Who feeds a standby? | The owner | If each host polled the log, every frame would be read once for each host, from the members that limit a cell. The first copy would also read about 21 blobs again. The owner pays about 15 ms to pack 2 MB |
| Where does the copy live? | In the core | Early runs lived in the executor, which gave the core all their reports again at the takeover: 2.6 s of the heir's loop for 140 sessions |
| A copy promoted by its own rules, as in the first prototype? | No | That discarded a copy at any unusual record, which included each restart, cancellation and lent object, and did not judge new code |
| Which sessions? | Those that have worked for 1 s, and would take over 2 ms to replay. In a handover, all | Going on from a copy costs about 1.5 ms. A copy of a brief turn would double the cost of a waking for nothing |
| May a copy run a step before its owner? | No. Each update says which steps the owner has yet to run, or whose decision has yet to commit | The copy would decide such a step by itself, and differently. It would also meet each step that blocks or crashes its worker |

### Noticing a loss

A standby hears from the owner every 100 ms, so it knows within that when a silence began. Heartbeats through the ledger leave 0.4 s of doubt. It gives the owner up after 0.75 s with no word, if the ledger also shows no heartbeat for 0.35 s. A host that has been overloaded keeps its longer allowance. An owner that was writing a moment ago, and whose port now refuses, is given up at once. A closed connection is now dialled again at once for that purpose.

A client used to wait 1.5 s. After 1 s it now asks another host about one of its waiting sessions, and leaves when that answers. The question waits at the other host until the shard has moved, so a slow owner is not left. Putting the lost hosts in `/ready` would have been quicker, but that page is open to all and says nothing of the fleet.

## What it gained

Each figure is one run, and an agent's longest wait in seconds. One heir of two cores gets up to 140 sessions of 2 MB, each with five children, which is its share at peak. No step ran twice, and every answer was right.

| | Cold, in an earlier study | Standbys, on a quiet machine | On a busy one | Target |
|---|---|---|---|---|
| Killed | 3.46 | **0.57** | 0.43, **0.59** | 0.5 |
| Silent | 3.18 | 0.94, with 113 sessions | **1.27** | 1 |
| Drained | 0.21 | 0.15, in 3.6 s | 0.28 | 0.3 |
| The shards return | 0.5 | 0.19, 0.12, **0.32** | 0.28 to **1.6**, before copies were built between rounds | 0.3 |
| 40 sessions in the Agents SDK are drained | 55 | 0.09, in 2.2 s | | 0.3 |

In the quiet kill, the loss was noticed at 0.06 s and the heads taken at 0.07. The log was read at 0.17, decoded and its rows read at 0.32, and sorted at 0.37. All sessions had woken at 0.50, and all agents at 0.57. So over half goes on a log whose records the standby mostly has already. A host that was lost 9 s after its shards had returned had copies of only 64 sessions, and cost 3.4 s.

**The cost.** The standby held as much memory as the owner: 698 MB and 311 in workers, beside 665 and 256. It used 0.10 cores, idling included, beside the owner's 0.19. For the SDK's sessions the two hosts' CPU was about equal.

**The cold design lost.** Spreading by work is kept for both designs, and replaying first only the agents with a result was there already. Not loading a waiting planner's chat needs each child's start in the journal, so I measured its best case instead: planners with no chat at all, and no copies. A kill then cost 2.9 s, on two busy cores for the whole cluster, of which 2.3 s was the heir's own loop. The children's entries alone are too many. So it was not built, and there is no patch.

### Under `production-mixed`, the targets are missed

`benchmarks/lost_hosts.py --sessions 240 --hosts 3`, seed 7401, one run on 11 cores, at 265 steps a second. The first three rows had the log in frames.

| Fault | Longest wait | p99 of all hosts' steps | Short steps |
|---|---|---|---|
| Killed | **4.0**, as the host came back, and 1.9 at the kill. A gateway's call began again, and lost 31 s | 0.57 | 1.8 |
| Silent | **3.4**. That host was paused for 3 s | 0.87 | 2.4 |
| Drained | **2.1** before a model call, and 0.24 after a step | 0.14 | 1.6 |
| A deploy of every node, a third of the sandboxes at a time | **29**, before a method. 378 steps ran twice | 23 | 3.5 |

No word was wrong. Four sessions of the kind with a real workspace parked, and count as wrong answers, because that machine had no bubblewrap. A run with no fault on the same seed had four too. I did not trace these waits. In the first run, takeovers used 288 copies and wasted 5, yet replayed 28,617 entries. In the deploy they wasted 41 and replayed 106,487. The hosts were at about a core each with their workers, so the limits on load may have refused copies. Gateway clients have no session, and wait for their own retry.

## What is left

1. Trace the waits under `production-mixed`, by kind of session. Count the sessions that a takeover finds with no copy, and why. Check that each step that ran twice in the deploy had over 20 s left.
2. A session's methods wait for its longest call when its sandbox stops. That needs a binding for each object.
3. Keep the old owner's sessions as the copies after a handover. Today they are dropped and built again, so a deploy replays each session about four times, and a loss just afterwards is cold.
4. Go on from a copy after reading only the log's end, and read the rest later. That should save 0.25 s of 0.57.
5. A takeover loads every working session, whatever the host's budget says.
6. The audit has no sabotage of copies on real processes. The simulator's trials have one, and `tests/host/test_copies.py` has five.
