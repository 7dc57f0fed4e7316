# One price for each step

## The problem

On GPU-like engines, `aware` only tied with sticky routing on `gpu-peak`, and dependencies, priority and migration earned nothing. The rig's account of lost time showed why. The slowest 1% of turns hardly queue:

| Share of the time that they lost | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| To others' decoding | 35% | 64% | 74% |
| To others' prefill | 47% | 26% | 25% |

So only the choice of a step's batch-mates can help. With a KV store that all servers share, that choice is nearly free at every step.

## The design

`policy/default/prices.py` has the sums, and hosts and controllers share them.

- **The price.** `stretch_of` works out how many times slower than alone an agent's tokens may be, if its turn is to end at the goal. The price grows as that falls. It is higher for a brief turn, and is divided by the root of the turn's outstanding steps.
- **The goal.** Each host follows the p90 of its turns' slowdowns, and the global controller publishes their mean.
- **Placement.** The host takes the least of own price times own time, plus the server's sum of prices times what the step adds. A step that would not fit in the slots or the GPU's memory is charged its wait.
- **Stale reports.** A host books its own steps until the next report. A controller that finds a step dearer than its host was told offers it to a peer, by the same sum.
- **The probe** (`store.py`). A chat that changes server shows in `cached_tokens` whether the new one found text that only the old one had computed. The same replies teach how much of a context is lost after each length of idleness.

It follows a study with a fast model in C++, which is not in this repository. Figures marked "model" are from that.

## With no store

A chat then moves only if that is worth a toll on computing it again. One run each, in the rig. A cell is slowdown p99 / short steps / steps a second.

| | With prices and pauses | Without |
|---|---|---|
| `gpu-prefixes`, 8 servers, seed 1 | 5.7 / 1.9 / 48.4 | 6.3 / 1.6 / 48.3 |
| the same, seed 2 | 6.0 / 1.8 / 48.5 | 6.7 / 1.6 / 48.2 |
| `gpu-peak`, 8 servers, seed 1, with twice today's toll | 2.76 / 1.7 / 111.4 | 2.95 / 1.2 / 110.7 |
| Draw 60912 | 30 / 1.8 / 61.8 | 34 / 2.2 / 60.9 |
| Draw 60913 | 6.2 / **3.8** / 8.0 | 6.5 / 3.0 / 8.0 |
| Draws 60914, 60915, 60916 and 60919 | 1.8, 2.0, 4.0 and 4.0 | 1.9, 2.0, 4.0 and 4.0 |
| Draw 60922 | **26** / 1.5 / **20.1** | 17 / 1.4 / 21.5 |
| Draw 60923 | **30** / 2.4 / **120** | 26 / 1.8 / 131 |

The gain on the fan-outs is 6 to 10%, and their refusals end. But overloaded draws lose up to 8% of their steps, so `prices_without_store` is off. The draws ran before the change to admission in [pauses.md](pauses.md), and should be run again.

On the trace it never helped. Pauses there let cold chats evict warm ones, and prefill rose from 1.08 to 1.26 times what was needed. So a pool with no store and with brief turns keeps the earlier placement, even with the switch on. That is also why none of the earlier policy could be deleted.

## The constants

I searched 21 constants in the model, with ten generations of 16 candidates on the three scenarios. The landscape is flat. The search's end, rounded, was 10% better than its start on the trace, and 2 to 5% worse on the fan-outs. So I took round values between the two. These did matter, as the model's p99 on the trace, prefixes and peak, on 16 servers and two seeds:

| | trace | prefixes | peak |
|---|---|---|---|
| Placement by price, with a store in memory | 4.9 | 4.8 | 2.46 |
| without pricing running steps again | 5.5 | 4.7 | 2.77 |
| with 6 servers looked at, not 16 | 5.1 | 5.2 | 2.46 |
| with controllers passing steps on | 4.7 | 4.8 | 2.43, and short steps of 2.1 for 2.9 |
| with pauses | 4.9 | 4.3 | 2.28 |
| with replies moving after each 300 tokens | 4.6 | 4.5 | 2.20 |

**Throughput is the price of the tail.** Long turns are the cheapest, so they slow down, and their users ask for less. On the trace the rig served 5 to 6% fewer steps than the peer. In the model a flat addition to every price won 3.7% back on the trace for 8% of p99, but cost the prefixes 9% of p99 for 1%. So only kinds that do not fan out have a higher least price, `SERIAL_BASE`.

## What went wrong on the way

All are single runs in the rig, on seed 1.

- **The learnt costs drifted until the engine passed for another kind.** A controller takes a prefix that the store has for cold, so it overrates others' prefill, and `stall` fell from 1 to under 0.5. Prices then switched themselves off in the middle of a run. With a store, `stall` is now fixed at 1. The cost of prefill still comes out 20 to 50% too high, since loads are learnt as part of it.
- **Probes of any chat.** A miss on the trace can take a minute. Probes now have a budget of time, and only small chats are moved. I first blamed them for a p99 of 47 on the trace with no store, which was mostly the pauses' doing.
- **"No turn is brief"** held for the first 400 s of a cold start, since few turns had ended. It now needs 200 turns.
- **Sending prompts whole,** as the model advised. A context of 450,000 tokens that the store had lost stalled a server for 65 s, unknown to its controller, and dear steps kept coming. A context that may be lost is now sliced, with slices twice as long as elsewhere: 6.2 to 5.3. Yielding to young turns gave 5.6, and stays off with a store.
- **Dividing prices by how far a tenant is over its share.** In a general overload most large tenants are, so a small tenant's step bought a server of 27 requests while the others queued. Only a tenant that floods the pool is marked down now.
- **Refreshing in a store.** No engine can delete an ended chat, so those push out idle users' contexts. Each controller keeps a picture of its own part of the store, and refreshes as before. On the trace, lost contexts fell from 41% to 13% of the tail's lost time, but the p99 did not improve (6.2 against 5.9). On `gpu-prefixes`, prefill fell from 1.25 to 1.21 times the need.
- **A short drain shows false stalls.** A reply that is still running when a run ends counts as in service only for its time alone, so a very long one shows as a stall of minutes, under any policy.

## Results

[The figures of that time](policy-figures-before-0.6.0.md#with-a-shared-store) have the tables, with what each mechanism earns. I tuned on seeds 1 to 3, and in the model on seeds up to 34. The changes to admission and `SERIAL_BASE` also followed from first runs on seeds 7501 to 7503, so those seeds are not quite untouched. Their constants were chosen in the model. These are the runs at scale 0.04, as slowdown p99 for `aware` and then the peer, with a drain of 1,000 s unless another is named:

| | 7501 | 7502 | 7503 |
|---|---|---|---|
| `gpu-trace`, disks | 3.27 / 5.95 | 3.63 / 5.12 | 3.41 / 5.27 |
| `gpu-trace`, memory | 4.06 / 7.34 | 4.10 / 6.21 | 4.50 / 6.94 |
| `gpu-prefixes`, memory | 4.58* | 4.59* / 6.39 | 4.54 (3,000 s) / 6.77 |
| `gpu-peak`, memory | 2.38* | 2.24* / 2.63 | 2.26 (1,800 s) |

\* Before the last changes, which bounded each pause. On seed 7501, also before pools with a store filled their memory. On seed 7502 about 1% of the turns were unfinished, and one of `gpu-peak`'s showed a false stall of 454 s.

The peer had `host_cache_hit_weight=1` and `decode_active_request_weight=30`, and no `chunk_tokens`. On the trace it did better with `prefill_load_scale=10`, `host_cache_hit_weight=0.95`, `decode_active_request_weight=16` and `chunk_tokens=512`: 5.19, 4.54, 4.91 with disks, and 7.27, 5.72, 6.62 in memory. The benchmarks show those. The table of mechanisms on `gpu-prefixes` has 1,000 s of warm-up, a window of 1,400 s and a drain of 500 s.

- **The whole simulator,** on seed 7502 and 8 servers, before `SERIAL_BASE`: `gpu-prefixes` gave 4.86, with 6,038 pauses, and `gpu-trace` 5.25. No promise was broken and no step ran twice.
- **Real processes,** `gpu-prefixes` on 4 servers at three times real speed: the store was found, 844 results were paused, and no promise was broken. The machine was too busy, so the run fell behind its clock and its times show nothing.
- **The two drawn scenarios of the 30 that have a store:** 60925 went from 2.19 to 2.07, and 60935 from 3.57 to 2.45, with its longest stall up from 29 to 91 s.
- **Lanes:** `peak` and `shared-prefixes` at scale 0.01 gave the same figures with prices on and off. The second had a p99 of 6.5, nearly all of it at admission. With no store, the only change is the probes, and the trace on 8 servers gave 8.3 with them and 8.6 without.
- **CPU:** a step in a pool with no prices costs about as many bytecodes as before. A priced step was not measured. Most of them change server, so their hosts send the whole chat.

**The limit.** The model gives 3.0, 3.2 and 1.8 if each turn's future is known. Its bound for any scheduler, with free moves and no recomputing, is 1.25, 1.5 and 1.2. The fan-outs already use about 87% of the servers' time, so little is left for lightly loaded servers.

## Becoming the default

The figures above were those of prices on trial. A cell here is slowdown p99 in the rig, from one run, on 16 servers for the trace and 8 or 10 for the others.

**The gap between the rig and the whole simulator was the size of the fleet.** The rig had run on 16 servers, and the simulator on 8. At 8, with one seed and window, the rig gave 6.21 and 4.97, and the simulator 5.84 and 4.88.

| Each row adds to the one above | trace, seeds 1 and 3 | prefixes | peak | The trace's longest stall after its cold start, s |
|---|---|---|---|---|
| On trial | 4.81, 5.14 | 4.59 | 2.41 | 151, 177 |
| One set of books for the store | 4.26, 3.87 | 4.50 | | 213, 141 |
| A toll on backlogs, one slice to find a context, and no slices after 30 s | 4.24, 3.68 | 4.40 | 2.45 | |
| [Replies move](moving-replies.md), and a doubtful chat asks its home first | 3.84, 3.77 | 4.32 | 2.11 | 32, 50 |

- **The store's books.** Each controller had pictured its own part of the store. But a store evicts by the whole pool's writes. Brief turns end on lightly loaded servers, which thought that they had room, and never refreshed. Now controllers report what their chats take, and the global controller publishes the age of eviction and the worth that is kept. On the trace that age was up to 30% below the true one. Waste has leverage in a closed loop: in the model, 2% more throughput was worth 6% of p99.
- **Cold prompts piled up.** A server with a backlog loses its other steps, so its sum of prices falls to nothing, and every further cold prompt chose it. One had 430 s of prefill waiting, beside servers with 50 s.
- **A store's size** is seldom stated rightly. A returning chat's last server says whether it should still be there, and each surprise moves the size by 4%. In a small test with no size stated, prefill was 1.05 times the need, against 1.00 with the true size and 1.13 with no refreshes. With three times the true size, ten minutes were too few to gain anything.
- **Wrong guesses.** The rule that takes two misses for an emptied cache seems to have fired in overload and forgotten the paused contexts, and prefill was 1.47 times the need. Then a miss that the books had predicted still shrank the store, to a quarter. Filling 95% of the slots, and not 88%, took `gpu-prefixes` from 4.4 to 4.7, so that is only for crowds.
- **Tenants.** Two tenants with weights 3 and 1 each asked for more than four servers had. They got 43.1 and 24.3 steps a second with prices, and 43.4 and 24.6 without. The lighter one's short steps went from 3.1x to 11.6x, since its cheap steps queued on full servers. Passing on a step that has waited 0.6 s brought that to 6.0x. Beside a flooding tenant, ordinary users had a p99 of 2.21 with prices and 2.45 without.
- **32 hosts** on 10 servers gave 4.76 on `gpu-prefixes`, against 4.32 with two. Each then has only 23 agents.
- **False stalls.** A reply that was still running at the end of a run with no faults now counts as in service until then, under every policy.
- **Overload,** at twice the sessions with disks, as short steps / longest stall / steps a second against the peer's: `gpu-peak` gave 1.8 / 236 / 58.2 against 59.6, and `gpu-prefixes` 2.5 / 319 / 24.5. `gpu-trace` gave 3.0 / 838 / 16.9 against 17.8. Its stalls that began after the first 1,000 s were at most 368 s. Those were on seed 1, before the last changes.

[The figures of that time](policy-figures-before-0.6.0.md#with-a-shared-store) have the runs on fresh seeds. `gpu-prefixes` also ran in the whole simulator, on 16 servers and seed 8101, before placement by prefix: its p99 was 4.52, its short steps 1.75 and its longest stall 35 s.

### With no store, again

`prices_without_store` stays off. It gave 5.94 against 6.61 on `gpu-prefixes`, and 2.66 against 2.82 on `gpu-peak`, where the targets are 5.3 and 2.5. But it lost on overloaded draws:

| Draw | 60912 | 60913 | 60914 | 60919 | 60922 | 60923 | 60930 | 60931 |
|---|---|---|---|---|---|---|---|---|
| p99 with it | 20.4 | 6.9 | 1.93 | 5.68 | **37.2** | **27.8** | **6.59** | 1.98 |
| Without | 31.1 | 7.04 | 2.19 | 5.33 | 27.4 | 25.1 | 3.55 | 2.10 |

So nothing of the earlier placement could be deleted.

### Prefill lanes, and `production`

`production` has no store, so it has no prices. It refused sessions while a third of its prefill was idle, since a lane counted as full at 55%. `LANE_WARM` is now 80%. [The figures of that time](policy-figures-before-0.6.0.md#the-usual-loads-since-050) have the effect on other scenarios.

That is not enough where the contexts of working agents outgrow the caches. These runs are `production` in the rig, at scale 0.02 with 47,000 sessions, seed 7003, a window of 800 s and no drain. Working contexts came to 1.1 to 1.2 times the caches. About 4% of the steps computed some 15,000 tokens again, their slices made short steps late, and so admission refused.

| | p99 | Short steps | Steps a second | Refusals |
|---|---|---|---|---|
| As it is | 2.61 | 6.1 | 127 | 7,067 |
| With no refreshes | 4.00 | 4.2 | 114 | 6,383 |
| Keeping contexts up to 96% of a cache | 4.10 | 63 | 107 | 5,410 |
| With misses under 1.3 s sent whole | 3.19 | 8.2 | 123 | 6,751 |

So refreshes and slices are not the cause. Larger caches or a store should end it, but I ran neither.

That reading was wrong: [another entry](full-caches.md) has the causes on real machines.

### With no store, a third time

Pauses were not the cause of the losses. One run each, on 8 servers and seed 1, as p99 / short steps / steps a second:

| | No prices | Prices, no pauses | Prices and pauses | And a toll of 2 on misses, for 6 | And of 0.7 |
|---|---|---|---|---|---|
| `gpu-prefixes` | 5.94 / 1.4 / 48.4 | 5.83 / 1.7 / 48.4 | 5.67 / 1.6 / 48.5 | 5.65 / 1.7 / 48.1 | 5.68 / 1.8 / 47.4 |
| `gpu-peak` | 2.79 / 1.2 / 110.0 | 2.57 / 1.5 / 110.2 | 2.60 / 1.5 / 110.2 | 2.49 / 1.7 / 109.7 | 2.48 / 1.7 / 108.8 |
| Draw 60922 | 38 / 1.3 / 22.2 | 38 / 1.7 / **20.8** | | | |
| Draw 60923 | 25 / 1.7 / 134 | 25 / **5.0** / **128** | | | |
| Draw 60930 | 3.5 / 2.7 / 27.6 | 3.6 / **3.1** / 27.6 | | | |
| Draw 60913 | 9.2 / 3.1 / 8.0 | 8.8 / **3.5** / 8.0 | | | |

Every loss is in a pool that is overloaded or whose caches are nearly full. There cheap steps queue on full servers and cannot be passed on. So prices are now on with no store, but only while the caches are under 68% full and no crowd waits, and the switch is gone. Counting only refused sessions as a crowd was not enough: draw 60923 opens its sessions idle, had prices for a minute, and its short steps took 7.0x. With held agents counted too, they take 1.9x.

| p99, with that rule and with `prices = 0` | |
|---|---|
| `gpu-prefixes`, seeds 31 and 32 | 6.30 and 7.49; 6.52 and 6.90 |
| `gpu-peak`, seed 31 | 2.37 and 2.44 |
| Draws 60914 and 60919 | 1.94 and 2.25; 4.79 and 4.93 |

The longest stalls of `gpu-prefixes` fell from 299 and 148 s to 155 and 89 s. Its target of 5.3 is still missed. Nine tenths of what its slowest turns lose goes to batch-mates, and with no store a step cannot leave them.

**Prices cannot be the one rule yet,** so the earlier placement stays. Lanes, brief turns and overload each need it.

A fit's `stall` had sunk to 0.4 on a small batched fleet, which then passed for lanes and lost its prices. The line between the two kinds is now 0.33, for 0.5.

## What is left

1. **Cold crowds on the trace.** When every session begins with a cold context, turns stand still for 2 to 3 minutes, and for 14 at twice the load.
2. **A tenant beyond its share** can have later short steps with prices than without, though [not always](policy-final-figures.md#sandboxes-and-tenants).
3. **One real engine reading what another stored** has not been run. vLLM runs here only with a worker of our own, which has no connector's half. The probe rests on `cached_tokens` counting such blocks.
4. **A priced step's CPU** was not measured by itself. Such a step is streamed, and its host mostly sends the whole chat.
