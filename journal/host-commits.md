# What a commit costs its host

## The problem

After the isolation work, hosts in `peak --scale 0.1 --speed 3` used 18% more CPU than 0.3.0's, and the overhead's p99 was 20% higher. The aim was to get well below 0.3.0, and to halve
a step's cost in `benchmarks/host_cost.py`. **Both are missed.**

## The result

`stoker bench peak --scale 0.1 --speed 3 --seed 7301 --set run.warmup_s=270 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`, on an idle 32-core VM. In each of three rounds the versions
ran at the same time, on ten cores each. The new code has the changes below, huge pages for hosts' heaps, and agents that start in workers.

**These figures are for `trust_agents = true`**, with which a busy host runs agents that have a clean record on its own loop. The default keeps every agent in a worker and costs much more CPU, as `agents-in-workers.md` shows.

| | 0.3.0 | new |
|---|---|---|
| cores of the hosts | 0.85, 0.82, 0.82 | **0.95, 0.93, 0.90** |
| cores of the ledger | 1.44, 1.35, 1.35 | 1.41, 1.32, 1.32 |
| overhead p50, ms | 9.9, 9.2, 8.9 | 9.9, 9.3, 9.1 |
| overhead p99, ms | 24.4, 19.9, 20.1 | **24.6, 21.8, 22.7** |
| short steps | 1.76, 1.74, 1.70 | 1.73, 1.71, 1.74 |

So the hosts' CPU is 12% over 0.3.0's, from 18%, and the p99 is 1 to 13% over, from 20%. In `host_cost.py` a step is still 24 to 29% over (`c0ef97e`: 269, 268 and 244 µs against 217, 207 and 192, with six versions sharing each core).

## Where the time goes

A host in that run takes 825 steps a second and commits on a beat of 3.3 ms, so a commit holds about three steps. A step costs it 500 to 600 µs, against 125 to 250 µs in `host_cost.py`.

The difference is not other work. Nearly every function takes 2 to 2.5 times as long as in the tight loop, because each wake-up finds the processor's caches cold.
A bare loop of commits to a real etcd, with no agents, ran 3,350 bytecodes a commit and took 530 to 770 µs. Over half of that was in the interpreter, or about 100 ns a bytecode. So a real host pays for the number of
its wake-ups and for how much different code each one runs.

Sampled side by side on a busy machine, with one host each (`--scale 0.05 --set cluster.hosts=1`), in µs a step:

| part | 0.3.0 | `63486c4` |
|---|---|---|
| the loop, the kernel's wake-ups and the sampler | 70 | 53 |
| sockets to other nodes | 77 | 79 |
| the ledger's client | 64 | 62 |
| storage | 50 | 60 |
| the core and its shell | 64 | 73 |
| the executor: fair shares, budgets and guards | none | 28 |
| agents' loops, values and code | 94 | 106 |
| the policy | 38 | 39 |
| requests | 14 | 20 |
| all else | 9 | 15 |
| **sum** | **480** | **535** |

Half of the difference is the executor, which is the price of keeping one tenant's agents from stalling another's. Nothing here is a hot spot. The largest single function is the compression of a shard's batch, at 4%. Folding and the collector are under 1% each.

## What was changed

| change | its own gain |
|---|---|
| A record is weighed once, the wall clock is read once for each reading of the loop's, and a log's usual commit skips the code for chores and large records. With it, the committer waits on one future, where it woke up to four times a commit | `host_cost.py`, all on one core at once, on three cores: 284, 274, 261 µs became 269, 260, 244, or 6% less. Storage went from 697 to 512 bytecodes a step |
| Controllers hear of committed results once a tick. A `Drop` of a finished step only frees memory, and it was one message in three | 1% in `host_cost.py`, which has no sockets. Its saving in writes was not measured alone |
| A client's message is searched for rounded integers only if it has a large float | The search was 2% of a host's time, in pieces of about 3 ms |

## What did not work

| tried | result |
|---|---|
| Compiling `host/core`, `host/storage` and the shell with Cython, as they are (`experiments/host-compiled`) | 271 µs against 245, in one pair. Untyped code still goes through the same attribute look-ups, and loses the interpreter's inline caches |
| Compiling the core, storage and the policy with mypyc (`experiments/compiled_sim`) | 199 and 252 µs against 197 and 236. It cannot take the files that define msgspec's structs, which hold most of the state. The benchmark's replay then failed in that build |
| No entropy coding for small batches (zstd level -1) | 8 µs against 12 for 2 KB of the stand-ins' text, which is then stored at 100% and not 59%. For source code, 15 against 20 µs and 60% against 47%. The ledger's space is worth more |
| Writing a transaction's protobuf by hand | 30 µs against 40 to 50 on cold caches, or 1% of a commit |
| Structs and fewer calls in the ledger's client | 3,190 bytecodes a commit against 3,310, and no change that the clock could show |

A longer beat would save the most, since over half of the cost follows commits and not steps. It adds half of its length to every step, so it stays the operator's choice (`commit_every_ms`).

### Committing a little after the beat

Busy tool workers send their results 0.4 beats before a commit. At speed 3 that is 1.3 ms, and on a busy machine the way takes longer: the worker's timer rounds up to a whole millisecond, there are two hops, and
the host's timer may ring early. Stamping each arrival with its phase showed that the batches came most often within a tenth of a beat of the commit, on either side. A batch that misses has waited for almost two beats, which is about where the p99 lay.

One run on a busy machine, with the commit's lag changed every 1.5 s. The time from ready to committed, less service and queueing, in ms of the scenario:

| lag | commits | tools: mean, p90, p99 | models: mean, p90, p99 |
|---|---|---|---|
| none | 2,988 | 24.8, 45, 99 | 26.0, 48, 99 |
| 0.4 ms | 3,111 | 22.5, 42, 75 | 24.0, 42, 78 |
| 0.8 ms | 3,048 | 21.9, 39, 72 | 23.1, 39, 69 |

So I built a lag of 1 ms for beats that short (`experiments/host-passes/commit_lag.patch`). On the idle VM, as a third run in each round above, it gave a p99 of 24.6, 22.6 and 24.2 ms, against 24.6, 21.8 and 22.7 without it.
It helps only a starved machine, and never acts at the default beat of 10 ms, so I took it out again.

## Wrong guesses

- **That the repeated weighing was a large part of the loss.** It was 70 of a step's 6,370 bytecodes.
- **That the core could be halved by tidying it.** All the changes above took a step from 6,370 bytecodes in 201 calls to 6,070 in 180, at 1.4 steps a commit. A host's own code is about half of those, in 70 calls, and none has over 4%.
  What is left would go only with a second, special path for plain results, and so with two copies of a step's life.
- **That a committer with nothing waiting may go idle.** After a commit that overran its beat, the results that came meanwhile are still in their sockets. My first version made them wait for the next beat.
  I found it by reading, after a run in which it made 15% fewer commits than 0.3.0 beside it. The fix was not timed alone.

## Two rules that became one each

A pause was a special case in five places, and its calls shared a table with those that wait for a pool. `HostState.may_store` now answers for all five. That mended a fault: a cancelled session whose clean-up made more calls than
its pool takes stood still until the pause ended.

A cancel that came during a slow replay was committed, and if the replay then parked, the session stayed parked until it was cancelled again. It now ends as cancelled, as it does if the cancel comes a moment later. After a takeover the same holds
if the cancel is the last entry of the first agent's journal. A session that parks part of the way through its clean-up stays parked, since resuming it can still finish that.
