# A fan-out of brief steps beside short turns

## The problem

One session made 20 x 9,999 calls of a tool that does nothing. Other sessions' turns of three 20 ms steps went from a median of 88 ms to 180 ms, with a p99 of 240 to 350 ms. No node's loop stalled for long.
`python benchmarks/noisy_clients.py fan-out` repeats it. The figures are single runs on idle virtual machines, with the whole cluster on four cores.

The neighbours' timelines showed every stage a little slower: 7 ms of waiting in place of 2, and 8 ms for a commit in place of 3. The session had 96 steps in flight, its pool's slots and 32 more.
Steps that take no time do not sit in slots. They sit in the queues of the host, the ledger, the sandbox's node and the cores, and they moved through those as one convoy.

## Fewer in flight

| Steps in flight | Neighbours' p50, p99 in ms | The fan-out's steps a second |
|---|---|---|
| 96 | 131, 178 | 4,760 |
| **32** | 97, 118 | 3,770 |
| 16 | 91, 113 | 2,610 |

A fan-out of long steps needs its slots, so the limit cannot be fixed. A session now does without them for the next tick if it has just ended over 500 calls a second of under 10 ms each, and another session has worked on its host in the last 5 s.
The rate makes this safe: if its calls grow long, or commits are slow, it falls below the rate and gets its slots back within two ticks. A session that is alone loses nothing.

## The first half second

As the fan-out begins, its sandboxes fork about 60 workers. The neighbours' slowest turn then took 200 to 490 ms. With the workers already there it took 150 to 220 ms.

| Tried | The slowest turn, ms | |
|---|---|---|
| Forking one worker at a time while used ones keep coming back | 262 against 272, the means of eight pairs | Dropped. `experiments/brief_steps/one_fork_at_a_time.patch` |
| Starting 2 of a session's agents at once, not 16 | 327 against 336, the means of four pairs | Dropped |
| A higher `nice` for each worker | No change, on a busy machine | Linux shared the CPU between sessions first, and the workers have a session of their own |
| **A higher `nice` for that session too** | 244 against 327, the means of eight pairs, and 329 against 490 at worst | Kept, with 5 in place of the 7 that I measured |

At 19, on a busy machine, the neighbours' own tools waited for 120 ms, since they run in such workers too.

## A slow replay at a drain

The same runs showed turns of 414 to 489 ms when a host was drained beside one session that takes seconds to replay. A host waits up to 250 ms for a slice of journals to replay before it starts the next,
and it waited that long for this one small journal while its other shards stood still. A part of a slice now gets that part of the time. The `replay` case went from 417 and 414 ms to 231 and 114 ms.
