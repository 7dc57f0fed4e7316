# Carrying 40,000 sessions again

Release 0.4.0 had only been run at a tenth of `peak`. At the whole size it made 2,308 steps a second where format 2 made 5,839, with short steps at 38x,
a host that paused for 36 s, and 99 GB of memory. This entry covers the hosts and controllers. The sandboxes' processes and the checks of values were changed too, and are in the totals.

It now makes 5,838 steps a second in 17.7 GB, with short steps at 1.63. **It still misses its target for CPU:** 611 steps a CPU-second against 650.
The three alternate pairs gave 620 against format 2's 760, 611 against 692, and 543 against 653. [The docs](earlier-figures.md#the-cost-of-a-step-today) have the table.

## What each change gains by itself

| Change | Gain | How it was measured |
|---|---|---|
| Running totals of space | Going from 2 tenants to 2,000 added 10% to a step's bytecodes and 30% to a replayed entry's. It now adds 3% and 1% | The budget test, simulated. On real processes, an earlier trial that simply removed the review took one host at a quarter of the size from 320 steps a second to 1,449 |
| Checking simple values without reading them back | 1,250 fewer bytecodes for a step, and 570 for a replayed entry | The budget test, whose values are small |
| Sampling a tool's words | `Records.ran` fell from 15% of a host's samples to about 4%. Hosts took 0.85 cores against 0.93 | py-spy on runs of different sizes; one pair of quarter-size runs at once on an overloaded machine, which also differed by the next row |
| Transcripts' digests and sizes in arrays | 57 MB less on hosts and model nodes at a quarter of the size | That same pair, so it is rough |
| Reporting from a slow loop | No server is taken for lost when each turn of its node's loop takes 0.1 s. Before, all 133 were | Simulated |

## Running totals

Once a shard had grown enough for a notice, the host added up every tenant in every shard after each result, until its loop turned. Slow turns held more results, which made them slower.
Now it judges once for each notice, which still comes before the next value is taken. It reads only the shard that grew, and applies the difference to totals. Tenants are looked at one by one only when
all of them together hold more than one may. Copying and comparing a shard's table still grows with its tenants, but it runs in C, once a notice or reading. The monitor is no longer among a host's top 75 frames.

## Words

The policy split every tool call's arguments into words and updated a table for each. The first idea was to learn only for tools that have had both long and short runs. Both of `peak`'s tools have, so I did not build it.
Now, once a tool has had eight runs of one length, ever fewer are read, and each counts for those that were skipped.

**What failed.** I first sampled the check of whether words can be trusted too. Noise was then believed for longer: 22 wrong guesses where the test allows under 20. That check now sees every run while words are heeded.

## A busy node was taken for lost

Two runs on a crowded machine repeated 297 and 641 steps, though no process had paused for over 0.45 s, and a node may be silent for 1.25 s. Hosts had lost a whole node's model servers at once.
A node ticks eight controllers in each turn of its loop, and reported only after the last. With 133 instances its heartbeat waited for 17 turns. It now also reports whenever a tick's time has passed.
I found this by reading and reproduced it in the simulator, but did not prove that it caused those two runs.

## What I left alone

`FairQueue`'s bulk class makes the tail of the saturated `no-op` long. In `peak` it took 7% of an agent worker's samples, and short steps and overhead are level with format 2's, so I did not change it.

## The budgets

`tests/host/test_budgets.py` counts bytecodes for 1,000 steps and a replay of 4,000, beside 2,000 stored sessions.

| | a step, 2 tenants | 2,000 | a replayed entry, 2 tenants | 2,000 |
|---|---|---|---|---|
| 0.4.0 | 14,604 | 16,018 | 4,187 | 5,446 |
| now | 12,639 | 12,970 | 3,366 | 3,403 |
| budget | 14,000 | the same, and 1.1 times the count with 2 | 3,800 | likewise |

My first version counted only Stoker's own files, and saw 0.4.0's step grow by just 6% with tenants. Half of the growth was inside `collections.Counter`, so libraries now count too.
The test still understates that fault, since on a virtual clock a slow turn does not make the next one slower. Work done in C is invisible to it.

## Where the rest of the CPU is

| Cores, in the quietest pair | hosts and agent workers | sandboxes | model nodes | ledger |
|---|---|---|---|---|
| format 2 | 3.04 | 1.35 | 1.48 | 1.78 |
| now | 3.84 | 2.01 | 1.71 | 1.83 |

The largest ratio is the shared worker of stateful objects, at about 1.8. Its comparison of globals and settings, before and after each stretch of a call, is about a tenth of its samples. Agent workers take about a quarter more.
Otherwise the profiles are flat, and I did not attribute the model nodes' part. `commit_every_ms = 20` once saved 0.8 cores for 9 ms a step, which would about meet the target, but it would hide this cost and not remove it.
My own trial of it, and a first run with 20,000 tenants, were starved by a load of 95 on 32 cores. They had short steps of 30x and 10x, and say nothing about either question.
