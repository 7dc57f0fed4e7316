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
