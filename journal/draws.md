# Scenarios that nobody tuned to

`aware` was tuned on the bundled scenarios, and its gain did not carry over to other engines and workloads. So a
policy is now also judged on scenarios that are drawn from a seed. [The ranges](#the-ranges) are frozen.

## Decisions

- **The load is a multiple of the roofline's.** A range of session counts would leave most draws idle or hopeless. The
  roofline's load of the first 60 draws runs from about 20 sessions to over 5,000.
- **Caps are multiples too,** of the turns at work at the roofline. No one number of turns suits two draws.
- **Step times are three fitted sets, each coefficient varied by up to 40%.** Five independent wide ranges would
  describe machines that do not exist. Servers have at least 64 slots, since with fewer the fixed time of a step holds a
  fleet far below its roofline, and nearly every load would be an overload.
- **Cost is bounded by taking servers away, and only then by drawing again.** Drawing again favours cheap workloads. It
  happened in 2 of the first 60 draws. Their bounds run from 48,000 to 991,000 steps, and the sandboxes bind in 14.
- **Each choice is a SHA-256 hash of its own name,** cut to three digits. Python promises a stable sequence only for
  `random()`, and in one shared sequence a new key would move all the later ones.
- **The fleet and the load do depend on the load generator's samplers,** because the mean turn is sampled from real
  plans. A closed form has no good value for the longest of a turn's dependent agents. A test pins the digests of the
  draws, so a change there cannot pass unseen. Forty whole draws were the same on Python 3.11.7 with NumPy 2.4.6 and on
  Python 3.14.8 with NumPy 2.6.0.
- **A server always holds the longest chat that the ranges allow,** so no seed of the sessions makes a run fail.

## A first look

These are simulated, on one seed each, at commit c8c5bcc: `stoker draws 13,17,31,32,52,59`. The six were chosen
among the cheapest of the first 60, so they are no fair sample. Cells are `slowdown.p99` / `short_steps.p99` / turns an hour.

| draw | engine and load | `aware` | the best peer | `pooled` | outcome |
|---|---|---|---|---|---|
| 13 | batched with a tier, 0.86 | 3.05 / 1.4 / 1,675 | `sticky@1x` 5.48 / 1.9 / 1,547 | 2.96 / 1.2 / 1,710 | beats by 1.80 |
| 17 | batched, 1.34 of the sandboxes | 3.83 / 1.2 / 4,312 | `blind` 6.81 / 1.1 / 3,692 | 5.61 / 1.1 / 4,343 | beats by 1.78 |
| 31 | batched, 1.02 | 6.77 / 3.1 / 3,688 | `sticky@2x` 6.51 / 57 / 3,668 | 5.03 / 76 / 3,919 | misses, 0.96 |
| 32 | batched, 1.95 | 41.1 / 36 / 5,400 | `sticky@1x` 16.2 / 70 / 5,688 | 7.84 / 16 / 9,396 | loses, 0.39 |
| 52 | batched with a tier, 1.74 | 9.28 / 2.8 / 2,425 | `sticky` 8.27 / 3.1 / 2,441 | 6.77 / 2.5 / 2,781 | loses, 0.89 |
| 59 | lane, 1.79 | 21.9 / 3.3 / 6,948 | `sticky@1x` 7.67 / 52 / 6,540 | 4.39 / 24 / 10,728 | loses, 0.35 |

The smallest cap that was tried, `1x`, was the best peer in three draws, so the default now also has `0.5x`. A run took 35 to
480 s on a shared, busy machine. The dearest draws have 7 to 20 times the steps of these.

On the five batched draws, the roofline from the distributions was within 12% of the one that `pooled`'s run reported:
2,795 against 2,693 turns an hour, 6,210 against 6,007, 5,321 against 4,768, 12,683 against 13,527, and 3,220 against 3,223.

## The ranges

The ranges are frozen, so that results stay comparable. A range is log-uniform unless it is marked (u) for uniform.
A percentage in brackets is the chance that a draw has the feature.

| part | range |
|---|---|
| Engine | `batched` (80%) or `lane`. 4 to 24 servers of 64, 128 or 256 slots. Blocks of 128, 256 or 512 tokens. A cache of 0.5 to 4 million tokens, or more if the longest possible chat needs it |
| `batched` hardware | One of three sets of step times, each coefficient times 0.7 to 1.4. The sets are fitted to estimates for a 30B model on one and on two H200s, and a 480B model on eight. Steps of 2,048, 4,096, 8,192 or 16,384 tokens |
| Host tier (60% of `batched`) | 1.5 to 6 times the cache, loading 0.25 to 1 million tokens a second. Shared (25%) |
| `lane` hardware | Prefill at 10,000 to 50,000 tokens a second, and 8 to 25 ms a token. 0.02 to 0.15 ms more for each running request (50%). Hints (50%) |
| Sandboxes | 3 to 12, with restores of 0.3 to 5 s. They have enough slots that tools need 0.35 to 1.3 of them when the model servers are full. Each has at least 16 slots, and there may be as few as 2 to that end |
| Slow instances | Model servers (35%) and sandboxes (20%): a share of 0.05 to 0.25 (u), slower by 1.3 to 3 times |
| Kinds | One (40%), two (40%) or three, with shares of 1 to 8. The last of several is a tenant of its own (25%) |
| Prefixes | 1,000 to 20,000 tokens for the kind, and 1,000 to 20,000 for the tenant (70%) |
| Texts | Log-normal, with a sigma of 0.3 to 1.2 (u). The medians are 300 to 20,000 for briefs, 200 to 50,000 for tasks, 60 to 600 for replies and 100 to 2,500 for tools' results. They are clipped at 4, 4, 40 and 12 times the median, and the last two at 16,000 |
| Fan-out | The most agents a turn is 1 to 24, and the most steps an agent is 6 to 80. The fewest is 0.1 to 0.7 (u) of the most |
| Dependencies (60%) | A share of 0.05 to 0.5 (u) of agents take a sibling's result |
| Tools | Model calls alternate with a quick tool, a slow one, both in turn, or two quick calls for each slow one. Times are log-normal, with a sigma of 0.3 to 1.2 (u) and at most 600 s. The medians are 0.1 to 2 s and 2 to 30 s |
| The slow tool | It is stateful (60%). Each session has its own factor, with a sigma of 0.2 to 0.8 (u, 70%). A share of 0.005 to 0.05 of runs is in a Pareto tail from 5 times the median, with an alpha of 1.2 to 2.5 (u, 50%) |
| Sessions | The most turns is 1 to 12. The mean think time is 10 to 1,500 s. It is exponential (50%), or log-normal with a sigma of 0.5 to 1.3 (u) and clipped at 3,600 s |
| Tenants | 1 to 200, with a Zipf exponent of 0.6 to 1.5 (u, 80%) |
| Burst (30%) | 1.2 to 2.5 times, for 5% to 25% of the window |
| Load | 0.5 to 2 times the roofline's load |

The run's phases follow from the mean floor and think time, and the window holds at least 800 turns at the
roofline. Servers are then taken away until a run at the roofline has at most a million steps, with 10 added for
each turn. If that would leave under 4 servers, or the roofline's load is under 20 sessions, the scenario is drawn
again. The load is drawn last, so it has no part in that choice. Draws have no faults.
