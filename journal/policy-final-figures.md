# The final policy of 0.6.0, and what stands in the way

[The benchmarks](../docs/policy-benchmarks.md) have the medians and the method. This entry has each run, what measuring found, and why each miss stays. All figures are simulated unless they are said to be from real processes.

The runs are of commit `1c88643b`'s policy, on seeds 9101, 9102 and 9103 in that order. Three fixes followed, and are described below. They act only on replies that have ended, on cells of over four hosts, and on lanes that one tenant floods. Only `noisy-tenant` was run again for the last, so a drawn scenario with such a flood may have changed. A run under `--sim` takes 10 minutes for the trace, 22 for `gpu-prefixes` and 35 for `gpu-peak`, which is why the last two had one seed there.

## Each run

| Slowdown p99 | `gpu-trace` | `gpu-prefixes` | `gpu-peak`, 8 servers | `gpu-peak`, 16 servers |
|---|---|---|---|---|
| A store, sim | 3.62, 3.55, 3.34 | 5.19 | | 1.88 |
| A store, rig | 3.48, 3.59, 3.33 | 5.16, 4.56, 4.82 | 1.90, 2.14, 2.06 | |
| Without `dependencies` | 3.59, 3.80, 3.27 | 6.04, 5.97, 6.10 | 1.97, 2.25, 2.18 | |
| Without `priority` | 6.71, 8.08, 5.85 | 6.31, 5.98, 6.14 | 2.42, 2.85, 2.81 | |
| Without `migration` | 7.38, 7.95, 7.99 | 5.83, 5.46, 5.57 | 2.36, 2.71, 2.73 | |
| `kv-router` | 6.41, 7.29, 4.81 | 6.89, 6.58, 7.00 | 2.42, 2.84, 2.81 | 2.52 |
| No store, sim | 5.77, 5.87, 4.70 | 6.27 | | 2.34 |
| No store, rig | 5.31, 5.27, 4.79 | 6.28, 6.00, 6.24 | 2.30, 2.58, 2.64 | not run, 2.58, 2.58 |
| The earlier policy, rig | 5.14, 5.62, 4.46 | | | |
| The earlier policy, sim | 5.31 | | | |
| `sticky` | 9.77, 11.7, 8.95 | 16.0, 14.8, 15.1 | 2.46, 2.85, 2.85 | 2.52, 2.78, 2.82 |

| Longest stall, s | `gpu-trace`, sim | `gpu-prefixes`, rig | `gpu-peak`, 8 servers |
|---|---|---|---|
| A store | 63, 78, 38 | 19, 31, 7 | 13, 32, 32 |
| No store | 232, 226, 210 | 48, 46, 40 | 11, 35, 34 |

| Idle crowds | Short steps | Longest stall, s | Steps a second | The rival's steps |
|---|---|---|---|---|
| Disks, `gpu-trace` | 2.3, 2.0, 2.2 | 403, 432, 450 | 16.7, 16.7, 17.9 | 18.2, 18.1, 18.9 |
| Disks, `gpu-prefixes` | 2.4, 2.3, 2.3 | 441, 461, 348 | 24.8, 25.0, 24.3 | 25.0, 24.9, 24.4 |
| Disks, `gpu-peak` | 1.9, 1.9, 1.9 | 240, 258, 229 | 57.8, 58.2, 57.7 | 59.9, 60.4, 59.2 |
| No store, `gpu-trace` | 3.1, 3.2, 3.1 | 903, 972, 1,015 | 13.8, 13.7, 14.5 | 13.7, 13.6, 14.4 |
| No store, `gpu-prefixes` | 152, 237, 166 | 1,264, 1,354, 1,238 | 23.8, 23.0, 23.1 | 24.0, 23.5, 23.2 |
| No store, `gpu-peak` | 4.6, 17, 3.6 | 322, 355, 347 | 55.4, 54.7, 54.9 | 54.9, 55.2, 54.9 |

| Lanes: slowdown p99 | Now | The earlier policy |
|---|---|---|
| `peak` | 1.02, 1.03, 1.02 | out of time twice, and 1.02 |
| `stock` | 1.08, 1.09, 1.08 | 1.08, 1.09, 1.08 |
| `cache-thrash` | 1.03, 1.01, 1.01 | 1.09, 1.02, 1.03 |
| `head-of-line` | 1.28, 1.46, 1.14 | 1.22, 1.47, 1.14 |
| `shared-prefixes` | 1.34, 1.32, 1.26 | 2.55, 1.34, 1.27 |
| `launch-day` | 58, 46, 51 | 61, 56, 55 |
| `saturated` | 12.6, 10.8, 12.5 | 12.0, 11.3, 11.4 |

In the table of draws, the first two columns are p99 / short steps / steps a second / longest stall, and a peer's are p99 / short steps. Draws 71009 and 71016 ran out of time under both policies.

| Draw | Now | The earlier policy | The lowest peer | The lowest that keeps 3x | Gain |
|---|---|---|---|---|---|
| 71001 | 19.7 / 4.07 / 18.3 / 75 | 25.5 / 7.98 / 18.3 / 47 | `sticky@2x`, 9.93 / 70.5 | 15.8 / 1.65 | 0.50 |
| 71002 | 26.6 / 18.4 / 39.9 / 290 | 34.5 / 6.52 / 37.3 / 299 | `sticky@1x`, 13.4 / 51.3 | None | 0.50 |
| 71003 | 8.11 / 1.76 / 26 / 317 | 7.69 / 2.74 / 25.1 / 312 | `sticky@1x`, 8.12 / 1.76 | 8.12 / 1.76 | 1.00 |
| 71004 | 4.6 / 2.94 / 50.6 / 90 | 4.72 / 2.85 / 50.7 / 117 | `sticky`, 4.79 / 4.18 | 9.88 / 1.84 | 1.04 |
| 71005 | 3.47 / 2.22 / 14.8 / 32 | 3.5 / 2.01 / 15.1 / 17 | `sticky@2x`, 4.05 / 9.82 | None | 1.17 |
| 71006 | 16.1 / 5.47 / 18.3 / 19 | 17.1 / 6.11 / 18.2 / 27 | `sticky`, 6 / 13.7 | None | 0.37 |
| 71007 | 11.8 / 2.51 / 183 / 250 | 9.29 / 2.04 / 203 / 169 | `sticky@2x`, 9.8 / 2.76 | 9.8 / 2.76 | 0.83 |
| 71008 | 3.99 / 2.13 / 28.6 / 107 | 4.03 / 2.1 / 28.7 / 76 | `sticky`, 4.89 / 4.49 | 15.3 / 2.74 | 1.23 |
| 71010 | 23.7 / 9.41 / 39.6 / 366 | 28.7 / 20.7 / 38.9 / 339 | `sticky`, 11.5 / 14.9 | None | 0.49 |
| 71011 | 2.45 / 1.2 / 15.7 / 7 | 2.45 / 1.2 / 15.7 / 8 | `sticky`, 2.76 / 1.2 | 2.76 / 1.2 | 1.12 |
| 71012 | 1.92 / 1.13 / 128 / 7 | 1.94 / 1.13 / 131 / 8 | `sticky`, 2.24 / 1.12 | 2.24 / 1.12 | 1.17 |
| 71013 | 11.9 / 6.55 / 41 / 179 | 16.9 / 8.14 / 33.4 / 273 | `sticky@0.5x`, 13.5 / 27.9 | None | 1.13 |
| 71014 | 7.16 / 1.45 / 111 / 232 | 6.71 / 1.38 / 112 / 198 | `sticky@1x`, 5 / 11.8 | 7.92 / 1.39 | 0.70 |
| 71015 | 1.2 / 1.44 / 35.2 / 36 | 11.2 / 1.2 / 26.9 / 167 | `sticky@0.5x`, 5.77 / 4.32 | None | 4.82 |
| 71017 | 3.32 / 1.61 / 40.5 / 4 | 3.38 / 1.22 / 40.9 / 3 | `sticky`, 3.53 / 2.23 | 3.53 / 2.23 | 1.06 |
| 71018 | 115 / 6.87 / 30.3 / 189 | 122 / 4.92 / 31.8 / 339 | `sticky`, 44.5 / 39.1 | None | 0.39 |

`chaos`, capacity, recovery from a burst, fleets with no host tier and the crowds on a few slots were not run again. [Their last figures](policy-figures-before-0.6.0.md) are of earlier policies.

## What measuring found

**A flood kept the lanes full.** [Letting lanes run 96% busy](full-caches.md#the-gate) had been checked on `production`, where that is a peak. A tenant with an endless backlog makes it the steady state, and the existing test had only one server. These are the ordinary users of `noisy-tenant`, on 4 servers, with 600 s of warm-up and a window of 900 s:

| | Slowdown p99 | Short steps | Lanes used | The flood's steps a second |
|---|---|---|---|---|
| The earlier policy | 1.15, 1.12, 1.15 | 3.01, 2.51, 2.77 | 70 to 73% | 49, 41, 37 |
| Lanes are full at 96% | 1.47, 1.48, 1.38 | 5.7, 5.7, 6.8 | 95 to 99% | 57, 47, 48 |
| And at 70% while a tenant floods them | 1.15, 1.13, 1.14 | 2.82, 2.78, 3.05 | 72 to 76% | 50, 42, 39 |

The 70% is the earlier policy's constant, and no other was tried. The first two seeds of the last row ran a draft, which lacked the condition that some other tenant is at work.

**The sessions of lost sandboxes piled up.** On many machines, 18 of 250 sandboxes went silent, and 1,300 calls then queued in a pool that was 77% busy. Each of 60 hosts took the idlest of 32 sandboxes by the same reports, and a binding lasts the turn. Sixty dispatchers that were given the same loads put 220 to 770 calls beyond the slots, and up to 244 on one sandbox of 144. With three sandboxes looked at for a displaced session, at most 4 were beyond the slots. Sixteen hosts showed no pile either way. The fix has not run on real processes.

**A reply moved after its end.** The first run on real processes, at three times real speed, fell 0.57 s behind its clock and was invalid. It gave a p99 of 5.30, short steps of 4.6 and [two wrong answers](moving-replies.md#a-reply-that-moved-after-its-end). The published run is the next one to have ended, at twice real speed and with that fixed.

**A replaced model node cannot refresh what it inherits,** since it gets no chat's text. On many machines the hit rate fell by two points for minutes after a deploy in place. A test shows the loss, but not that it explains that fall. The cure would hand over gigabytes of text, or ask the hosts for it.

A search of `policy/` for names that nothing reads found none. Two constants had been defined twice. The placement without prices stays, since [lanes, brief turns and overload each need it](prices.md#with-no-store-a-third-time).

## What stands in the way

**`gpu-prefixes`, and `gpu-peak` with no store.** The slowest turns lose their time to their batch-mates: 94% of it on `gpu-prefixes` with no store, 97% with one on 8 servers, and 99% on `gpu-peak` with none. The servers of `gpu-prefixes` are 87 to 88% busy, so little is left to keep a few of them light. With no store a step cannot leave its batch either, and `migration = 0` changed the p99 by under 4%. The constants' landscape [is flat](prices.md#the-constants), so I tuned nothing. The published 4.58 with a store was on luckier seeds, or has been lost since: the seeds of one set differ by 11 to 13%, and I did not run the old ones again. Only less work would help, as on engines that [read a shared prefix once](shared-prefixes-on-a-gpu.md).

**The trace's stalls with a store.** I listed every stall of over 40 s in one run in the rig, on seed 8102. Of 60, all but four began in the first 300 s, when every session's chat is cold at once. Those four lasted 41 to 54 s. A report counts a turn's whole life if it reaches into the window, so the start shows in it. Later, a cold prompt is sliced for 30 s, which counts as no service, and then goes whole. Slicing for less would not end a wait behind another prompt of 450,000 tokens, whose prefill takes 65 s. The figure stays as it is reported.

**The trace's stalls with no store** are holds. Pauses would end them, but [let cold chats evict warm ones](prices.md#with-no-store).

**The draws.** In draw 71001, the slowest turns lose 87% of their time at admission, while its sandboxes are 76% used and its model servers 68%. Short steps are late there, so admission is strict, and it cannot tell a brief first turn from a long one. Six of the seven peers that are well ahead have short steps of 12 to 70x. [Letting the policy break that promise too](policy-worst-draws.md#the-three-draws-that-are-behind) once beat the peers on two such draws of three. So the two targets conflict, and the promise was kept first. Draw 71007 is the exception, and a loss against the earlier policy too, with 10% fewer steps. It was not traced.

**The trace's idle crowd** serves 92% of the peer's steps, at twice its p99. That was not traced either.

## Sandboxes and tenants

```sh
stoker bench peak --rig --scale 0.01 --seed 9101 --set sandboxes.instances=500 --set sandboxes.slots=44 \
    --set 'sandboxes.slow={share=0.2,factor=3}' --set run.warmup_s=900 --set run.measure_s=900 --set run.drain_s=100 \
    --set 'kinds.0.tools.tests.seconds=[{share=0.5,min=0.6,max=0.6},{share=0.5,min=20,max=20}]'
```

A queue that cannot tell calls apart is prompt only if it is nearly always empty, and that [takes idle slots](pauses.md#where-sandboxes-are-the-limit). With 60,000 sessions and the scenario's own window, the lanes are overloaded too. `sandbox_pauses` then made things worse: short steps went from 66x to 504x, steps from 66 to 40 a second, and the hit rate from 94% to 86%. So it stays off.

The tenants' runs are `gpu-peak` with its kind given twice, each with `own_tenant`, for 900 s and then a window of 700 s. They have 120,000 sessions for equal weights, and 100,000 for weights of 3 and 1. `tests/known/test_open_overload.py` shows how a run is given weights. I had expected prices always to make the lighter tenant's short steps later, as they did there. They do not. With equal weights they took 8.8x and 15x, against 19x and 15x without prices. On a smaller fleet, the lighter of two took 17x and 71x on two seeds, against 511x and 410x. So I changed nothing.

On real processes, four tenants that each wanted more than one server's cache had 9 late short steps among 1,938, which keeps the promise. One of those waited for 70 s.
