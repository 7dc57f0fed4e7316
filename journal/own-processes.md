# A process for each object and each call

## The problem

In 0.3.0 async tools and async stateful classes shared workers ([Where tools run](tool-workers.md)). Probes on default settings showed three faults.

- Stopping an object ended its tasks and its `subprocess` children, and nothing else. A thread, a `call_later` chain, `os.system("... &")`,
  `multiprocessing` and the app's own thread pool all kept writing after the next holder had begun.
- A tool that blocked made other sessions' calls time out or run twice, and one that crashed starved them.
- A class-level list showed one user's data to another.

Each is a list of things to catch inside one process, and such a list is never complete. The kernel can end a process whole. The obstacle was
cost, since each worker imported the app by itself.

All figures are from a 32-core machine that other work kept at a load of 10 to 30, on six of its cores or fewer.

## Forking after the import

`python -m experiments.worker_start.objects` starts twelve objects. The heavy app imports `agents` and `numpy`.

| app | workers import the app | workers are forked after it |
|---|---|---|
| light | 0.07 s, 5.8 MB each | 0.06 s, 5.1 MB each |
| heavy | 3.47 s, 62.7 MB each | 0.11 s, 9.4 MB each |
| heavy, and opens a socket | 3.78 s, 62.6 MB each | 0.15 s, 15.2 MB each |

Memory is the proportional set size. A thousand objects of the heavy app start in 6.5 s and take 5.9 MB each.

We had rejected this before, because forks share what the import opened: of 16 workers, one read its own data. They also lose its threads, so a
thread pool that has run once takes work and never does it. These were the ways out:

| way | why not, or why |
|---|---|
| Document it | Apps that worked would give wrong answers |
| Refuse such apps | They are ordinary apps |
| Let each worker import all of such an app | It is right, but one connection at import brings back the left-hand column |
| Import the app's libraries first, and the app in each worker | It changes the order. An app may set the environment or `sys.path` before it imports a library |
| **Fork in the middle of the import** | Each worker is exactly a process that has run the whole import, in order |

So the forker imports the app and looks at itself for threads, children, descriptors and shared mappings, after an import statement at most every
20 ms, and at the end. If it finds one at the end, it executes itself again and forks at the last statement where it found none. That costs such an app a
second import when the node starts: ready in 3.3 s against 1.6 s. OpenBLAS has threads after `import numpy`, but ends them before a fork, so a native thread
counts only if it survives a trial fork.

Generators with no seed are seeded again in each worker. A value such as a `uuid4()` made at import cannot be told from a constant, and is the same in all.

## Stateless tools

`python benchmarks/tool_calls.py`, in CPU for each no-op call, on the node and the worker together:

| design | one at a time | many at once | memory for a sleeping call | a bad call harms others |
|---|---|---|---|---|
| shared worker | 204 us | 29 us | kilobytes | yes |
| **warm worker, one call at a time** | 218 us | 198 us | 4.5 MB | no |
| a fork for each call, measured as a new object | about 6,000 us | the same | 4.5 MB | no |

A warm worker costs about what a shared one does until calls are dense enough to batch. Reuse has one hole: what a call leaves running can crash or
block the next session's call. Killing every such worker would end the daemons that tools may leave, and cost a fork for each call of a tool with a
background thread. So the worker is kept for that session alone. We first looked only for what runs. An audit then showed a tool that ignored `SIGCHLD`
making the next session read every exit status as 0, so the settings of the process are compared too. The checks take 5 and 19 us, and the
table is from before the second.

Sharing stays as an opt-in because of memory. `peak --scale 0.02 --speed 10`, cut short, took 151 MB and 0.37 cores for its sandboxes with it, and
4,899 MB and 1.21 cores without. Slowdown at p99 was 1.14 and 1.16, and every answer was right in both.

## What the neighbours see

Twelve sessions of one tenant ran turns of three 20 ms calls, on a cluster that had four cores in all. Alone, a turn took about 88 ms at the median, and
92 to 232 ms at p99. The table has the median and p99, in ms, for 10 s beside another tenant's sessions.

| beside | a session for each worker | all workers in one session | and without the rule on spares | and with lower priority for hogs |
|---|---|---|---|---|
| 8 that spin | 399, 1,516 | 138, 266 | | 145, 286 |
| 16 that spin | | 150, 250 | | 105, 175 |
| 4 that crash in a loop | 121, 175 | 116, 183 | 155, 219 | |
| 16 that crash in a loop | 287, 402 | 176, 281; and 228, 322 | 301, 432 | |
| 8 that block | 95, 131 | | | |
| 8 that leave a timer that crashes | 174, 263 | | | |

The rule on spares is that a session whose last call cost a worker waits for a new one. Lowering the priority of a worker that computes
(`experiments/worker_start/lower_priority.patch`) gained nothing that we could tell from noise, and an ordinary user cannot raise it again. It was dropped.

## Showing a shared worker quiet

Tasks, pooled work and loop callbacks carry their call's context, so they can be traced to an object. Threads and unmarked processes cannot, and any
call can hand work to a thread through a queue. So any of those makes the worker not quiet, whoever started it. That kills more workers than it must, but only
once for each class on a node, which then gets workers of its own. Timers are searched only for an object that has set one other than by sleeping, so dropping a
quiet object does not depend on how many calls sleep beside it.

## Idle objects

The old limit of one worker for each slot would have restored an object on nearly every call once a node had more live objects than slots, which is
the usual case, and killed its servers each time. The limit is now 1,024 idle workers or the slots, and free memory.

## Wrong guesses

- **That separate processes were enough against a tool that spins.** Each worker called `setsid`, and Linux's autogroups give each session an equal
  share. Eight spinning tools outweighed the whole cluster eight to one.
- **That a stopped call is over when its result arrives.** A call that blocks past its timeout can return before it reads the order to stop, and leave a
  thread. The worker now answers each such order, even for a call that has ended.
- **That catching `GeneratorExit` around the tool was enough.** If it comes from an awaited task, Python closes every inner coroutine and raises it in the outermost.
- **That a paused worker could be killed only by its own timer in the test of a suspended machine.** Its alarm could ring first, which made that test fail on
  busy machines. The test now disarms the alarms, and checks that the worker is still alive before it wakes it.

## A shared call that raises

A call that timed out in a shared worker was reported only once the worker was quiet, but one that raised was reported at once, and its tasks ran beside
its retry. Treating every exception as a timeout would kill the worker of any app that has a background thread, since a thread of unknown ownership makes a
worker not quiet. So the worker first asks whether this call has started anything that may still run, and only then does the node stop it. Calls that fail in
one turn are examined together, because each look goes through every connection.

That first rule killed the worker for two ordinary failures: an exception after a request through a shared `aiohttp` session, which sets a timer to close idle
connections, and an exception in one task of a `gather`. Eight neighbours then ran twice, and the tool lost its sharing. So a library's timer no longer counts after an exception,
and tasks that only a `gather` waits for are cancelled. A call that raises after it was the first to start a lasting thread or task still costs the worker.

## What sharing cost in a full cluster

In the early window of `peak --scale 0.1 --speed 3` the sandboxes used about 15% more CPU than in 0.3.0. We blamed the checks of the class before and after each call,
and the scans in `to_json`. Those were under 2% of a profile. A fifth of the stateful worker's samples were in the search for timers that have no owner, which went through all
the worker's thousands of timers each time that an object was dropped. The section above was wrong to say that a drop does not depend on how many calls sleep. Such a timer is now noted when it is set.

That did not close the gap. A crowded worker wakes for one or two calls at a time, on cold caches, and each call then costs about 200 µs where it costs 20 µs in a loop. So every small Python call on the way
counts. The table has the sandboxes' cores, with 0.3.0 running at the same time on the same four busy cores. The command is
`stoker bench peak --scale 0.05 --speed 3 --seed 7301 --set run.warmup_s=270 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`. Repeats differ by about 4 points, so only the whole trend can be trusted.

| with | now | 0.3.0 | more by |
|---|---|---|---|
| no search of timers, and the cheaper encoding below | 0.364; 0.359 | 0.328; 0.337 | 11%; 7% |
| and up to three turns of the loop for one poll | 0.318; 0.346 | 0.293; 0.313 | 9%; 11% |
| and a pipe that keeps its own batch | 0.359 | 0.330 | 9% |
| and a short path for small frames between nodes | 0.278 | 0.262 | 6% |

At `--scale 0.1`, one run after another and before the last row, it was 0.52 to 0.65 cores against 0.46 to 0.55. So the sandboxes still cost more than in 0.3.0. What is left is spread thinly, with no function above 3% that 0.3.0 did not have.
We did not try a loop written in C for shared workers, since their tethers and their test of quiet read asyncio's own.

`python benchmarks/method_calls.py` has the warm costs, in microseconds of CPU for a record with 2 KB of text. Each is the better of two runs.

| | 0.3.0 | before | now | by |
|---|---|---|---|---|
| encode the arguments | 2.3 | 3.8 | 2.1 | no trial decoding for a record of scalars |
| decode them | 2.7 | 3.2 | 1.3 | one pass for all of them |
| a tool's call | 6.9 | 6.6 | 3.2 | both |
| a method's call and its snapshot | 9.9 | 10.1 | 6.5 | those, one check of the class, and no packing of scalars |
| encode an event | 1.4 | 6.4 | 1.8 | no scan of a flat list's text |
| encode an event of 1,000 dicts | 62 | 104 | 162 | slower, since keys of every type are now checked for collisions |

## A worker's memory

A worker's 4 to 5 MB are pages that it has copied because it wrote a reference count on them. We measured them after each stage of its start: 0.9 MB by the fork itself, 1.2 MB
by its set-up, 2 MB by its loop and pipe, and 1.1 MB by its first object.

| change | a tool's worker | kept |
|---|---|---|
| none | 4.6 MB | |
| fill the allocator's free slots before the fork, so that new objects lie together | 4.7 to 4.8 MB | no |
| `PYTHONMALLOC=malloc` | 5.1 MB | no |
| clear the import caches before the fork, and not after | 4.4 MB | yes |
| and read the annotations of the pipe's messages and of the tools before it | 4.0 MB | yes |

An object's worker went from 5.1 to 4.9 MB, since [watching more of its process](state-outside-objects.md) took back most of the gain. Much less would take a process that runs no Python loop of its own.

## A descendant that has just left its group

A group gets its alarm when the worker's patrol finds it, up to 0.5 s after it was made. `python -m experiments.worker_start.namespaces` freezes such a descendant with a cgroup v1 freezer, makes
SIGKILL pending for one process, and counts the descendant's writes in the 0.1 s after the thaw.

| SIGKILL is pending for | trials with a late write | most writes |
|---|---|---|
| the descendant itself, as with an alarm | 0 of 20 | 0 |
| its parent | 20 of 20 | 19,292 |
| its parent, which is the init of a PID namespace | 13 of 20 | 1,374 |

A namespace's processes are killed by its init as that exits, so they run until it has been scheduled. It narrows the gap and does not close it. Without privileges it also needs a user namespace, which Docker's default
profile forbids, and in which root's files seem to be `nobody`'s. The worker and the forker already are subreapers, but a subreaper has to run in order to kill, and so does whoever writes to `cgroup.kill`. A seccomp filter could hold
`setsid` and `setpgid` until the group is covered. We did not build it, since it needs `no_new_privs`, which would stop `sudo` in every tool.

## A pool's callbacks

A test of leftovers failed once on a busy machine: a writer went on after its call had been reported as failed. A pool's work counted until its future was done, but the pool's thread runs the future's callbacks after that.
In between, the worker looked quiet. A callback that itself went on writing was never seen at all, which gave a test that fails every time. Each callback is now tracked as work of its own, from when it is added until it returns.
Tracking the future until all its callbacks had run would be simpler, but asyncio's callback wakes the loop first, so every `to_thread` could have looked like a leftover. That was not built.
A callback that itself wakes the loop can still be running when its call ends, and the call then counts as having left work. That errs on the safe side.

## When a worker is kept for one session

A tool can return and leave something going: a task, a timer, a thread, a process or an alarm. It can also change a setting of its process, such as
the working directory, the environment, a resource limit, a signal handler or a standard stream. Its worker then serves only that session, until the
calls there leave nothing or it has been idle for 10 minutes. The node logs the tool's name once. If the call failed, the worker is killed before the
failure is reported. So is a worker whose import started a thread or process, which may still be working for that call.
Otherwise idle connections, idle thread pools and whatever the app's import did do not count. So import libraries and start clients'
background threads at import, and not on first use, or each session may need a new worker.

A worker that a signal has stopped is resumed after 1 s, with all that is below it. To hold one still, stop its whole node
or attach a debugger.

## The pool of workers as built

One process on each node imports the app, and every worker is a fork of it. A worker starts in a few milliseconds, and takes 5 to 6 MB
however large the app is. If the app cannot be loaded, the node exits and says why. An import that gets SIGKILL is tried five times. If a later
import fails, as when a database that it needs is down, the node says why in its log and in `stoker status`, takes no calls and keeps trying. A worker that runs one call at a time
has a lower priority (nice 5) than the nodes on its machine, and so have the processes that it starts.

| workers of a node | how many | for how long |
|---|---|---|
| running a call | up to the node's slots | |
| new, and ready for any tenant | four for tools and four for objects, and two of each that are shared, if the app has such routines | always |
| idle, after a tenant's tool | up to the node's slots | 60 s. The latest four stay |
| idle, with `shared=True` | up to the node's slots for tools, and as many for objects | 10 s |
| with `shared="all"` | for tools and for objects: one, and another for every 2,048 slots, up to four; or the node's `workers` key | from their first call on |
| holding idle objects that have `restore` | up to 1,024, or the node's slots if that is more, and as many that are shared | until the objects are dropped, or their sessions have waited for `keep_warm` |
| kept for what a tool has left running | up to 64, or the node's slots if that is more, and as many that are shared | 10 minutes |

A call that finds no worker waits for a fork. So does a session whose last call cost a worker, which leaves the ready ones to others.
A node also keeps up to 256 MiB of its idle objects' snapshots. Past that, it asks their hosts for them.

Past a limit, the worker that has been idle longest is ended, and those with something still running go last. Its object is restored on
its next call. Idle workers are also ended when the machine or the node's cgroup has less than a tenth of its memory free, or 2 GiB if that is less.
At a quarter of that, or at one worker for every five file descriptors that the node may open, no worker is added. Calls then wait
for one, and `stoker status` says so. Idle objects' directories are removed at the same shortage of memory, or of room on their disk, and restored when they are needed.

## Shared workers as built

| a call in a shared worker | the others in that worker |
|---|---|
| raises | are unaffected if it has left nothing running. The other tasks of its `asyncio.gather` are cancelled, and the timers of installed libraries do not count. Otherwise it is stopped, as in the last row, before its failure is reported |
| changes a setting of the process | run with that setting |
| blocks the loop | wait, and their timeouts run. Once it has gone about a second without an `await` that yields, the node logs its name and sends new calls to another worker. After 10 s it kills the worker, and they run again |
| ends the process | run again. If the cause is unknown, as for a crash in a thread, so does that call |
| is stopped, or its object is dropped | are unaffected if the worker can be shown quiet within 2 s. Otherwise it is killed, and they run again |

To make the worker quiet, Stoker kills the call's or the object's subprocesses, and cancels an object's tasks and timers. A stateless call's tasks
may belong to a client that others rely on, so they are only waited for. The worker is quiet once no task, callback or pooled work of that call or object is
left, an object has no open connection, and there is no timer, alarm, thread or process of unknown ownership. Work that one call hands to another's task counts as that task's.

A worker that is only busy is not taken for blocked. The limits above leave out the time for which the machine gave it no core, and the 2 s begin when the worker reads the request to stop.

When a call costs a shared worker, `stoker status` names its tool or class. On that node, that session's later calls of it get workers of their own, and other sessions go on sharing.
A call that has lost its worker twice also runs alone, so that it can finish. At most 64 such calls do so on a node at once.

| calls in a shared worker | what changes |
|---|---|
| 128 or more | The worker wakes once for most of what is due before the hosts' next commit. A timer of 0.1 s or more, such as `asyncio.sleep`, can ring up to 7 ms late, and the result of a call that long can wait as much. Both figures follow `commit_every_ms`. Shorter timers and calls, and I/O, do not wait |
| 512 or more, ever | Reference cycles under 0.4 s old are collected as it runs. Older ones are collected when the heap has grown by half with no more calls to explain it, which stops a worker of 15,000 calls for about 0.3 s |

## Reapers

As in a plain program, a process that a tool starts is in its worker's process group. To signal it with its descendants through `os.killpg`, start it with
`start_new_session=True`. In a shared worker, each process started through `subprocess` or `asyncio` is put in a new group, which it does not lead, so that
it cannot signal other calls' processes by accident. In any worker, such a process has `STOKER_CALL` in its environment.

Each worker has a parent of its own, its reaper, which adopts the daemons that its tools start and kills them when the worker dies. A reaper that had nothing to kill waits up to a second, in case it can start the node's next worker.
A worker disregards SIGTERM, since its node decides when it stops. Its children do not.

When a node is killed or a worker crashes, the kernel kills the workers, their groups and any group that a child has made. The reapers kill all other
descendants, and are woken for it if a signal has stopped them. A descendant that has moved to a group or session of its own, as `setsid` and `timeout`
do in a script, is also covered by the kernel from about 0.5 s after it did so.
