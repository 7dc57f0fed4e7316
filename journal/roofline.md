# The roofline of each scenario

The headline used to be a comparison with peers, which says nothing of how much is left to gain. So each
scenario now has a ceiling: the throughput at which its work needs all of one resource, when no block is
prefilled twice. This page works the ceilings out from the means of each file's distributions, apart from the
code that reports them. Only the mean floors come from `stoker roofline`, since the longest of a turn's agents has
no short formula. All figures are at full size, and none is measured on a GPU.

## The method

For each resource, turns a second = what the fleet has / what a turn needs. The smallest is the roofline, `X`.
Users who are served at once ask for `X` when there are `X * (floor + think time)` of them: the roofline's load.

- A log-normal's mean is `median * exp(sigma^2 / 2)`, a little less where it is clipped.
- A call prefills its new tokens and the partial block before them, which is half a block on average.
- After a session's first turn the brief is prefilled twice, since the planner has its history in front of it.
- A server that is twice as slow counts as half, so 400 servers with a tenth of them slow are 380.

On batched engines the share `u` of `steps` leaves out `step_ms`. A server that is never idle has `1 - u` of its
time for that fixed part, so **a token takes `step_ms / (1 - u)`**. A step also holds at most `B` decoders, by slots
or by memory, so a turn really costs `tokens / B * step_ms` more. That gives a second, lower ceiling.

The host tier does not move either ceiling, since both assume that nothing is prefilled twice. It decides whether
that assumption can hold, so each GPU scenario also has a sum of the contexts that must be kept.

## `gpu-peak`

A turn has 7.5 agents, each with 19 model calls, 9.5 `docs` runs and 9 `tests` runs. With the planner's two, that is
144.5 calls. A reply has `0.9995 * 274 + 0.0005 * 20,000` = 284 tokens, and a result has 688.

| for one turn | arithmetic | |
|---|---|---|
| new tokens | `1,000 * 1.83 + 750 + 7.5 * (2,000 + 18 * 688)` | 110,500 |
| tokens prefilled | `110,500 + 144.5 * 256` | 147,500 |
| prefill, at a mean position of 15,600 | `147.5 * (9.3 + 0.59 * 15.6)` ms | 2.73 s |
| tokens decoded | `144.5 * 283` | 40,900 |
| their context | `7,000 + 10.16 * (284 + 688)`, and 700 of the reply itself | 17,600 |
| decoding | `40,900 * (0.095 + 0.0114 * 17.6)` ms | 12.09 s |
| a `tests` run | `(0.03 * 1.25 + 0.96 * 16.76 + 0.01 * 166.5) * exp(0.5^2 / 2)` | 20.16 s |
| tools | `7.5 * (9.5 * 0.6 + 9 * 20.16)` | 1,404 s |

| ceiling | turns a second | an hour |
|---|---|---|
| `steps` | `400 / 14.82` = 27.0 | 97,200 |
| **`sandbox_slots`** | `250 * 144 / 1,404` = 25.6 | **92,300** |
| steps of at most 64 decoders | `400 / (14.82 + 40,900 / 64 * 0.0055)` = 21.8 | 78,500 |

The roofline's load is `25.6 * (382 + 1,570)` = 50,000 sessions, and the file has 40,000. The sandboxes bind on
paper, but the engines' slots give out first, at `u` = 0.81.

At 19.5 turns a second `u` is 0.72, and a token takes 19.8 ms. An agent lives `19 * 284 * 0.0198 + 187` = 294 s, so
`19.5 * 7.5 * 294` = 43,000 agents are alive. Each has about 12,000 tokens of its own: 516 million in all.

- **With the tier** there is room for 1,049 million. If every call loaded its context, each server's loader would
  be busy for `19.5 * 144.5 / 400 * 12,000 / 500,000` = 17% of the time. So there is little to gain from caching.
- **Without it** there is room for 524 million, so 70,000 turns an hour fit only if nothing but live agents is kept.
  A miss costs `12 * (9.3 + 0.59 * 11)` = 190 ms, and a turn has `400 / 19.5 - 18.3` = 2.2 s to spare. That is 12
  misses, or 8% of calls. Past that, turns slow down, more agents are alive, and more calls miss.

## `gpu-prefixes`

| for one turn | `refactor` | `triage` | mean |
|---|---|---|---|
| calls | `2 + 5.5 * 9.26` = 52.9 | `2 + 6.5 * 3.78` = 26.6 | 39.8 |
| new tokens | `4,250 * 1.8 + 550 + 5.5 * (800 + 8.26 * 1,247)` = 69,300 | `7,511 * 1.8 + 650 + 6.5 * (500 + 2.78 * 819)` = 32,200 | 50,700 |
| prefilled, with 128 more a call | 76,000 | 35,600 | 55,800 |
| decoded | `52.9 * 329` = 17,400 | `26.6 * 331` = 8,800 | 13,100 |
| tools | `5.5 * (4.63 * 0.64 + 4.11 * 15.45)` = 365 s | `6.5 * 3.22 * 3.29` = 69 s | 217 s |

Prefill takes `55.8 * (9.3 + 0.59 * 37.5)` = 1.75 s, and decoding `13,100 * (0.095 + 0.0114 * 38.5)` = 6.99 s.

| ceiling | turns a second | an hour |
|---|---|---|
| **`steps`** | `380 / 8.74` = 43.5 | **156,500** |
| `sandbox_slots` | `250 * 96 / 217` = 110.6 | 398,000 |
| steps of at most 64 decoders | `380 / (8.74 + 13,100 / 64 * 0.0055)` = 38.5 | 138,600 |

The roofline's load is `43.5 * (133 + 1,154)` = 56,000 sessions, and the file has 48,000.

At 35 turns a second `u` is 0.81, and a token takes 28 ms. Agents live 152 s and 46 s, so
`17.5 * (5.5 * 152 + 6.5 * 46)` = 19,900 are alive, with 132 million tokens of their own. Each also needs about
21,000 tokens of tenant text and brief. A server that lacks them spends `21.9 * (9.3 + 0.59 * 22)` = 0.49 s on them, which
is 5.6% of a turn. Spreading all six agents can thus add 28%, and the fleet has 10% to spare.

- **Without the tier** there is room for 472 million tokens. Keeping each turn on one server needs at most
  `132 + 8,750 turns * 0.021` = 316 million. Keeping every agent apart needs up to `132 + 19,900 * 0.021` = 550 million.
- **With it** there is room for 944 million, so both fit. A tier is its server's own, so spreading still costs prefill.
- Thinking planners hold `48,000 * 26,000` = 1,250 million tokens, which fit in neither. Losing them all costs
  `19 * (9.3 + 0.59 * 36.5)` = 0.59 s a turn, or 7%.

## `gpu-trace`

These are sums over the trace's 1,138 turns.

| for one turn | arithmetic | |
|---|---|---|
| tokens prefilled | `53,388,511 / 1,138`, at a mean position of 77,500 | 46,900 |
| prefill | `46.9 * (9.3 + 0.59 * 77.5)` ms | 2.58 s |
| tokens decoded | `(6,715,840 - 15,323) / 1,138`, with a mean context of 103,800 | 5,888 |
| decoding | `5,888 * (0.095 + 0.0114 * 103.8)` ms | 7.53 s |
| tools | `267,011 / 1,138` | 235 s |

| ceiling | turns a second | an hour |
|---|---|---|
| **`steps`** | `400 / 10.11` = 39.6 | **142,400** |
| `sandbox_slots` | `250 * 40 / 234.6` = 42.6 | 153,400 |
| steps of at most `3,145,728 / 103,800` = 30 decoders | `400 / (10.11 + 5,888 / 30 * 0.0055)` = 35.7 | 128,700 |

The roofline's load is `39.6 * (274 + 778)` = 41,700 sessions, and the file has 28,000.

Here memory binds well before that. Sessions hold about 110,000 tokens each, or 3,100 million in all. The GPUs hold
1,258 million and the tiers 2,517 million. Some thinking sessions must be dropped, and prefilled again. Suppose that
a context is kept for a fixed time after its turn, which is roughly what LRU does:

| kept for | 0 s | 30 s | 120 s | 300 s | 600 s | 1,800 s | 3,600 s |
|---|---|---|---|---|---|---|---|
| million token-seconds a turn | 0 | 3.0 | 10.9 | 22.3 | 36.8 | 67.5 | 90.7 |
| extra prefill a turn, s | 3.32 | 3.02 | 2.46 | 1.86 | 1.50 | 0.54 | 0 |

A working turn also holds 103,000 tokens for `235 + 5,900 * 0.0055 / (1 - u)` seconds.

- **Without the tier**, keep contexts for 30 s. At 25.7 turns a second `u` = `25.7 * 13.13 / 400` = 0.84, and a turn
  takes 443 s. That holds `25.7 * (45.6 + 3.0)` = 1,249 million tokens, which is all there is: about **92,000** turns an hour.
- **With it**, keep them for 300 s. At 30.2 turns a second `u` = `30.2 * 11.97 / 400` = 0.90, and a turn takes 572 s.
  That holds `30.2 * (58.9 + 22.3)` = 2,450 million: about **109,000** turns an hour.

These two are estimates and not bounds, since a policy could choose better than by age. They show that a
`prefill_ratio` of 1 is out of reach on this trace near the roofline, with or without the tier.

## The lane scenarios

A turn needs `prefilled / rate` of a lane, and that plus `decoded * time a token` of a slot. The `coding` kind is
that of `gpu-peak`: `147,500 / 20,000` = 7.37 s of a lane, and `7.37 + 41,060 * 0.012` = 500 s of a slot. The cells
are turns a second, and the one that binds is bold.

| scenario | `prefill` | `slots` | `sandbox_slots` | turns an hour | the roofline's load | the file's, as a share |
|---|---|---|---|---|---|---|
| `peak` | 400 / 7.37 = 54.3 | 25,600 / 500 = 51.2 | **36,000 / 1,404 = 25.6** | 92,300 | 25.6 * (439 + 1,570) = 51,400 | 0.78 |
| `stock` | 54.3 | 51.2 | **25.6** | 92,300 | 51,400 | 0.66 |
| `chaos` | 54.3 | 51.2 | **25.6** | 92,300 | 25.6 * (507 + 1,570) = 53,200 | 0.60 |
| `saturated` | 400 / 7.33 = 54.6 | 51.2 | **25.6** | 92,300 | 25.6 * 436 = 11,200 | 3.6 |
| `cache-thrash` | 54.3 | 51.2 | **40,000 / 1,415 = 28.3** | 101,800 | 28.3 * (393 + 1,570) = 55,600 | 0.65 |
| `head-of-line` | 54.3 | 12,800 / 586 = 21.9 | **20,000 / 1,404 = 14.2** | 51,300 | 14.2 * (480 + 1,570) = 29,100 | 0.89 |
| `all-busy` | 400 / 0.978 = 409 | 153,600 / 494 = 311 | **200,000 / 1,404 = 142** | 513,000 | 142 * 435 = 61,800 | 0.65 |
| `noisy-tenant` | 400 / 18.75 = 21.3 | 25,600 / 1,197 = 21.4 | **36,000 / 3,004 = 12.0** | 43,100 | 12.0 * (412 + 1,570) = 23,800 | 1.18 |
| `launch-day` | 400 / 6.02 = 66.4 | 22,400 / 291 = 76.9 | **32,000 / 605 = 52.9** | 190,400 | 52.9 * (251 + 350) = 31,800 | 1.26 |
| `shared-prefixes` | **380 / 3.99 = 95.3** | 24,320 / 175 = 139 | 24,000 / 217 = 111 | 343,000 | 95.3 * (168 + 1,154) = 126,000 | 0.38 |
| `trace` | 400 / 2.35 = 171 | 25,600 / 90.9 = 282 | **10,000 / 234.6 = 42.6** | 153,400 | 42.6 * (322 + 778) = 46,900 | 0.47 |
| `smoke` | **4 / 2.14 = 1.87** | 256 / 21.5 = 11.9 | 96 / 26.6 = 3.61 | 6,700 | 1.87 * (14.7 + 8) = 42 | 0.57 |

`no-op` has no roofline, since its work takes no time. The other rows differ from `peak` as follows.

- `cache-thrash` has tests of 20.33 s. `head-of-line` has replies of 333 tokens, so 48,200 a turn. `saturated` and
  `all-busy` have one turn a session, so they prefill 146,600 tokens. `chaos` has a longer floor from its dependencies.
- A `batch` turn of `noisy-tenant` has `2 + 150 * 10.24` = 1,538 calls. It prefills 1,664,000 tokens, decodes 421,700, and runs
  tools for `150 * (5.14 * 0.6 + 4.62 * 16.76)` = 12,076 s. With 85% `coding`, the means are 374,900, 98,200 and 3,004 s.
  A policy that holds `batch` back changes the mix, and can pass this row's turns an hour.
- In `launch-day`, `fix` prefills 24,700 tokens, decodes 5,130 and runs tools for 98 s. For `project` those are 263,900,
  53,200 and 1,546 s. At 65% and 35% the means are 108,400, 21,960 and 605 s.
- `shared-prefixes` has the turns of `gpu-prefixes`, and `trace` has those of `gpu-trace`.
- `smoke` has 33.7 calls a turn. It prefills 42,800 tokens, decodes 1,610, and runs tools for 26.6 s.

In ten of these twelve the sandboxes bind, and in `peak` the lanes need under 40% of their time. What hurts
a simple policy there is prefilling again after evictions, which is waste and not work.

## Checks

`stoker roofline` samples the same quantities from the load generator's own plans. Its turns an hour are within
2.5% of every bold figure above. The farthest are `smoke` (6,573) and `gpu-prefixes` (153,400).

A run reports its own roofline, as its throughput over its largest `needed`. These are simulated runs of `pooled`, on
one seed, with `run.drain_s=300`. The cells are turns an hour at that scale, for `steps`.

| scenario and scale | from the distributions | from the run | `needed` | `used` | `prefill_ratio` |
|---|---|---|---|---|---|
| `gpu-peak`, 0.01 | 970 | 933 | 0.733 | 0.733 | 1.00 |
| `gpu-prefixes`, 0.01, where one server of four is slow | 1,412 | 1,436 | 0.851 | 0.851 | 1.00 |
| `gpu-trace`, 0.02 | 2,833 | **2,422** | 0.802 | 0.802 | 1.00 |

`used` comes from the engines' own records and `needed` from the plan, so their agreement checks both. The trace's
run is 15% under the long-run figure. Its window had 33 steps for each finished turn, where the trace's mean is 26.
Starting sessions join in the middle, with cold contexts, and the longest turns outlast the window, so a run of
this length is probably not in its steady state. Read a trace run against its own `needed`.

## Why `needed` counts whole blocks

Counting every token exactly once is the plainer definition. But no engine reuses part of a block, so in `peak` a perfect
cache would score `147,500 / 110,500` = 1.33, and the score would move with the block size and not with the policy.
With whole blocks `pooled` scores 1.00 to 1.02. The exact count is still reported, as `prefill_tokens.new`.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

`resources.NAME.used` is the share of the fleet that the run used in the window, warming and repeated attempts
included. `needed` is the share that the steps which finished would have needed with every computed block at
hand. An instance that is twice as slow counts as half an instance. `roofline` names the resource with the
largest `needed`, that share, and the turns an hour at which it would be 1. The summary says the same in words.

`prefill_ratio` is `prefill_tokens.prefilled` over `prefill_tokens.needed`, for the whole run. The first includes
warming and recomputing. The second counts each shared prefix once, and each step's tokens from the end of the
last whole block before them, since no engine reuses part of a block. So `pooled` scores about 1.
`prefill_tokens.new` counts every token exactly once. `host_loaded_tokens` came from a host tier.

A `batched` fleet cannot reach a share of 1, since every step also takes `step_ms`. A server that is never idle
and has the share `u` takes `step_ms / (1 - u)` for each token, and its slots or its memory run out first.
