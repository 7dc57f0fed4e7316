# A sandbox's processes follow its slots, and not its tenants

## The problem

0.4.0 collapsed on `peak` at full size: 2,308 steps a second in 99 GB, against 5,839 in 17 GB at 7b4c84e. Two of the three known causes were in the sandbox.

1. Each tenant had its own shared workers on every node, which stayed for 600 s and woke 2.5 times a second. If the import drew a random value, as the benchmark's does, each also had its own forker, which woke 20 times a second. A hundred idle tenants used 0.67 cores.
2. A shared worker that took over 2 s to drop an object was killed, and that class never shared again. In one watched run, 14 processes became 12,000 in a minute. The worker was probably only overloaded.

## The import

| option | verdict |
|---|---|
| An import for each tenant, always | Not built. It is the first cause, for every app |
| An import for each tenant after a draw, as in 0.4.0 | Removed. It has that cost, and it repeats the import's effects, such as emptying a folder |
| One import, and say nothing | A folder that was each tenant's own would silently become common |
| **One import, refused with its line if it draws and there are several tenants** | Chosen. The detector sees what it saw before, and now keeps the line |

`stoker token` checks by starting a real forker and one worker. Running the detector over a plain import looked simpler, but gives another answer: when the import leaves a thread or a file, workers fork midway, and what is drawn after that is each worker's own.

The cluster's file does not show how many tenants there are, since an operator can name any. So a node also parks the calls of the second tenant that it meets.

## The workers

A node has four crews, whatever its tenants. Each keeps a few workers that have run nothing and can become anyone's, so a cold tenant seldom waits for a fork. Idle workers are capped at the slots, and shared ones end after 10 s. That figure was not tuned.
A worker in which a call has left a task is kept for 10 minutes instead, or an upload in the background would have ended after 10 s.

Workers used to prove that they were alive with a timer. Stopping it only while a worker has no call would not do, because most workers hold one call that waits for long. Now a worker writes to shared memory how long its loop means to sleep, and counts its tasks' steps. The node clears that time when it sends a message. A worker is blocked only if it should be awake and its count stands still.

## Busy is not stuck

- The count rises at each step of a task, so one long turn of many short steps is progress.
- While a worker is runnable, only its CPU time counts against it. No test starves a worker of CPU to check this.
- The worker counts the 2 s for a stop itself, in 20 timers from when it reads the request. So a backlog stretches it.
- Blame falls on one session's use of one tool or class.

The last has a price. A tool that can never be stopped now costs a shared worker once for each session, where it used to once for each node. So that bystanders still finish, a call that has lost two workers runs alone. That by itself would bring the explosion back, since one worker holds thousands of calls, so at most 64 do it at once.

## Measured

`stoker bench peak --scale 0.1 --set load.tenants=20000 --set run.warmup_s=300 --set run.measure_s=60 --set run.drain_s=0 --set 'load.bursts=[]'` has 2,000 tenants, and one sandbox node of 3,600 slots. Each row is one run, on 32 cores that other work was using. No run broke a promise or repeated a step.

| `sandboxes.shared` | seed | machine's load while measuring | node's processes at the end | cluster's memory | sandboxes' cores | steps a second | short steps, p99 |
|---|---|---|---|---|---|---|---|
| `true`, before idle objects gave up their workers | 5811 | 11 to 19 | 1,006 | 8.1 GB | 0.50 | 578 | 1.91 |
| `true` | 5812 | 42 to 67 | 1,029 | 7.8 GB | 0.43 | 554 | 2.71 |
| `"all"` | 5812 | 80 to 92 | 15 | 3.3 GB | 0.36 | 562 | 1.80 |

The load was still ramping up, and with `true` the processes were still rising with it. The benchmark may miss the CPU of workers that end between its samples.

I expected the second row to have far fewer processes than the first. It has not, probably because a tenant with a turn under way nearly always has a test running. So `shared=True` costs about 9 MB for each worker that has a call in flight, and only `"all"` removes that.

A hundred idle tenants whose import draws nothing now use 0.01 cores. The changes above were built together, and only those in the table were measured apart.

The workload charged its 1 s restore whenever a workspace met a new worker, because it took the worker's parent for the machine's start. It now uses the node's process id. Otherwise each worker that ended for idleness would have been billed as a lost machine.
