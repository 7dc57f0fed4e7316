# Figures of earlier releases

The manual gives each current figure once. These lines compared it with earlier runs, and stood in docs/benchmarks.md until they were cut.

```
| `peak`, 40,000 sessions, commit `7f22cbf` | 9375 to 9379 | 1.05, 1.04, 1.04, 1.05, 1.03 | 2.82, 2.30, 2.53, 2.61, 2.27 warm | these runs use nearly all of the VM. Release 0.3.0, just before on the same VMs: 1.03 to 1.05, and 2.71, 2.05, 2.29, 2.12, 2.61 | 1.1 and 3: met. No worse than 0.3.0: **missed** on four VMs of five |
| `head-of-line`, scale 0.04, a drain of 1,100 s, on a shared VM | 8834 | **1.26** | 1.77 | release 0.2.0: 1.27 on this seed, and 1.08 on seed 101 | 1.25 and 3: **missed** |
**Capacity is 45,000 sessions**, on all three seeds. Release 0.2.0 passed 46,000 on two seeds of three.
| 101, on release 0.2.0 | 1.10 / 2.60 | 0.977 | 1.14 / 4.14 | 0.959 |
The first column is one run of its full length on a 32-core VM: `stoker bench peak --seed 29162 --set run.drain_s=600`. All 45,084 answers were right. The short drain left 674 turns
unfinished, which count with the time that they had reached. The others are three runs each of an early 60 s window: `stoker bench peak --seed 6075 --set run.warmup_s=270 --set run.measure_s=60 --set run.drain_s=0`.
The second and third columns alternated on one VM. The baseline ran on another, with seed 42, a warm-up of 260 s and etcd 3.4.16.
| | full length | early window, `95520dc` | the same, release 0.2.0 | the baseline, early window | target |
|---|---|---|---|---|---|
| slowdown p99 | 1.02 | | | | 1.1 |
| short steps | 1.93 warm | 1.6 | 1.6 | 2.1 to 2.8 | 3 |
| overhead p50, ms | 22 | 18 to 20 | 17 to 19 | 56 to 75 | |
| overhead p99, ms | 56 | 36 to 44 | 33 to 40 | 359 to 698 | 30 |
| cores, runtime and ledger | 9.0 | 5.8 to 6.3 | 5.6 to 5.9 | 9.9 to 10.2 | 6 |
| resident memory, GB | 25.5 | 15 | 15 | 25 | 16 |
On eleven such VMs an earlier commit missed, with an overhead of 259 ms and a pause of 209 ms.

(`taskset -c 0-7 python benchmarks/takeover.py --settle-s 10`, commit `29f4aa2`, three runs alternating with 0.2.0; its agents spin to cost what `peak`'s do):
| | now | release 0.2.0 |
|---|---|---|
| a working session's pause, mean | 6.9 (6.3 to 7.8) | 17.1 |
| the longest | 19.9 (18.3 to 20.5) | 21.1 |
| a message to an idle session, mean | 1.4 (1.2 to 1.5) | 18.1 |
| a survivor's wait between steps meanwhile, mean | 0.24 | 0.13 |
A turn lasts minutes, so the slowdowns mix the faults. Release 0.1.0 ran the same faults on 50 VMs with no wrong answer, but its load
generator fell behind, so that run's times are not valid.
```

## A step in `peak`, format 2 against 0.3.0

`stoker bench peak --scale 0.1 --speed 3 --seed 9412 --set run.warmup_s=270 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`, on an idle 32-core VM.
The versions ran alternately, three times each. Figures are medians and ranges. The aim was to be no worse than release 0.3.0, and it is **missed** on CPU and memory.

| | commit `7f22cbf` | release 0.3.0 |
|---|---|---|
| short steps | 1.65 (1.65 to 1.66) | 1.63 (1.61 to 1.64) |
| overhead p50, ms | 9.3 (9.0 to 10.0) | 8.7 (7.9 to 8.8) |
| overhead p99, ms | 21.7 (19.1 to 27.1) | 19.2 (18.8 to 20.4) |
| cores of the runtime and the ledger | **3.85** (3.74 to 4.20) | 3.49 (3.22 to 3.51) |
| memory, GB | **3.05** | 2.86 |

Most of the added CPU pays for running agents in worker processes. [The journal](agents-in-workers.md) has what `trust_agents` saves.

# The figures of the old policy

These stood in the manual until [the policy was rebuilt](policy-two-levels.md).

## Short steps in overload

Each run is simulated with the policy of release 0.4.0: `stoker bench SCENARIO --sim --seed SEED --set run.drain_s=1500`. A cell has seeds 81521 and 81522. No answer was wrong.

| scenario | short steps (target 3) | warm | longest stall, s | slowdown p99 | unfinished turns, % |
|---|---|---|---|---|---|
| `noisy-tenant --scale 0.02` | 2.33, 2.46 | 3.0, 3.1 | 5, 6 | 9.3, 9.2 | 2.8, 4.8 |
| `gpu-prefixes --scale 0.04 --set models.host_cache_tokens=0` | 1.50, 1.32 | 22.1, 23.1 | 111, 75 | 99, 91 | 6.7, 6.4 |
| `gpu-trace --scale 0.04 --set load.sessions=33600 --set load.trace=FILE` | 1.39, 1.39 | 35.1, 29.1 | 75, 125 | 208, 223 | 8.4, 9.8 |
| `peak --scale 0.04` | 1.95, 1.74 | 2.1, 1.9 | 34, 4 | 1.05, 1.02 | 0.1, 0.1 |
| `head-of-line --scale 0.04` | 1.70, 1.57 | 1.8, 1.6 | 83, 8 | 1.38, 1.09 | 0, 0.1 |
| `launch-day --scale 0.02` | 2.59, 2.56 | 3.0, 3.0 | 47, 33 | 57, 53 | 11.4, 10.4 |

For `noisy-tenant`, the short steps and stalls are those of the kind `coding`. Its batch tenant asks for more than the fleet has, and that tenant's own short steps take 1,453x and 963x.
Slowdown includes the wait at the door, and is a lower bound where over 1% of the turns were unfinished. `head-of-line` **misses** its slowdown target of 1.25 on the first seed.
On `gpu-prefixes`, the short steps of the kind `refactor` alone took **3.8x** and 1.6x.


## On GPU-like engines

This section was measured with the policy of the release of format 2 (`7b4c84e`), which collapsed at the two GPU-like loads above. It has not been run with that of release 0.4.0.

**The default policy, `aware`, is behind the best peer on `batched` engines at 22 of 24 loads.** At the scenarios' own loads, its slowest turns take 1.6 to 2.1 times as long as the best peer's on `gpu-trace`,
7 to 10 times on `gpu-prefixes`, and 1.1 to 1.3 times on `gpu-peak`. It is ahead only at the lightest load of `gpu-prefixes`, by about 5%.

![Slowdown against live sessions on three scenarios, with the host tier on the left and without it on the right](../docs/images/gpu-slowdown.png)

The left panels have the host-memory tier, and the right ones do not. Dotted lines are simulated, and the grey line is the scenario's limit. Each peer is drawn at the best cap and options that were tried for each load, but the real `sticky` had no cap.
`pooled` is a yardstick whose servers share one perfect cache, and it exists only in simulation. The same runs are drawn for [short steps](../docs/images/gpu-short-steps.png) and [throughput](../docs/images/gpu-throughput.png).

### How the curves were made

Each run is `stoker bench SCENARIO --scale 0.04 --seed SEED --set load.sessions=N --set run.drain_s=1500`, which has 16 model servers. `--set models.host_cache_tokens=0` removes the tier.
The drain is shorter than the scenarios' own, so more turns are left unfinished.

| what ran | how | commit |
|---|---|---|
| `aware`, `sticky`, `blind` and `pooled` | Simulated, with `--sim --policy P` | `31e2721` |
| The routers: smg 1.13.0, sglang-router 0.3.2 and vllm-router 0.2.0 | On real processes, with `--peer P --speed 3`, up to six runs on an 8-core VM | `0731c29` |
| `aware` and `sticky` again, and `smg` and `sglang` on one seed | On real processes at speed 1, two or three runs on a VM of 4 or 8 cores | `0731c29` |

The two commits have the same policies. On `0731c29` the routers' driver falsely reports `two_holders`, so most of their runs had the fix from `cd74f88`. The journal says which did not.

`python benchmarks/gpu_curves.py OUT` prints the tables below and draws the charts from `benchmarks/results/gpu-curves.jsonl`.
With `--again sim --again real --jobs N` it first plays every run again, which takes several hundred core-hours.

### The curves

A cell is slowdown p99 / short steps / thousand turns an hour at full scale, as medians of seeds 9411 to 9413. An asterisk marks fewer seeds. A plus sign means that over 1% of the turns were unfinished, so the slowdown is a lower bound.
The third load of each group is the scenario's own. No answer in these runs was wrong.

The [best peer](../docs/reports.md#curves-and-the-best-peer) has the lowest slowdown of those that ran on all three seeds. Its cap follows `@`, and its options follow its name. The last column is the best peer that keeps short steps within 3x.
`aware`, `pooled` and `sticky` are simulated here.

| scenario | tier | sessions | `aware` | `pooled` | the best peer | within 3x |
|---|---|---|---|---|---|---|
| `gpu-trace` | yes | 16,800 | 7.2+ / 1.5 / 61 | 2.6+ / 1.2 / 62 | 3.5+ / 2.2 / 62 `sglang` | the same |
| `gpu-trace` | yes | 22,400 | 18+ / 1.4 / 74 | 3.6+ / 1.3 / 81 | 5.6+ / 2.1 / 80 `sticky` | the same |
| `gpu-trace` | yes | 28,000 | 23+ / 1.5 / 82 | 6.5+ / 1.3 / 97 | 11+ / 2.4 / 95 `sticky` | the same |
| `gpu-trace` | yes | 33,600 | 257+ / 11 / 47 | 11+ / 1.3 / 108 | 18+ / 2.9 / 101 `sticky` | the same |
| `gpu-trace` | no | 13,200 | 6.4+ / 1.4 / 47 | 1.8+ / 1.2 / 47 | 4.5+ / 1.9 / 47 `sglang` | the same |
| `gpu-trace` | no | 17,600 | 15+ / 1.6 / 63 | 3.0+ / 1.2 / 65 | 7.6+ / 3.0 / 64 `sglang` | the same |
| `gpu-trace` | no | 22,000 | 21+ / 1.5 / 69 | 4.5+ / 1.3 / 79 | 13+ / 3.2 / 75 `sglang` | 14+ / 2.8 / 74 `vllm-program` |
| `gpu-trace` | no | 26,400 | 282+ / 6.4 / 26 | 5.2+ / 1.2 / 92 | 43+ / 4.1 / 64 `vllm-program` | none |
| `gpu-prefixes` | yes | 28,800 | 2.6 / 1.3 / 82 | 2.1 / 1.1 / 84 | 2.8 / 1.3 / 84 `smg balance_abs_threshold=32` | the same |
| `gpu-prefixes` | yes | 38,400 | 5.0 / 1.2 / 104 | 2.9 / 1.1 / 109 | 4.0 / 1.2 / 107 `smg balance_abs_threshold=32` | the same |
| `gpu-prefixes` | yes | 48,000 | 45 / 2.0 / 107 | 4.9 / 1.1 / 132 | 6.3 / 1.3 / 128 `smg balance_abs_threshold=32` | the same |
| `gpu-prefixes` | yes | 57,600 | 90+ / 51 / 106 | 8.9 / 7.1 / 143 | 13 / 6.4 / 135 `smg` | none |
| `gpu-prefixes` | no | 28,800 | 2.6 / 1.3 / 82 | 2.1 / 1.1 / 84 | 2.8 / 1.3 / 84 `smg` | the same |
| `gpu-prefixes` | no | 38,400 | 5.5 / 1.2 / 103 | 2.9 / 1.1 / 109 | 4.1 / 1.2 / 106 `smg` | the same |
| `gpu-prefixes` | no | 48,000 | 86+ / 103 / 61 | 4.9 / 1.1 / 132 | 8.6 / 1.8 / 124 `smg@11000` | the same |
| `gpu-prefixes` | no | 57,600 | 97+ / 130 / 54 | 8.9 / 7.1 / 143 | 18 / 16 / 126 `smg@12000` | none |
| `gpu-peak` | yes | 24,000 | 1.5 / 1.2 / 44 | 1.4 / 1.2 / 44 | 1.4 / 1.2 / 44 `sglang` | the same |
| `gpu-peak` | yes | 32,000 | 2.1 / 1.2 / 57 | 1.8 / 1.2 / 58 | 1.8 / 1.2 / 58 `sglang` | the same |
| `gpu-peak` | yes | 40,000 | 2.9 / 1.2 / 70 | 2.5 / 1.2 / 71 | 2.6 / 1.2 / 70 `sticky` | the same |
| `gpu-peak` | yes | 48,000 | 3.9 / 2.5 / 74 | 3.6 / 10 / 77 | 3.8 / 2.1 / 75 `sticky@12000` | the same |
| `gpu-peak` | no | 24,000 | 1.6 / 1.2 / 44 | 1.4 / 1.2 / 44 | 1.4 / 1.2 / 44 `sticky` | the same |
| `gpu-peak` | no | 32,000 | 2.1 / 1.2 / 58 | 1.8 / 1.2 / 58 | 2.0 / 1.2 / 58 `sticky` | the same |
| `gpu-peak` | no | 40,000 | 5.1 / 1.7 / 56 | 2.5 / 1.2 / 71 | 3.9 / 1.3 / 60 `sglang@9000` | the same |
| `gpu-peak` | no | 48,000 | 10+ / 1.7 / 58 | 3.6 / 10 / 77 | 6.8 / 1.3 / 61 `sglang@8500` | the same |

Differences under about a fifth on `gpu-trace` are noise. `blind`, and the routers that were far behind at a load, ran on one seed.
`vllm-program` is short of CPU once requests queue in it, so its figures under overload may understate it. [The journal](gpu-curves.md) has the spreads, and the caps and options that lost.

### Real processes beside the simulator

These runs are on real processes at speed 1, with the same seeds as their simulated twins. The last column says how far the simulated medians are from the real ones. The target is 10%, and bold figures miss it.

| scenario | tier | sessions | policy | real processes | `--sim` differs by, % |
|---|---|---|---|---|---|
| `gpu-trace` | yes | 22,400 | `aware` | 19+ / 1.5 / 73 | -3 / -6 / +2 |
| `gpu-trace` | yes | 28,000 | `aware` | 30+ / 1.9 / 80* | +3 / **-14.1** / -2 |
| `gpu-trace` | yes | 28,000 | `sticky` | 13+ / 2.6 / 94 | **-16.8** / -5 / +1 |
| `gpu-trace` | no | 17,600 | `aware` | 15+ / 1.7 / 62 | +0 / -3 / +0 |
| `gpu-trace` | no | 22,000 | `aware` | 20+ / 1.5 / 69 | +4 / -1 / +0 |
| `gpu-trace` | no | 22,000 | `sticky` | 18+ / 2.8 / 73 | -6 / -2 / +1 |
| `gpu-prefixes` | yes | 38,400 | `aware` | 5.1 / 1.4 / 104* | +0 / **-10.3** / +0 |
| `gpu-prefixes` | yes | 48,000 | `aware` | 42 / 2.3 / 109 | +6 / **-14.4** / -1 |
| `gpu-prefixes` | yes | 48,000 | `sticky` | 13 / 5.8 / 112 | -2 / -6 / +0 |
| `gpu-prefixes` | no | 38,400 | `aware` | 5.7 / 1.2 / 103 | -3 / +0 / -1 |
| `gpu-prefixes` | no | 48,000 | `aware` | 91+ / 87 / 62 | -5 / **+18.2** / +0 |
| `gpu-prefixes` | no | 48,000 | `sticky` | 64+ / 31 / 45 | +1 / +0 / +1 |
| `gpu-peak` | yes | 32,000 | `aware` | 2.1 / 1.3 / 58 | -4 / -9 / +0 |
| `gpu-peak` | yes | 40,000 | `aware` | 3.0 / 1.4 / 69 | -2 / -10 / +1 |
| `gpu-peak` | yes | 40,000 | `sticky` | 2.6 / 1.3 / 70 | +0 / -9 / +0 |
| `gpu-peak` | no | 32,000 | `aware` | 2.2 / 1.3 / 57 | -3 / -6 / +1 |
| `gpu-peak` | no | 40,000 | `aware` | 5.2 / 1.8 / 56 | -1 / -7 / +0 |
| `gpu-peak` | no | 40,000 | `sticky` | 19+ / 71 / 20 | +0 / +0 / +0 |

Of the 18 points, the simulator is within 10% on throughput at all, on slowdown at 17, and on short steps at 14. So the target is **missed** at some points.
The simulator charges no time for CPU, so its short steps are those of an idle machine, and these VMs were crowded. Repeated on a quiet VM, `aware` on `gpu-peak` had short steps within 3% of the simulated ones.
On `gpu-trace`, slowdown p99 scatters by 15% even between simulated runs of one seed. The short steps of `aware` on `gpu-prefixes` at 48,000 differ for no known reason.
The real runs are from before agents ran in workers by default, which costs hosts more CPU.


### What each mechanism is worth

These runs are simulated with the chart's command and the policy of the release of format 2, one each, and `--set cluster.policy_options.KEY=0` takes [a mechanism](../docs/policy.md#taking-a-mechanism-away) away. A cell is slowdown p99 / short steps (warm).
Each row is a lane scenario that was chosen because the mechanism earns much there.

| without | on | with it | without it |
|---|---|---|---|
| `gate` and `door` | `saturated` | 10.4 / 2.89; 85,300 turns an hour | 29.1 / 2,329; 500 turns an hour |
| `gate` | `varied/wake-crowd`: 25,000 idle sessions wake in 5 s | 3.79 / 2.63 | 18.6 / 881 |
| `slicing` | `peak` at 46,000 | 1.18 / 3.02 | 1.56 / 3.16 |
| `lifetime` | `peak` at 46,000 | 1.18 / 3.02 | 1.63 / 3.22 |
| `refreshing` | `stock` at 41,000 | 1.19 / 2.98 | 1.99 / 3.14 |
| `routing` | `varied/slow-instances` | 1.02 / 1.92 | 1.96 / 2.64 |
| `priority` | `head-of-line` | 1.23 / 1.69 | 1.59 / 1.75 |
| `migration` | `head-of-line` | 1.23 / 1.69 | 1.24 / 2.62 |
| `rewarming` | `cache-thrash` at 42,000 | 1.18 / 3.18 | 1.24 / 3.31 |

Over a tenth of the turns were unfinished in both runs of `saturated`, and in `wake-crowd` without the gate, so those slowdowns are lower bounds.

