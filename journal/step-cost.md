# Making a step and the defaults cheaper

The targets were three times Restate's steps a CPU-second, a plain object's call in 8 ms of CPU, and the whole of `peak` on 6.5 cores. All three are missed. Values are in `simple-values.md`.

"Quiet" figures are three alternate runs of two commits on an idle VM of 32 cores, whose speed wandered by a third. The later commit also has a new policy and blobs, so those figures are not the gain of any one change. "Busy" figures are single runs on an overloaded machine.

## A step has no hot spot

In `no-op`, `perf` put 75% of the Python processes' time in the interpreter, 7% in the kernel and 7% in msgspec. A step makes about 400 calls, and outside the policy the largest function has 2% of its bytecodes. Messages already travel in batches. Compiling had been tried, and gained nothing (`compiled-simulator.md`).

| change | gain by itself |
|---|---|
| An `await` no longer goes through `result`, an inbox at rest is not asked, and the rules are read from the loop | `workflow/replay` fell from 1,229 to 1,025 bytecodes a step, and a replayed entry from 3,155 to 2,856 |
| A signature keeps a plan for each shape of call, and no `match` for the commonest messages | not measured apart |
| Handing the core a commit's events as one batch | Not built. The two `handle` functions are 350 bytecodes a step, so it could save 3% at most |

| quiet | `0ca50cc` | after |
|---|---|---|
| `no-op`, steps a CPU-second. Restate had 918, 1,134 and 1,065 | 1,948, 2,799, 2,425 | 2,136, 2,952, 2,121 |
| `peak` after 170 s, steps a CPU-second | 566, 591, 501 | 634, 617, 539 |
| its overhead p99, ms | 44, 55, 115 | 41, 41, 51 |
| its short steps | 1.67, 1.69, 1.84 | 1.80, 1.82, 1.81 |
| one session's step, less a bare commit, ms | 1.1, 2.1, 1.2 | 1.3, 1.8, 2.6 |

So `no-op` shows no gain beyond the noise, and `peak` gained 4 to 12% in each pair. Three times Restate would take removing a layer, such as the agent's worker or the local controller, and each of those keeps a promise.

## The queue's tail

A session became bulk once it needed 1 ms at a stretch, and one commit's steps for eight agents can take that. The first fix raised the line to 4 ms. Two tests failed, rightly: each of many replays then held up a short turn for four times as long. Now each of the first 32 pieces of a stretch adds 0.25 ms to the line. A replay passes that count, and an agent that computes passes the time.

| `no-op`, quiet, one commit | p50, ms | p99 | max |
|---|---|---|---|
| the old rule | 142, 77, 135 | 313, 143, 333 | 684, 682, 806 |
| the new rule | 135, 91, 141 | 217, 230, 218 | 343, 413, 296 |

The maximum halved in each pair, and p99 fell in two of three. On the busy machine the two could not be told apart.

## A plain object's call

Of its CPU, a third was page faults, a quarter was `fork`, and a third was Python. A worker takes about 1,700 faults, since counting a reference writes to its page. On the busy machine a bare fork and exit of the imported app took 7 ms, and touching 1,500 pages took 7 more. So 14 ms was the floor there, against 34.

| change | gain by itself, busy |
|---|---|
| A reaper whose worker left nothing forks the next one, so a call takes one fork and not two | about 8 ms |
| Decoders, constructors' digests and ctypes' types are made in the forker, and one `pread` shows that there are no orphans | 16.4 to 14.0 ms inside the worker |
| Copying the pages beforehand with `MADV_POPULATE_WRITE` | Tried alone on 1,500 pages: 11.1 to 10.9 ms in runs of four, and 9.9 in one run. Not kept |
| Setting up the loop and the guard before the fork | Not built. The marks suggest a tenth |

Quiet, with eight callers, workers' CPU fell from 22.3, 22.3 and 24.6 ms to 14.8, 15.3 and 18.1, and calls a second rose from about 380 to 640.

The same `pread` took a default tool's call from 289 to 204 µs of worker CPU with one caller, busy. It now makes 38 system calls, of which 16 read limits. With one caller a shared tool takes 166 µs, and with 2,048 it takes 36. A worker that runs one call at a time wakes on cold caches for each, so it cannot come within three times that.

Objects of 10,000 rows gained a quarter, since the writer now judges each class once and the reader fills most nodes at once. Each call still reads and writes the whole object.
