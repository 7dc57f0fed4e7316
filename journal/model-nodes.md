# What a model step costs its controller's node

## The problem

On the whole of `peak`, the three nodes that carry 400 model servers' controllers took 1.7 cores, or 600 us a step, and
3.3 GB. The aim was 1.0 core and 2 GB, with no turn of the loop over a few ms.

All figures here are from one node at its real size, 132 servers and about 950 steps a second, on an 8-core AMD EPYC VM
whose speed drifts:

    stoker bench scenarios/peak.toml --scale 0.33 --set cluster.model_nodes=1 \
        --set run.warmup_s=250 --set run.measure_s=40 --set run.drain_s=0 --out DIR

## Wrong guesses

| guess | what `perf` and py-spy showed |
|---|---|
| copying 80 KB a request is the cost | joining and writing it were about 15%. The interpreter was 67%, the whole kernel 17% |
| hints and scrapes add requests | ranks ride on the next request, and an engine that answers is not probed |
| wake-ups are the cost | 740 context switches a second, under one a step |
| ticks and `Sync` are the cost | 4% and 1% |
| ended chats are the memory | they are released at once. See below |

The profile is flat: about 190 Python calls a step, each on objects that were last touched some 70 ms or several seconds before.

## What changed

- **The joined prompt lived as long as its request**, in a coroutine's local variable: 9,400 requests of some 60 KB.
  Now it is freed once written, so the next one also reuses warm memory. `_int_malloc` fell from 4.2% to 0.5%.
- **No task for a request.** A task, its task group's callbacks, a timeout scope and six nested coroutines became one
  future (`engines/calls.py`). A connection keeps its parser.
- **A chat that the policy has given up is forgotten.** Idle planners' chats stayed until a byte limit pushed them out.
  In a simulated run of `peak` they had reached 1.0 MB a server after 35 minutes and were still growing, beside 5.5 MB in use.
  Their next step is cold anyway, and now costs one more round trip to the host.
- **A tick takes eight controllers a turn of the loop.** It also decides on probes: a timer for each engine had made 132
  tasks wake together, every second.
- Peers' silence is kept once a node, not once for each of eight watchers, and the scheduler counts a prompt's tokens once.
  Simulated runs of `peak` and `stock` gave the same `turns.jsonl` before and after those two.

## Result

Four runs in turn, with nothing else on the VM but a one-core benchmark during part of the first. `95a66fd` also has other
parts' changes, so the overhead's gain is not this node's alone.

| | `95a66fd` | `30b894c` | `95a66fd` | `30b894c` |
|---|---|---|---|---|
| model node, cores | 0.50 | 0.61 | 0.54 | 0.62 |
| model node, MB | 770 | 1,015 | 770 | 1,014 |
| its longest pause, ms | 31 | 109 | 14 | 58 |
| stand-ins, cores | 0.56 | 0.96 | 0.60 | 0.98 |
| stand-ins, MB | 249 | 904 | 248 | 907 |
| overhead p50 / p99, ms | 15 / 35 | 23 / 50 | 15 / 32 | 25 / 55 |

**The aim is missed.** The gain is 15% of the CPU and 24% of the memory, where 40% of each was wanted. The window is early, and
the simulated run had about 40% more live text once sessions had aged. That text is as large as the engines' caches, 2.1 GB
in all, so 2 GB is out of reach while controllers keep it.

Timed inside the node at 900 steps a second: a tick's slice takes 0.26 ms and at most 0.9, an answer to `Sync` 1.2 ms and at
most 2.3, and a timer is 3.3 to 3.7 ms late at p99. In every 30 s one read of a host's messages took 10 to 15 ms of CPU. That was not traced.

An early reading of 0.47 cores came from a run confined to four busy cores, which batches events by itself.

## What lost

Sleeping between batches of events, so that each wake-up does more (`experiments/naps/`). One process changed its manner every
2 s, for about 15,500 steps of each:

| | us a step |
|---|---|
| as it is | 606 |
| a nap of 2 ms | 572 |
| a nap of 4 ms | 545 |
| pinned to one core | 528 |
| pinned, and a nap of 2 ms | 509 |

A nap delays both a step's start and its result, so 4 ms would spend up to 8 ms of an overhead of 30 for a tenth of the CPU.
On four busy cores a nap of 2 ms gained nothing (0.48 cores against 0.47). Pinning gains more, which says that the cost is
the CPU's caches. But a node cannot know which core is free, so that is left to `taskset`.

Compressing idle chats was not built. The text compresses 2 to 1, and would be packed and unpacked every other step.
