# Replaying before a handover

**[Standbys](standbys.md) have replaced this design.** It is in commit `fa3fec0d`, behind `replay_early`.

## The problem

A drain handed a shard over just as a crash does: the owner let go, and only then did the heir replay its sessions. A replay costs about 80 µs an entry and 13 ms a MB, and far more where the agent is a framework's. So an ordinary deploy paused long sessions for seconds, though their owner could have gone on running them.

## The design

1. The owner **offers** a working shard to the host that lacks most, in its heartbeat, and keeps running it.
2. The heir reads the shard from the ledger with no claim on it, and replays each working session as `stoker status` does, so nothing is acted on. It leaves the runs in their workers, and lists the shard as **prepared** in its own heartbeat.
3. The owner gives the shard up, at the latest after 60 s. Other hosts leave a prepared shard to its heir.
4. The takeover is the usual one, with the same fencing, and reads everything again. Only the executor knows of the early runs. When the core starts an agent, the executor goes on from the early run if that has had exactly the inputs that the real one would. It hands the core the run's recorded reports, and the worker replays only the entries since.

An early run is dropped if its journal is not a beginning of the real one, or its start, version or stored decisions differ, or it made a decision of its own, which the owner may have made otherwise. That agent is then replayed as before. New code is still judged, at the real journal's end. The counters are `early_replays`, `early_replays_used` and `early_replays_wasted`.

A host that is slow, or cannot serve, hands over at once, since its sessions gain nothing by staying.

| Option | Why not, or not yet |
|---|---|
| The owner streams each commit to a standby, which keeps a live copy of the session in its core | It also covers a crash, and skips the second reading. But it needs a new stream between hosts, and a core that holds sessions it does not own. An error there acts on a stale session. Here, the core and the stored formats are unchanged |
| Send the heir a snapshot of the running agent | Coroutines cannot be copied |
| Smaller rounds | One shard is the least, and one framework session can take seconds alone |

## What it gained

One of two hosts was drained, on real processes. The heir and its workers had one core, on a machine that others were using. A wait is the time from the end of an agent's step to the start of its next. Each figure is from one run.

| Sessions | Longest wait, s: off | On | The drain, s: off | On | CPU of the heir's workers, s: off | On |
|---|---|---|---|---|---|---|
| 6 in the OpenAI Agents SDK, 150 rounds each | 12.6 | 1.5 | 1.0 | 18.8 | 12.7 | 17.1 |
| 16 of 2 MB, each with five children | 1.5 | 0.40 | 2.8 | 2.7 | 1.1 | 1.1 |

Every early run was used, no step ran twice, and every answer was right. The target of 0.3 s is missed. The framework's agents kept working during their early replays, so the heir had more to replay. I did not trace the waits that remain. Forty seeds of the simulated fault trials passed with it on, with 226 early runs.

## Why it was replaced

An early run was not fed while it waited. The takeover read and decoded each history again, and the core took one event for each entry. A lost host gained nothing, and the simulator could not cover the reuse of runs.
