# One line for the door and the gate, and a budget of late steps

Every figure is simulated, in the rig unless marked, and is one run. Cells are slowdown p99 / short steps. Seeds 11 and 12 and draws 301 to 324 were tuned on. Few pairs differ in one change only.

## Why `--sim` was worse than the rig

A host unloads a session after a minute's rest. If it was closed then, nobody told its chat's server, which went on refreshing a dead context. The rig never unloads.
Hosts now remember those chats' homes. By itself, on `gpu-trace` in `--sim`, that took the prefill ratio from 1.14 to 1.06 and p99 from 5.66 to 5.01, where the rig had 4.98. My first guess, that woken turns passed for recovered ones, was wrong.

## The gate

Only kinds of 70 steps or more could be held, so in overload first turns bore the whole wait at the door. Now a hold is charged by the chance that the step is short, any step can be held, and tickets are ranked with held turns.

| | before | after | best `sticky` that was run |
|---|---|---|---|
| draw 312 | 48.5 / 1.04 | 13.5 / 1.03 | 14.2 / 1.03 |
| draw 310 | 13.4 / 44 | 13.3 / 2.4, but 2.6 to 7.1 on other seeds | 18.6 / 4.1 |
| draw 301 | 11.5 / 28 | 7.4 / 3.3 | 10.1 / 21, or 28.6 / 1.2 |
| draw 314 | 20.4 / 77 | 4.5 / 5.8 | 6.7 / 69 |
| `launch-day`, no bound on a hold | 42.5 / 4.3 | 7.9 / 3.1, with stalls of 41 minutes | |
| `launch-day`, bounded at ten minutes | | 24.9 / 2.98, with stalls of 16 | |

The bound was kept, since admitted sessions are promised progress. The draws' figures are from before it.
Reserving room for every ticket left half of the fleet idle, since tickets come back late. Ranking turns by the fleet's slowness held the wrong kind on `gpu-prefixes` with no tier: 8.9, against 8.0 with each kind's own, and 7.7 under the old gate, which broke the 3x for one kind.

## Servers

| Change | Result |
|---|---|
| A long reply's context ages out of the host tier while it runs, so it is refreshed too | At 1.2 times the load, unexpected prefill fell from 820 s to 220 s |
| A chat whose context was lost may move to an idler server | With no tier, 7.3 to 5.6 on one seed, and 5.05 to 5.3 on the other |
| Valuing thinking users' contexts three times as much | The same p99 for 10% more prefill. Deleted |
| Larger slices, and less yielding, for young cold turns | 7.2 and 5.7 against 7.3 and 5.05. Not kept |
| On lanes: charge for waits, let siblings share a sliced prefix, and let others pass a late step | `shared-prefixes` from 1.47 / 4.3 to 1.26 / 2.7. But a later build had 1.96 / 3.1 on seed 12, and draw 307 lost a quarter of its throughput, partly to moves and held contexts |
| Trust a request less, the more of others' prefill it overlapped | An overloaded cold start had learnt a prefill cost ten times too high. Later costs were within about a quarter |

## Tools that mix short and long calls

A call is taken to be like its own last run with the same arguments, which are hashed and never read. A new call passes for short only after several new ones were. A first long call after many short ones still cannot be told apart.

## Spending the rest of the 1%

Hosts count the short steps that queues really make late. Young turns now aim at 0.78 of the fleet's slowness, and yields lengthen until they use most of the 1% that holds leave.
With the Python front end, longer yields alone gave 5.6 and 6.6 against 5.9 and 6.6. With the lower aim too they gave 5.0 and 5.7 with short steps of 3.3, and with the feedback 5.0 and 6.0 with 2.8, for 1 to 2% of throughput.
The same count limits a pool of lanes. With less spreading and fewer held contexts, `shared-prefixes` then had 1.63 / 2.7 and 1.35 / 2.8, but **`launch-day` went from 2.98 to 4.0**.

## How it was judged, and the misses

[Benchmarks](earlier-figures.md#on-gpu-like-engines-1) has the figures on fresh seeds and draws. A draw's peer was `sticky` with no cap and, in twelve draws, one or two caps: the best that kept the 3x, or else the lowest p99. `blind` did not run.

| Miss | Where the slowest 1% lost their time | What is known |
|---|---|---|
| `gpu-trace` at 1.2 times: 8.8, 12.5 and 20.1 | On tuning seeds, 27% to others' prefill, 24% to shared decoding and 29% to their own miss. In one run, 55% at the gate | The estimated bound is 7.5. With no gate or door it had 10.2 and 10.6, and with holds unbounded 9.8 and 9.6. So overdue turns probably shut the door on brief ones |
| Draw 502: 37.8 against 28.7 | 95% at the door | The door cannot see a session's kind |
| Draw 511: 181 / 4.9 against 133 / 1,060 | 70% at the door | The peer finished a fifth as many turns, so its figure is a lower bound |
| Draw 513: 3.95 / 21 against 2.95 / 1.4 | 75% at the gate | Not looked into |
| Draw 520: 5.7 / 3.8 against 2.1 / 9.5 | 96% at the gate | Holding cost a quarter of the throughput, and still did not give the 3x |
| `gpu-trace` at 56,000: short steps 2.5 to 3.1 | At the gate and the door | After users thought twice as fast for 10 minutes, the trace was normal within 5. `gpu-prefixes` with no tier took 20 |

## A mistake

A new field of `Load` was `False` for a server with no known cache size, so hosts could not decode its reports. The policy's tests all passed.
