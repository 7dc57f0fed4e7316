# What a tool step costs, and why

## The problem

On the whole of `peak`, sandbox nodes and their workers took 1.4 cores: 490 us a step. The same code takes about 36 us when
200 calls arrive together. Profiles were flat, with over four fifths of the time in user code, so there was no function to mend.
What the cost followed was wake-ups: about one a step, each on cold caches, at 300 to 400 us on a VM.

All figures are from an 8-core VM that shared its hardware, with one node carrying one node's share of `peak` (about 1,300 tool steps a second):

    stoker bench peak --scale 0.4 --set cluster.sandbox_nodes=1 --set cluster.hosts=3 --set load.sessions=6500 \
        --set load.think_s=0 --set load.turns=1 --set load.ramp_s=30 --set run.warmup_s=60 --out OUT

Two runs of one commit differed by more than the options did. So the options were built into one run, and changed every 2 s
(`experiments/wakeups/`).

## Options

Calls arrive in bursts already, since hosts commit on a beat. Their ends are spread evenly, and each wakes a worker, the node and a
host, where the result then waits for the next beat. "Finish" is from when the tool should have ended until its agent had the value.

| run | way | node and workers, cores | hosts | start, mean ms | finish, mean / p99 ms |
|---|---|---|---|---|---|
| 1 | no batching | 0.79 | 1.39 | 3.6 | 14.3 / 36.9 |
| 1 | all long results in one batch, 3 ms before the beat | 0.61 | 1.34 | 3.2 | 16.8 / 34.6 |
| 1 | and model nodes hold theirs too | 0.60 | 1.29 | 3.1 | 17.3 / 40.3 |
| 1 | the same, 2 ms before | 0.61 | 1.31 | 3.2 | 20.3 / 43.0 |
| 1 | 3 ms before, and calls wait for the batch too | 0.54 | 1.33 | 7.6 | 17.3 / 36.4 |
| 2 | no batching | 0.74 | 1.29 | 2.6 | 12.5 / 29.9 |
| 2 | one batch, 2.5, 3, 3.7 or 4.5 ms before | 0.57-0.59 | 1.27-1.31 | 2.9-3.0 | 16.4-16.6 / 35.6-36.6 |
| 3 | no batching | 0.74 | 1.31 | 2.8 | 12.6 / 27.7 |
| 3 | one batch, 4 ms before | 0.56 | 1.28 | 2.8 | 15.7 / 31.8 |
| 3 | two batches, 5 and 2.5 ms before | 0.60 | 1.28 | 2.7 | 14.9 / 34.0 |
| 3 | a batch 5 ms before, later results alone | 0.63 | 1.27 | 2.9 | 14.1 / 45.3 |
| 3 | **a batch 4 ms before, later results alone** | 0.61 | 1.27 | 2.8 | 12.9 / 29.1 |

One batch cannot be placed well. Early, it delays the results that come after it by a whole beat; late, it misses the beat itself.
Holding only what would make the same commit anyway keeps three quarters of the saving, and costs next to nothing. Each p99 rests on 20 s
and moves with one stall, so the means decided.

Workers do the holding, since a result held by the node would already have woken it. They also move long timers to the batch, which
saves their own wake-up. The benchmark books that lateness as overhead, since a tool's service time is what it asked to sleep.
Tools that end on I/O still wake their worker, and save only the node's and the host's share.

## The tail

| cause | how it showed | what was done |
|---|---|---|
| Python's collector in the stateful worker | over 1% of its steps started 140 to 300 ms late, while the calls grew to 15,000 | what is over 0.4 s old is frozen, and looked at only when the heap outgrows the calls. The latest start is then 17 to 35 ms |
| A turn's first stateful call | 11 ms more, on 0.4 to 0.7% of all steps: its binding is proposed just after a commit, and waited a whole beat | such a commit does not wait for the beat. It still starts 7 to 10 ms later than other calls, for that commit and the sandbox's read of the binding |
| The sweep of idle sessions | found by reading: one pass over every object, every 30 s | 200 sessions at a time |

The node's own way of collecting does not suit workers. It turns automatic collection off, which a synchronous tool would run without,
and lets a gigabyte of old cycles gather, which in a tool may hold files and sockets.

## Result

Whole commits, alternately, three times each. Other parts changed between them too, and the later one's door let fewer steps through.

| | 6b8b5c6 | 1bcbb71 |
|---|---|---|
| the run above: tool steps a second | 1,340, 1,396, 1,381 | 1,111, 1,125, 1,092 |
| node and workers, cores | 0.82, 0.78, 0.78 | 0.64, 0.62, 0.55 |
| the same, us a step | 615, 560, 568 | 578, 553, 503 |
| a stateful step's overhead, p99 ms | 263, 124, 150 | 37, 35, 30 |
| `stoker bench no-op`: node and worker, us a step | 86, 90, 88 | 77, 78, 76 |

The aims were 0.4 cores for a node's share and 55 us, and both are missed. What is left follows the beats and not the steps: a worker still
wakes about 300 times a second, and the node 400. Fewer, fuller nodes or a longer `commit_every_ms` would lower it; neither was measured here.

## Wrong guesses

- **That leases and bindings load the ledger.** A node renews for all its sandboxes at once, 2.5 times a second, and reads a binding about once a turn.
- **That a lapse stops a full node for long.** With 18,000 stateful calls it is two pauses, of 78 and 93 ms.
- **That `no-op` had a third to give.** Its calls are batched already. Taking two wrappers and a dataclass off the path made a worker's call 12.7 us
  from 15.8 on warm caches, and a step an eighth cheaper. Running a call without a task until it first waits would save
  perhaps 3 us, but only for tools that never wait, and was not built.
