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

![Slowdown against live sessions on three scenarios, with the host tier on the left and without it on the right](images/gpu-slowdown.png)

The left panels have the host-memory tier, and the right ones do not. Dotted lines are simulated, and the grey line is the scenario's limit. Each peer is drawn at the best cap and options that were tried for each load, but the real `sticky` had no cap.
`pooled` is a yardstick whose servers share one perfect cache, and it exists only in simulation. The same runs are drawn for [short steps](images/gpu-short-steps.png) and [throughput](images/gpu-throughput.png).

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

# The benchmarks page before release 0.5.0

This is the whole page as commit `70476ab0` left it, and "today" means that day. Each figure is of the commit that its text names, or else of `982a41e`. These sections named none, and
were recorded by the commits given here: values, `340e35d9`; short steps in overload, `95c1cf29`; crowds, `2f93b132`; sessions of real size, `6ae9cc4f`; GPU-like engines, `70476ab0` for `gpu-trace` and `95c1cf29` for the rest;
the lane stand-ins in the rig and the mechanisms, `95c1cf29`; the takeovers at full size, `456b4dfa`; those at a tenth and the cost of shards, `f32965a1`; the packed faults, `96fd6799`.

The model servers and tools in every run are stand-ins, as [scenarios.md](../docs/scenarios.md) describes. `batched` servers follow vLLM's scheduler, and `lane` servers are a
simpler model that flatters cache policies. The stand-in tools share workers unless marked. No figure is from a GPU. Every run checks every answer. Figures are from real processes
on three etcd 3.5.16 members unless marked simulated. The machines are AMD EPYC VMs whose cores are shared with other tenants, and
differ in speed by up to 2x. Figures are from commit `982a41e` (release 0.3.0) unless marked, and `journal/` has each run.

Two readings of the numbers: a "sandbox" is a host with many slots, and in `peak` about a fifth of the live sessions work at
once. In `saturated` and `all-busy`, all of them want to.

**Slowdown** is a turn's time over the least that it could take. **Short steps** is the p99 of a step's time over its service
time, or where marked "warm", over its time with a warm cache, for steps of at most 2 s.

## The cost of a step today

These figures are from commit `caabd18` on an idle VM of 32 cores, whose speed wandered by a third between runs. Each is the median of three runs, with their range, unless marked. No answer was wrong.

### The whole of `peak`

This is 40,000 sessions and 2,000 tenants, with `shared="all"` tools. The warm-up is short, so the load has reached only 4,850 of its 5,800 steps a second, and memory is still growing.

```sh
stoker bench peak --seed 4402 --set run.warmup_s=170 --set run.measure_s=40 --set run.drain_s=0 --set 'load.bursts=[]'
```

| | seen | target |
|---|---|---|
| short steps | 1.81 (1.80 to 1.82) | 2 |
| longest stall, s | 1.68 (1.36 to 1.81) | 3 |
| steps a CPU-second | 617 (539 to 634) | 650: **missed** |
| cores of the runtime and the ledger | 7.9 (7.7 to 9.0) | 6.5: **missed** |
| overhead p99, ms | 41 (41 to 51) | 30: **missed** |
| memory, GB | 9.9 (9.8 to 9.9) | 12, which a run this short cannot show |

With default tools and objects, a tenth of `peak` took 14.8 GB and 6.1 cores, and its short steps were **3.34**. That is one run at three times real speed:
`stoker bench peak --seed 4402 --scale 0.1 --speed 3 --set sandboxes.shared=false --set run.warmup_s=240 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`.

### One session's calls

`python benchmarks/defaults.py` calls default tools and objects on two hosts and three ledger members. Each tool returns its argument. A bare commit took 1.7 ms (1.5 to 1.9).

| call | ms | CPU of the whole cluster, ms |
|---|---|---|
| 1 KB of text | 3.5 (2.8 to 4.5) | 5.3 |
| 10,000 Pydantic models | 150 (117 to 153) | 197 |
| 15 MB of small dicts | 2,107 (1,829 to 2,314) | 2,470 |
| append to a plain object of 10 rows | 13 (12 to 19) | 25 |
| append to one of 10,000 rows | 270 (254 to 356) | 322 |

That cluster uses 0.24 cores (0.19 to 0.24) when it is idle, of which etcd has 0.15. The new process for a plain object's call takes 15 ms of CPU (15 to 18), by `python benchmarks/tool_calls.py Box.echo`.

### Values

`python benchmarks/values.py` gives Stoker's time as a multiple of that of Pydantic or msgspec alone. A cell has lists of 1, 100 and 10,000 records. This is one run on a busy machine.

| records | write and check | read |
|---|---|---|
| Pydantic models | 1.5, 2.4, 2.8 | 1.7, 2.2, 1.3 |
| the same, each with a field unset | 2.6, 6.9, 7.5 | 3.3, 2.6, 1.6 |
| dataclasses | 5.5, 2.4, 2.4 | 1.8, 1.0, 0.7 |
| dicts | 8.6, 5.0, 4.0 | 2.7, 1.4, 0.7 |

A model with validators or aliases is [read back and compared](../docs/values.md), which costs 40 to 90 times as much as Pydantic alone.

`pytest tests/host/test_budgets.py -s` counts bytecodes in a simulated cluster, and fails if they pass a budget. A step takes about 11,200 with 2 tenants and 11,600 with 2,000. A replayed entry takes about 3,100.

## Short steps in overload

These are single runs in [the rig](../docs/scenarios.md), which simulates only the policy and the instances, and checks no answer: `stoker bench SCENARIO --rig --scale 0.02 --seed 7101`, with shortened warm-ups and drains.
Slowdown includes the wait at the door, and is a lower bound wherever the door is shut. [The journal](policy-two-levels.md) has each run's settings.

| scenario | short steps (target 3) | thousand turns an hour, at full scale | slowdown p99 |
|---|---|---|---|
| `gpu-trace` at twice its load; with no tier | **4.2**; 3.0 | 90; 76 | 252; 371 |
| `gpu-prefixes` with no tier, at twice its load | 2.3 | 126 | 82 |
| `gpu-peak` with no tier, at twice its load | 1.2 | 63 | 11 |
| `saturated` | 2.8 | 82 | 10.5 |
| `launch-day`, on a seed used for tuning | **3.4** | 127 | 57 |
| `varied/wake-crowd`, likewise | 2.8 | 69 | 3.9 |
| `noisy-tenant`, kind `coding` | 2.5 | | 1.14 |

Throughput at twice the load is within a tenth of that at the scenario's own. After ten minutes of twice the demand, `gpu-peak` and `gpu-prefixes` with no tier took about 20 minutes to return to their usual slowdown, since both have no spare capacity.

### Crowds on a small fleet

`python benchmarks/crowds.py --first 1000 --count 5 CASE` simulates users who all come at once. A run holds if its short steps' p99 is within 3x.

| Case | Runs that held | Late short steps |
|---|---|---|
| 80 users on 9 slots: `""` | 5 of 5 | 0.37% |
| 30 users on 4 slots: `"sandboxes=1 slots=4 hosts=1 users=30"` | **4 of 5** | 0.65% |

## Sessions of real size

`python benchmarks/real_size.py` stores Python's standard library as tool results, and checks every answer. These are single runs on one shared 32-core VM with one disk, while other work kept all its cores busy.

| Case | Result | Target |
|---|---|---|
| `sessions --count 40000 --members 1 --hosts 5`: sessions of 2 MB | 20.8 GB of blobs. etcd stayed between 87 and 263 MB, of which the rows grew to 60 MB | etcd under 1 GB |
| Waking one of those, up to its answer | p50 73 ms, p99 157 ms | 300 ms |
| Bytes that the member wrote, over those stored | 2.7 | 4 |
| `large-call`: a turn whose tool returns 16 MB, in three runs | p50 0.40, 0.48 and 0.56 s, and at most 0.89 s. Other sessions' p99 rose by at most 25 ms | 0.5 s: **often missed** |
| `flood`: one tenant stores results of 16 MB, 500 KB or 30 KB as fast as it can | Only it is paused. Another tenant's turns of 60 ms have a p99 of 169, 126 and 187 ms, against 99 to 112 ms alone. The second had `--quota 100000000`, and the third `--quota 150000000` | 180 ms: **missed** at 30 KB |

The first run had one ledger member, since three would not fit the disk. Up to 200 sessions worked at once, and each had one turn. The scenario `real-size` has a fifth of them working, and has not been run at full size.

## On GPU-like engines

A cell is slowdown p99 / short steps / thousand turns an hour at full scale, on 16 servers. The `gpu-trace` rows are medians of seeds 8201 to 8203 under `--sim`, with `run.drain_s=600`.
The other rows date from before the gate had its budget of late steps. There, `aware` and `sticky` are medians of seeds 7101 to 7103 in the rig, which were not used for tuning:
`stoker bench SCENARIO --rig --scale 0.04 --seed SEED --set run.drain_s=1500`. `--set models.host_cache_tokens=0` removes the host tier.
The router smg 1.13.0 ran once, on real processes with `--peer smg --speed 3` and seed 7101. A peer's cap on working turns follows `@`, and is the best from [an earlier search](gpu-curves.md).

| scenario | `aware` | the best peer that was run | gain |
|---|---|---|---|
| `gpu-trace` | 5.3 / 2.8 / 91 | 12.1 / 1.1 / 93 `sticky` | 2.28 |
| at 1.2 times its load | 12.5 / 2.9 / 101 | 19.3 / 1.9 / 102 `sticky` | 1.54, but a worse p999 |
| with no tier, at 22,000 sessions | 7.1 / 2.8 / 77 | 12.8 / 1.1 / 75 `sticky` | 1.82 |
| with the costs of vLLM's Python front end | 6.0 / 2.8 / 89 | 10.5 / 1.1 / 91 `sticky` | 1.76 |
| `gpu-prefixes` | 6.2 / 1.5 / 123 | 7.8 / 1.6 / 123 `smg balance_abs_threshold=32` | 1.26 |
| with no tier | 7.5 / 1.9 / 116 | 10.1 / 3.1 / 117 `smg@11000` | 1.35 |
| `gpu-peak`, mean of two seeds | 2.8 / 1.2 / 67 | 2.8 / 1.4 / 68 `sticky` | 0.99 |
| with no tier | 3.8 / 1.2 / 63 | 4.4 / 1.3 / 61 `sticky@9000` | 1.16 |

On `gpu-trace`, `sticky` has `chunk_tokens = 1024`, which was its better setting in the rig. No real router and no cap ran. Its p99 varies much by seed: on three others it was 9.3.
`gpu-prefixes` also ran once under `--sim`, with every answer right. It gave 6.1 / 1.5 / 124, where the rig gave 6.2 / 1.5 / 123.

On twenty drawn scenarios that were not tuned on (`--draw 501` to `520`, in the rig), `aware` gained 1.05 times on the best `sticky` that was run, in the geometric mean. It was **1.3 to 2.8 times behind** in four, and its short steps passed 3x in three.

## The slowest turns on lane stand-ins

These are single runs in the rig, from before the gate had its budget of late steps: `stoker bench SCENARIO --rig --scale 0.02 --seed 7101`, with drains of 500 to 800 s.

| | `peak` | `stock` | `cache-thrash` | `head-of-line` | `shared-prefixes` |
|---|---|---|---|---|---|
| slowdown p99 | 1.02 | 1.08 | 1.02 | 1.13 | 1.44 |
| short steps | 1.7 | 1.4 | 1.5 | 1.4 | **3.9** |

The chart, the tables below it and the comparison with peers were measured with the policies of earlier releases.

![Slowdown, short steps and throughput against live sessions](images/curve.png)

The chart is simulated, on one seed and commit `d28bd47`, which has the policy of the release of format 2 (`7b4c84e`). `aware` is Stoker's default policy, and `sticky` routes much as the [peers](#peers) do. Each point is
`stoker bench peak --sim --scale 0.04 --seed 9411 --set run.drain_s=1500 --set load.sessions=N --policy P [--cap N]`, and `stoker plot benchmarks/results/peak-curve.jsonl --out FILE` draws them.

The table is from real processes: `stoker bench SCENARIO --scale 0.1 --speed 3 --seed N --set run.drain_s=1200`, on 8-core VMs.
Every run was valid, with no wrong answer or violation. At speed 3 the runtime's own time a step, 9 to 50 ms in `peak`, counts three times. Unfinished turns
count with the time that they had reached: up to 10 in `peak`.

| scenario | seeds | slowdown p99 | short steps | also | target |
|---|---|---|---|---|---|
| `peak`, 40,000 sessions, commit `7f22cbf` | 9375 to 9379 | 1.05, 1.04, 1.04, 1.05, 1.03 | 2.82, 2.30, 2.53, 2.61, 2.27 warm | these runs use nearly all of the VM | 1.1 and 3: met |
| `peak`, 45,000 | 8834, 15429, 116 | 1.15, 1.13, 1.13 | 2.93, 2.72, 2.60 warm | | 1.2 and 3: met |
| `head-of-line`, scale 0.04, a drain of 1,100 s, on a shared VM | 8834 | **1.26** | 1.77 | | 1.25 and 3: **missed** |
| `saturated`, speed 2, 1,400 s measured, not drained | 8834 | | 2.63 | 83,700 turns an hour | 3 and 72,000: met |

With a process for each call and object, as an app's tools have by default, `peak` needs 33.5 GB and 7.4 cores at this scale. The sandboxes take 28.5 GB and 3.9 cores of that.
Its slowdown p99 was 1.08 and its short steps **3.70** warm, with every answer right. That is one run at speed 3 on six 8-core VMs, on commit `ccf35e7` and seed 5101: `stoker remote-bench plan` with the options above and
`--set sandboxes.shared=false --set cluster.sandbox_nodes=10 --set cluster.hosts=2`. One such VM cannot carry it.

**Capacity in release 0.3.0 was 45,000 sessions**, on all three seeds.
`sglang` passes 31,000 on two seeds of three, so the ratio is about 1.45. Twice is out of reach: the sandboxes' slots
alone stop any policy at about 51,000.

These are from earlier releases, on seeds 1, 2 and 3:

| scenario | slowdown p99 | short steps | also | target |
|---|---|---|---|---|
| `cache-thrash` | 1.03, 1.02, 1.03 | | hit rate 0.983 or more | 1.1 and 0.98: met |
| `stock` (no cache hints) | 1.10, 1.10, 1.10 | 2.33, 2.34, 2.27 warm | | 1.2 and 3: met |
| `saturated`, speed 3 | | 3.36, 3.66, 3.03 | longest turn 2.1 to 2.6x the median | the longest within 3x: met. Short steps: **missed** at that speed |
| `trace`, 22,000, seed 101 | 2.78 | 2.01 | 146 of 4,020 turns unfinished. The best peer, on seed 1 at scale 0.04: 3.29 / 4.38 | better than every peer: met here |
| `trace`, 44,000, one seed | 62 | 2.64 | 135,000 turns an hour; the best peer 77,000 | no collapse: met |

### Peers

With sglang-router 0.3.2 and vllm-router 0.2.0, each tuned for the scenario, as slowdown p99 / short steps (warm). The best is `sglang`.
In these runs a peer's session kept one sandbox for all its tools, and a wait under `--cap` did not count in short steps. [Today's rules](../docs/reports.md) differ in both.
At Stoker's scale and speed (`--peer sglang [--cap N]`), with seeds 101 and 102 on the harness of 0.2.0:

| `peak` | seed 8834 | seed 101 | seed 102 |
|---|---|---|---|
| 30,000 sessions | | 1.03 / 2.40 | 1.03 / 2.53 |
| 31,000 | 1.04 / 3.04 | 1.03 / 2.58 | 1.03 / 2.82 |
| 32,000 | | | 1.04 / 3.17 |
| 40,000, cap of 7,100 turns | 3.55 / 2.93 | 3.30 / 2.93 | |

At scale 0.04 and speed 10, which is harder on short steps, one run each:

| | `sglang` | `vllm-sticky` | `vllm-program` |
|---|---|---|---|
| `peak`, no cap | 24.9 / 813 | 26.0 / 905 | 6.28 / 255 |
| `peak`, cap of 6,500 turns | 4.25 / 2.45 | 4.24 / 2.61 | 4.04 / 3.13 |
| `peak`, cap of 7,000 | 3.44 / 3.12 | 3.44 / 3.39 | |
| `peak`, the best cap for slowdown alone | 1.66 / 14.6 at 9,000 | 2.48 / 8.5 at 8,000, the highest tried | |
| capacity on `peak`, three seeds | 30,000 | 28,000; one seed passes at 30,000 | missed at 30,000 |
| `stock` | 1.16 / 5.59 | 1.39 / 9.16 | |
| `trace` (short steps not warm) | 3.29 / 4.38 | 4.58 / 4.97 | 3.83 / 4.74 |

`vllm-program` is CPU-bound at these speeds, so it ran at scale 0.02 and speed 2.5 on `peak`, with a router for every few
servers. Its figures may understate it.

Unchanged agents through Stoker's OpenAI endpoint, and `sglang` beside them on the same VM, one run each:
`stoker bench stock --scale 0.02 --speed 3 --seed N --set run.drain_s=1100 --peer gateway`. The fleet has only eight servers, so seeds differ widely.

| seed | Stoker's endpoint | its hit rate | `sglang` | its hit rate |
|---|---|---|---|---|
| 8834 | **2.16 / 4.88** | 0.972 | 8.37 / 164, with 228 turns unfinished | 0.846 |

### What each mechanism is worth

These are single runs in the rig of `gpu-prefixes` with no tier, at scale 0.02 with 8 hosts. `--set cluster.policy_options.KEY=0` takes [a mechanism](../docs/policy.md) away. Differences under a tenth are noise.

| without | slowdown p99 | short steps | thousand turns an hour |
|---|---|---|---|
| nothing | 8.0 | 2.9 | 121 |
| `sharing` | 28.9 | 1.4 | 110 |
| `gate` and `door` | 21.9 | 12.6 | 80 |
| `tables` | 18.3 | 5.0 | 107 |
| `routing` | 15.9 | 3.1 | 102 |
| `weights` | 9.7 | 2.0 | 124 |
| `directives` | 8.9 | 2.6 | 119 |
| `dependencies`; `consumers` | 8.0; 8.0 | 2.6; 2.7 | 120; 119 |

## The runtime's cost

### A step, beside Restate

`python benchmarks/restate/compare.py --server PATH` runs `no-op` with 256 sessions, and the same work on a tuned three-node Restate 1.8. These are medians and ranges of three alternate runs on
an idle VM of 32 cores. Stoker is commit `c146ba8`, run as `stoker bench no-op --set run.warmup_s=4 --set run.measure_s=10`.

| | Restate | Stoker | target |
|---|---|---|---|
| steps a CPU-second | 1,065 (918 to 1,134) | 2,136 (2,121 to 2,952) | 3x: **missed**, at 2.0x |
| a step at saturation, p50, ms | 94 (71 to 124) | 135 (91 to 141) | |
| the same, p99 | 267 (208 to 308) | 218 (217 to 230) | 2.5 times p50: met at 1.6, and 2.52 in one run |

About three fifths of a step's CPU is spent on its host and the agent's worker, a quarter in the sandbox, and the rest in the ledger.

### At full size

The whole of `peak` is 40,000 sessions, 650 instances and about 5,800 steps a second. It meets the policy's targets, and **misses** those for overhead, cores and memory. These figures too are from before agents ran in worker processes.

This is one run of its full length on a 32-core VM: `stoker bench peak --seed 29162 --set run.drain_s=600`. All 45,084 answers were right. The short drain left 674 turns
unfinished, which count with the time that they had reached.

| | seen | target |
|---|---|---|
| slowdown p99 | 1.02 | 1.1 |
| short steps | 1.93 warm | 3 |
| overhead p50, ms | 22 | |
| overhead p99, ms | 56 | 30 |
| cores, runtime and ledger | 9.0 | 6 |
| resident memory, GB | 25.5 | 16 |

Over the full length, hosts held 6.5 GB, model controllers 3.0, and the ledger 15.1, of which 12 is its three mapped files. The longest pause of a process was 100 ms.
On release 0.2.0, `commit_every_ms = 20` saved about 0.8 cores and added about 9 ms to a step.

On release 0.2.0, the whole of `all-busy` ran once on sixteen 8-core VMs, with 36 hosts and six ledger clusters (`stoker remote-bench`; the plan is in
`journal/scaling-out.md`). It made 25,900 steps a second on 48 cores and 79 GB. Its drain was cut to 900 s, which left 1,092 turns unfinished, and all 75,475 answers were right.

| | seen | target |
|---|---|---|
| pending futures | 351,385 | over 300,000 |
| short steps; slowdown p99 | 1.46; 1.01 | 3 |
| overhead p50 / p99 | 25 / 90 ms; p99 from 50 to 143 over the window | 100 ms |
| longest pause of a process | 74 ms under load, and 189 ms at start-up | 100 ms |

Adding hosts and ledger clusters (release 0.2.0; `stoker remote-bench` on `no-op`; a unit is an 8-core VM with two hosts and a ledger), three runs each: one unit made 15,400, 20,400 and 27,600 steps
a second, and eight made 121,400, 133,300 and 138,800. That is 81% of linear on medians and 78% on means, so the target of 80% is **not firmly met**.

### Control

`python -m benchmarks.control_cost` and, on release 0.2.0 and a faster VM, `python -m experiments.central.compare`: the real controllers' CPU time, in simulated
queues, with 650 instances. One run.

| pending futures | 1,000 | 64,000 | 300,000 | target |
|---|---|---|---|---|
| a local decision, p99, on a step's arrival and on its end | 243 and 317 µs | 201 and 194 µs | 230 and 232 µs | it does not grow. 100 µs: **missed** |
| a step's control delay, p99 (0.2.0) | 0.7 ms | 1.0 ms | 3.9 ms | |
| the same with one central scheduler | 0.8 ms | 903 ms | 8,089 ms | |

A global round takes 2 to 4 ms at every size, against a target of 40. The central scheduler saturates near 10,000 steps a second. It would serve `peak`, but not `all-busy`. One with no policy at all reaches 180,000.

### Other paths

`python benchmarks/interfaces.py` and `python benchmarks/large_sessions.py`, on release 0.2.0 and 8-core VMs. Two runs each.

| | |
|---|---|
| open a session | 5 to 6 ms; 2,700 a second |
| wake a session | 12 to 13 ms; 1,500 to 1,900 a second |
| send and read | 9 to 12 ms; 1,600 to 1,850 a second among 5,000 streams |
| send and read 8 MB | 0.2 s of text; 1.1 to 1.4 s of small objects, which pause the host for about 0.6 s |
| list 45,000 sessions; the first 100; the slowest 12 | 1.1 s; 21 ms; 29 to 37 ms |
| restart the cluster, with 45,000 idle sessions | 6.7 s |
| an agent of 10,000 steps answers after its hosts are killed and restarted | 3.8 s; 2.5 s for one of 100 steps |
| a fan-out of 1,000; of 10,000 | 0.2 s; 1.4 to 1.9 s, which delays other sessions by up to 0.26 s |

An open page and scrapes cost hosts 0.1%, and the default traces 4.5%, as medians of three rounds of `python benchmarks/observability.py`. The noise is as large: one round had 7.9% for the page.

### Beside a noisy tenant

`python benchmarks/noisy_clients.py --seconds 6` times one tenant's turns while another floods the hosts, the tools or the ledger in 38 ways. In one run of each, on idle VMs and commit `d2a15ce`,
the quiet tenant's p99 was at most 2.5 times its usual, and no host was deposed. The target is 3. Beside a tenant that fills the ledger it is **sometimes missed**: [the journal](noisy-neighbours.md) has all the runs.

## Faults

The figures for single faults in this section cover a shorter time after each fault than [reports](../docs/reports.md) do now.

The longest pause of any of 300 sessions at 850 steps a second, in seconds, on three seeds: `python benchmarks/fault_pauses.py OUT --seeds 6149 13243 28806`.

| victim | killed | paused or cut off | target |
|---|---|---|---|
| a host | 1.0 to 1.3 | 1.0 to 1.3 | 2 and 3 |
| the ledger's leader | 0.7 to 1.1 | 0.7 to 1.4 | 2 and 3 |
| a sandbox, with 1 s to restore | 6.1 to 6.4 | 6.3, paused | 7 |
| a model server (release 0.2.0, other seeds) | 1.3 | 1.1 to 1.4 | |

A takeover grows with the host's work, and is limited by the survivors' spare CPU. So run many small hosts: with twice as many, each survivor inherits a quarter as much.
These are single runs on a 32-core AMD EPYC VM, in which one host is killed. They used `python benchmarks/fault_table.py OUT --set cluster.hosts=N`, with [a shortened warm-up](takeovers-at-peak.md).

| | short steps, p99 (target 3) | an agent's longest wait, s (target 4) |
|---|---|---|
| the whole of `peak`, 8 hosts | 2.1 | 3.9 |
| the whole of `peak`, 4 hosts | 6.1 | 8.8 |
| chats of 2 MB: `real-size --scale 0.25`, 4 hosts | 8.0 | 6.4, from a step's end |

In the next runs one of four hosts has a tenth of what a host has in `peak`
(`python benchmarks/takeover.py --scale 0.1 --settle-s 3`, with 4,096 shards, on a 32-core VM whose load was 35 to 57). Times are in seconds.

| | killed, two runs | drained, one run |
|---|---|---|
| a working session's pause, mean | 1.8 | 0.4 |
| the longest | 2.9 and 3.0 | 1.5 |
| a message to an idle session, mean | 0.4 | 0.2 |
| a survivor's wait between steps meanwhile, mean | 0.05 | 0.08 |

On the same VM, `python benchmarks/shard_cost.py --sessions 900` shows what the count of shards costs three hosts:

| | 12 shards | 4,096 shards |
|---|---|---|
| an idle host | 0.023 cores, 76 MiB | 0.030 cores, 101 MiB |
| a step's CPU on its host's loop, and on the ledger | 636 µs, 1,002 µs | 692 µs, 1,055 µs |

`stoker bench chaos --scale 0.1 --seed N` plays 13 faults under load, at speed 1, on an 8-core VM. It takes about 90 minutes. No answer was wrong.

| | unfinished turns | violations | short steps (target 3) | longest stall, s (target 15) | slowdown p99 |
|---|---|---|---|---|---|
| seed 14022 | 0 of 3,624 | 0 | 1.59 | 8.2 | 1.16 |
| seed 7110 | 0 of 3,698 | 0 | 1.59 | 9.1 | 1.13 |

Those runs are of release 0.3.0. With today's policy and the same faults packed into 750 s (seed 9417), short steps stayed within 3x around each fault. The worst were 2.9 when a tenth of the servers dropped their caches, and 2.5 in the split.

`chaos` has four fifths of `peak`'s load. At the whole load, the servers that survive a split have no prefill to spare, and simulated short steps reach 5 to 7x (`journal/cuts-again.md`).

With a killed leader, a killed host, a split and 20 s without the ledger in one window, simulated `peak --scale 0.05` has a slowdown of 1.20 at p99, and 1.47 without [`lease_grace_s`](../docs/operations.md).
At full size on a busy machine, steps resolved again 4 to 8 s after the ledger's members were started (`journal/ledger-outages.md`).

On release 0.2.0, all of `peak`'s load ran once on six VMs, three of which held only the ledger, through the faults below (`journal/many-machines.md` has the plan). The window
was 900 s with no burst, and a short drain left 4,608 turns unfinished. All 21,934 answers were right. They were not read again after the faults.

| | short steps | slowdown p99 of the turns then at work | longest stall, s |
|---|---|---|---|
| no fault | 1.78 | 1.37 | 2.7 |
| zones 2 ms further apart, which adds about 8 ms to a step | 1.85 | 1.44 | 3.3 |
| the ledger's leader loses power | 2.03 | 1.56 | 2.7 |
| a host is destroyed | 2.85 | 1.62 | 17 |
| a host and a fifth of the instances are cut off | **7.75** | 1.63 | 28 |
| the whole ledger loses power for 23 s, and takes 15 s to restart by itself | **14.4**, without those 38 s | 1.63 | 5.3 |

A turn lasts minutes, so the slowdowns mix the faults.

## A lost host at light load, before standbys

`python benchmarks/fault_pauses.py OUT --seeds 7312 7315`, on `f01a4e4f`, gave the longest stall of any of 300 sessions, in two runs.

| fault | longest stall, s | target |
|---|---|---|
| A host is killed | 1.6 and **2.1** | 2 |
| A host is cut off | 1.3 and 1.5 | 3 |
