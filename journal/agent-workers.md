# Agents: fair slices of the loop, and workers for the heavy ones

Agents now start in workers: see [agents-in-workers.md](agents-in-workers.md), which replaces "What moves" and "What still stalls a host" below.

## The problem

A host ran agents' code inline, to the end of whatever it had begun. An agent that computed 200 ms between each of 60 steps was legal, since the watchdog
parked only at 500 ms. Its replay held the loop for 12 s, so the host missed its beats, the other host took the shard and began the same replay, and so on
without end. One step that made 9,999 calls, or one 16 MiB value of small lists, also cost a host its shards.

Three things were wrong: long work was not cut up, nothing shared the time, and one step cannot be cut up at all.

## Options

| | why, or why not |
|---|---|
| slices alone | They end the livelock, but a turn takes dozens of turns of the loop, and each waits for a slice. Steps of only 4 ms on the loop took a neighbour's turn from about 85 to 139 ms (see below), and a step cannot be sliced |
| agents on a thread | A long call into C holds the GIL, and each hand-over of it costs up to 5 ms. Not built |
| every agent in a worker | The only design that no agent can stall. Measured below: for cheap steps it saves the host no CPU, adds a second process's, and about triples the time from a commit to its last call. It also holds every chat twice |
| **on the loop until found heavy, then replayed in a worker** | Chosen. A run is a function of its journal, so moving it needs no new kind of state |

`python -m experiments.agent_workers.cost` feeds 200 trivial agents one entry each. These are three runs on a shared machine, of which the first was disturbed:

| | host's CPU a step, µs | a commit of 200, ms |
|---|---|---|
| `run.feed` directly | 14.5, 6.9, 7.5 | 2.9, 1.4, 1.5 |
| through the executor, on the loop | 19.4, 8.7, 8.5 | 3.9, 1.7, 1.7 |
| in workers | 14.2, 12.7, 12.1 | 6.4, 6.2, 5.4 |

With every agent forced into workers, `stoker bench smoke` still gave 18 right answers of 18. It took 1,014 MB against 760, and the overhead's p99 was 22.9 ms
against 17.5. By default it moves no agent.

## Sharing the loop

Tenants take turns by time used. Within a tenant, a session that needs under 1 ms at a stretch goes first, and the others get 1 ms each in turn. Serving the session that
had used least in all its life would starve old sessions under load.

**One turn of the loop between slices was too few.** A request or a result passes through several callbacks, and each waited for a slice. Now the loop turns up to six times, or for
2 ms, and the slice after a commit leaves bulk work out. Beside 200 agents with steps of 4 ms, the neighbour's median turn fell from 202 to 139 ms, and beside a fan-out of
20 x 9,999 from 165 to 140 ms (82 to 87 ms alone; the whole cluster on four cores). A fixed rest of 1 ms would have halved the speed of replays on an idle host.

## What moves

| sign | goes to |
|---|---|
| A step reaches 50 ms, or 15 ms after a recent stall | a heavy worker |
| A run's steps average over 2 ms, by 60 ms in all | a heavy worker |
| A value has over 50,000 parts. Decoding is one call, so this is counted beforehand | a heavy worker |
| A value is over 2 MiB | a light worker |
| Other runs of that agent and tenant have stalled the loop for over 2% of the time | a light worker |

The watchdog charges CPU time and sleep, so a starved machine moves nothing by the first rule. The second reads the wall clock, which is cheap and sees short sleeps. I thought that five slow steps close together would be proof enough, but beside six
spinning processes on one core it moved 7 of 148 runs with steps of 0.3 ms. Now, after a run's first slow step, one that was preempted counts only its CPU time. A collection runs outside steps, and an import is excused.

The last rule is for crowds, which would otherwise stall the loop once each. It also moves innocent runs, which is why there are two kinds of worker: a light one
interrupts steps as the loop does, so nothing there waits behind seconds of computation. Marking an agent heavy for good was rejected, since one odd session would move all the others.

A lazily filled cache looks heavy, and an interrupted fill is never kept, so every run would be interrupted in the light worker too. Each agent's first long step there gets 0.5 s.
A step that was cut off while it filled a global table left it half full, and later sessions on that host gave wrong answers. I had meant to forbid that in the docs, but libraries do it too.
Giving every function's first long step 0.5 s would stall neighbours for each heavy agent. So a step gets that long, once for each function, only if a function on its stack
assigns a global, or names a global, a closure's variable or a `self` that can change. This reads the code and proves nothing: a table that arrives only as a call's result is missed.

Workers belong to a tenant while there is room for them. The kernel then shares the time, even during a call that nothing interrupts.

**Starting each worker afresh was a mistake.** It cost nothing until an agent was heavy, but it read the app from disk, perhaps days after its host had. With a constant edited meanwhile, two like sessions on
one host gave different answers. Workers are now forked from a process that loads the app when the host starts, which costs each host one idle process. Forking the host itself would copy a
large heap, its sockets and its threads' locks. If that process dies, its successor reads the disk again, and sessions whose version has gone park and say so.

## The core must not notice

The core holds each call's chat and object, and builds prompts from them later. After a move the host keeps those same objects, and the worker sends changes. The run that is left behind could
still spoil them, through a `finally` block or a chat's finaliser. So it is unwound against empty transcripts, and the finaliser skips a mirrored chat.
A test plays 16 random conversations with and without a move, kills workers in some, and compares all that the core sees.

## Half a second no longer parks

In a worker, a long step delays only its own tenant's heavy agents. The limit is now 5 s, which also covers decoding the largest legal value. That made three parts of the watchdog needless: its extensions for
decoding, its memory of lines that block, and its verdicts on long calls. A crowd of endless loops still costs that tenant's heavy workers 5 s each.

## Results

A replicated cluster ran on four cores of a busy machine, and a second tenant's turns took 94 ms at the median and 111 ms at p99. Beside each of these, no host was deposed. One run each:

| beside | the other tenant's p99, ms |
|---|---|
| 16 MB of small lists as an argument, a message or a tool's result | 170, 120, 114 |
| a catastrophic regular expression, an endless loop or a long sleep | 129, 130, 105 |
| 9,999 child agents | 201 |
| 50 sessions with steps of 200 ms | 321 |
| 200 sessions with steps of 4 ms, or of 10 ms | 274, 365 |

The last misses the aim of 3x. An earlier run of it gave 277.

## What still stalls a host

One call into C that ignores signals holds the loop until it returns. `sum(range(10**8))` stalled a neighbour for 2.8 s and cost the host its shards. That agent then starts in workers for an hour on that host.
Trying each agent's first runs in a worker would catch an agent that always makes such a call, but not one whose input decides. It would also put most of a developer's runs out of a debugger's reach. It was not built.

If the call never returns, or crashes the process, each host would be lost in turn, and again after every restart. So the kernel ends a host whose slice has used 15 s of CPU,
and a host that finds the stack of such a death runs all agents in workers for two minutes, where the cause parks. Naming the running agent in a mapped file would be more exact. It was not built, because
a write to such a page can wait for the disk, and a host killed from outside would blame an innocent agent.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

Agents run in worker processes, which are forked from one process that loads the app when the host starts. A worker holds nothing that a replay cannot make again. It sends the host each agent's calls and the changes to its chats, and keeps only the digests of those messages unless the agent reads its chats. In the host and in each worker, tenants take turns by the time that they have used. Within a tenant, sessions that need under 1 ms go first, and replays and fan-outs get 1 ms each in turn.

All tenants share one worker at first. If a step holds it for 30 ms, the runs that wait behind it are replayed in new ones, shortest first, and the step goes on. That tenant then gets workers of its own for a minute, or for an hour if the step took 250 ms or ended the worker. A run whose steps average over 2 ms, or that has two long ones, moves to a heavy worker. Runs with values over 1 MiB, and new runs of an agent that has just held up a worker, are kept apart too. These workers have a lower priority, and keep off some of the cores.

The runs of a lost worker are replayed. A run parks if three workers die in the same step of it. That includes SIGKILL to the worker alone, which is how a lack of memory looks, and a stop of it alone for 10 s. It gets ten tries if the forking process was killed or stopped too. It also parks if three workers in a row fail by themselves outside any step, as at their start. Other kills, and a machine with no room for a worker or its thread, only cost time. A host ends if ten forking processes in a row are killed as they load the app.
