# The host's core as a state machine

## The problem

In 0.3.0 a host was seven classes that called each other in a ring: `Runtime`, `Session`, `Agents`, `Binder`, `Dispatch`, `Shard` and the
records between them. A step's `phase` was set in seven places. A result went dispatch, session, dispatch, binder, dispatch, so a method could be
entered while another of the same object was half done. The import check missed the ring because it skipped type-checking imports.

Three faults came straight from that shape, and each was shown by a script on real processes:

| fault | cause |
|---|---|
| An agent that computes 200 ms between 60 steps woke from idle, and hosts deposed each other without end | `Session.wake()` ran the whole replay inside whatever called it. Nothing could be done between two entries |
| `close` got 503 during that | Every request needed the session in memory, and "in memory" meant "replayed" |
| A `close` that never committed wedged its session for good | `Session.close()` unloaded the agents first and proposed the record second. Unloading sent `Discard`, which a sandbox never takes back |

## The design

`host/core` takes one event and the time, and leaves effects in an outbox. **It runs no agent's code.** `StartAgent` and `FeedAgent` are effects, and `AgentRan` is an
event, exactly as `Run` and `Done` are for a step. That one decision gives the rest:

- A replay is a state that a session can be in (`Tree.waking`), so `close` is just another event during it.
- Slicing, fairness between tenants and worker processes all live behind `execution/interface.py`. The core cannot tell where an agent ran.
- No call goes upwards. A lower module marks the session (`stirred`, `leases_due`), and `machine` works those lists off before the event ends.

`lifecycle.move` is the only writer of a phase, and keeps the three indexes that follow from it. The old `WAITING` was three states with three different
ways out, and is now `UNPLACED`, `UNBOUND` and `BACKOFF`.

### Options that were not taken

| option | why not |
|---|---|
| Keep agents inline, and make the replay a generator that yields between entries | It slices a replay, but not one 200 ms step, and gives no place for a worker process. Not built |
| On moving an agent to a worker, let the core replay the session as after a takeover | A replay may start only when nothing of the session is on its way to the ledger, which for a busy session may be never. Not built |
| On `close`, unload at once and keep a list of messages to send after the commit | Once the steps are out of the table, the next `Sync` finds them unknown and drops them: an effect before the commit again. So the session is frozen in place |
| Hold a paused tenant's results on the host | The controllers already keep a result until it is dropped, and repeat it. Ignoring it costs no memory and no code |

## What asynchrony broke, and how it was found

Most of these were found on paper, by asking of each reader "what if the replay is half done?".

- `wake_at()` reads the timers that the agents have set. Half-way through a replay there are none, so a fold would have stored "no timer", and the sleep would have been lost at the next
  eviction. A waking session is now `working`, which stores "look at me at once". An invariant says so, and a test folds in mid-replay.
- "A session is cancelled once" relied on the replay having seen the earlier cancellation. The journal is now scanned when the agent is added.
- A chat's `home_count` was set before the reply was fed, and lowered by the agent if it cut the chat. It is now set afterwards, from the prompt's digest.
- Not found on paper: an agent that finished its replay after its shard was lost notified a shard that was gone, and the host died. The ordinary 240 trials never reached that, since a simulated
  agent takes no time. `tests/sim/test_lagging.py` makes each piece of agents' work take 20 ms and shrinks every window to one or two, and found it on its 13th seed.

My wrong guess: I expected the invariants to fail often at first. The 240 trials passed on the first run. The one failure in the older tests was a replay from memory, where an entry
still pointed into the chat of the run before.

## Bounding a session

A fan-out of 20 x 9,999 put 200,000 steps into the host's table, the policy, the sandboxes' queues and every `Sync`. Slicing the submission would only have delayed that.
A session now has at most its pool's slots plus 32 steps in flight. It could never run more, so it loses nothing, and the rest wait as bare calls that no other node knows of.
A fixed window was the alternative: 1,024 would be too many on 16 slots and too few on 10,000.

My first margin was 128, to be sure that no slot idles while results commit. On 16 slots that is a queue eight deep, which the door reads as overload. One run each, beside 20 x 9,999 calls on four busy cores,
where a neighbour's turn usually has a p99 of 110 ms:

| margin | the neighbours' p99, ms | their new sessions refused | the fan-out's steps a second |
|---|---|---|---|
| 128 | 284 to 331 | 23 of 42 | 3,100 to 3,570 |
| **32** | 224 to 260 | 0 of 47 | 2,790 to 3,310 |

The same holds for bytes. Past 1 MiB of uncommitted records a session's results and events wait in the core, where `close` can throw them away.

## What it costs

`python benchmarks/host_cost.py peak --sessions 400 --steps 40000`, a host alone in a process, three alternating runs on an idle VM whose speed drifted:

| | a step, µs | a replayed entry, µs | Python calls a step |
|---|---|---|---|
| 0.3.0 | 171, 158, 130 | 75, 79, 61 | 207 |
| the core and the fair executor (`fe2549c`) | 192, 195, 156 | 90, 77, 76 | 256 |

So about 20% more of this part, or 25 to 35 µs. No single function has it: there are two events and four effects a step where there were direct calls, and about a quarter of the added calls are the fair queue's.
The whole runtime spends about 1,500 µs on a step of `peak`.

## What all the isolation work costs in `peak`

The aim was figures no worse than 0.3.0's, and **that is missed**. `peak --scale 0.1 --speed 3 --set run.drain_s=1200` on `42ec2e0`, each run on an 8-core VM of its own. The VMs differ in speed, and the stand-ins'
cores show by how much, since their work is the same. Sorted by that:

| code | seed | stand-ins' cores | slowdown p99 | short steps | overhead p50 / p99, ms |
|---|---|---|---|---|---|
| 0.3.0 | 8102 | 0.44 | 1.024 | 1.86 | 8 / 33 |
| 0.3.0 | 8105 | 0.56 | 1.028 | 1.96 | 13 / 30 |
| new | 8101 | 0.59 | 1.034 | 2.06 | 13 / 34 |
| 0.3.0 | 8104 | 0.62 | 1.033 | 2.08 | 16 / 44 |
| new | 8104 | 0.64 | 1.038 | 2.33 | 22 / 67 |
| new | 8105 | 0.65 | 1.048 | 2.53 | 22 / 101 |
| 0.3.0 | 8103 | 0.67 | 1.034 | 2.17 | 17 / 46 |
| 0.3.0 | 8101 | 0.75 | 1.048 | 2.50 | 22 / 71 |
| new | 8103 | 0.76 | 1.055 | 3.02 | 29 / 166 |
| new | 8102 | 0.82 | 1.055 | 2.91 | 33 / 129 |

On an idle 32-core VM and an early window the hosts use 18% more CPU, the overhead's p99 is 20% higher, and short steps are the same. On these VMs a host is about 65% busy, so the same 18% roughly doubles the tail.
That explanation is a guess. A profile of a host by file showed no new part above 3%. Not tried: running agents and the core's handling of their calls in separate passes, and longer slices when no tenant is heavy
(with several tenants a slice is 2 ms, so one commit's agents take several turns of the loop). `host-commits.md` has a closer profile, and the later figures.

One regression was found this way and removed. To show that an ended object had left nothing, a shared worker searched all its loop's timers twice, which was 56% of that worker's time. Each scope now lists its own timers.
Before that fix the sandboxes used about 35% more CPU than in 0.3.0, for the VM's speed, and after it about 15% more.
