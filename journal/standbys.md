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

## Under `production-mixed`

The first run, of 240 sessions on three hosts, had longest waits of 4.0, 3.4 and 2.1 s for a kill, a pause and a drain. I split the waits by kind of session, and laid them beside each takeover's phases. The runs below are `benchmarks/lost_hosts.py` with 480 sessions on four hosts, on a quiet machine of 32 cores. Each was made once.

| What the trace showed | Cause | Change |
|---|---|---|
| The longest waits were all the gateway's | Its clients have no session. The benchmark's picks a random host each second, even a dead or draining one | None. They are now reported apart |
| **Only 32 of 114 sessions had copies at the kill,** and 52 of 119 at the pause | Copies were built one at a time, with an equal rest. And a standby took none above 60% load, which is a host's usual load at peak | Three at once, with no rest. I also lifted the limit on load, and [took that back](#copies-on-saturated-hosts) |
| Waits of 2 to 3 s, long after the fault | A host that asked for fewer shards gave them away with no copies | It waits up to 4 s for them |
| 0.49 s in a drain | A round's 48 sessions all went to the one heir that was ready | Eight for each heir |
| The odd replay in a drain | A copy was dropped if one of its last records was in a blob | That blob is read |
| On 60 busy hosts, a drain moved one shard a second, and gave up the rest at its deadline | I infer that each history took a dozen turns of a slow loop, and went to whoever lacked most shards | Packing gets an equal share of each turn, and a drained shard goes to its standby |

I had guessed that the waits were the takeover's own. Mostly there had been no copy to take over.

These are the longest waits of sessions' agents in seconds, and in brackets how many waits were over 0.3 and over 1 s. The changes were measured together. The cold design is `experiments/cold_takeover.patch`.

| | Before, seed 7421 | After, seed 7422 | Cold and spread, seed 7422 | Target |
|---|---|---|---|---|
| Killed | 2.8 (166, 79) | **1.1** (62, 1) | 1.8 (168, 60) | 0.5 |
| Paused | 4.1 | **2.3** (110, 56) | 2.3 (125, 77) | 1 |
| Drained | 0.50 (15, 0) | **0.49** (3, 0) | | 0.3 |
| Copies at the kill | 32 of 114 | 121 of 122 | | |

Every answer was right. Once a host is calm, all its working sessions now have copies.

### What stands in the way

| Phase, for 40 sessions to each heir | Killed, s | Paused, s | Why |
|---|---|---|---|
| The loss is noticed | 0.25 | 0.8 | Linux frees a process's memory before it closes its sockets. A bare process of 1 GB took 0.13 s, and one of 2 GB 0.26. A silence must outlast a stutter |
| The heads are taken | 0.04 to 0.17 | 0.05 | Two round trips |
| The logs are read and sorted | 0.12 to 0.19 | 0.32 to 0.39 | 1,000 to 1,900 keys, on a loop that is 60 to 75% busy |
| The sessions go on, and their results commit | 0.2 | 0.25 | |

- **The pause's 2.3 s** are seven sessions that had moved to that host seconds before, and had no copies yet. The others waited at most 1.4 s.
- **The drain's 0.49 s** were a first round that came together with 900 idle shards. Those now go in a round before it, which I have not measured.
- **Reading only the log's end** would save 0.1 to 0.3 s. But a shard's compaction, bills and other sessions all start from the whole log, so it would have to open in two stages. That alone reaches neither target.
- **Hosts hand too much on during a deploy.** With one of four away, one host gave nearly all its sessions to another, which then gave them back. I found two causes. Building copies counted as lag. And a new host's gauge showed no load for as long as shards kept moving, so the others seemed overfull beside it. Both are fixed.

### Copies on saturated hosts

The run above had the limit on load count only while the standby's loop lagged by 20 ms. That was wrong. The whole `production` then ran on 45 hosts with no fault, and they were 85 to 98% busy, where 48 had been 72%. The text's lag at p99 went from 173 ms to between 0.3 and 1.8 s. In a minute one host sent 1,665 copies and built 151, and replayed twice the steps that it ran. Lag comes and goes within seconds, so I infer that standbys took copies, dropped them, and were sent them again.

Load is slower to change. Now no host sends or takes a standing copy above 60% load, or changes a standby. **So hosts that are busier than that lose a host at the cold design's cost,** and the figures above flatter them: only the kill came while the hosts were under 60%. A handover still gets its copies.

### A silent tenth

`lost_hosts.py --sessions 100 --hosts 4 --faults tenth --seed 7441` ran once on six cores, at `0b62a5cd`. Each share is rounded up, so a quarter of the hosts went silent for 30 s. Every answer was right, and short steps were 2.3.

| | Longest wait, s | Target |
|---|---|---|
| Before a method whose holder was lost, with 1 s of restoring | **7.9** | 7 |
| A model call of a plain agent, answered as the fault ended | **18** | 4 |

I did not trace the second. That call may have begun again elsewhere and been overtaken by its old server, as in [the cuts](cuts-again.md#when-lost-steps-start-again).

## What is left

1. Keep the old owner's sessions as the copies after a handover. Today they are dropped and built again, so a deploy replays each session about three times, and a loss just afterwards is cold.
2. Go on from a copy after reading only the log's end.
3. The audit has no sabotage of copies on real processes. The simulator's trials have one, and `tests/host/test_copies.py` has five.
