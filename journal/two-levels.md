# Two levels of control, and where a central scheduler really fails

## The problem

Someone must decide, for each step, where it runs and when. One process that sees everything decides best and is
simplest. The published reason against it is that a central decision takes 3.9 ms at 16,000 pending futures and
72 ms at 131,000. That growth looks like a scan, which a good scheduler does not do, so it had to be measured.

## The split

| who | decides | on | cost grows with |
|---|---|---|---|
| host | the door, the gate, which instance | each step | nothing |
| local controller | order, start, cache ranks, moves | each event | the log of its own queue |
| global controller | budgets | summaries, four times a second | hosts and instances |

A controller is a synchronous object that appends effects to an outbox. One `Switchboard` a process holds many of
them and the shard epochs that they share; `InstanceNode` only performs effects. The benchmark, the race tests and
the simulator all drive those same objects.

## What was built to compare

`experiments/central/` has two central schedulers. Prompts and results bypass both, their hosts and nodes are free,
and nothing is lost, reconciled or replicated.

- **Same policy:** the `aware` dispatcher and all 650 schedulers in one process, with no messages between them.
- **No policy:** home if it has room, else the next instance with room, else a heap. Every event is O(1) or
  O(log n). It is a lower bound on any central scheduler in Python.

All three run in one plant: the real code handles each event, its CPU time is measured, and each process is a
simulated queue that serves events at that cost. A network hop is 0.1 ms. A step lasts about 6 s, so 64,000 pending
futures are 11,000 steps a second. The collector is off in all three. These are **simulated queues with measured
costs**, one run each, on an 8-core AMD EPYC VM with five runs side by side.

    python -m experiments.central.compare && python -m experiments.central.plot

![Control delay against pending futures](../experiments/central/delay.png)

Control delay of a step at p99 in ms, and steps a second:

| pending | two levels | central, same policy | central, no policy |
|---|---|---|---|
| 1,000 | 0.6 at 170 | 0.5 at 170 | 0.4 at 160 |
| 16,000 | 0.6 at 2,700 | 0.7 at 2,690 | 0.4 at 2,670 |
| 64,000 | 1.1 at 11,000 | 1.9 at 10,960 | 0.4 at 11,040 |
| 90,000 |  | 284.0 at 15,830 |  |
| 131,000 | 2.8 at 22,850 | 1,555.1 at 18,980 | 0.4 at 22,540 |
| 300,000 | 7.0 at 48,310 | 2,264.5 at 17,430 | 0.4 at 48,810 |
| 1,200,000 |  |  | 0.5 at 195,760 |
| 2,400,000 |  |  | 2,548.8 at 298,560 |

An earlier run, with an earlier policy and a fault campaign beside it, was worse for the centre: it saturated at
12,400 steps a second, and had 136 ms at 64,000.

## What it showed

- **The wrong guess:** that a central scheduler becomes the tail at 16,000 pending futures. At 16,000 it is a sixth
  busy and as quick as two levels. Pending futures cost it nothing. Only the *rate* of steps does.
- **Where it does:** with our policy, at about 16,000 steps a second, which is about 90,000 pending futures here.
  Past that, delay is whatever makes the closed loop fit, and throughput stops. `peak` needs about 5,400 steps a
  second, so **a central scheduler would serve the headline scenario**. It would not serve `all-busy`, at 27,000.
- With no policy one core lasts to about 250,000 steps a second. The cost of central control is the thinking, not the
  messages: a cache mirror, a lane model and rankings take some 55 us a step, and two levels put them on many cores.
- Two levels cost about twice the CPU a step in all, for the codec, the payloads, the books that survive a lost
  message, and the reports. Their p99 rises to 7 ms because an event can wait behind a node's tick.
- The argument that holds at every size is not speed. A central scheduler's death stops every step until a standby has
  relearnt every queue. Killing every global controller pauses nothing (`tests/sim/test_failover.py`).

## What control costs

    python -m benchmarks.control_cost

CPU time of one event in microseconds, p50 / p99, with `aware` and the codec, from the same run:

| pending | `Run` arrives | step finishes | host places | node's tick | global round, mean |
|---|---|---|---|---|---|
| 1,000 | 24 / 53 | 25 / 58 | 12 / 39 | 453 / 725 | 967 |
| 4,000 | 25 / 55 | 27 / 60 | 11 / 37 | 557 / 792 | 1,098 |
| 16,000 | 29 / 66 | 28 / 63 | 12 / 59 | 922 / 1,252 | 1,173 |
| 64,000 | 27 / 69 | 28 / 63 | 12 / 57 | 1,764 / 2,815 | 1,086 |
| 131,000 | 30 / 77 | 31 / 74 | 15 / 63 | 3,447 / 5,045 | 1,213 |
| 300,000 | 27 / 71 | 35 / 71 | 27 / 66 | 7,388 / 10,617 | 1,203 |

- A local decision stays under its 100 us at p99, and rises by a third over a 300-fold range. The earlier, busier run
  gave 79 to 115 us. A global round, with the decoding of every report, is flat at about 1.2 ms.
- The controller's own part of a whole tool step is 2.6 us in a hot loop, or 3.4 us with `aware`. The table is ten times
  that because each event finds the CPU's caches cold, as it will in service.
- **A node's tick does grow**, to 10 ms for 40 instances: the policy ages its cache ranks there. It is the next thing
  to slice. So does the answer to `Sync`, which lists every key that a node holds for a host.
- With `--fleet 10` (6,500 instances, 160 nodes, 80 hosts) and 64,000 pending, a global round takes 17 ms, and control
  as a whole takes 8.0 cores against 1.2. Every node reports to every host, which is quadratic, and is what cells remove.

## Smaller decisions

**A failure does not claim its step.** See `simulation.md`: the first version listed every held key, and could hang.

**A controller keeps its own reply, and no two steps share a transcript.** Hosts then send only the next message.
The trap is a cancelled step that is still running when the chat's next step arrives: if both used one list, the late
reply would land in the new prompt, after the digest had been checked. Taking the transcript out of the store while
it is in use would fix that too, but warming needs the chat's salt at that time. So it is marked as lent, and copied
if it is wanted again.

**An instance that cannot serve returns its queue on the tick, not on arrival.** Returning at once makes a loop as
fast as the network, until the host hears the next report. Stateful calls are never returned for a drain, since the
host could only send them back.

**The acting global controller beats through the ledger, and only while it hears hosts.** Listening for its
publications would save two commits a second. But two controllers that cannot hear each other would then depose each
other for ever, and one that hears no host would publish budgets made of nothing.

**An engine that answers is never probed.** A probe of 400 servers every second would add a seventh to the
model requests of `peak`. One is made after a failure that blames the server, after 1 s of requests with no reply, and
after 5 s of idleness.
