# A whole cell through every fault, on many machines

## The questions

These were written before the machines started.

1. Is a whole cell of `production` valid, with every answer and every shown word right, through each fault and a rolling deploy? [The last](full-caches-on-machines.md) [two runs](real-size-on-machines.md) left 438 and 46 replies wrong, and no run of this size has had their fixes. It needs about 340 cores. The calm window is seconds 600 to 1,200, with a burst from 800 to 1,000.
2. Is a quarter cell valid and right, on the default log, in the same window? If it is, [ten of them](ten-quarter-cells.md) can follow.

**Both runs were valid. All 52,609 measured answers were right, no reply was left wrong on a screen, and no promise that the harness checks was broken.** The whole cell met its targets for a token's lag with no fault, and for the slowdown over the whole window. It missed those for the slowdown with no fault, for short steps, and for a token's lag through faults.

| | A whole cell, **with frames** | A quarter cell, with the default log | Target |
|---|---|---|---|
| Valid; wrong answers; wrong replies on screens | yes; 0 of 43,514; 0 of 5.3 million | yes; 0 of 9,095; 0 of 1.1 million | yes; 0; 0 |
| Slowdown p99 with no fault | **1.07** | **1.06** | 1.05 |
| Slowdown p99 over the whole window | 1.22, with 3.4% unfinished | 1.18, with 5.6% unfinished | 1.25 |
| The same, of the turns that were working during a fault | 1.23 to 1.34 | 1.38 to 1.43 | |
| Short steps with no fault, and over the whole window | **3.3, 5.3** | 2.8, **3.5** | 3 |
| Token lag p99 with no fault, and over the whole window, ms | 139, **872** | **452, 385** | 150 |
| Cores of Stoker and its ledger; ms of CPU for a step | 87; 15.2 | 19; 13.2 | |

Each ran once, on `2acd5611`, side by side. Together they took 390 core-hours. The reports are in `benchmarks/results/production-on-machines.jsonl`.

- **These are not sessions of 2 MB,** and there were no stored ones. The members held 2.5 GB of blobs.
- **Every slowdown is a lower bound.** An unfinished turn counts with its time so far, and the figure with no fault lacks the turns that had not ended by the first one.
- The quarter cell's late text is mostly its viewers'. One of their two VMs lost a third of its cores in the calm window. In a sample of quieter minutes, its lag was 80 to 140 ms.
- Of the replies, 267 and 323 were never shown live, which is within the 1% that a valid run may have. I did not trace them.

## What was run

The whole cell had 43 VMs of 8 cores, and one more for the driver. They were not picked. A small Python loop took 53 to 103 ms on them, and other tenants took 3% of the cores. The network is tunnelled, with a least round trip of 2 ms.

```sh
stoker remote-bench plan production --seed 9401 --ledger THREE --hosts TWENTY --machines FOURTEEN --load SIX --out plan \
    --set cluster.hosts=60 --set cluster.model_nodes=42 --set cluster.sandbox_nodes=14 --set cluster.generators=36 --set cluster.frame_log=true \
    --set run.warmup_s=600 --set run.measure_s=1800 --set run.drain_s=450 --set 'load.bursts=[{at_s=800,for_s=200,factor=1.2}]'
stoker remote-bench plan production --scale 0.25 --seed 9402 --ledger THREE --hosts SEVEN --machines FIVE --load TWO --out plan \
    --set cluster.hosts=14 --set cluster.model_nodes=10 --set cluster.sandbox_nodes=5 --set cluster.generators=8 --set cluster.shards=410 \
    --set run.warmup_s=600 --set run.measure_s=1500 --set run.drain_s=380 --set 'load.bursts=[{at_s=800,for_s=200,factor=1.2}]'
```

These are the times as played. I ended the whole cell's window 90 s after its last fault began, and both drains early to save machines. I chose frames for the whole cell because the manual advises them at this load. So **no whole cell has met these faults on the default log.** The quarter cell's VMs had 3, 4, 5 and 6 cores, in the order of the lists.

## Where the whole cell's time went, with no fault

The caches were 98% full or more from second 600.

| Phase | The limit, and how it is counted | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 40,000 sessions | 6 s, at 7,000 keys a second | 8 s | 13 s | 19 s | 6 s | Not traced |
| Giving them histories | 35 s: 280 million tokens over 400 prefill lanes | 41 s | 77 s | 90 s | 13 s | Waiting for others, since the harness plays four for each server at once |
| A turn: its planner has the request | About 10 ms, for one commit | 0.27 s | 0.44 s | 4.8 s | 4.3 s | Probably shards that moved. At p99 it took 0.93 s |
| Its first token is shown | 0.07 s if its chat is cached, and 0.5 s if not | 1.1 s | 2.0 s | 6.6 s | 4.7 s | Probably waiting for a prefill lane. At p99 it took 3.5 s |
| Its answer, over its floor | 1, which is 368 s at the median | 1.031 | 1.049 | 1.14 | | Waiting for commits and prefill lanes. At p99 it was 1.073 |
| The last reading of 40,000 sessions | | | | 27 s | | |

| Single requests | The limit | Typical | Slowest 1% | The quarter cell's |
|---|---|---|---|---|
| A token, from its making to its viewer | 3 ms, for three hops | 59 ms | 139 ms | 70, 452 |
| A step reaches its server | 1 ms | 13 ms | 146 ms | 10, 154 |
| It waits in Stoker's queues | 0 | 0 | 1,030 ms | 0, 865 |
| It waits in the engine's | 0 | 0 | 973 ms | 0, 868 |
| Its result reaches its agent | 6 ms: one hop, two round trips and a sync | 67 ms | 283 ms | 30, 105 |

Of all steps' time, 96.9% was warm service, 1.2% the result's way, 0.9% the engines' queues, 0.4% Stoker's, 0.3% dispatch and 0.3% prefill that a cache could have spared. **The slowest 1% of short steps lost 79% of their time in the two queues, 12% in such prefill, and only 9% in dispatch and commits.** The prefill lanes were 62 to 78% busy, with work that needed 38% of them.

| Phase | VMs | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|---|
| No fault | Ledger | 39% | 7, 15 | 10% | 2% | 48%: requests |
| | Hosts | 47% | 8, 6 | 0% | 3% | 49%: steps and text. Each host's process took 0.68 core |
| | Instances | 70% | 6, 5 | 0% | 2% | 28%: the engines' next steps |
| | Users and the driver | 59% | 1, 7 | 0% | 2% | 38%: text |
| The deploy | Ledger | 41% | 17, 13 | 8% | 4% | 46%: requests |
| | Hosts | 50% | 8, 7 | 0% | 3% | 47%: the hosts that had not yet restarted |
| | Instances | 68% | 7, 7 | 0% | 3% | 28%: the same |

Stoker took 86 cores for 5,950 steps a second: 47 for hosts, 26.5 for model nodes, 7 for sandboxes and 5.3 for the ledger. That is **3.4 times [the limit](production-on-machines.md#the-cores-beside-peaks).** I had guessed that 60 hosts would stay under 60% busy, and they did only before the caches filled. A host's profile is flat, and text for viewers has about 30% of it.

## The faults

A silent machine is cut off, loses power, and starts again after 41 s. Each row runs from the fault's start until 30 s after its end. The longest wait is the greatest overhead of a step that ended then and ran only once.

| Second | Fault | Short steps | Token lag p99 | Longest wait | Recovery: half, 90%, the last | The quarter cell's short steps |
|---|---|---|---|---|---|---|
| 600 | None | 3.3 | 0.14 s | 5 s | | 2.8 |
| 1,211 | A machine of three hosts is silent | 3.7 | 0.29 s | 4 s | Not traced. No step ran again | 2.9 |
| 1,331 | The ledger's leader is silent | 3.4 | 0.16 s | 2 s | Sound 21 s after its start. No host was deposed | 2.6 |
| 1,451 | A machine of instances is silent | 3.6 | 0.23 s | 8 s | 699 model steps began again in 5, 14 and 32 s, and 1,843 tools in 8, 27 and 71 s | 5.7, for a fifth of its fleet |
| 1,572 | Every host restarts and every node of instances is replaced in place, in ten waves | **10.6** | **2.5 s** | 13 s, of the steps issued then | A machine's hosts were ready in 11 to 25 s, and its instances in 5 to 9 s | 6.2 |
| 1,934 | A follower has a tenth of its CPU for 60 s | 4.3 | 0.52 s | 5 s | Sound 22 s afterwards | |
| 2,039 | The leader's disk has 200 operations a second for 60 s | 4.3 | 0.30 s | 3 s | Another member led. It was sound 6 s afterwards | |
| 2,168 | A follower returns empty | 3.1 | 0.17 s | 1 s | Sound 63 s after it stopped, with 2.3 GB | |
| 2,308 | Two machines of hosts and two of instances are silent | **6.7** | **1.8 s** | 10 s | 1,298 model steps began again in 5, 16 and 43 s, and 3,712 tools in 9, 13 and 58 s | |

The limit for a step to begin again is about 1 s for a model and 2 s for a tool. The two rows after the deploy include its after-effects. The report's own `longest_wait_s` is up to 384 s, because it counts a long test that a later fault started again.

### The deploy

Each wave began when the last one's nodes were ready, and it took 234 s in all. I saw three things, and cannot say what each cost by itself.

1. **A host was ready long before it had its share.** It came back with one shard, and gained about 25 in 40 s, while a wave took 20 s. So a host of the last wave went from 71 shards to 126. Such hosts were 85% busy, and a result took 160 to 400 ms to reach its agent at the median.
2. **The ledger's lead went round twelve times,** among three healthy members. Each leader found itself "behind in applying the log". The bound was 250 entries, which is a tenth of a second here. Meanwhile 26 shards moved in each second, and the leaders sent hosts about 46 MB/s, where they had sent 14.
3. **The engines' queues doubled for minutes.** The hit rate fell from 0.96 to 0.94, and the engines' queues went from 1 s to 2.3 s at p99. The quarter cell had the same, with hosts that kept up. I infer that a successor knows less about its engines' caches.

### Tests waited beside free sandboxes

After the machine of instances went silent, 1,300 tests were queued while the sandboxes were 77% busy. The queue took 170 s to empty, although the machine was back after 41 s. One turn stood still for 129 s. I infer that the displaced sessions were placed unevenly, and then stayed with their sandboxes.

### Shards move all the time

In the calm window, two or three shards moved in each second. At nearly any moment some host thought itself shorter of CPU than the others, and asked for a half to a sixteenth of a share. Before the caches filled, one moved in ten seconds, and the leader sent half as much.

[The first two causes in the deploy](deploys-in-a-large-cell.md) and the uneven placing (`b8463652`) were fixed afterwards. No whole cell has run with those fixes.

## What stands in the way

| Miss | What stands in the way |
|---|---|
| Slowdown of 1.07 and short steps of 3.3, with no fault | Prefill with full caches, which takes 1.7 times the work that is needed. It and the queues before it are 91% of what the slowest short steps lose. Faster hosts would not mend it: the quarter cell's results are twice as quick, and it has 1.06 and 2.8 |
| Short steps of 5.3 and a lag of 872 ms, over the whole window | The deploy above all, and then the loss of a tenth. In both, the remaining hosts have under a third of a thread to spare |
| 3.4 times the limit in cores | Python's cost for each watched token, which is spread over every layer |
| Sessions of 2 MB | They were not run again. A member needs 64 GB of disk, and these VMs have 32 |
