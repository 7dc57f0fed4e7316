# The main job and its target

## The problem

A turn of a coding assistant is one planner call, 3 to 12 agents of 15 to 60 steps, and one closing
call: about 280 steps, of which the slowest agent's chain decides the answer's time. 40,000 sessions
share 400 model servers and 250 sandboxes. The job is to take each turn from the request to a durable
answer, and the number is **p99 turn slowdown at peak**: a turn's time over its own floor.

Slowdown, not turn time, because turn time at p99 is decided by the workload (a 600 s test run), and no
scheduler can change that. Capacity comes second: once slowdown is near 1, the only way to be better
is to hold it there at a higher load.

## Where the time can go

Worked out from `peak.toml` before any code, per model server:

| resource | supply | demand at 40,000 sessions |
|---|---|---|
| prefill lane | 20,000 tokens/s | about 7.5 model steps/s, each with 700 new tokens: 26% when every context is warm |
| one cold context | | about 16,000 tokens, 0.8 s of the lane: a 10% miss rate adds 60 points |
| cache | 1,310,720 tokens | about 105 running agents of 12,000 private tokens: all of it |
| the runtime | | 50 steps on the critical path at 20 ms each: 1 s in a turn of 330 s |

So the runtime's own overhead hardly moves the main number, and the cache decides it: misses fill
the lane, a full lane stretches every step, longer turns mean more live contexts, and more live contexts
mean more misses. That is why the work is split as it is. The durable core has to be correct and cheap
enough to stay out of the way; the policy has to keep the fleet off the cliff, and gets the most effort.

Overhead does decide the promise on short steps. A docs lookup can take 50 ms, and 3x leaves 100 ms for
two hops and a commit. At `--speed 10` it leaves 10 ms, so that promise is judged at speed 1.

## The targets

| | must | reach |
|---|---|---|
| `peak`, slowdown p99 | 1.1, and 3x below every peer under its best cap | p999 1.2 |
| `peak`, capacity | 42,000 sessions and 1.4x the best peer | 2x |
| `no-op`, steps per CPU-second | 3x three-node Restate | 5x |

`docs/benchmarks.md` has where each stands.

## How the work was ordered

The interfaces came first, as code: the wire messages, the ledger, the network, the policy's three
deciders, and the boundary between an agent and its host. The parts were then written side by side
against them. One choice there mattered most: nodes get their clock, network, ledger and chance from a
`NodeContext`, so the simulator runs the *whole* production node, shells included, on a virtual-time
event loop. The alternative, a second set of shells for the simulator, would have left takeover, commit
settlement and recovery untested by the seeded runs, and those are where the bugs are.
