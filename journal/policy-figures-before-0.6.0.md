# The policy's figures before the last measurement

These were the published tables until [the final policy of 0.6.0 was measured](policy-final-figures.md). They come from several commits, and "today's" means the policy of each run's own time. "Release 0.5.0" is commit `b92cde1a`, before admission steered by late steps. They are kept for what was not run again: other loads and front ends, fleets with no host tier, `smg` and `sglang`, capacity, recovery, and the lesser mechanisms. A missed target is in **bold**.

## Method

No figure is from a GPU, and `aware`'s are simulated, except for two runs on real processes. `--sim` runs the whole cluster on a virtual clock and checks every answer, and none was wrong. [The rig](../docs/scenarios.md) simulates only the policy and the instances. The routers `smg` 1.13.0 and `sglang` 0.3.2 ran on real processes, at three times real speed.

```sh
stoker bench gpu-peak --sim --scale 0.04 --seed 60901 --set run.drain_s=1500
```

[The figures with a shared store](#with-a-shared-store), [short steps in overload](#short-steps-in-overload) and [the usual loads](#the-usual-loads-since-050) are of the policy as it was during the work on 0.6.0, though the last two are from before it probed for a store. The other sections are of release 0.5.0's, at commit `b92cde1a`. Their figures are the medians of seeds 60901 to 60903, which were not tuned on, and [the journal](policy-results.md) has each run and its scale.

The peer is the best that was run. Its cap on working turns follows `@`. Caps and options come from [an earlier search](gpu-curves.md). `smg` also ran on the first three rows, and `sglang` on the third, where they were 3 to 25% behind `sticky`. `blind` was over three times behind wherever it ran.

## With a shared store

These are on 16 servers with a store in memory. Cells are medians of seeds 8101 to 8103, on which nothing was chosen. A pair is `aware`'s and then that of [`kv-router`](../docs/scenarios.md#the-kv-router-peer), which has the cost function of NVIDIA Dynamo and runs only in the rig.

```sh
python benchmarks/prices.py --trace FILE --seed 8101 --seed 8102 --seed 8103 gpu-trace,sim gpu-trace,peer gpu-peak gpu-peak,peer
```

| scenario | mode | slowdown p99 | worst seed | target | median | turns an hour | short steps | longest stall, s |
|---|---|---|---|---|---|---|---|---|
| `gpu-trace` | sim | 3.48 / 6.31 | 3.50 | 4.6 | 1.77 / 1.97 | 3,799 / 3,842 | 1.2 / 1.1 | 57 / 5 |
| `gpu-prefixes` | rig | 4.58 / 6.62 | **5.08** | 4.6 | 2.95 / 2.95 | 5,004 / 5,074 | 1.5 / 1.1 | 33 / 5 |
| `gpu-peak` | rig | 2.04 / 2.74 | 2.04 | 2.2 | 1.51 / 1.44 | 2,786 / 2,804 | 1.5 / 1.2 | 33 / 1 |
| `gpu-measured`, one seed | rig | 1.62 / 2.04 | | | 1.25 / 1.21 | 1,430 / 1,434 | 1.2 / 1.2 | 2 / 1 |
| `gpu-prefixes` with `models.reread_share=0.5`, one seed | rig | 2.99 / 4.28 | | | 2.12 / 2.13 | 5,287 / 5,369 | 1.2 / 1.1 | 5 / 4 |

The trace's peer has `models.chunk_tokens=512`, which suited that best. The rig gave 3.59 on the trace. The target for stalls is 60 s, and the trace's worst was **68 s** under `--sim` and **77 s** in the rig. Unfinished turns count with the time that they had reached.

Under `--sim`, on seed 8101, `gpu-prefixes` gave 4.52, and `gpu-peak` gave 2.01 on 8 servers. Neither broke a promise.

On real processes, `gpu-prefixes` ran once with 8 servers, at three times real speed and with a window of 800 s. The run was valid and broke no promise. Its p99 was 4.17, against 5.12 with `prices = 0`, and both served 50 steps a second.

Six drawn scenarios were run once each with a store. `aware` was 1.03 to 6 times better than the peer on four, level on one, and 12% behind on one. On that one, draw 60930, it was **19%** worse than with `prices = 0`.

In the next table, twice the sessions open idle and wake, with a store on disks. The runs have seed 1, which was tuned on, and 4 servers, or 8 for the trace. The targets are short steps within 3x, stalls within 480 s, and 93% of the peer's steps.

| scenario, twice | short steps | with each pause charged to the next step | longest stall, s | steps a second | slowdown p99, at least |
|---|---|---|---|---|---|
| `gpu-trace` | **3.01** / 15 | 8.9 | **838** / 197 | 16.9 / 17.8 | **362** / 173 |
| `gpu-prefixes`, with no peer | 2.5 | 143 | 319 | 24.5 | 24 |
| `gpu-peak` | 1.8 / 135 | 353 | 236 / 86 | 58.2 / 59.6 | 8.5 / 15 |

The last table takes one mechanism away, in one run each in the rig on seed 8101. A cell is slowdown p99, and differences of 5% are noise.

| without | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| nothing | 3.59 | 5.08 | 2.04 |
| `prices` | 5.42 | 5.94 | 2.75 |
| `priority`, so that all prices are equal | 7.09 | 6.21 | 2.73 |
| `migration` | 9.42 | 5.86 | 2.67 |
| `dependencies` | 3.46 | 6.26 | 2.13 |
| `interrupting` | 3.73 | 5.16 | 2.30 |
| `pausing` | 3.41 | 5.05 | 2.07 |
| `sharing` | not run | 5.56 | not run |
| the store, and with it `prices` | 5.47 | 6.61 | 2.82 |

With no store and 8 servers, prices give `gpu-prefixes` a p99 of **6.3 and 6.5** on seeds 31 and 32, against 7.5 and 6.9 without them. Its target is 5.3. `gpu-peak` gives 2.37 against 2.44 on seed 31, and its target is 2.5.

## On GPU-like engines

The fleet has 16 model servers, and no shared store. A pair of figures is `aware`'s and then the peer's. A refusal is one answer of 429 to a new session, whose wait counts in its slowdown. The peers refuse nobody.

| scenario | mode | peer | slowdown p99 | gain | target | turns finished | refusals | short steps |
|---|---|---|---|---|---|---|---|---|
| `gpu-trace` | sim | `sticky`, chunked | 4.9 / 10.6 | 2.17 | 1.7 | 1,929 / 1,929 | 326 | 2.8 / 1.1 |
| at 1.2 times its load | sim | `sticky` | 10.4 / 18.2 | 1.75 | 1.7 | 2,200 / 2,202 | 2,199 | 2.9 / 2.7 |
| with no host tier, at 22,000 sessions | sim | `sticky`, chunked | 6.2 / 12.1 | 1.94 | 1.5 | 1,578 / 1,541 | 3 | 2.8 / 1.1 |
| with vLLM's Python front end | rig | `sticky` | 5.5 / 7.9 | 1.45 | 1.4 | 1,928 / 1,919 | 1,671 | 2.8 / 2.0 |
| `gpu-prefixes` | sim | `smg` | 6.3 / 8.9 | 1.41 | 1.2 | 2,470 / 2,489 | 1,105 | 1.5 / 1.7 |
| with no host tier | rig | `smg@11000` | 7.7 / 9.9 | 1.29 | 1.2 | 2,465 / 2,457 | 5,764 | 1.9 / 3.9 |
| `gpu-peak` | sim | `sticky` | 2.9 / 2.8 | 0.97 | A tie, within 5% | 1,802 / 1,807 | 442 | 1.2 / 1.5 |
| with no host tier | rig | `sglang@9000` | 3.8 / 4.3 | 1.11 | 1.1 | 1,744 / 1,736 | 1,712 | 1.2 / 1.3 |

Chunked means `models.chunk_tokens=1024`. On the trace, 2 to 5% of either side's turns were unfinished, and count with the time that they had reached. The gain varies by seed: from 1.8 to 2.7 in the first row, and from **1.66** to 1.75 in the second.

Long turns pay for the gain. On `gpu-trace`, the longest stall is 248 s under `aware`, and 11 s under `sticky`.

| other targets | seen | target |
|---|---|---|
| Capacity on `gpu-trace`, in the rig | **Not shown.** Of the loads tried, the p99 stays within 8 up to 30,240 sessions, and `sticky`'s up to 23,520, a ratio of 1.29. On one seed both miss the limit on the p999 | 1.3 times the peer's |
| `gpu-trace` through the gateway | **Not shown.** The one run on real processes fell behind its clock, so it is invalid. It gave 11.8, and `sticky` 10.6 | A gain of 1.3 |
| 30 [drawn scenarios](../docs/reports.md#drawn-scenarios), one run each in the rig | A gain of **1.21** in the geometric mean. Three overloaded ones are **1.8 to 2.4 times worse** | 1.3, and none over 15% worse |

A draw's peer is the best of `sticky` with no cap and with three caps, among those that keep short steps within 3x. In 16 draws none does, those three included, and the peer is the one with the lowest p99. In those three, its short steps take 7 to 775x, and `aware`'s at most 5.1x. [The journal](policy-worst-draws.md) traces the worst draws.

## On real processes

`gpu-trace` ran once on real processes at real speed, with seed 60901 and commit `a7ee51a1`. The command is the one above without `--sim`. No answer was wrong, and no measured session was refused.

| | slowdown p99 | p999 | short steps | turns finished | longest stall, s |
|---|---|---|---|---|---|
| `aware` | 4.8 | 7.1 | 2.8 | 1,906 | 238 |
| `aware` under `--sim`, on that seed | 4.9 | 8.2 | 2.8 | 1,895 | 290 |
| `smg`, chunked | 8.0 | 21.8 | 1.0 | 1,915 | 13 |
| `smg` | 12.9 | 34.8 | 2.4 | 1,902 | 90 |

The gain is **1.66**, and the target is 1.7. A p99 here rests on 20 turns, so it varies widely. At three times real speed, chunked `smg` gave 10.9 on the same seed. The three real runs went side by side on a shared machine that was busy with other work, and Stoker's cluster and stand-ins had two of its cores.

## On lane engines

These are from the rig, except for `chaos`. The earlier figures are from the old policy on real processes, mostly with a larger fleet, and the target is to be within 5% of them.

| scenario | slowdown p99 | short steps (target 3) | earlier figure or target |
|---|---|---|---|
| `peak` | 1.03 | 1.9 | 1.04 |
| `stock` | 1.09 | 1.7 | 1.10 |
| `cache-thrash` | 1.02 | 1.7 | 1.03 |
| `head-of-line` | 1.13 | 1.7 | 1.26 |
| `chaos`, under `--sim` on 4 servers | **1.31** | 1.7 | 1.15, on 40 servers |
| `shared-prefixes` | 1.37 | 2.9 | A target of 1.6 |
| `noisy-tenant`, kind `coding` | 1.17 | 2.5 | A target of 1.3 |

In `noisy-tenant`, the batch tenant's own short steps are very late, since it asks for more than its share. The sandboxes are 90% used.

## The usual loads since 0.5.0

Admission is now stricter while short steps are late. Each pair is today's policy and then 0.5.0's, from one run in the rig on seed 902, with `run.drain_s=600`. The scale is 0.02, or 0.01 for `peak`.

| scenario | slowdown p99 | short steps | turns an hour |
|---|---|---|---|
| `gpu-trace` | 5.0 / 6.1 | 2.8 / 2.8 | 1,879 / 1,870 |
| `gpu-prefixes` | 7.3 / 7.1 | 2.1 / 2.2 | 2,407 / 2,434 |
| `gpu-peak` | 2.9 / 3.0 | 1.2 / 1.2 | 1,416 / 1,418 |
| `peak` | 1.0 / 1.1 | 1.7 / 1.7 | 728 / 728 |
| `shared-prefixes` | **10.0** / 1.4 | 2.98 / **3.18** | 2,726 / 2,815 |

Lanes now take more than in those runs. `shared-prefixes` gives 1.24, with short steps of 2.6 and no refusals, on seed 941 in a window of 900 s.

## Short steps in overload

These are simulated in the rig, with `run.drain_s=600`. The scale is 0.01, or 0.02 for the trace. The targets are short steps within 3x, and no stall over six minutes. Many turns were unfinished, so the slowdowns are lower bounds.

In the first table the sessions arrive over time, so admission can refuse them. "Twice" doubles `load.sessions`, and adds `load.ramp_s=1500`. Today's figures are the range over seeds 902, 904 and 905, and 0.5.0's, in brackets, are from seed 902. The last two seeds were not tuned on.

| scenario | short steps | longest stall, s | steps a second | slowdown p99 |
|---|---|---|---|---|
| `gpu-trace`, twice | 2.86 to 2.93 (**3.06**) | 308 to 319 (**426**) | 19.3 to 20.3 (20.0) | 362 to 426 (355) |
| `gpu-prefixes`, twice | 1.4 to 1.6 (**7.1**) | 22 to 260 (**497**) | 22.6 to 22.8 (23.0) | 109 to 114 (119) |
| `gpu-peak`, twice | 1.2 (2.4) | 245 to 298 (**1,096**) | 54.4 to 54.7 (56.3) | 20 to 23 (21) |
| `saturated` | 2.0 (**3.8**) | 4 to 6 (**947**) | 59.9 to 60.9 (63.4) | 11 to 14 (8.8) |
| `launch-day` | 2.4 to 2.6 (**3.9**) | 218 to 241 (**397**) | 38.3 to 38.5 (46.9) | 48 to 50 (11) |

The last two rows are from before agents paused for lanes. On seeds 943 to 945, `launch-day` now has short steps of 2.7 to 2.8, or 5.9 to 9.3 with each pause charged to the next step. It serves 40.7 to 42.4 steps a second, with a p99 of 47 to 53. `saturated` was not run again.

New sessions pay for this. `launch-day` serves about 11% fewer steps than under 0.5.0, and its brief first turns wait at admission as long as its long ones.

### Crowds that were admitted idle

With no ramp, all the sessions open before any has worked, and none can be refused later. Some steps must then be late, or some turns stand still. Release 0.5.0 let turns stand still, and today's policy makes more steps late. Each pair is today's and then 0.5.0's, on seed 902, which was tuned on.

| scenario, twice | short steps | longest stall, s | steps a second |
|---|---|---|---|
| `gpu-trace` | **3.06** / 2.9 | **1,141** / **2,097** | 13.4 / 12.6 |
| `gpu-prefixes` | **176** / **11** | **1,243** / **3,079** | 23.8 / 23.5 |
| `gpu-peak` | **6.8** / 2.7 | **368** / **771** | 55.3 / 55.9 |

On `gpu-prefixes`, about 3% of short steps are late, many of them for the length of a hold.

The drawn scenarios open their sessions idle too. Short steps pass 3x in **4 of the 30**, at 3.6, 46, 172 and 413, and the last three also stall for 9 to 10 minutes. In overloaded draws, new sessions now wait longer than under 0.5.0. At worst, the slowdown rose from 24 to 220 and from 3.7 to 104, with 12 to 15% fewer steps. [The journal](policy-strain.md) has the runs.

When a crowd comes at once to 9 sandbox slots, short steps stay within 3x on **18 seeds of 20**. On 4 slots they do on **16**, and reach 4.8 at worst. `python benchmarks/crowds.py --first 1000` simulates that.

Under 0.5.0, after ten minutes in which users think twice as fast, the slowdown was back to normal in **5 to 10 minutes** on `gpu-trace`, and in about **15** on `gpu-prefixes`. The target is 5. That has not been measured again.

## What each mechanism is worth

These fleets have no shared store. Each row takes [one mechanism](../docs/policy.md#taking-a-mechanism-away) away. A cell is slowdown p99 / short steps, from one run in the rig with 8 hosts and a drain of 600 s. Differences of about a tenth are noise.

| without | `gpu-trace` | `gpu-prefixes` with no tier, on 8 servers |
|---|---|---|
| nothing | 4.9 / 2.9 | 11.2 / 2.8 |
| `yielding` | 8.3 / 1.1 | 11.2 / 2.8 |
| `slicing` | 6.4 / 3.4 | 10.5 / 2.7 |
| `refreshing` | 6.4 / 2.9 | 12.3 / 2.6 |
| `tables` | 5.1 / 1.9 | 43.4 / 14.5 |
| `sharing` | 4.9 / 2.9 | 42.0 / 1.6 |
| `routing` | 5.1 / 2.8 | 33.0 / 2.3 |
| `admission` and `holding` | 5.0 / 2.9 | 29.0 / 25.8 |
| `directives` | 4.9 / 2.8 | 12.2 / 2.9 |
| `weights` | 4.9 / 2.9 | 10.2 / 2.4 |
| `dependencies` | 5.0 / 2.8 | 10.3 / 2.7 |
| `consumers` | 4.9 / 2.9 | 12.1 / 2.6 |
| `priority` | 4.9 / 2.8 | 10.2 / 2.6 |
| `migration` | 5.0 / 2.9 | 12.3 / 3.3 |

The last six earn nothing that these two scenarios can show. `lifetime` acts only on engines that take ranks, so it was not run. No run had a host that had just restarted.
