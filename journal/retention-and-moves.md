# What retention and moves are worth

All runs are in the rig, at scale 0.02 unless marked. Cells are slowdown p99 / short steps. Differences under a tenth are noise on `gpu-trace`.

| Mechanism | Scenario | With it | Without | Kept |
|---|---|---|---|---|
| Refreshes | `gpu-trace`, two seeds | 5.93 / 2.42 | 6.65 / 2.60 | yes |
| Favouring dear contexts, and those that open a turn | `gpu-trace` at 0.04, five seeds | 5.87 | 6.10 | yes, though within noise |
| Warming lost contexts early, in the old policy | `cache-thrash` | 1.04 | 1.05 | no |
| Moves | `head-of-line`, no gate | 1.27 / 1.80 | 1.35 / 2.10 | yes |
| | `gpu-trace` at 24,000, one server in eight at half speed, two seeds | 4.70 / 2.46 | 5.09 / 2.44 | |
| | `gpu-trace`, two of eight caches dropped twice, two seeds | 7.66 / 2.74 | 7.63 / 2.66 | |

## Moves first cost more than they earned

A job whose context seemed lost went to the best peer. At 1.2 times the load of `gpu-trace` the fleet then prefilled 1.5 to 1.7 times what it needed, and 1.25 times with no moves.
A fifth or more of what seemed lost was still cached. Now a job moves only from a crowded or slow server, to one that is not crowded.

A step that its host had to send again [never moves](migration.md). So after a model node restarts, its steps finish their prefill elsewhere, even if it is back and idle.

## One miss proves little

In an LRU cache, a miss seems to prove that every older context has gone too. I acted on that, and it fed itself: the hits that followed doubled the learnt capacity.
Ranks change while a context waits, so the engine's order is not quite known. It now takes three misses close together.

## Cache events

They were not built. At 1.2 times the load of `gpu-trace`, the misses that the shadow cache did not foresee took 2.5% of the servers' time, a third of that in refreshes.
Events could save those refreshes and slice the rest. They need a ZeroMQ client, and a map from the engine's block hashes to chats.
