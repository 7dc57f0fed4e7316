# Keeping up with full caches

## The problem

[The whole `production`](production-on-machines.md) had a p99 slowdown of 3.35 once its caches were full. The gate held a few turns for minutes, while the lanes were 70 to 88% busy with work that needed 37%. The rig gave 1.03 at the same load, and showed trouble only at 47,000 sessions. That had been taken for the same fault. **It was not: the rig lacked two things that real machines have.**

Unless a line says otherwise, figures are single runs in the rig on 8 servers and seed 7003, which I tuned on. A p99 there rests on five turns, so lanes used is the steadier figure.

## The bound

A context that is out of the cache for T seconds frees T token-seconds for each token that is computed again. So the best policy lets go of the waits with the longest expected rest. `python benchmarks/cache_bound.py` counts how busy the lanes must then be, at a steady load, with one pooled cache and each turn's prefix held once.

| Sessions | Working contexts over the caches | New text alone | Each wait is known | Each session's speed is known | And the engine is LRU |
|---|---|---|---|---|---|
| 40,000 | 0.99 | 37% | 42% | 42% | 46% |
| 42,000 | 1.04 | 39% | 45% | 47% | 55% |
| 44,000 | 1.09 | 41% | 49% | 55% | 66% |
| 47,000 | 1.16 | 44% | 58% | 69% | 85% |
| 50,000 | 1.24 | 47% | 69% | 85% | 108% |

The burst takes 40,000 sessions to about 45,000 for a few minutes. **So the fleet can serve `production` with nobody held.** The last column assumes that 6% of a cache is dead, and that a victim goes after 6 s. The policy has about 9% and 11 s, and the stand-in reserves a further 4% for replies, of which a real engine would need half.

Waiting cannot buy room. An agent's token-seconds are the same whenever it runs, so holds only move a burst's excess to a later time. At the bound, a miss costs its turn about 1 s, and those turns are the long ones. The p99 is then set by the shortest turns' round trips and their waits behind one prefill. With no trip and no salts the rig's is 1.03.

## Three causes

**1. A lane stood idle for each slice's round trip.** A controller sent one slice and waited for its answer. I saw it first on real processes at four times real speed: lanes 59% busy, short steps of 63x and a stall of 126 s. With a trip added to the rig, and the gate off:

| Round trip | p99 | Short steps | Lanes used | What the policy took them for |
|---|---|---|---|---|
| 0, in a longer window | 1.04 | 2.5 | 60% | |
| 50 ms | 1.16 | 3.7 | 68% | |
| 100 ms | 1.92 | 55 | 56% | 77% |
| 80 ms, with three slices in the lane | 1.05 | 3.1 | 71% | 91% |
| And the lane timed by its slices' answers | 1.05 | 2.9 | 72% | 72% |

The fit took trips for prefill, and overrated it by 30 to 50%, so the gate shut on a fleet that had room. While slices follow each other the lane is never idle, so the time between their answers gives its speed, whatever the trip.

**2. Tenants' salts.** Each tenant has its own `cache_salt`, so the system prompt of 3,000 tokens is held once for each tenant on each server. The rig had no salts, and the controllers' picture of their caches ignored them. On real processes they learnt capacities of 1,115,000 to 1,230,000 tokens from their surprises, and now learn about 1,250,000. Salts take the rig's lanes from 66% to 76%, which is what the real run had.

So a turn's agents should share a server. A second copy of a prefix now has a toll that rises with the lanes' pressure. A toll of 10 took lanes from 76% to 70%, and 25 spared 3 points more through the burst. It is 20. **It has a cost:** siblings' first steps wait for each other, and 0.35% of steps are late for that. A toll that rose with the caches' fill took the short steps of `peak` from 2.2 to 2.6, and a fixed one kept `shared-prefixes` on its slow servers, with a p99 of 1.72.

**3. Evictions passed for an emptied cache.** Two refreshes that came just too late made a controller forget every idle context. It then refreshed none, and lost them all. I found this by cutting the margin from 4% to 1.5%, which took lanes from 76% to 98%. With misses at the edge left out of that rule, a margin of 2% gives 78%. One error also surprised six requests in a row, each of which moved the capacity, so it now moves once.

## The gate

With those fixed, the gate still held turns from 80% of the lanes. It now waits for 96%, or a backlog of 3 s. Before that, [agents pause](pauses.md) if they have probably lost their contexts, and the one with the least slack goes on first. The host learns that chance for each length of idleness. These runs have a trip of 80 ms and no salts. A cell is p99 / short steps / the same with pauses charged to the next step.

| | 43,000 sessions | 47,000 | `launch-day`, with no trip |
|---|---|---|---|
| Holds, from a backlog of 1.2 s | 1.38 / 4.2 / 4.3 | 2.59 / 5.5 / 6.0, with a few pauses | 46 / 3.7 / 3.7 |
| No gate, and the servers queue | 1.15 / 4.7 / 4.8 | 1.44 / 24 / 24 | |
| Pauses from 0.7 s | 1.29 / 3.3 / 6.0 | 1.59 / 3.5 / 35 | 53 / 2.8 / 5.4 |
| Pauses from 1 s, and of more agents as the backlog grows | 1.17 / 3.4 / 4.4 | 1.66 / 4.0 / 40 | 43 / 2.9 / 10 |

**Spreading the wait is what lowers the p99, and a plain queue does that best.** Pauses keep short steps near the promise, but much of that is bookkeeping, as the third figure shows. `launch-day` keeps its promise only through them: it admits young agents whose contexts then grow to 1.8 times the caches. A low threshold leaves lanes idle, and took `production` on seed 11 to 1.25, against 1.16. So it is 1.8 s, and 0.9 s while sessions are turned away anyway.

## Two late finds

- **An engine that ignores priorities thrashed.** Refreshes waited behind three slices and came too late: a p99 of 2.25 with lanes 94% busy, where the earlier policy had 1.95. A controller now watches whether refreshes pass its slices. Over 80% do where priorities count, and 18% elsewhere, and it then sends one slice at a time. That gives 1.50, against 1.39 with one slice from the start.
- **`launch-day` had short steps of 2.94 to 3.0 on four fresh seeds,** after 2.8 on those that I had tuned on. Earlier pauses and readier moves changed nothing. Its misses are long, so they were late by their own slices. With 40% of a long prompt going with the step, three seeds gave 2.7 to 2.8.

## Results

[The benchmarks](../docs/policy-benchmarks.md#with-full-caches) have the command. The earlier policy ran in the same rig, with salts and trips, and **now fails there as it did on real machines.** A cell is p99 / short steps / steps a second.

| Seed | Before | Now |
|---|---|---|
| 42 | 1.58 / 9.0 / 109 | 1.049 / 2.8 / 112 |
| 41 | 1.69 / 7.0 / 111 | 1.048 / 2.8 / 114 |
| 45 | 1.78 / 35 / 111 | 1.057 / 3.2 / 116 |
| 44 | 1.87 / 41 / 116 | 1.09 / 3.8 / 127 |
| 43 | 3.96 / 69 / 107 | 1.23 / 4.7 / 125 |
| 41, with 47,000 sessions | 4.61 / 43 / 112 | 1.67 / 5.0 / 128 |

The whole fleet's load is about 117 steps a second at this scale, and varies far less. On 20 servers and 8 hosts, at a load like 124, a commit before the last two changes gave 1.068 and 3.6.

Each by itself, just before the last two changes: on seed 43, one slice at a time gave 1.33 for 1.21. On the lighter seed 41 that changed nothing, and nor did the rule for the edge of eviction, or pauses. There the toll on second copies took lanes from 65% to 60%, with the same p99.

On real processes, with 4 servers at three times real speed and before the salts were counted, lanes were 80% busy. Nobody was refused, the longest stall was 7 s, and short steps took 3.1x. The final code, at 44,000 sessions with 1,000 salted tenants, had lanes 90% busy with work that needed 40%, no refusals, a longest stall of 17 s and short steps of **4.2x**. Both runs were too short for a slowdown.

## What gained little or nothing

| Tried | Lanes, against 74 to 76% |
|---|---|
| Refreshing 92% of a cache, for 89 or 90% | 2 or 3 points less, for a third more refreshes. Kept only while lanes are hot |
| Refreshing 87% | 1 point more, for a third fewer refreshes |
| Believing a session's own runs sooner | 1.4 points less. Kept |
| Finer curves of rank; a heavier weight on memory in placement; preferring small victims | Within a point |
| Engines that take ranks, which vLLM does not | 15 points less |

There are 0.35 to 0.45 warmings a step. Three in four are refreshes, and they recompute under 1% as much as misses do. Their price is CPU and not the lane. An LRU engine needs them: its dead space is the inflow of dead tokens times the time between refreshes.

## What stands in the way

**Short steps pass 3x once lanes are about two thirds busy.** Of the model steps at 40,000 sessions, these are late: 0.45% that are warm and wait behind the last piece of a miss, 0.5% that are misses, and 0.35% that are siblings' first steps. A last piece from 0.26 to 0.48 s only trades the first for the second. Computing a context again before its tool's result is delivered would remove the second, but no user would wait less, so I did not build it. Admission does not tighten for these steps, since it counts slices as service.

The cure is fewer misses: engines that take ranks, a host tier, or a system prompt that tenants may share.
