# What `peak` pays for this release

`peak` was to be no worse than the baseline (`7be8e360`). [It was worse](slowest-steps.md#with-standbys-held-to-spare-cpu): its hosts took 20 to 40% more CPU and 39 to 53% more memory, and each run lasted 23 to 28 s longer. **The time is mended. The CPU and the memory are still a miss, and most of that is the price of [keeping tenants' agents apart](agents-apart.md).**

## What each part costs by itself

These runs are of `2acd5611` with one constant changed: `TENANTS_APART` for the workers, and `WORKED_S` of `standby/choice.py` for the standbys. Three clusters ran side by side on an idle machine, each on ten cores, with the seeds 9321 to 9323.

    stoker bench peak --scale 0.45 --seed SEED --set cluster.hosts=2 --set cluster.model_nodes=2 \
        --set cluster.standins=2 --set cluster.sandbox_nodes=1 --set run.warmup_s=55 \
        --set run.measure_s=30 --set run.drain_s=0 --set 'load.bursts=[{at_s=0,for_s=38,factor=4}]'

Each took about 2,440 steps a second, was valid and broke no promise. The first seed's first three runs lost CPU to other tenants of the machine, and took up to 5% fewer steps.

| Tenants kept apart | Standbys | Cores of both hosts and their workers | Of each host's own process | Memory, GB |
|---|---|---|---|---|
| The baseline: none | No | 2.14, 2.02, 2.12 | 0.67, 0.64, 0.67 | 2.20 to 2.21 |
| None | No | 2.21, 2.25, 2.14 | 0.71, 0.74, 0.69 | 2.25 to 2.26 |
| None | Yes | 2.30, 2.18, 2.32 | 0.72, 0.72, 0.74 | 2.30 to 2.51 |
| 16, on two seeds | Yes | 2.48, 2.43 | 0.75, 0.72 | 2.64 |
| 64 | No | 2.63, 2.66, 2.67 | 0.72, 0.74, 0.74 | 3.47 to 3.50 |
| **64, the default** | **Yes** | 2.50, 2.73, 2.66 | 0.71, 0.78, 0.75 | 3.46 to 3.50 |

The default takes 26% more CPU than the baseline, and 59% more memory:

| Part | Points of CPU | Points of memory |
|---|---|---|
| A worker for each of 64 tenants | About 20 | About 55 |
| Standbys | 0 to 3, which is within the runs' spread | 0 to 7 |
| All the rest | About 5 | 3 |

I did not run the rest apart. In a host's profile the budget had about 1%, and the tallies of usage 0.2%. The kept replies cost nothing without viewers. No turn ends in so short a run, so **it says nothing of the record of rest.**

**My mistake:** nine members shared one disk, so the overhead's p99 was 0.6 to 3.4 s in every variant, the baseline too. These runs say nothing of latency.

At its whole size and on the final code, [three pairs](figures-of-0.6.0.md#peak-in-turn-with-the-last-release) gave the hosts 32 to 56% more CPU. So the small savings below do not show there, and the shares above may understate the workers' cost.

## Why the workers stay

A worker costs about 9 MB, mostly in pages that reference counts have copied, and 0.17 ms a step, probably for waking with cold caches. [The earlier tries](agents-apart.md#what-it-did-to-peak) found no way around either on Python 3.11.

| Option | Verdict |
|---|---|
| Keep no tenant apart | It is nearly level with the baseline, and brings back the leak of globals between tenants |
| Keep 16 apart | 17% more CPU and 20% more memory. It still misses, and a host with 17 to 64 active tenants loses its separation |
| Keep fewer apart once the limit has been passed anyway | Whoever can make 65 tenants active could then end the others' separation |
| **Keep 64** | Chosen. A cluster with few tenants pays nothing, and one that trusts its agents' code can set `workers = 1` on its hosts |

## Standing copies stay

They cost `peak` little, because a host that is over 60% busy makes none. [On hosts that had them](standbys.md#under-production-mixed), a kill's longest wait was 1.1 s against 1.8, and one wait was over a second against 60. That is one pair of runs, which I did not repeat. Hosts that are busier gain nothing from them: [a later run](figures-of-0.6.0.md#lost-hosts) of such hosts waited 1.9 s for a kill.

The empty streams cost more than the copies. In a profile of one of 60 hosts under `production`, they took 6% of its thread, before their sockets. Each host sent every other ten updates a second, and answered as many. A standby now answers about a third of them, and an owner no longer visits its shards that have no copies. A read from one worker also no longer flushes all the others. I did not time these three, and expect 2 to 3% of the thread from them together.

## The longer runs

I had suspected the hosts' drain. It was the sandbox, which took 24 s to stop, and then said that files had been lost. Its shared worker had 4,700 calls to end. For each it looked at every callback of its loop, and nearly all of those were the other calls' endings. A lapsed lease would have held a shared worker in the same way. Calls that end together are now examined together, and a fifth of `peak` on four busy cores stopped in about 7 s, where it took 27.
