# The curves on GPU-like engines

**The next policy is measured against commit `31e2721`, and the ranges of `stoker bench --draw` are frozen from that commit on.**
[earlier-figures.md](earlier-figures.md#on-gpu-like-engines) has the curves and the method, and [roofline.md](roofline.md) has each scenario's ceiling.

## The problem

The first figures on `batched` engines were one simulated seed of `aware`, uncapped `sticky` and `pooled`. They had no router and no cap, and nothing showed that the simulator
was right at that length. They made `aware` look close to its rival on `gpu-prefixes` without the tier, and far ahead on `gpu-peak` without it. Both were wrong.

## What was run

All runs are at scale 0.04 with `run.drain_s=1500`, on seeds 9411 to 9413, which no policy had seen. The VMs were AMD EPYC, and differed in speed by up to 2x.

| runs | what | where the rows are |
|---|---|---|
| 261 | Simulated on `31e2721` | `benchmarks/results/gpu-curves.jsonl` |
| 274 | Routers at speed 3, with every cap and option tried | the same |
| 64 | Real processes at speed 1: 52 of Stoker, and 12 of routers | the same |
| 137 | Simulated on `0731c29`: the search for caps, `blind`, and twins of the real runs | `experiments/peers/gpu-trials.jsonl` |
| 66 | `gpu-trace` simulated on `0731c29` at speeds of 0.98 to 1.03, to measure its scatter | the same |
| 2 | Repeats of real runs on a quiet VM | the same |
| 11 | Routers at speed 3, left out | the same |

Ten of those eleven were invalid, since their stand-ins fell behind the clock. Nine of them were on two VMs. In the other, `vllm-sticky` with `policy=cache_aware` answered five requests with a 500.
One VM was lost after about an hour, with two real runs of `aware` on seed 9413, so those points have two seeds. Twenty real runs were stopped within 15 minutes and started again on roomier VMs, before any had a result.

**The real runs of Stoker are on `0731c29`, where agents ran on the host's loop.** A run takes 80 minutes, and they began before [agents moved to workers](agents-in-workers.md). That costs more CPU, and was not run at this length.

### A false violation in the peers' driver

The first 61 router runs with stateful tools that got far enough reported `two_holders`, often thousands of times. Each turn of a peer chooses its sandbox, but the driver recorded all of them under one fence. A session that went back to an
earlier sandbox then looked like a deposed holder. The earlier trials had been too short to show it. `cd74f88` gives each turn its own fence, which changes only the record. All later router runs had that patch, and none reported it.
**I kept those 61 runs, and their rows say `sound`, though their reports did not.** They had no other violation. All are on seed 9411.

## What the curves say

These are at each scenario's own load, as the range of `slowdown.p99` over the seeds. `aware` and `pooled` are simulated.

| scenario | tier | sessions | `aware` | the best peer | `pooled` | `prefill_ratio` of `aware` | of the peer |
|---|---|---|---|---|---|---|---|
| `gpu-trace` | yes | 28,000 | 21.9 to 39.2 | 10.9 to 14.4 | 5.93 to 7.28 | 2.41 | 1.14 |
| `gpu-trace` | no | 22,000 | 20.6 to 22.8 | 12.2 to 22.1 | 3.43 to 4.79 | 2.39 | 1.51 |
| `gpu-prefixes` | yes | 48,000 | 24.7 to 52.5 | 6.09 to 6.48 | 4.76 to 4.93 | 3.13 | 1.29 |
| `gpu-prefixes` | no | 48,000 | 81.6 to 97.3 | 8.13 to 9.2 | 4.84 to 4.92 | 6.94 | 1.67 |
| `gpu-peak` | yes | 40,000 | 2.84 to 2.92 | 2.56 to 2.63 | 2.49 to 2.54 | 1.47 | 1.10 |
| `gpu-peak` | no | 40,000 | 5.11 to 5.28 | 3.87 to 4.21 | 2.49 to 2.54 | 3.48 | 2.12 |

- **`smg` is the peer to beat on `gpu-prefixes`, and `sticky` is no stand-in for it there.** It places a new agent by its prefix, so it prefills 1.3 to 1.7 times what is needed, where `sticky` prefills 2.9 times or collapses.
  It stays within 1.3 to 2.0 times of `pooled` at every load.
- **On `gpu-trace`, `aware` loses at every load, light ones too.** It prefills 1.5 to 2.4 times what is needed before it collapses, where the peers prefill 1.04 to 1.5.
  Without the tier the best peer is 2.4 to 3 times from `pooled`, and 8 times under overload. That is the most room that any row has.
- **On `gpu-peak` with the tier, the routers are within a few percent of `pooled`.** Caching has nothing left to gain there.
- **Only `vllm-program` avoids collapse on `gpu-trace` without the tier at 26,400.** It made 64,000 turns an hour, where the other routers made 17,000 to 24,000.
- `blind` is at least four times behind the best peer even at the lightest loads. None of eight caps brought it near the others.

## Caps

Caps were first searched with simulated `sticky`, and the best were then given to the routers. Cells are a cap in thousands of turns, and `slowdown.p99` on seed 9411.

| row | sessions | no cap | with a cap |
|---|---|---|---|
| `gpu-peak`, `sglang` | 48,000 | 4.65 | 12: 3.84, 13: 3.81, 14: 3.82. Short steps were 2.0, 4.5 and 8.6 |
| no tier, `sglang` | 40,000 | 18.1 | 8.5: 4.21, 9: 4.21, 9.5: 4.33, 10.5: 5.54 |
| no tier, `sticky` | 40,000 | 19.1 | 6.5: 6.27, 7.5: 4.95, 8.5: 4.29, 9.5: 4.43, 10.5: 5.84, 11.5: 10.7 |
| no tier, `sglang` | 48,000 | 22.1 | 8.5: 7.03, 9: 6.88, 9.5: 7.06 |
| `gpu-prefixes`, `smg` | 57,600 | 13.3 | 11: 14.3, 13: 13.1, 15: 12.1 |
| `gpu-prefixes`, `sticky` | 48,000 | 12.5 | 7: 19.2, 9: 14.3, 11: 12.0, 13: 12.3 |
| no tier, `smg` | 48,000 | 7.79 | 9: 9.51, 11: 8.57 |
| no tier, `smg` | 57,600 | 36.5 | 8: 23.6, 10: 19.0, 12: 16.7, 13.5: 18.6 |
| no tier, `sticky` | 48,000 | 65.9 | 4: 43.0, 5: 33.3, 6.5: 25.8, 8: 23.3, 9.5: 26.0, 11: 47.1 |
| `gpu-trace`, `sticky` | 28,000 | 13.5 | 9: 1,330 |
| no tier, `smg` | 26,400 | 202 | 8.5: 1,540 |

A cap is useless on `gpu-trace`. It saves the throughput, at 66,000 turns an hour against 17,000, but the trace's shortest turns then wait in one line with its longest.
Each of the 14 capped runs there gave a slowdown over 750.

## Options

| peer | option | result |
|---|---|---|
| `smg` | `balance_abs_threshold=32`, against 64 | Better on `gpu-prefixes` with the tier: 6.3 against 7.9 at 48,000, on three seeds. Worse without it: 4.8 against 4.1 at 38,400 |
| `smg` | A threshold of 8 or 16, `cache_threshold=0.6`, `pins=false` | Within the scatter |
| `sglang` | `balance_abs_threshold` of 16 or 64, against 32 | No better on `gpu-trace`, and 34.5 and 21.9 against 12.2 without the tier, on one seed |
| `sglang` | `policy=cache_aware` on `gpu-prefixes` | 18.7 against 12.3 with the tier, and 43.7 against 64.6 without |
| `vllm-program` | `capacity_share=1.9`, to count the tier | 14.2 against 66 on `gpu-prefixes`, 14.5 against 17.2 on `gpu-trace`, and 3.73 against 2.86 on `gpu-peak` |
| `vllm-program` | Shares of 0.8 and 1.1, `binding_strategy=cache_aware`, eight servers a router | No better |

The best peer is chosen on the same three seeds that it is reported on, which favours it a little. `smg`'s priority admission was not tried.
`vllm-program` stalls under overload at speed 3, as [peers.md](peers.md) describes: on `gpu-peak` at 48,000 it added 8 s to a median call. It was not run at speed 1.

Speed 3 does not change the figures of `smg` and `sglang`. Twelve runs at speed 1 had the throughput of their twins within 4%. Their slowdown was within 5% on `gpu-peak` and `gpu-prefixes`, and on `gpu-trace` differed by as much as its scatter, in both directions.

## Where the simulator and real processes differ

Of the 18 points, the simulator is within 10% on throughput at all, on slowdown at 17, and on short steps at 14. There are two causes, and one difference that I did not explain.

**The simulator charges nothing for CPU, and these VMs were crowded.** A simulated step has 9 ms of overhead at the median and 15 to 20 at p99. Short steps follow the real overhead, and slowdown hardly does.
This is `aware` on `gpu-peak` at 40,000, all on `0731c29`:

| | seed | overhead p50 / p99, ms | short steps | slowdown p99 |
|---|---|---|---|---|
| simulated | 9411 to 9413 | 9 / 15 | 1.21 to 1.23 | 2.94 to 2.95 |
| real, on an 8-core VM with one light run beside it | 9411 | 12 / 23 | 1.25 | 2.94 |
| real, with two more runs of `gpu-peak` beside it | 9413 | 16 / 47 | 1.28 | 2.95 |
| the same | 9412 | 18 / 74 | 1.36 | 2.96 |
| the same | 9411 | 23 / 165 | 1.57 | 2.96 |

The published table has the crowded runs, since only they have three seeds. The worst real short steps on `gpu-trace` (2.39) and at 38,400 on `gpu-prefixes` (1.52) shared one VM, whose overhead had a p99 of 255 and 374 ms.

**A p99 of `gpu-trace` is not repeatable to 10%, even by the simulator itself.** It rests on about 20 turns. Changing `--speed` by 1% changes no duration in the scenario, but shifts the runtime's own timing, and so
gives another history of the same seed. Cells are the real slowdown, and in brackets the range of five to seven simulated ones. The last column is the simulated over the real, as a geometric mean.

| `gpu-trace` | seed 9411 | seed 9412 | seed 9413 | difference |
|---|---|---|---|---|
| `aware`, 22,400 | 18.8 (16.9 to 21.6) | 15.2 (14.5 to 24.3) | 19.7 (15.6 to 23.0) | +6% |
| `aware`, 28,000 | 34.9 (26.4 to 111) | 26.0 (20.5 to 26.7) | lost (19.5 to 29.0) | +4% |
| `sticky`, 28,000 | 13.2 and 14.3 (11.3 to 14.4) | 13.2 (9.6 to 13.4) | 13.5 (9.8 to 13.6) | **-11%** |
| no tier, `aware`, 17,600 | 16.3 (12.5 to 17.4) | 11.5 (9.9 to 14.7) | 14.7 (13.3 to 16.5) | -5% |
| no tier, `aware`, 22,000 | 25.3 (19.2 to 23.3) | 19.7 (18.7 to 29.3) | 19.8 (20.2 to 32.3) | +6% |
| no tier, `sticky`, 22,000 | 30.5 (13.8 to 73.7) | 17.9 (12.3 to 28.5) | 13.5 (14.2 to 34.5) | +9% |

Simulated runs of one seed have a standard deviation of 15%, and real runs differ from their mean by 14%. Over all 18 real runs the mean difference is under 1%. So no bias shows overall, though `sticky` at 28,000 may have one:
all four real runs are at the top of their ranges. It is the best peer of that load only in simulation, and `smg` had 11.8 on real processes. **Do not believe a gain under about 20% on three seeds of this scenario.**

**Not explained:** `aware`'s short steps on `gpu-prefixes` at 48,000, where it is collapsing. Without the tier they were 85, 87 and 100 on real processes, and 100 to 106 when simulated on the same commit.
With the tier they were 2.25 to 2.42, against 2.10 to 2.23. Slowdown and throughput agree there.

### A second design: charging a crowded machine's delays

If the missing overhead were the cause, a simulator that has it should agree. `experiments/fast_simulator/crowded.py` makes each message take 1 to 2 ms and each commit 6 to 12 ms. That gives an overhead of 20 ms at the median and 41 to 45 at p99.
I ran it on the five points that had missed, with the real runs' seeds. Cells are the simulated median's difference from the real one in percent, for slowdown / short steps / throughput.

| point | the simulator | with those delays |
|---|---|---|
| `gpu-trace`, `aware`, 28,000 | +3 / **-14** / -2 | **-17** / **-24** / +1 |
| `gpu-trace`, `sticky`, 28,000 | **-17** / -5 / +1 | -7 / -7 / -1 |
| `gpu-prefixes`, `aware`, 38,400 | 0 / **-10.3** / 0 | 0 / **-11** / 0 |
| `gpu-prefixes`, `aware`, 48,000 | +6 / **-14** / -1 | **+18** / -10 / -1 |
| the same with no tier | -5 / **+18** / 0 | -1 / **+13** / +3 |

It still misses four of the five, so it was not adopted. The differences moved about as much as another history of the same seed would move them. A steady delay is also the wrong shape: the crowded VMs had a long tail,
with a p99 of up to 374 ms. More seeds, and one real run to a VM, would be needed to tell a bias from that noise.

## Wrong guesses

- **That `sticky` stands for the routers.** It does for `sglang`, within about 10% on `gpu-peak` and `gpu-prefixes`. On `gpu-prefixes` without the tier, `smg` has 8.6 where they have 21 and 23 at their best caps.
- **That a real run needs one core at this scale.** `gpu-peak` took about two on the slower VMs, and three runs on eight cores still moved short steps by a tenth or more. Give each its own VM.
- **That the best cap keeps a cache from thrashing at all.** On `gpu-peak` without the tier, the best runs prefill twice what is needed. A tighter cap that prefilled 1.2 times had a slowdown of 6.3, against 4.3.
