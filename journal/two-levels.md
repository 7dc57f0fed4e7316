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
| 1,000 | 0.7 at 170 | 0.8 at 170 | 0.4 at 170 |
| 16,000 | 0.7 at 2,680 | 1.2 at 2,660 | 0.4 at 2,670 |
| 48,000 |  | 3.2 at 8,240 |  |
| 64,000 | 1.0 at 11,020 | 903 at 10,000 | 0.4 at 11,070 |
| 131,000 | 2.0 at 22,580 | 2,985 at 13,490 | 0.4 at 22,670 |
| 300,000 | 3.9 at 37,210 | 8,089 at 9,270 | 0.4 at 49,090 |
| 600,000 |  |  | 0.5 at 97,730 |
| 1,200,000 |  |  | 653 at 180,910 |

That is `98a9629`. The centre's limit follows the machine and the policy: two earlier runs, of earlier policies on other VMs,
saturated at 12,400 and at about 17,000 steps a second. The second had 1.9 ms at 64,000.

At 300,000, two levels make 37,000 steps a second where `1e8a26b` made 48,000. No process is over a third busy, so control is not
the limit. The likely cause is the changed gate of `c976cab`, which came between them; it was not traced.

## What it showed

- **The wrong guess:** that a central scheduler becomes the tail at 16,000 pending futures. At 16,000 it is under a third
  busy and about as quick as two levels. Pending futures cost it nothing. Only the *rate* of steps does.
- **Where it does:** with our policy, at 10,000 to 17,000 steps a second, which is 60,000 to 90,000 pending futures here.
  Past that, delay is whatever makes the closed loop fit, and throughput stops. `peak` needs about 5,400 steps a
  second, so **a central scheduler would serve the headline scenario**. It would not serve `all-busy`, at 27,000.
- With no policy one core lasts to 180,000 to 300,000 steps a second. The cost of central control is the thinking, not the
  messages: a cache mirror, a lane model and rankings take 55 to 100 us a step, and two levels put them on many cores.
- Two levels cost about twice the CPU a step in all, for the codec, the payloads, the books that survive a lost
  message, and the reports. Their p99 rises to 4 ms because an event can wait behind a slice of a node's tick.
- The argument that holds at every size is not speed. A central scheduler's death stops every step until a standby has
  relearnt every queue. Killing every global controller pauses nothing (`tests/sim/test_failover.py`).

## What control costs

    python -m benchmarks.control_cost

CPU time of one event in microseconds, p50 / p99, with `aware` and the codec, at `98a9629` on the same VM:

| pending | `Run` arrives | step finishes | host places | slice of a tick | `Sync` | global round, mean |
|---|---|---|---|---|---|---|
| 1,000 | 45 / 127 | 50 / 161 | 34 / 105 | 190 / 314 | 100 / 173 | 3,030 |
| 4,000 | 43 / 113 | 48 / 139 | 24 / 90 | 213 / 366 | 126 / 207 | 2,980 |
| 16,000 | 34 / 71 | 38 / 77 | 14 / 72 | 150 / 387 | 110 / 170 | 1,510 |
| 64,000 | 35 / 105 | 48 / 114 | 22 / 101 | 484 / 1,061 | 238 / 335 | 2,050 |
| 131,000 | 40 / 110 | 46 / 117 | 22 / 116 | 796 / 1,765 | 332 / 532 | 1,860 |
| 300,000 | 29 / 107 | 55 / 122 | 37 / 115 | 1,161 / 2,642 | 384 / 636 | 1,670 |

- A local decision does not grow, but **misses its 100 us at p99** at five sizes of six. The machine decides that. `30b894c` gave
  85 to 168 us on this VM, beside `29e645f` at 90 to 161; on a faster one, an earlier commit gave 53 to 77.
  The tail is ordinary model steps with cold caches. A global round, with the decoding of every report, is flat at 1.5 to 3 ms.
- The controller's own part of a whole tool step is 4 to 8 us in a hot loop. The table is ten times
  that because each event finds the CPU's caches cold, as it will in service.
- **A node's tick does grow**, since the policy ages its cache ranks there. Whole, it held the loop for 18 ms at p99 at 300,000
  on this VM. It now takes eight controllers at a time. `Sync` still lists every key that a node holds for a host.
- At an earlier commit, with `--fleet 10` (6,500 instances, 160 nodes, 80 hosts) and 64,000 pending, a global round took 17 ms, and control
  as a whole took 8.0 cores against 1.2. Every node reports to every host, which is quadratic, and is what cells remove.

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
