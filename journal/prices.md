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
