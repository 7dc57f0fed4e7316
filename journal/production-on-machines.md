# The whole `production` on many machines

## The questions

One machine of 32 cores [holds 0.22 of `production`](where-the-time-goes.md), and [the log in frames](log-in-frames.md) has run only over loopback, with no sessions, blobs or TLS. These need more machines:

1. Is the whole `production` valid, with its 40,000 sessions all watched? What are its p99 slowdown and its time to the first token, where does its time go, and how many times the cores of `peak` does it take? It needs about 50 cores for Stoker and 35 for the stand-ins and viewers, in processes that must each stay well under one core.
2. At a full cell's load, does the log in frames hold with a real network and a disk for each member? What happens when a follower is starved, the leader is away, a disk is slow, a member loses power, and one is replaced by an empty one? How do keys do on the same machines?

**The whole `production` ran valid twice, on 71 and 77 cores of Stoker's, and every answer was right. But the fleet does not keep up once its caches are full.** The first run had a p99 slowdown of 3.35, since the gate held a few turns for many minutes, and it left three replies wrong on their viewers' screens. [The second](#the-second-valid-run) had 1.15 and no wrong text, but only because its gate shut as the window ended. **Frames held through every fault of a member,** with short steps of at most 2.2 where keys reached 4.0.

All this took 625 core-hours. Each run was made once. The reports are in `benchmarks/results/production-on-machines.jsonl`.

## The machines

They were VMs of 8 AMD EPYC cores of family 26 and 32 GiB, with Python 3.11 and etcd 3.5.16. Their network is tunnelled, with a least round trip of 2 ms, and the tunnel took 0.5 to 1.5 of a VM's own cores. A small Python loop took 33 to 83 ms, depending on the VM and the moment. Other tenants took 4 to 5% of all cores, and at times half of one VM's.

**I picked the machines for `production`.** Of 45, I dropped nine that were losing one to five cores. That flatters the tail. It helped less than I hoped, since others were starved a few minutes later. The machines for the log were not picked.

## The whole `production`

```sh
stoker remote-bench plan production --seed 7003 --ledger THREE --hosts SIXTEEN --machines TWELVE --load FIVE --out plan \
    --set cluster.hosts=48 --set cluster.model_nodes=36 --set cluster.sandbox_nodes=10 --set cluster.generators=30 \
    --set run.warmup_s=420 --set run.measure_s=480 --set run.drain_s=600 --set run.unfinished_share=0.003 \
    --set 'load.bursts=[{at_s=560,for_s=80,factor=1.2}]'
```

The window and its burst are about a quarter of the scenario's own.

### It took three tries

I stopped the first two once their text was late. Their figures are from one session in 16, at 750,000 to 790,000 tokens a second.

| Commit | Hosts; their VMs | Token lag p50, p99, ms | Overhead p50, p99, ms | What was wrong |
|---|---|---|---|---|
| `26fc9de8` | 48; 12 | 147, 799 | 78, 623 | The harness took 0.6 core on each VM of hosts. One of those VMs, and a ledger member's, lost half their cores |
| `23970988` | 48; 16 | 107, 487 | 53, 463 | Text crossed every link between a model node and a host, and between two hosts, on every tick |
| `907b5d5c` | 48; 16 | **63, 233** | 62, 386 | Valid. A model node now sends each host one batch of text in 60 ms |

The first try showed [the starved member](starved-member.md) with no fault injected. After seven minutes it was 260,000 entries behind, in 9.7 GB, and every member's file was growing by 0.5 GB a minute.

### How long it took, beside the limit

This is `907b5d5c`, with the log in keys and the default policy. Of the 17,635 measured turns, 1,506 had not ended after the drain, and count with their time so far. So **the slowdowns are lower bounds.**

| Phase | The limit, and how it is counted | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 40,000 sessions | 6 s, at 7,000 keys a second | 10 s | 18 s | 22 s | 4 s | Waiting for others. The users' machines were 79% busy, nearly half of it in TLS handshakes |
| Giving them histories | 35 s: 280 million tokens over 400 prefill lanes | 34 s | 64 s | 76 s | 12 s | Waiting for others, since the harness plays four for each server at once |
| A turn: its planner has the request | About 10 ms, for one commit | 0.32 s | 0.58 s | 871 s | 870 s | New sessions were refused. At p99 it took 164 s |
| Its first token is shown | 0.07 s if its chat is cached, and about 0.5 s if not | 1.3 s | 2.3 s | 871 s | 868 s | Held at the gate. At p99 it took **321 s** |
| Its answer, over its floor | 1, which is 399 s at the median | 1.030 | 1.065 | 6.6 | | The same. 7.5% of the turns were over 1.2, and p99 was **3.35** |

| Single requests | The limit | Typical | Slowest 1% |
|---|---|---|---|
| A token, from its making to its viewer | 3 ms, for three hops | 63 ms | 233 ms |
| A step reaches its server | 1 ms | 15 ms | 167 ms |
| It waits in Stoker's queues | 0 | 0 | 1,369 ms |
| It waits in the engine's | 0 | 0 | 866 ms |
| Its result reaches its agent | 6 ms: one hop, two round trips and a sync | 42 ms | 287 ms |
| A short step, over its service | 1 | 1.15 | **3.42** |

Of all steps' time, 92.3% was warm service, 4.3% the gate and Stoker's queues, 1.5% dispatch, 0.9% the engines' queues and 0.8% commits. The slowest 1% of short steps lost 79% of their time in Stoker's queues.

**The tail is the policy's, and not the machines'.** For the first 450 s, the first token took 1.1 s at the median and 2.4 s at p99. Then the caches were full, and the gate's limit fell from 47,000 agents to 29,000. It stayed there until the end, 14 minutes after the burst. Each host held about 45 agents, and new sessions were refused 132,000 times. Meanwhile the prefill lanes were 70% busy, with work that needed 37% of them. There were 2.8 million warmings for 8.5 million steps. No shorter run had lasted until the caches filled.

### Where the machines' time went

The shares are of all a group's cores, from the kernel's counters. Computing includes the tunnel, which was a third of it on the VMs of hosts.

| Phase | VMs | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|---|
| Opening | Ledger | 22% | 5, 3 | 2% | 5% | 70%: requests |
| | Hosts | 47% | 2, 3 | 0% | 3% | 50%: nothing, since each host's one thread was 79% busy |
| | Users | 79% | 2, 3 | 0% | 4% | 17%: likewise |
| Histories | Ledger | 33% | 11, 16 | 3% | 5% | 58%: requests |
| | Hosts | 39% | 7, 4 | 0% | 4% | 57%: prefill |
| | Instances | 29% | 5, 7 | 0% | 3% | 69%: prefill |
| The window | Ledger | 29% | 9, 14 | 3% | 4% | 64%: requests |
| | Hosts | 50% | 11, 8 | 0% | 5% | 43%: tokens. Each host's thread was about 72% busy |
| | Instances | 63% | 7, 6 | 0% | 4% | 33%: the engines' next steps |
| | Users | 61% | 2, 10 | 0% | 5% | 32%: text |

The late tokens were mostly those of starved VMs. The one with stand-ins that lost 18% of its cores had a p99 of 428 ms, and the other eleven had 157 to 223.

### The cores, beside `peak`'s

The whole `peak` ran next, on the same VMs and commit, with 16 hosts, 6 model nodes and 4 sandbox nodes. Its window was seconds 300 to 420, with no drain. A remote run always has TLS between its nodes.

| | `peak` | `production` | Over `peak` | Above `peak`, µs a watched token |
|---|---|---|---|---|
| Steps a second | 5,850 | 5,656 | | |
| Cores of Stoker and its ledger | 22.6 | 71.2 | **3.15**, where the aim is 2.5 | **60**, where the aim is 20 |
| Hosts and their workers | 11.6 | 40.0 | 3.4 | 35 |
| Model nodes | 2.9 | 20.7 | 7.0 | 22 |
| Ledger | 4.3 | 4.9 | 1.1 | 1 |
| Sandbox nodes | 3.5 | 5.4 | 1.5 | 2 |
| Stand-ins, and users | 1.9, 0.6 | 27.6, 17.7 | | |
| Memory of Stoker, GB | 34 | 107 | | |
| Overhead p50 and p99, ms | 30, 117 | 62, 386 | | |

The limit is about 25 cores: `peak`'s, and 3.2 µs for each of 816,000 tokens. The run took 2.8 times that.

A host's profile is flat. The event loop and its system calls have 23% of it. Pushing text to other hosts has 12%, writing it to viewers 9%, and the links' framing and TLS about 15%. With 48 hosts and 36 model nodes, a batch has little text in it, so each more host makes every token dearer. A model node spends 32% reading its engines' streams, 19% in the loop, 8% sending to hosts and 8% on warming.

### Three replies were left wrong

They were among about four million. Each ended within a second of a move of its shard, which a starved host had given away. In two, the heir was the first to deliver the reply. In the third, the old host delivered it 30 ms after it ended, and then let the shard go. Each viewer had every timed mark of its reply, so I infer that it missed only the end. Hosts gave away 6,400 shards in that run.

## The second valid run

This is `bba3283f` with `cluster.frame_log=true`, and with the two changes to the policy that landed as `107289ac` and `187cdca7`. The first counts a prefill lane as full at 80%, where it had been 55%. The seed, the window, the layout and 34 of the 36 VMs were the same. Faults began at second 1,409, so these figures are of the run as if it had ended at second 1,405. Then 1,189 of 17,658 turns were unfinished, and count with their time so far. Cut at that second, the first run's p99 is 3.03.

| | First | Second | Target |
|---|---|---|---|
| Valid; wrong answers; replies with wrong text | yes; 0; **3** | yes; 0; 0 | |
| Slowdown p50 and p99 | 1.030, **3.35** | 1.039, **1.15** | 1.05 at p99 |
| First token p50 and p99, s | 1.1, 319 | 1.2, 4.2 | |
| Short steps | **3.42** | **4.21** | 3 |
| Token lag p50 and p99, ms | 63, **233** | 69, **173** | 150 |
| Overhead p50 and p99, ms | 62, 386 | 76, 294 | |
| Prefill lanes used, and needed | 70%, 37% | 78%, 38% | |
| Cores: all; hosts; model nodes; ledger | 71.2; 40.0; 20.7; 4.9 | 77.1; 43.3; 22.7; 5.1 | |

**Do not read 1.15 as a steady figure.** The lanes went from 69% to 88% busy during the window, and the gate began to refuse at about second 850. In a sample of one session in 16, turns that were asked in the next 500 s waited 217 to 496 s for a first token at p99. The turns that were outstanding around second 1,400 had a p99 slowdown of at least 2.0. So the higher limit put the trouble off by four minutes, and made short steps worse meanwhile. The scenario's own window, from second 1,500, would lie wholly within it. [The rig](prices.md) finds that the working contexts are 1.1 to 1.2 times the caches.

| Phase | The limit | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 40,000 sessions | 6 s | 7 s | 12 s | 20 s | 7 s | Not traced |
| Giving them histories | 35 s | 44 s | 76 s | 87 s | 11 s | Waiting for others, as before |
| A turn: its planner has the request | About 10 ms | 0.28 s | 0.47 s | 552 s | 551 s | Refused at the window's end, and until the run's |
| Its first token is shown | 0.07 to 0.5 s | 1.4 s | 2.6 s | 552 s | 549 s | The same |
| Its answer, over its floor | 1 | 1.039 | 1.071 | 3.1 | | The same. 0.3% of the turns were over 1.2 |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| A token | 69 ms | 173 ms |
| A step reaches its server | 17 ms | 123 ms |
| It waits in Stoker's queues | 0 | 2,065 ms |
| It waits in the engine's | 0 | 1,126 ms |
| Its result reaches its agent | 54 ms | 224 ms |

Of all steps' time, 95.8% was warm service. The slowest 1% of short steps lost 83% of their time in Stoker's queues. A result took 12 ms longer than with keys at the median. The commits differ, so that only suggests what frames cost on busy hosts.

| VMs, in the window | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|
| Ledger | 33% | 7, 14 | 5% | 5% | 55%: requests |
| Hosts | 53% | 12, 8 | 0% | 7% | 38%: tokens |
| Instances | 67% | 9, 8 | 0% | 3% | 30%: the engines' next steps |
| Users | 59% | 2, 10 | 0% | 4% | 34%: text |

### A silent machine, and a deploy

Both came while the gate was already holding turns, so their longest waits are the gate's, and are left out here. No answer or shown word was wrong, and the last reading found every answer.

| Fault | Short steps | Overhead p50 and p99, ms | Token lag p99, ms, in the sample |
|---|---|---|---|
| A VM with three hosts is silent for 40 s | **4.97** | 91, 1,087 | 961 in the first 16 s, and then 184 |
| Every host and node of instances restarts, a tenth of the VMs each 24 s | **58.9** | 86, 15,732 | 1,611 to 4,908 in the first 90 s |

The first fault's figures overlap the deploy by 8 s. A VM's hosts were ready again after 5 to 16 s, and its instances after 22 to 25 s. **So a tenth of the fleet was away all through the deploy,** from a fleet that already had no room. Steps waited up to 30 s in queues at p99. Over the whole run 18,888 steps ran again, probably the calls that outlasted a node's 20 s. A deploy at full load needs spare instances, or a node that restarts without taking its servers away.

The users' processes logged 85 tracebacks from uvloop, for a write to a TLS connection that had just closed. None lost anything, and I did not trace them.

## The log in frames

The load is 14,000 sessions that think for 300 s, unwatched, with 16 bytes a token. That gives the log a full cell's traffic after three minutes: 5,500 to 6,900 steps and 7,000 to 8,000 records a second. It is `real-size` with no `planner_steps`, and the fleet of `production-real-size`. There were three members, 24 hosts on six VMs, and four VMs of instances, with TLS. Members had 32 GiB, so none ran short of memory. etcd and the frames were on a disk that loses unsynced writes at a power cut, and the blobs were on another, which keeps them.

| | Keys, `907b5d5c` | Frames, `791b57fe` | Frames, `fa25e2ab` | Target |
|---|---|---|---|---|
| Valid; turns that ended; wrong; violations | yes; 10,375; 0; 0 | yes; 14,380; 0; 0 | yes; 9,285; 0; 0 | |
| etcd's file, before any fault and at the end | 1.2 and 3.3 GB | 0.04 and 0.05 GB | 0.04 and 0.05 GB | 0.15 GB |
| Time in passes of compaction | 69 to 94% | 17% | 19% | 20% |
| Overhead before any fault, p50 and p99, ms | 33, 126 | 36, 138 | 33, 174 | no worse, and a third less: **missed** at p99 |
| Overhead over the whole window | 43, 465 | 38, 171 | 38, 186 | |
| Short steps before any fault, and over the whole window | 1.71, 2.37 | 1.75, 1.82 | 1.77, 1.86 | |
| Slowdown p99 | 1.064 | 1.025 | 1.023 | |
| Cores of the ledger, and of the hosts | 4.9, 13.0 | 4.3, 13.5 | 4.2, 15.5 | |

The figures before any fault are from one session in 16. Their p99 moved between 83 and 210 ms from one half minute to the next, so these machines cannot show a third. The runs had no drain, so their slowdowns lack the longest turns.

Each fault has its short steps, from its start until 30 s after its end, and then the seconds from its end until the member was **sound**. That means that it votes, is level, and has its blobs and frames.

| Fault | Keys | Frames, `791b57fe` | Frames, `fa25e2ab` | Target |
|---|---|---|---|---|
| A follower has a tenth of its CPU for 60 s | 1.84; 86 s | 1.83; votes in 17 s | 1.83; 19 s | 2.5 |
| The leader is silent and without power for 40 s | **4.04; 71 s** | 1.85; votes in 5 s | 1.88; **18 s** | 2.5; 15 s: **missed** |
| The leader's disk has 200 operations a second for 70 s | 2.41; 23 s | 1.95; 20 s | 1.80; 26 s | 2.5 |
| A follower loses power, and starts again at once | not run | 1.67; 23 s | 1.70; 8 s | |
| A member returns empty | 2.47; 35 s for 4.4 GB of blobs | 1.98; 71 s for about 6 GB | 2.21; **22 s** for about 4 GB | 2.5; twice the disk's limit |

- **Keys did not collapse here,** as they had [with less memory and slower machines](starved-member.md). But the starved follower held compaction up, and every file grew to 3.3 GB for good. When the leader then left, the lead moved twice, results waited for seconds, and a sandbox node lost its lease, so 2,457 steps ran again. With frames none did.
- **The empty member is within twice the limit.** It copied at about 180 MB/s while it also took the live writes, and such a disk has taken 260 to 300.
- **A starved follower still cannot keep level with frames.** It falls 100,000 entries behind and copies the ledger, which is quick. In the later commit, hosts slow their tips for it. That cost 12 ms at the median meanwhile, and did not spare it the copy.
- **A member that was away or slow keeps deleted blobs.** It held 5.3 to 6.3 GB where the leader held 4.0 to 4.4.
- The first run of frames found three faults that the second no longer has. A restarted member copied 13,000 blobs that it did not need. A member with a slow disk grew to 3.7 GB. And one process limited the copy of blobs to 84 MB/s.

## A rehearsal with sessions of 2 MB

I prepared part of `production-real-size` on the log's 13 VMs and two for the load, at `3d3f293a` with frames. I stopped it after 16 minutes, before any turn of the run itself.

| | Rate | The limit | Room on a member |
|---|---|---|---|
| 300,000 stored sessions of 4 KB | 650 a second | The 24 hosts, at 0.8 core each. That is 30 ms of CPU for a session of three steps | 0.57 KB in etcd, and a blob of 2.9 KB |
| 13,000 chats of 2 MB | 28 a second, in 7,400 steps | The 12 stand-ins and 12 model nodes, at 0.9 core each. Each call sends and parses the whole chat | About 0.55 MB each |

The blob servers took 0.1 to 0.4 core, where they had been the limit at 19 such sessions a second. The model nodes held 34 GB after 8,600 chats, since every chat fits the stand-ins' caches.

An empty member then copied the newest 5.8 GB in 34 s, and small blobs at 4,300 a second. So a million will take it about four minutes. It stopped at 300,000 of 338,000, since I had left its old data on the disk, and its log said why.

## What the harness needed

| Problem | Change |
|---|---|
| The vLLM adapter probes its servers as it starts, and the driver took those records for an earlier run's | It ignores them |
| Each VM of hosts had 265 agent workers and 860 files of records. Reading a block of each for each checker took 0.5 to 0.7 core | It reads 16 rows first. That and the meter now take 0.16 core |
| The last reading had 120 s, whatever its size | It goes on while sessions answer. 40,000 took 41 s |
| The meter took no sample while it scanned the workers | It does both at once |
| Late generators | Nothing but more of them. With 30, each had 1,300 sessions and 0.6 core, and the latest was 60 ms late at p99 |

## What is left

1. **Full caches.** They are the p99 of `production`. Run for at least 1,500 s before trusting any figure.
2. **A deploy at full load,** first on a fleet that is keeping up.
3. **Cores.** A watched token costs 60 µs at this size, against an aim of 20. Try fewer and busier hosts, and viewers that go to their session's own host.
4. **`production-real-size`** has not run past its preparation. [The manual](../docs/many-machines.md#a-whole-cell) has its commands. It needs about 50 GB on each member, and these VMs had 32.
5. **Machines that were not picked.** One starved VM of stand-ins, or a few of hosts, can make the text too late.
