# Where tools run

The default and the way that workers start have changed since: see [A process for each object and each call](own-processes.md).

## The problem

At peak a node has up to 36,000 tools in flight, nearly all asleep, and a no-op step may cost 250 us across the whole
runtime. Yet a tool may block, spin, crash or start a process tree, and must then be killable without harming the rest.
A process for each call gives the second and cannot give the first; tasks in the controller do the opposite.

So async tools share a few workers, over a pipe with one write a loop turn, and anything synchronous gets a worker of its own.

## Starting workers

`python experiments/worker_start/compare.py`, 16 workers, on a busy 32-core machine:

| way | time for 16 | CPU each | memory each | read their own data |
|---|---|---|---|---|
| a fresh interpreter | 0.37 s | 229 ms | 16.2 MB | 16 |
| **fork, then import the app** | 0.04 s | under 10 ms | 1.9 MB | 16 |
| import the app, then fork | 0.03 s | under 10 ms | 1.8 MB | 1 |

The first version started fresh interpreters, which is too slow when each synchronous stateful object needs one. Forking after
the app's import would also save that import, which can take seconds, but the workers would share whatever it opened, and
that gives wrong answers. The warm pool hides the import instead.

## Finding who crashed a shared worker

The default is no retries, so blaming a bystander fails a user's call, and blaming nobody lets the culprit crash workers for
ever. Running every suspect alone is impossible with thousands of them. Instead each step of each task writes its call's number to
eight bytes of shared memory, and clears them after. When the worker dies, the node reads who was running. The same bytes
show who is blocking the loop.

That misses crashes in threads and kills from outside. Those give every call in the worker a strike and a free rerun, and two
strikes mean running alone. SIGKILL is never blamed on a call the first time, since an operator or the kernel sent it.

## Killing a process tree

| escape | what catches it |
|---|---|
| a child of an async tool, in a shared worker | `Popen` is wrapped: the child leads a group, recorded with its call |
| `setsid` | a walk down the tree, stopping each process before reading its children |
| an orphan | its group |
| `setsid` and orphaned, as a daemon is | the worker is a subreaper, and the call's number is in the daemon's environment |
| `os.fork`, a thread, a swallowed cancellation | the worker is killed after 2 s, and that routine gets its own workers from then on |

Workers use asyncio's own loop, not uvloop, because its subprocesses go through `Popen`. In a micro-benchmark on a busy machine
the two were within the noise: 12 to 24 us a call against 11 to 17.

## Wrong guesses

- **That the tree walk could use `psutil` in a thread.** It reads every process of the machine, and dozens of such threads fought the
  node's loop for the GIL. Every unit test passed; as a user, 300 short stateful objects had not finished after 49 s. Reading
  `/proc/PID/task/*/children` made it 1.2 s.
- **That stopping a call should cancel every task that it made.** A connection pool's reader is made by whichever call came first.
  Stateless calls now follow asyncio's rules, and their leftover tasks may start no process. Stateful calls still cancel
  everything, since a revoked holder must have no effects.
- **That a synchronous tool could be called from the worker's loop.** `asyncio.run` inside it failed. The worker now stops its loop
  for the call, which keeps the tool on the main thread.

## Cost

`python benchmarks/tool_calls.py` at b76f2fc, on a quiet 8-core AMD EPYC VM, with two shared workers and values of 1,000 bytes:

| calls | a second | node, us | workers, us |
|---|---|---|---|
| async no-op, 2,048 at once | 145,700 | 5.1 | 11.4 |
| stateful no-op, 2,048 at once | 78,300 | 5.9 | 12.2 |
| asleep for 1.2 s, 36,000 at once | 29,400 | 6.0 | 36.5 |
| async no-op, one at a time | 8,000 | 47 | 60 |
| synchronous no-op, 8 at once | 35,000 | 27 | 68 |
| 8 MB each way, one at a time | 28 | 14,800 | 26,400 |

The aim was 25 us for a no-op on both sides together. Batched it is 16.5; alone, the four wake-ups make it 107. On the shared machine at a
load average of 24, the batched figure was 41.
