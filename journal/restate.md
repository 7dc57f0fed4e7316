# The cost of a step, beside Restate

## The target

Three times Restate's steps per CPU-second on `no-op`, and with one session no more than its step overhead at
p50 and p99. **The first is met, at 4.0 times; the reach of 5 is missed. The second is met on medians, and lost in one
pair of five.** The first release measured 2.8 times on another machine.

## Method

`benchmarks/restate/compare.py` runs both on the same 8 cores of an otherwise idle AMD EPYC machine,
alternately. Restate 1.8.1 has three nodes with `default-replication = 2`, and the Python SDK 1.5.5 on granian.
CPU counts servers, storage and workflow processes, and not the load generator. Every answer was right.

The work is not quite equal, and the differences favour Restate. Its step is `ctx.run` inside the agent's own
process. Stoker sends each step, with 1 KB of arguments, through a local controller to a sandbox's worker, keeps
three replicas to Restate's two, and writes the benchmark's records on the way.

## Giving Restate its best

One run each, with 256 sessions. Journal retention, telemetry and Prometheus were off.

| partitions | service processes | steps/s | steps per CPU-s |
|---|---|---|---|
| 24 (its default) | 4 | 5,330 | 739 |
| 6 | 4 | 8,248 | 1,118 |
| 3 | 2 | 5,929 | 897 |
| **3** | **4** | **9,937** | **1,320** |
| 3 | 6 | 8,312 | 1,141 |
| 1 | 4 | 5,486 | 945 |

Left at its default, Restate would have handed us a false 4.7 times. With one session, 3 partitions gave the
best p99 too (9.3 ms, against 13.9 with 1 and 11.0 with 24).

## Result

Commit `98a9629` with etcd 3.5.16, and the first release (`30b894c`) with 3.4.16, in turn with Restate on an 8-core AMD EPYC
VM that ran nothing else. Its speed wandered by about a fifth. Median and range; every answer was right.

| 256 sessions, seven rounds | Restate | first release | `98a9629` |
|---|---|---|---|
| steps per CPU-s | 1,167 (936-1,388) | 3,917 (3,366-4,442) | 4,690 (4,260-5,113) |
| times Restate | | 3.4 | **4.0** (3.6-4.7 by round) |
| steps/s | 8,851 (7,044-10,600) | 13,062 (11,536-14,416) | 17,493 (15,729-19,146) |
| us a step: host, sandbox, ledger | | 138, 67, 42 | 106, 58, 40 |

| one session, five rounds | Restate | `98a9629` |
|---|---|---|
| p50, ms | 6.00 (5.04-6.93) | 5.34 (3.13-6.40) |
| p99, ms | 9.90 (7.62-11.87) | 8.41 (6.75-9.25) |

```console
$ python benchmarks/restate/compare.py --server PATH
$ python benchmarks/restate/compare.py --server PATH --sessions 1 --workers 1
```

**Part of the rise from 2.8 is the machine.** Here the first release already makes 3.4 times. The code's own gain is 1.20 times
(0.96 to 1.51 by round), which on the earlier machine would come to about 3.4. Stoker's worst run against Restate's best is 3.07.

The benchmark gives Stoker three shards a host, as Restate has three partitions. With the default of 64, three runs gave 3,631, 4,060 and
5,406. Restate's settings were checked again: five service processes gave 1,163 (1,057-1,257, five runs), three gave 981, and four partitions 1,105.

Five times would need a step in 170 us, against 213 now. `host-cost.md` says where the host's half goes.

## Before the first release

Median and range of three runs. "Stoker" is commit 1011e5e.

| | Restate | `baseline` | Stoker |
|---|---|---|---|
| 256 sessions: steps per CPU-s | 1,242 (1,170-1,330) | 2,822 (2,543-2,896) | 3,503 (3,241-3,590) |
| steps/s | 9,513 (8,959-10,259) | 10,442 (10,211-10,704) | 11,398 (10,534-11,448) |
| cores | 7.7 | 3.7 | 3.3 |
| 1 session: p50, ms | 5.38 (5.35-5.41) | 5.18 (4.70-5.38) | 4.62 (3.78-5.84) |
| p99, ms | 8.17 (8.10-8.23) | 7.91 (7.35-8.10) | 7.96 (6.83-8.39) |

```console
$ taskset -c 8-15 python benchmarks/restate/compare.py --server PATH
$ taskset -c 8-15 python benchmarks/restate/compare.py --server PATH --sessions 1 --workers 1
```

A step costs Stoker about 155 us on its host, 85 in the sandbox's controller and worker, and 38 in the ledger.
Nearly all of the gain on `baseline` is the ledger's. The host's profile is flat but for compression (9%), the
policy (8%) and the workload itself (9%).

One host instead of two gave 3,687 against 2,727 in an earlier pair of runs, through larger commits. That might
pass the target, but a cluster that cannot lose a host is no fair match for three Restate nodes.

## Again, just before that release

`baseline` against `0ba790e`, alternately, three runs each, on 8 cores of an otherwise idle 32-core AMD EPYC VM.
Every run was valid and every answer right. Restate was not run here, so these give no new ratio to it.

| 256 sessions: median and range | `baseline` | `0ba790e` |
|---|---|---|
| steps per CPU-s | 3,011 (2,736-3,207) | 3,703 (3,306-3,965) |
| steps/s | 11,111 (10,768-11,745) | 11,735 (10,705-12,576) |
| cores | 3.69 (3.66-3.94) | 3.17 (3.17-3.24) |
| of which the ledger | 0.73 (0.72-1.19) | 0.42 (0.42-0.43) |
| memory, GB | 4.1 (3.9-4.2) | 2.2 (2.0-2.3) |

```console
$ taskset -c 0-7 stoker bench scenarios/no-op.toml --out DIR \
    --set cluster.hosts=2 --set cluster.sandbox_nodes=1 --set cluster.model_nodes=1
```

A step is 1.23 times cheaper, with ranges that do not overlap. The gain in throughput is within the noise.

## A wrong guess

With one session a step took about two commits' time, so the eight agents seemed to be queueing behind each
other's commits. The counters showed 6.7 steps a commit: they were already in lockstep, and a step is one commit
and one round trip to the sandbox. A pause to gather results, or a second commit in flight, would gain nothing.
