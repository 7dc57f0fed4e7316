# The slots that a pool wants

## The problem

At nine times its capacity, a pool's metrics in 0.5.0 showed one or two queued calls. The policy keeps the excess on the hosts, as held agents and refused sessions, and neither had a pool's label. An autoscaler had nothing to follow, and drained slots counted as capacity.

## The options

| Signal | Verdict |
|---|---|
| Count the held steps of each pool | A held step is mostly the first of its turn, and so a model's, even when the sandboxes are what is short |
| The pool's slots, times the agents that want to run over its limit of agents | The limit is a guess while the pool is calm, so this cannot say how far to shrink. With no instance there is no limit at all |
| **What the running agents take, scaled to all that want to run** | Chosen. It is the steps under way when nothing is held, and works for a pool with no instance |

For model servers, what they take is the planner's pressure times the slots, if that is more, since a cache or the prefill can run out first.

My first count of the sessions outside had only the tickets of refused ones. In a simulated test with 12 users on 4 slots it gave 7.7. I guessed that clients came back late, counted overdue tickets too, and got exactly the same figure. The missing ones were requests that wait on a host for a moment, which have no ticket. With those it is within the test's quarter for 2, 12 and 36 users.

The figure is an upper bound for a pool that is not the bottleneck, since work that is held for one pool counts in every pool that its turns use.

## A script that reads only the metrics

`benchmarks/autoscale.py` runs a cluster with TLS and two sandboxes of 4 slots. The users go from 4 to 68 and back. Each turn makes three calls of a tool and three of a stateful object, of 0.5 to 3 s. The script starts sandboxes with `--join`, and stops them at random with SIGTERM. All of it shared five cores of a busy machine.

While 68 users had 8 slots, the pool showed 6 running and none queued, and wanted 68.

| Seed | Sandboxes | Turns, all right | Calls | Lost | Run twice | Warnings at the end |
|---|---|---|---|---|---|---|
| 1 | 2, 20, 2 | 488 | 2,928 | 0 | **2** | 0 |
| 1, with a shorter wave | 2, 20, 2 | 275 | 1,650 | 0 | 0 | 0 |
| 2 | 2, 20, 2 | 549 | 3,294 | 0 | 0 | 0 |
| 3 | 2, 20, 2 | 557 | 3,342 | 0 | 0 | 0 |
| 4 | 2, 20, 2 | 518 | 3,108 | 0 | 0 | 0 |

The first run did not note when its two repeats began, and no later run had one. In that run, starting 18 nodes at once starved the machine so that five readings of the metrics, a second apart, took 8 s. A sandbox that is silent for a second counts as lost, which would explain them, but that is a guess.
A sixth run, on two cores, had no repeat either.

## Reading the metrics must be cheap

An autoscaler reads `/metrics/cluster` every few seconds, which has every host count its sessions. That visited each resting session's row three times, in one turn of the loop. With 250,000 rows on a host, as a million on four hosts would be, it took 76 to 88 ms. Each shard now counts its rows as they come and go, and a reading takes 2 ms. Counting them costs 1.1 µs each, which adds 0.27 s to reading that many in a takeover, after its live sessions. Sessions that are in memory are still visited, but once.

## Slowdown, the first token and a session's usage

- **Slowdown** is the default policy's own estimate, which it already made for its goal. Working it out from each turn's timeline would serve any policy, but costs a walk of all its calls.
- **The first token** is timed where a host first has text for a viewer. A viewer who opens a chat in the middle of a turn would add minutes, so a turn that gains a viewer after its first second is left out.
- **Usage** is added up as a session's entries are applied, so a step needs no record of its own for it. My test of that passed, and a tester still saw 680 steps shrink to 310. A chunk leaves out the steps of ended agents, but only in a session too large to be rewritten whole. Such a chunk now ends with the totals. A resting session's row has it as packed bytes. With the metrics, that costs a step 80 bytecodes of 15,000. My first version scanned 256 old waiters at each summary, which the budget's test caught as 200 more.
