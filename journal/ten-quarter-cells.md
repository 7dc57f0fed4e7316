# Ten quarter cells beside one

## The question

This was written before the machines started. [A quarter cell is valid and right](last-runs-on-machines.md) on the default settings. What do ten of them cost over one, in CPU for a step and in overhead at p99? The targets are 1.1 and 1.25 times. Ten whole cells need 3,400 cores, and ten quarter cells need 780.

The calm window is seconds 480 to 900, with a burst from 600 to 740. Then every cell, and the single one too, loses a machine of hosts, its ledger's leader and a machine of instances, and is deployed.

**The ten cells were valid. All 58,456 measured answers were right, and so were 7 million replies on screens. A step cost 1.01 times one cell's CPU. Overhead at p99 was 1.03 times one cell's over the whole window, but 2.5 times with no fault, which misses.** Most of the late steps then were in one cell, whose ledger's leader was on a starved VM.

**This is a quarter of the target's size:** 100,000 watched sessions on 1,000 stand-in model servers. **They are not sessions of 2 MB,** and there were no stored ones.

| | One cell | Ten cells | Ten over one | Target |
|---|---|---|---|---|
| Valid; wrong answers; wrong replies on screens | yes; 0; 0 | yes; 0; 0 | | yes; 0; 0 |
| Other violations | [57 early starts, by the clocks' drift](#the-single-cells-57-early-starts) | none | | none |
| Steps a second | 1,436 | 14,326 | 10.0 | |
| Cores of Stoker and its ledgers | 18.7 | 189 | | |
| CPU for a step, ms | 13.0 | 13.2 | 1.01 | 1.1 |
| Overhead p99 with no fault, ms | 211 | 529 | **2.5** | 1.25 |
| Overhead p99 over the whole window, ms | 1,041 | 1,068 | 1.03 | 1.25 |
| Slowdown p99 with no fault | **1.053** | **1.083** | | 1.05 |
| Slowdown p99 over the whole window, with 16% unfinished | at least 1.25 | at least 1.24 | | 1.25 |
| The same, of the turns that were working during a fault | 1.31 to 1.34 | 1.32 to 1.35 | | |
| Short steps with no fault, and over the whole window | 2.8, **4.1** | **3.4, 4.8** | | 3 |
| Token lag p99 with no fault, and over the whole window, ms | 147, **513** | **374, 764** | | 150 |
| Refusals of new sessions | 64 | 7,923 | | |

**Do not read 1.24 as meeting the target.** The drain was only 240 s, and an unfinished turn counts with its time so far. Nor does the ratio of 1.03 say much, since the faults set both figures.

Each ran once, side by side, on `4040eae4` with the default log. Together they took 540 core-hours. The release has two later changes, to the policy's limit during a flood and to the agents' watchdog. The reports are in `benchmarks/results/ten-cells.jsonl`.

## What was run

A cell had 17 VMs and 78 cores, which were not picked: three of 3 cores for the ledger, seven of 4 for hosts, five of 5 for instances, and two of 8 for users. The single cell had 410 shards, as each of the ten has.

```sh
stoker remote-bench plan production --scale 2.5 --seed 9410 --ledger THIRTY --hosts SEVENTY --machines FIFTY --load TWENTY --out plan \
    --set cluster.cells=10 --set cluster.hosts=140 --set cluster.model_nodes=100 --set cluster.sandbox_nodes=50 --set cluster.generators=80 \
    --set run.warmup_s=480 --set run.measure_s=960 --set run.drain_s=240 --set 'load.bursts=[{at_s=600,for_s=140,factor=1.2}]'
```

The single cell has `--scale 0.25 --seed 9411 --set cluster.shards=410`, and a tenth of each number. Its second 0 came 49 s earlier, so its faults are that much later by its own clock, and its deploy ended just after its window.

I first rehearsed two cells on one busy core, where they never got through their preparation. Three small cells on 17 VMs then ran without trouble. The harness needed no change. The users' VMs had 8 cores where they use 4, since a starved one keeps about half. Even so, the latest generator was 0.37 s late at p99, where 0.5 is allowed. The driver took 0.9 core, so it would not manage many more machines.

## Where the ten cells' time went, with no fault

| Phase | The limit, and how it is counted | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 100,000 sessions | 1.5 s, at 7,000 keys a second in each cell | 12 s | 23 s | 43 s | 20 s | Probably slower machines. One cell took 12 s in all |
| Giving them histories | 35 s: 700 million tokens over 1,000 prefill lanes | 25 s | 59 s | 83 s | 24 s | Waiting for others, since the harness plays four for each server at once |
| A turn: its planner has the request | About 10 ms, for one commit | 0.24 s | 0.70 s | 3.8 s | 3.1 s | Probably slower machines. At p99 it took 1.8 s, and in one cell 0.46 s |
| Its first token is shown | 0.07 s if its chat is cached, and 0.5 s if not | 1.2 s | 2.4 s | 12 s | 9 s | The same, and prefill lanes. At p99 it took 4.7 s |
| Its answer, over its floor | 1, which is 359 s at the median | 1.027 | 1.047 | 1.58 | | Probably tests that ran again. In the warm-up, a sandbox node's lease lapsed while its ledger's leader was starved |
| The last reading of 100,000 sessions | | | | 79 s | | One cell took 19 s |

| Single requests | The limit | Typical | Slowest 1% | The single cell's |
|---|---|---|---|---|
| A token, from its making to its viewer | 3 ms, for three hops | 63 ms | 374 ms | 55, 147 |
| A step reaches its server | 1 ms | 13 ms | 191 ms | 10, 141 |
| It waits in Stoker's queues | 0 | 0 | 957 ms | 0, 847 |
| It waits in the engine's | 0 | 0 | 961 ms | 0, 941 |
| Its result reaches its agent | 6 ms: one hop, two round trips and a sync | 35 ms | 449 ms | 25, 111 |

Of all steps' time, 97.2% was warm service, 0.9% the engines' queues, 0.9% the result's way, 0.4% Stoker's queues and 0.4% dispatch. The slowest 1% of short steps lost 75% of their time in the two queues, and 10% on the result's way, which was 2% in the single cell. Stoker took 185 cores, which is three times [the limit](production-on-machines.md#the-cores-beside-peaks) at this load.

| Phase | VMs | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|---|
| No fault | Ledger | 40% | 2, 4 | 9% | 9% | 41%: requests |
| | Hosts | 54% | 5, 3 | 0% | 6% | 40%: steps and text |
| | Instances | 66% | 3, 3 | 0% | 4% | 30%: the engines' next steps |
| | Users and the driver | 49% | 1, 6 | 0% | 9% | 41%: text |
| The deploy | Ledger | 42% | 2, 4 | 8% | 8% | 42%: requests |
| | Hosts | 61% | 6, 3 | 0% | 5% | 34%: handovers |
| | Instances | 67% | 4, 5 | 0% | 3% | 29%: the engines' next steps |

The users took 1.4 times as much CPU for each session as the single cell's. Each of their clients knows all 140 hosts.

### One starved leader set the tail

These are the hosts' own counts in the calm window. They see only part of a step's wait, so compare the rows and not the targets.

| Cell | Its most starved member lost | Its most starved VM of hosts lost | Short steps that were late | A host's commit at p99, typically |
|---|---|---|---|---|
| 4 | 35%, **and it led** | 26% | **3.2%** | **215 ms** |
| 9 | 60%, and it followed | 18% | 0.19% | 28 ms |
| 7 | 29%, and it followed | 44% | 0.15% | 44 ms |
| The other seven | 4 to 22% | 3 to 37% | 0.11 to 0.41% | 26 to 77 ms |

Cell 4 had three fifths of all late steps. **A starved host or follower hardly shows,** where [starved hosts had set the tail before](ten-cells.md#where-the-tail-came-from). But cell 4's leader kept the lead until I cut it off, 17 minutes into the run. A leader hands over when its disk is slow, when it is behind in applying, or when its links break, and this one was only slow at everything. Ten cells will nearly always have such a VM somewhere.

## The faults

Each fault struck all ten cells at once, so that they compare with the single one. A silent machine is cut off, loses power, and starts again after 41 s. The leaders were only cut off, for 40 s. Each row runs until 30 s after the fault's end, and has the single cell's figure in brackets.

| Second | Fault in each cell | Short steps | Token lag p99, s | Longest stall, s | Recovery: half, 90%, the last |
|---|---|---|---|---|---|
| 906 | One of seven machines of hosts is silent | 4.3 (3.4) | 1.8 (1.0) | 26 (6) | No step ran again |
| 1,013 | The leader is cut off | 4.4 (2.8) | 1.0 (0.2) | 43 (8) | Every member was sound 7 s afterwards |
| 1,110 | One of five machines of instances is silent | 6.3 (6.0) | 0.8 (0.5) | 58 (52) | 4,072 model steps began again in 6, 16 and 45 s, and 12,539 tools in 8, 10 and 30 s |
| 1,210 | Every host restarts and every node of instances is replaced in place, in seven waves | 7.1 (7.9) | 1.4 (1.9) | 80 (37) | A machine's hosts were ready in 6 to 39 s, and its instances in 3 to 9 s |

**Of 14 million steps, 34 that ran only once had an overhead of over a minute.** The worst were tests whose results took 73 to 91 s to reach their agents, most of them during the deploy. The single cell had none. I did not trace them, nor the refusals. The first refusals came in the warm-up, while a starved host held turns back.

## The single cell's 57 early starts

Its report says that 57 steps began before a dependency had been delivered. I traced all of them to the harness. Each began on one VM after second 1,500, and those that I read were early by 12 or 13 ms, where 11.9 is allowed for the clocks.

The driver keeps only the better half of its readings of each clock, and it had kept none of two hosts' VMs after second 1,140. It takes a clock to stand still after its last reading, but these gained 30 µs a second, or 15 ms by then. With each clock's drift extended, the same check finds none. The committed report is as it came out, and [the bug is listed](../docs/known-issues.md#other-broken-promises).

## What stands in the way

| Miss | What stands in the way |
|---|---|
| Overhead of 2.5 times one cell's, with no fault | A leader that is starved of CPU keeps the lead. It should hand over when its commits stay slow and a follower has CPU to spare |
| A lag of 374 ms with no fault | Probably starved VMs of users and of stand-ins, which lost up to a third of their cores. I did not separate that from Stoker's part |
| Slowdown and short steps | [As in one cell](last-runs-on-machines.md#what-stands-in-the-way): prefill with full caches, and the deploy. Here each cell also lost a fifth of its fleet for 41 s |
| 400,000 sessions of 2 MB | They need about 3,500 cores, for half an hour of preparation and then the run, and 64 GB of disk on each member. No such cluster could be had |
