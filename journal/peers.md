# Giving the peers their best

## The problem

A gain over a badly set-up router means nothing. So each peer's driver tells it all that it can use, each was tuned
before it was measured, and the load is swept. `benchmarks/results/peers.jsonl` has the figures, and
`experiments/peers/trials.jsonl` the settings that lost and the invalid runs. A row names its own command:

    stoker bench peak --scale 0.04 --speed 10 --peer sglang [--cap N] [--set load.sessions=N] [--set cluster.peer_options.X=Y]

All are real processes (sglang-router 0.3.2, vllm-router 0.2.0) on 8-core AMD EPYC VMs, three or four runs to a
VM. Unless it says otherwise, a figure is **one run, on seed 1, at scale 0.04 and speed 10**, written as
`slowdown.p99` / `short_steps.p99_warm`. No answer was wrong in any of 112 runs. One, sglang at
28,000 on seed 1, reported an early start, which came from the stand-in's clock (`stand-ins.md`).

At speed 10 a router's 2 to 4 ms count as 20 to 40, which costs the peers something on short steps. The runs at scale
0.1 and speed 5 agree with those at 0.04 within 4% on slowdown, and so do not suggest that it is much.

## Results

`peak` at 40,000 sessions:

| `--cap` | sglang | vllm-sticky | vllm-program (scale 0.02, speed 2.5) |
|---|---|---|---|
| 5,000 | 8.22 / 2.51 | 8.10 / 1.73 | |
| 6,000 | 5.32 / 2.96 | 5.21 / 2.15 | |
| 6,500 | **4.25 / 2.45** | **4.24 / 2.61** | 4.04 / 3.13 |
| 7,000 | 3.44 / 3.12 | 3.44 / 3.39 | |
| 7,000 at scale 0.1, speed 5 | 3.57 / 3.12 | | |
| 7,300 at scale 0.1, speed 5 | 3.10 / 3.61 | | |
| 7,500 | 2.77 / 4.09 | 2.83 / 4.74 | |
| 8,000 | 2.13 / 5.51 | 2.48 / 8.50 | |
| 8,500 | 1.75 / 8.79 | | |
| 9,000 | **1.66** / 14.6 | | |
| none | 24.9 / 813 | 26.0 / 905 | 18.5 / 3,110; at its best settings 6.28 / 255 |

The best cap that keeps short steps within 3x lies just under 7,000, so **3.4 is the figure to beat**. The best cap for
slowdown alone is about 9,000: a run at 9,500 gave 3.2, but was invalid on an overloaded VM. vllm-sticky was not run
past 8,000, where it is already behind. With no cap the two simple routers fall to a seventh of their throughput, and their
slowdowns are lower bounds. sglang's short steps at 5,000 and 6,000 ran beside runs that overloaded the VM.

`peak` with no cap, by load:

| sessions | sglang | vllm-sticky |
|---|---|---|
| 20,000 | | 1.02 / 1.63 |
| 28,000, seeds 1, 2, 3 | 1.03 / 2.44 (shorter drain), 1.03 / 2.21, 1.02 / 2.16 | 1.04 / 2.42 (shorter drain), 1.04 / 2.38, 1.03 / 2.18 |
| 30,000, seeds 1, 2, 3 | 1.03 / 2.66, 1.03 / 2.54, 1.03 / 2.50 | 1.04 / 2.96 |
| 32,000 | 1.06 / 3.59 | 1.07 / 4.00 |
| 34,000 | 1.09 / 4.73 | 1.56 / 10.2 |
| 36,000 | 1.17 / 7.33 | |

At scale 0.1 and speed 3, sglang does better: it holds 31,000 on two seeds, and fails 32,000 with 3.17 ([policy-results.md](policy-results.md)).

**The best peer's capacity is at least 30,000 and under 32,000.** It is short steps that end it: on slowdown alone,
sglang holds 36,000. vllm-program's capacity was not found. It missed at 30,000 with every setting tried.

`stock`:

| | sglang | vllm-sticky |
|---|---|---|
| 28,000 | | 1.08 / 2.62 |
| 30,000 | 1.08 / 2.89 | |
| 34,000 | 1.16 / 5.59 | 1.39 / 9.16 |
| 34,000, capped | 2.67 / 2.56 at 6,500 | 3.54 / 2.16 at 6,000 |

vllm-program gave 1.85 / 65.9 at 34,000 (scale 0.02, speed 3, on an overloaded VM).

`trace`, as `slowdown.p99` / `short_steps.p99`, with turns an hour at full scale for the overload:

| sessions | sglang | vllm-sticky | vllm-program |
|---|---|---|---|
| 11,000 | 1.46 / 1.44 | 1.53 / 1.39 | 1.45 / 1.25 |
| 22,000 | **3.29 / 4.38** | 4.58 / 4.97 | 3.83 / 4.74 |
| 44,000 | 181 / 173; 25,000 | 236 / 163; 26,000 | 173 / 58; **77,000** |

vllm-program does what it claims there: it keeps its throughput where the others lose two thirds. sglang's runs at
11,000 and 44,000 had a cache threshold of 0.5.

## Tuning

**sglang**, on `peak` at 28,000:

| setting | result |
|---|---|
| `manual`, `min_load`, a key for each agent | **1.03 / 2.44** |
| `manual`, `min_group`, a key for each session | 1.11 / 4.26 |
| `manual`, `min_group`, a key for each agent | invalid: the VM was overloaded |
| `cache_aware`, cache threshold 0.7, balance threshold 16, 32, 64 | 1.07 / 4.23, 1.07 / 3.54, 1.04 / 2.72 |
| `cache_aware`, cache threshold 0.5, balance threshold 32, 64 | 1.26 / 11.6, 1.76 / 22.4 |
| `cache_aware`, 0.8 and 128, at 30,000 | 1.06 / 3.73, against 1.03 / 2.66 |

On `trace` it is the other way round: `manual` gave a slowdown of 4.38, and `cache_aware` 3.29 (0.3 and 32), 3.45 (0.5 and 32),
3.80 (0.7 and 16) and 4.82 (0.5 and 64). So the peer chooses its policy by scenario, a favour that Stoker does not get.

**vllm-sticky**, at 28,000: telling it when an agent ends (`/finish_session`) gave 1.04 / 2.42, not telling it
1.06 / 3.37, and `consistent_hash` 1.08 / 3.16.

**vllm-program** is the least well tuned, and its figures may understate it. Each agent is a program, with its role, its
next tool and its last call declared, and the cost models match the stand-ins exactly. Its byte estimate of tokens
settled at 0.2496 a byte, against a true 0.25.

I first took its collapse for a wrong setting. It is CPU: the scheduler works under one lock, and once requests queue,
each event seems to cost in proportion to the queue. With 8 servers behind one router at speed 10 it used a whole core and added
seconds to each call, while `binding_only` added 5 ms. Running ten times faster than life is our doing, so it gets a router
for each four servers, and runs at speed 2.5. Even so, its worst runs below are partly that spiral.

| setting (`peak`, scale 0.02) | sessions | result |
|---|---|---|
| predicted lifetimes (the default) | 32,000 | 3.53 / 63.6 |
| fitted lifetimes | 32,000 | 6.63 / 79.5 |
| predicted, no waiting gate, with `reasoning_token_balance`; or with twice the capacity | 32,000 | 8.71 / 94; 9.09 / 130 |
| `binding_only` | 32,000 | 8.46 / 97.5 |
| seats held 60 s | 32,000 | 16.5 / 1,670 |
| held 20 s, no global queue | 32,000 | 2.14 / 44.3 |
| held 60 s, no waiting gate, 1.4 times the capacity | 32,000 | **1.79 / 26.2** |
| held 20 s, no waiting gate, two servers a router | 40,000 | **6.28 / 255**, at nearly the throughput of a cap of 7,000 |

Splitting sessions between routers by number leaves the shards uneven, which I guessed was its handicap. Sending each agent
to the emptiest router (`spreads`) gave 1.38 / 12.8 at 30,000, 3.91 / 14.6 under a cap of 7,000, and 13.7 and 14.9 at 40,000.
Five such runs shared one VM and overloaded it, so that is unsettled. The default is the one setting that came near keeping
short steps under a cap.

It protects a cache by making other programs' calls wait, whatever their length. That should cost short steps under any
setting, and it did in every uncapped run on `peak`.

## On batched engines

Peers and Stoker start their stand-ins from the same scenario keys, so they have the same tiers and engine settings. Three things changed for the peers:

- A stateless tool goes to the least loaded sandbox, and a turn's stateful ones to the sandbox that was least loaded when it began. Before, a session
  kept one sandbox for everything. **The figures above were taken with the old placement.** The gain of this change alone was not measured.
- The routers' trees of cached text are sized for the host tier, and vllm-program's cost models are the batched engine's own coefficients.
- `smg` 1.13.0 is a peer. It routes only the model name that its servers report, so its requests carry that name.

[gpu-curves.md](gpu-curves.md) has the full-length runs, with caps. The runs here are short and small, and only good for choosing settings. Each is **one run on seed 1**, on a busy shared machine:

    stoker bench SCENARIO --peer NAME --scale 0.01 --speed 8 --set run.warmup_s=400 --set run.measure_s=300 --set run.drain_s=400

That is four servers and 130 to 200 turns, of which a seventh to a third had not ended, so a p99 is one or two turns and a lower bound. The load of `gpu-peak`
is still rising. Cells are `slowdown.p99` / `short_steps.p99` / thousand turns an hour. No answer was wrong, and no promise broken, in any of the 53 runs kept.
`experiments/peers/trials.jsonl` has their rows. Six earlier runs of smg, invalid for want of CPU, were not kept.

| | `gpu-peak` | `gpu-prefixes` | the same at scale 0.02 | `gpu-trace` |
|---|---|---|---|---|
| `smg` | 1.84 / 1.25 / 44 | 9.96 / 1.10 / 110 | **5.08 / 1.12 / 112** | **10.4 / 2.38 / 74** |
| `sglang` | 1.81 / 1.20 / 44 | 7.54 / 1.16 / 110 | 7.97 / 1.24 / 110 | 16.0 / 2.55 / 82 |
| `vllm-sticky` | 1.83 / 3.02 / 44 | 11.2 / 1.97 / 104 | | |
| `vllm-program` | 1.81 / 4.03 / 44 | 7.16 / 1.20 / 108 | | |
| `gateway` | 2.01 / 4.38 / 43 | 8.86 / 2.04 / 112 | | |

**smg's overload protection matters most.** By default it passes over a server with 8 requests waiting or 0.8 of its cache in use. On `gpu-trace` the hit rate
then fell from 0.997 to 0.48. The peer puts both limits out of reach, routes a new agent by `cache_aware`, and pins it (`--sticky-sessions`).

| smg | `gpu-peak`, no host tier | `gpu-prefixes`, scale 0.02 | its `prefill_ratio` | `gpu-trace` |
|---|---|---|---|---|
| as chosen | **2.43 / 1.53 / 46** | **5.08 / 1.12 / 112** | 1.08 | **10.4 / 2.38 / 74** |
| not pinned | | | | 13.2 / 2.86 / 79 |
| `manual` | | 8.33 / 1.16 / 104 | 1.93 | 34.2 / 2.47 / 79 |
| with protection | | 6.20 / 1.20 / 116 | 1.77 | 71.2 / 7.57 / 14 |
| with protection, not pinned | 2.85 / 1.42 / 42 | 6.90 / 1.36 / 111 | 2.24 | 53.2 / 5.25 / 24 |
| with protection, `manual` | 3.00 / 1.35 / 42 | 15.8 / 5.99 / 69 | 4.07 | |

Against that choice, protection did better on four servers of `gpu-prefixes` (8.41 against 9.96). With the host tier, every setting of smg gave 1.80 to 1.84 on
`gpu-peak`. Its priority admission was not tried: the driver has no classes of request to give it.

**sglang** keeps its settings. `cache_aware` lost to `manual` on `gpu-peak` (2.08 / 2.28) and on eight servers of `gpu-prefixes` (8.55 / 2.12 / 99). On four it had the lower slowdown
(6.84), and 94 thousand turns an hour. On `gpu-trace`, `manual` gave 16.2 / 3.03 / 72.

**vllm-program** keeps its settings too. Counting the host tier as capacity (`capacity_share=1.9`) gave short steps of 2.67 against 4.03 on `gpu-peak`, and a slowdown of 7.49
against 7.16 on `gpu-prefixes`, so try both in a comparison. `binding_strategy=cache_aware` cut `prefill_ratio` on `gpu-prefixes` from 1.56 to 1.29 at the same slowdown, and lost on `gpu-peak`.
My first two runs with that capacity stalled (5.21 / 838 / 0 and 20.3 / 98 / 37), and I blamed the tier. They had shared two cores with other work, and on freer cores
the stall did not come back. A run like that still counts as valid, so **give this router idle cores, and distrust a run whose `overhead_ms.p50` is in seconds.**

**vllm-sticky** with `policy=cache_aware` made the stand-ins fall behind their clock, so that run is invalid and the setting is untested.
