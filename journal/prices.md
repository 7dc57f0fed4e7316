# One price for each step

## The problem

On GPU-like engines, `aware` only tied with sticky routing on `gpu-peak`, and dependencies, priority and migration earned nothing. The rig's account of lost time showed why. The slowest 1% of turns hardly queue:

| Share of the time that they lost | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| To others' decoding | 35% | 64% | 74% |
| To others' prefill | 47% | 26% | 25% |

So only the choice of a step's batch-mates can help. With a KV store that all servers share, that choice is nearly free at every step.

## The design

`policy/default/prices.py` has the sums, and hosts and controllers share them.

- **The price.** `stretch_of` works out how many times slower than alone an agent's tokens may be, if its turn is to end at the goal. The price grows as that falls. It is higher for a brief turn, and is divided by the root of the turn's outstanding steps.
- **The goal.** Each host follows the p90 of its turns' slowdowns, and the global controller publishes their mean.
- **Placement.** The host takes the least of own price times own time, plus the server's sum of prices times what the step adds. A step that would not fit in the slots or the GPU's memory is charged its wait.
- **Stale reports.** A host books its own steps until the next report. A controller that finds a step dearer than its host was told offers it to a peer, by the same sum.
- **The probe** (`store.py`). A chat that changes server shows in `cached_tokens` whether the new one found text that only the old one had computed. The same replies teach how much of a context is lost after each length of idleness.

It follows a study with a fast model in C++, which is not in this repository. Figures marked "model" are from that.

## With no store

A chat then moves only if that is worth a toll on computing it again. One run each, in the rig. A cell is slowdown p99 / short steps / steps a second.

| | With prices and pauses | Without |
|---|---|---|
| `gpu-prefixes`, 8 servers, seed 1 | 5.7 / 1.9 / 48.4 | 6.3 / 1.6 / 48.3 |
| the same, seed 2 | 6.0 / 1.8 / 48.5 | 6.7 / 1.6 / 48.2 |
| `gpu-peak`, 8 servers, seed 1, with twice today's toll | 2.76 / 1.7 / 111.4 | 2.95 / 1.2 / 110.7 |
| Draw 60912 | 30 / 1.8 / 61.8 | 34 / 2.2 / 60.9 |
| Draw 60913 | 6.2 / **3.8** / 8.0 | 6.5 / 3.0 / 8.0 |
| Draws 60914, 60915, 60916 and 60919 | 1.8, 2.0, 4.0 and 4.0 | 1.9, 2.0, 4.0 and 4.0 |
| Draw 60922 | **26** / 1.5 / **20.1** | 17 / 1.4 / 21.5 |
| Draw 60923 | **30** / 2.4 / **120** | 26 / 1.8 / 131 |

The gain on the fan-outs is 6 to 10%, and their refusals end. But overloaded draws lose up to 8% of their steps, so `prices_without_store` is off. The draws ran before the change to admission in [pauses.md](pauses.md), and should be run again.

On the trace it never helped. Pauses there let cold chats evict warm ones, and prefill rose from 1.08 to 1.26 times what was needed. So a pool with no store and with brief turns keeps the earlier placement, even with the switch on. That is also why none of the earlier policy could be deleted.
