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

## A mistake

A new field of `Load` was `False` for a server with no known cache size, so hosts could not decode its reports. The policy's tests all passed.
