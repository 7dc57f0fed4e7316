# The runtime's figures before 0.6.0

These sections stood in [the benchmarks' page](../docs/benchmarks.md) until it was rewritten with [the figures of 0.6.0](figures-of-0.6.0.md). A figure is from commit `f01a4e4f`, unless its section names another. The machine is an otherwise idle VM with 32 AMD EPYC cores, unless it names another.

## The production path

`production` is `peak` as users run it. A viewer follows every working session, each call offers twelve tools, sessions are old enough to need waking, and there are TLS and tenants' tokens. These are three runs of a tenth of it on commit `7b8a02fb`, while its load still rose, at 52,000 watched tokens and 400 steps a second. Other tenants took CPU from the third. No answer or shown word was wrong.

```sh
stoker bench production --scale 0.1 --seed 5713 --set run.warmup_s=130 --set run.measure_s=40 --set run.drain_s=0 --set 'load.bursts=[]' \
    --set cluster.hosts=10 --set cluster.model_nodes=8 --set cluster.standins=4 --set cluster.generators=6
```

| | Three runs |
|---|---|
| Cores of Stoker and its ledger | 7.7, 7.2, 9.0 |
| A token's lag at p99, ms | 82, 79, 135 |
| A turn's first token at p50, s | 0.24, 0.18, 0.23 |
| A step's overhead at p99, ms | 58, 50, 105 |
| Short steps at p99 | 2.3, 2.6, 2.6 |

The largest valid size on one machine was 8,800 sessions, in one run of commit `919625c7`. It took 12.8 cores, which is 3.2 times what `peak` took at that size, and its stand-ins and viewers took 8.3 more. These runs are too short to give the p99 of turn slowdown. [The journal](where-the-time-goes.md) shows where the time goes.

### Few hosts, or many

Each more host or model node adds a link to every other, so run as few as can carry the load. `python benchmarks/many_hosts.py` plays 0.15 of `production` on few processes and on many. With 18 hosts and 14 model nodes it took 12.2, 12.8 and 13.0 cores of a quiet machine for 124,000 tokens a second, with a lag of 73 to 74 ms at p99. That was commit `52fc88fb` with the changes of `3128a3bf` and `b66d2046`. [The journal](short-path-of-text.md) has the limit, and what a link costs.

### The whole size, on many machines

This is one run of all 40,000 sessions on 35 VMs of 8 cores, of which other tenants took 9%. The hosts ran commit `215637a5`, and the other nodes `98c266bf`. The figures are of seconds 1,700 to 2,500, with full caches and a burst. Every answer was right.

**The run is invalid,** because its hosts were deployed while they were already overloaded, just before that window. A load generator fell behind, and 438 replies were left wrong on viewers' screens. Several causes have since been fixed, and the run has not been repeated.

```sh
stoker remote-bench plan production --seed 9202 --ledger THREE --hosts FIFTEEN --machines TWELVE --load FIVE --out plan \
    --set cluster.hosts=45 --set cluster.model_nodes=36 --set cluster.sandbox_nodes=10 --set cluster.generators=30 --set cluster.frame_log=true \
    --set run.measure_s=1000 --set run.drain_s=1000 --set 'load.bursts=[{at_s=1800,for_s=300,factor=1.2}]'
```

| | Measured | Target |
|---|---|---|
| Slowdown at p99 of the turns asked then, with 3% unfinished | **1.21** | 1.05 |
| With the earlier turns that were still working, which the deploy had delayed | **1.34** | |
| A turn's first token at p50 and p99, s | 2.3, 15 | |
| Short steps at p99 | **6.2** | 3 |
| A token's lag at p99, ms | **1,841** | 150 |
| Cores of Stoker and its ledger | 80 | |

The hosts were 80 to 100% busy, which is what made steps and text late. [The journal](full-caches-on-machines.md) has where the time goes. [An older commit](production-on-machines.md#the-second-valid-run) had a valid run with a lag of 173 ms, on 48 hosts and quieter VMs, but held turns for minutes once its caches were full.

## Peak load

`peak` has 40,000 sessions of 2,000 tenants, on 400 model servers and 250 sandboxes. Its tools are `shared="all"`. These figures are from commit `0a25f147`, played in turn with release 0.5.0. A step costs about 7% more CPU than in that release, and [the journal](peak-beside-0.5.0.md) has every run.

```sh
stoker bench peak --seed 4402 --set run.warmup_s=300 --set run.measure_s=60 --set run.drain_s=0 --set 'load.bursts=[]'
```

| | seen | target |
|---|---|---|
| Steps a second | 5,828 (5,825 to 5,833) | 5,800 |
| Short steps | 1.79 (1.77 to **2.06**) | 2 |
| Longest stall, s | 2.0 (1.4 to 2.4) | 3 |
| Longest pause of a node under load, ms | 42 (36 to 84) | 100 |
| Overhead, p99, ms | **86** (81 to 147) | 30 |
| Steps a CPU-second | **494** (463 to 506) | 650 |
| Cores of Stoker and its ledger | **11.8** (11.5 to 12.6) | 6.5 |
| Memory, GB | **15.8** (15.6 to 16.0) | 12 |

Most turns outlast so short a run, so it gives no slowdown. The tail depends on having the cores. The VM had to wait for CPU in the run with the worst short steps, and in a run of 0.5.0 that waited five times as long, they were **8.75**. A host's pause at its start was last measured on `7e7857a5`, at 95 ms (53 to **102**) against a target of 100.

### Beside earlier versions

`python benchmarks/versions.py` played each pair of versions in turn. `no-op` is described in the manual.

| | 0.1.0 (`521b953`) | `0755d7e1` | 0.4.0 (`a4e09b4`) | `128c11f1` |
|---|---|---|---|---|
| `peak`: warm-up and window, s | 300 and 60 | 300 and 60 | 170 and 40 | 170 and 40 |
| Runs that finished, of three | 1; a node crashed in two | 3 | 0; each was stopped at 64 GB | 3 |
| Short steps | 1.98 | 1.73 (1.73 to 1.76) | | 1.85 (1.84 to 18.5) |
| Overhead, p99, ms | 301 | 76 (64 to 79) | | 71 (57 to 3,254) |
| Steps a CPU-second | 582 | 545 (537 to 548) | | 494 (477 to 503) |
| Memory, GB | 26.8 | 15.4 (15.3 to 15.4) | | 11.3 (11.2 to 12.3) |
| `no-op`: steps a CPU-second | 2,378 (1,998 to 2,407) | 2,421 (1,978 to 2,833) | 1,042 (626 to 1,250) | 2,507 (2,434 to 3,208) |
| Steps a second, and cores, as medians | 34,100 on 14.2 | 14,300 on 6.1 | 4,800 on 4.6 | 15,600 on 6.2 |

Version 0.1.0 ran on etcd 3.4.16, and its `no-op` starts eleven hosts where today's starts two. The `no-op` runs of 0.4.0 were judged invalid, because its load generator ran late.

### With default tools

Default tools and objects take a process for each call. This is a tenth of `peak` at three times real speed, on commit `ea22883c`.

```sh
stoker bench peak --seed 4402 --scale 0.1 --speed 3 --set sandboxes.shared=false \
    --set run.warmup_s=240 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'
```

| | seen | target |
|---|---|---|
| Short steps | 2.08 (1.96 to 2.11) | 3 |
| Cores | 5.9 (5.8 to 6.1) | |
| Memory of the processes, GB | 15.3 (14.5 to 15.5) | 16 |

The machine's free memory fell by 29 GB in these runs, so size a machine by that figure.

## Faults

### A lost host

This is one run of `python benchmarks/lost_hosts.py OUT --faults kill pause drain deploy --more-s 45 --seed 7422`, on commit `ac0e0308` and 32 cores of an AMD EPYC. It has 480 working sessions of 2 MB on four hosts, each 60 to 80% busy. Every answer was right. [The journal](standbys.md#under-production-mixed) has the causes and the cost.

| Fault | An agent's longest wait, s | Its target | With no standbys | Short steps (target 3) |
|---|---|---|---|---|
| A host is killed | **1.1** | 0.5 | 1.8 | 1.8 |
| A host is paused | **2.3**, or 1.4 for a session with a copy | 1 | 2.3 | 2.0 |
| A host is drained | **0.49** | 0.3 | | 1.6 |
| Hosts restart, and other nodes are [replaced in place](../docs/operations.md) | **1.4** | 0.3 | | 2.4 |

That commit kept copies at any load. Today hosts make none above 60%, except for a handover, so those that are busier can expect the column with no standbys. Only the kill came below that load.

The last row covers the first 85 s of that deploy. Each object's first call after it includes the scenario's restore of 1 s. The longest of all came while the whole machine stalled, and other waits were at most 0.51 s. With no fault, the longest was 0.8 s.

The table leaves out the gateway's clients, which have no session. A call of theirs ends with its host, and the benchmark's client tries a random host again each second, even one that is down. They waited up to 8 s.

A node that is [stopped](../docs/operations.md) and not replaced makes its sessions' methods wait for up to 20 s. To measure that, use `--faults restart`.

A session goes on from [its standby's copy](../docs/architecture.md). An heir's time grows with the sessions that it gets, so many small hosts recover sooner than a few large ones.

### At peak load

These faults came one after another under the whole of `peak`, on seven hosts. This is one run, of commit `93ef5d08`, which had no standbys. [The journal](faults-at-peak.md) has the other runs, and this one's faults of a single host.

```sh
python benchmarks/fault_table.py OUT --faults drain leader kill pause isolate ledger split --seed 9101 --keep
python benchmarks/fault_waits.py OUT
```

An agent's wait is the overhead before or after one of its steps, from the second command. It leaves out the time for which the ledger is kept down.

| fault | short steps (target 3) | longest stall, s | an agent's longest wait, s | its target |
|---|---|---|---|---|
| The ledger's leader is killed | 1.92 | 1.5 | 1.3 | 3.7 |
| The whole ledger is down for 15 s | **12.3** | 22 | 16 | |
| A fifth of the machines are cut off for 40 s | **14.2** | 73 | **43** | 10 |

Results flowed again **6.2 s** after the ledger was restarted, against a target of 5. The cut leaves the other model servers [more to prefill than they can](cuts-again.md), so some steps wait until it heals. A tool that had to start again lost 57 s.

Two thirds of the turns outlasted the run, so it gives no slowdown. These faults were not measured at full size on `gpu-trace`, or with chats of 2 MB. Small runs of those and of `chaos`, on only three cores, [missed their targets by far](faults-at-peak.md#small-runs-on-three-cores).

### At light load

`python benchmarks/fault_pauses.py OUT --seeds 7312 7315` gives the longest stall of any of 300 sessions, in two runs.

| fault | longest stall, s | target |
|---|---|---|
| The ledger's leader is killed | 0.8 and 0.8 | 2 |
| The ledger's leader is paused | 0.7 and 0.8 | 3 |
| A sandbox is killed, and its objects take 1 s to restore | 6.2 and 6.4 | 7 |
| A model server is killed | 1.2 and 1.3 | |

## One session's calls

`python benchmarks/defaults.py` calls tools and objects that have default settings, on two hosts. Each tool returns its argument.

| call | ms | CPU of the whole cluster, ms | target |
|---|---|---|---|
| 1 KB of text | 3.4 (3.2 to 4.0) | 5.0 | 3 ms more than a bare commit, which took 1.8 ms |
| 15 MB of text | 328 (309 to **645**) | 413 | 500 ms |
| 100 Pydantic models | 5.3 (3.7 to 5.5) | 7.2 | |
| 10,000 Pydantic models | 166 (134 to 169) | 212 | |
| 15 MB of small dicts | **2,235** (1,623 to 2,466) | 2,647 | 1,500 ms |
| Append to an object of 10 rows | 16 (16 to 16) | 30 | |
| Append to an object of 10,000 rows | 331 (318 to 392) | 409 | |

That cluster uses **0.22** cores when it is idle, against a target of 0.15. Of those, etcd takes 0.14.

`python benchmarks/tool_calls.py shared_echo echo Box.echo` gives the CPU that one call takes in a sandbox's workers, with one call at a time.

| call | CPU, ms | target |
|---|---|---|
| A [shared](../docs/sandboxes.md) tool | 0.15 (0.15 to 0.15) | |
| A default tool | 0.22 (0.22 to 0.23) | 3 times a shared one's |
| A method of a default object, in a new process | **14** (12 to 17) | 8 |

After a fault, agents are replayed. By `python benchmarks/replay.py`, an agent's own loop replays a tool call in 29 µs (24 to 39), and a step of the benchmark's coding agent in 59 µs (59 to 64). On commit `2d5b0d64` and a busy machine, a model call that offers twelve tools took 25 µs, or 41 µs if they are dicts.

### Values

Stoker [checks each value](../docs/values.md) as it writes it. `python benchmarks/values.py` gives its time as a multiple of what Pydantic or msgspec takes alone, for lists of 1, 100 and 10,000 records. These are medians, and the target for writing is 5.

| records | write and check | read |
|---|---|---|
| Pydantic models | 1.6, 1.9, 2.4 | 1.5, 2.1, 1.1 |
| The same, each with a field unset | 2.7, **8.1**, **7.9** | 3.6, 2.5, 1.5 |
| Dataclasses | **5.4**, 2.4, 2.5 | 1.9, 1.0, 1.1 |
| Dicts | **8.7**, **5.2**, **5.5** | 2.1, 1.0, 1.0 |

### The client

`python benchmarks/interfaces.py small values many` uses three hosts and one client process. These are two runs.

| request | ms | a second, 200 at once |
|---|---|---|
| Open a session | 5.6 and 5.9 | 1,040 and 1,350 |
| Send a message, and read the event that answers it | 8.0 and 8.4 | |
| The same, to a session that must first be read from the ledger | 17 and 17 | 750 and 780 |
| The same, with 8 MB of text | 270 and 490 | |
| The same, with 8 MB of small objects | 1,600 and 2,100 | |
| List the first 100 of 40,000 sessions | 23 and 36 | |
| List all 40,000 | 3,800 and 4,100 | |
| Restart the whole cluster, with those sessions | 5,500 and 5,700 | |

Listing all sessions [has changed](listing-all.md) since that commit, and was not timed again on this machine.

## Sessions of real size

`python benchmarks/real_size.py CASE` uses real source code as its tools' results.

| case | figure | seen | target |
|---|---|---|---|
| `large-call` | A turn whose tool returns 16 MB, p50 | 324 ms (307 to 336) | 500 ms |
| | The slowest of 20 such turns | 444 ms (441 to 487) | |
| | What that adds to other sessions' p99 | 14 ms (13 to 15) | 50 ms |
| `sessions --count 500`, one run | Waking a session of 2 MB, up to its answer | p50 35 ms, p99 47 ms | 300 ms at p99 |
| | What those 1,000 MB of chat take on each ledger member | 261 MB of blobs, and 36 MB in etcd | |
| | Bytes that a member writes, over the blobs that it stores | 2.7 | 4 |
| `flood`, one run each | Another tenant's turns of 60 ms at p99, while one tenant stores results of 16 MB as fast as it can | 150 ms, and 96 ms alone | 180 ms |
| | With `--size 500000 --quota 100000000` | 99 ms | 180 ms |
| | With `--size 30000 --quota 150000000` | 140 ms | 180 ms |

In each flood, the tenant that filled its share was paused, and the other was not.

### A whole cell of them

This is one valid run of `production-real-size` on commit `52fc88fb`: 40,000 watched sessions of 2 MB, beside a million stored ones. It took [43 VMs of 8 cores](../docs/many-machines.md), some of which other tenants starved, and most of the members' blobs were in memory. Every answer was right, but **46 of 5.5 million replies were left wrong on viewers' screens.**

| | Before the first fault | Over a window with eight faults | Target |
|---|---|---|---|
| Slowdown at p99 | **1.09** | **1.63** | 1.05, and 1.25 |
| Short steps at p99 | **4.1** | **12.5** | 3 |
| A token's lag at p99, s | **0.55** | **8.2** | 0.15 |
| Cores of Stoker and its ledger | 90 | 93 | |

[The journal](real-size-on-machines.md) has each fault, and where the time goes.

## Long conversations

`python benchmarks/conversations/waking.py plain:500:restart` times a message to a session that has left memory, up to its answer. The model answers at once. These are medians of five wakings at commit `205b1e1b` or a little later, with one ledger member, on two to four cores of a machine whose other cores were busy. Misses are in bold.

| agent | 2 MB, s | target | 20 MB, s | target |
|---|---|---|---|---|
| A plain chat, with no restart | 0.082 | 0.25 | 0.43 | 1.5 |
| It asks a copy in each round | 0.125 | 0.25 | 1.24 | 1.5 |
| It passes its chat to a child in each round | 0.142 | 0.25 | 1.16 | 1.5 |
| The child also returns the chat | 0.19 | 0.25 | 1.27 | 1.5 |
| A plain chat, with [a restart at each turn](../docs/workflows.md) | 0.025 | 0.15 | 0.19 | 0.3 |
| Copies, restarting | 0.040 | 0.15 | not run | 0.3 |
| Children, restarting | 0.065 | 0.15 | 0.25 | 0.3 |
| OpenAI Agents SDK, restarting | 0.080 | 0.15 | **0.37** | 0.3 |
| LangGraph, restarting | 0.077 | 0.15 | **0.43** | 0.3 |
| Pydantic AI, restarting | 0.102 | 0.15 | **0.75** | 0.3 |

At 20 MB the frameworks' own code takes 0.05 to 0.5 s of that. A turn with copies or children makes two model calls, each with the whole chat.

A small chat that restarts and keeps every event woke in 0.025 s after 10,000 turns, and in 0.031 s after 100 (`events:10000:restart`, medians of 21 at commit `3108acb5`).

Over 200 turns that each add 4 KB to a chat of 2 MB, with a restart and an eviction after each, a turn wrote 3.6 KB to the log and 6.6 KB to blobs. The target for both together is 15 KB.

`python benchmarks/conversations/months.py` holds one conversation with a workspace for 2,000 turns, through 20 deploys, a rollback and kills at random. At commit `3108acb5`, with `--seed 5` and 18 kills, every reply, file and event was right. Its hosts are replaced too often to sweep, so its blobs reached 519 MB, and fell to 2.3 MB within three minutes of its end.

## Hosts that are offered too much

`python benchmarks/cliff.py CASE` offers hosts ever more uneven work, and checks every answer. These are single runs at or just before commit `205b1e1b`, on four cores of a busy machine.

| case | what happens | result |
|---|---|---|
| `memory --seed 11` | Three of four hosts of 400 MB are lost for 20 s | All 612 turns ended, and no host passed 325 MB. Sessions that did not fit waited up to 28 s |
| `memory --seed 13`, at `8552b879` | The same | All 422 turns ended, and no host passed 299 MB |
| `growth --seed 11` | 1,202 turns that cannot be refused outgrow those hosts | No host passed 384 MB, and 802 turns had ended after 240 s |
| `growth --seed 12`, at `3108acb5` | 1,240 do, beside other clusters on the same cores | **One host was killed, at 401 MB.** The cluster recovered, and all turns had ended after 356 s |
| `turns --seed 21 --rate 80` | Admitted sessions begin more turns than two hosts on one core can run | Calls were 160 ms late at the median and 1.3 s at p99. A turn waited up to about 32 s to start |
| `load --seed 21 --rate 80` | New sessions do, and a third are refused | Calls were 83 ms late at the median and 0.53 s at p99 |

## The gateway

`python benchmarks/gateway_calls.py --seconds 3` sends the same requests through Stoker's [gateway](../docs/gateway.md) and through the router `smg` 1.13.0, each on four cores. The requests have no idempotency key, so they are not stored. Stoker's CPU is that of a whole cluster with two hosts, idle work included.

| | Stoker | `smg` | target |
|---|---|---|---|
| CPU for a request of 2 KB with 64 clients, ms | 1.01 (0.93 to 1.03) | 0.40 (0.35 to 0.40) | 3 times `smg`'s |
| 80 KB, with 32 clients | 1.9 (1.7 to 2.0) | 1.2 (1.1 to 1.3) | 3 times |
| CPU for a streamed token with 200 streams, µs | **130** (129 to 130) | 57 (56 to 60) | 2 times |
| Latency added to a request of 2 KB with one client, p50, ms | 1.5 (1.4 to 2.2) | 0.6 (0.4 to 0.6) | 5 |
| 80 KB | 2.9 (2.7 to 3.2) | 1.4 (1.3 to 1.7) | 5 |

That table was measured before each answer began to wait for its bill. The wait adds about 2 ms to a lone request, and about 2 ms of CPU. With 32 or 64 clients, who share commits, the difference was within the noise of a busy machine ([figures](bugs/a-killed-host-lost-its-last-bill.md)).

These are three runs with `--seconds 7` on a quiet machine, at commit `52fc88fb` with the changes of `3128a3bf` and `b66d2046`. The requests of 2 MB come from eight clients. Bold figures miss their targets.

| | Stoker | `smg` | target |
|---|---|---|---|
| `known-8`, with chats of up to 200 calls: CPU for a request of 2 MB, ms | **14.8, 13.6, 15.1** | 24.1, 23.1, 26.4 | half of `smg`'s |
| Its latency at p99, ms | 120, 105, 113 | 103, 97, 109 | 130 |
| `2MB-8`, where a quarter of the requests are new to their host: CPU, ms | 20.6, 20.1, 20.3 | 23.7, 21.1, 24.2 | |
| Its latency at p99, ms | **217, 188, 197** | 104, 81, 101 | 130 |
| CPU for a streamed token with 1,000 streams, µs | **39, 40, 42** | 37, 36, 41 | 0.7 times |

On a busy machine, a known chat in the other two APIs took 11.4 to 14.2 ms of CPU, against 20.6 to 22.5 for `smg`'s chat completions. [The journal](gateway-large-requests.md#on-a-quiet-machine) says where the time goes.

## Workspaces

`python benchmarks/commands.py` runs one command after another in a [workspace](../docs/workspaces.md). Stoker's times include confinement and a commit.

| a command that prints a line | ms |
|---|---|
| Python's `subprocess`, with no Stoker | 2.3 (2.3 to 2.6) |
| A new bubblewrap for each command, with no Stoker | 16 (15 to 17) |
| `Workspace.run` | 12 (10 to 13) |
| `Workspace.shell` | 10 (9 to 10) |
| The first command of a new workspace, the best of three | 78 (75 to 80) |

`python benchmarks/directories.py 50000:1000` uses a durable directory of 1 GB in 50,000 files. This is one run.

| | seen | target |
|---|---|---|
| Added to a call that edits one file | 15 ms | 100 ms |
| Added to a call that changes nothing | 9 ms | |
| The first save | 6.2 s | |
| A restore on another sandbox | 10 s, and 15 s from the sandbox's death | 30 s |

`python benchmarks/checkpoints.py 3000:60 /tmp 12 1` uses a workspace of 60 MB in 3,000 files, and `20000:1000 /tmp 1 1` one of 1 GB. These are medians and ranges of three runs on a quiet machine with ext4, whose cores the whole cluster shares. A fork's time includes its first command, and bold is a miss. [The journal](fast-forks.md) says what stands in the way.

| seconds | seen | target |
|---|---|---|
| Twelve forks of a new checkpoint, on 32 cores | 0.73 (0.72 to 0.75) | 1 |
| The same in another session, whose sandbox has the base | 0.56 (0.55 to 0.58) | 1 |
| The same from that session's ended forks | **1.15** (1.03 to 1.30) | 1 |
| Twelve forks of a new checkpoint, on three cores | **1.30** (1.29 to 1.44) | 1 |
| The same in another session | **1.37** (1.16 to 1.50) | 1 |
| The same from its ended forks | 0.96 (0.90 to 1.02) | 1 |
| A rewind of 21 changes, on three cores | 0.063 (0.060 to 0.064) | 0.1 |
| The same in 1 GB of 20,000 files | 0.075 (0.075 to 0.078) | 0.1 |
| One fork of that 1 GB as a new checkpoint, on three cores | 2.56 (2.46 to 4.62) | |
| The same on a sandbox that has its base | **1.25** (1.15 to 2.74) | 1 |
| The same from an ended fork | 0.33 (0.25 to 0.33) | 1 |

A checkpoint takes about 20 ms. A fork that writes one small file stores at most 191 bytes, where the target is 10 KB.

`python benchmarks/templates.py` begins 1,000 sessions from a template of 200 MB. In one run on three cores of a busy machine, their blobs took 1.057 times one copy, where the target is 1.1. A client read one file of a sleeping session in a median of 28 ms with nothing cached, and of 15 ms later, where the target is 50.

`python benchmarks/screenshots.py` gives a chat a screenshot of 1.5 MB at each of 40 turns. In one run on the same cores, the last turn took 0.41 s in an agent, 0.48 s through the gateway, and 0.92 s with idempotency keys.

## Cells

`python benchmarks/growing.py` adds a second [cell](../docs/cells.md) to a running cluster and then retires it, with 200 working and 1,000 idle sessions. This is one run, with tool steps of 0.5 to 1 s.

| | short steps (target 3) | longest pause, s |
|---|---|---|
| With one cell | 1.05 | 0.05 |
| While half of the sessions move, for 28 s | 1.40 | 1.1 |
| With two cells | 1.04 | 0.04 |
| While they move back, for 29 s | 1.51 | 1.3 |

### Ten cells on many machines

[One run](ten-cells.md) played `peak --scale 10` in ten cells on 170 VMs, beside one cell at a tenth of that load. A machine of hosts, a ledger's leader and then a tenth of the machines lost power. The commit is `5019d274`. The VMs shared their processors with other tenants, and some were starved of CPU.

**The run of ten cells was judged invalid, and it missed every target for latency.** A load generator ran late, and the last reading of the answers reached only 98.9% of the open sessions that had one. No answer that was checked was wrong or lost.

| | one cell | ten cells | target |
|---|---|---|---|
| Sessions | 40,000 | 400,000 | |
| Steps a second | 5,586 | 56,056 | about 58,000 for ten |
| CPU for a step, ms | 3.31 | 3.46 | 1.25 times one cell's |
| Slowdown, p99 | **1.20** | **1.30** | 1.1 |
| Short steps | 2.66 | **4.07** | 3 |
| Overhead, p99, ms | 322 | **1,265** | 1.25 times one cell's |
| Longest stall around a fault, s | 32 | **238** | one cell's |

The slowdowns are lower bounds, because the run ended with 1% of the turns unfinished. Most of the tail came from the starved machines. [The sharing of shards](shares-of-shards.md) and [the reading of blobs](blob-crowds.md) have changed since, and the run has not been repeated.

## Scheduling decisions

`python benchmarks/local_decisions.py` times the decision that follows one event in a local controller, with 460 calls pending on its instance. That is 300,000 on a fleet of 650. At p99 it takes 70 µs (67 to 73) on a sandbox, and **184 µs** (175 to 207) on a model server. The target is 100 µs.

`python -m benchmarks.control_cost 1000 64000` times the real controllers of 650 instances in simulated queues, with their messages. This is one run.

| CPU | 1,000 pending calls | 64,000 | target |
|---|---|---|---|
| A local controller takes a step, p99 | 157 µs | 205 µs | It does not grow |
| A host places a step, p99 | 138 µs | 354 µs | |
| A round of the global controller | 3.7 ms | 4.2 ms | 40 ms |
