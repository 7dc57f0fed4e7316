# Pausing agents after long calls

## The problem

A pool at its limit must make someone wait. Holding a turn at its start lasted up to five minutes at the usual loads. Holding a step before it runs makes it late if it proves short, and a crowd that woke at once gave short steps of 176x.

## The rule

While a pool with [prices](prices.md) is at its limit, the result of a tool call that took over 2 s may reach its agent late. The agent with the least slack goes on first. No step's length is guessed, since the call has ended.

`policy/default/pauses.py` chooses, and `host/core/pauses.py` keeps the result. A paused agent leaves the count of running agents, so the existing limit regulates pauses too. The earlier holds stay as the safety valve: they act when the pool is 30% over its limit, or when the contexts at work would no longer fit in the store.

Pools whose prefill has lanes of its own pause too, by [their lanes' backlog](full-caches.md#the-gate).

## Where the result waits

| Option | |
|---|---|
| Hold the next step | It is usually a short model step, which is then late |
| Commit the result, and deliver it late | The safest for the result. But the order of delivery is the order of the journal, so it needs new rules for replay |
| **Treat the result's message as slow** | Every path already allows for that. The controller keeps its copy until the commit, so the result outlives the loss of the host or of the sandbox, though not of both |

The first test of a killed sandbox ran the tool twice. The forced release asked the policy again, which held the result again. The host now never asks twice.

A model's reply is not held, since a host cannot tell whether it is the turn's answer.

## How much of it is bookkeeping

The wait is charged to a long step, which promise 5 does not cover. So reports have `short_steps.p99_with_pauses`, which charges it to the next step. [The benchmarks](../docs/policy-benchmarks.md#crowds-that-were-admitted-idle) show both. The real gains are in slowdown and in stalls.

## What went wrong on the way

All are single runs in the rig, on seed 1 unless another is named. A cell of three is short steps / longest stall in seconds / steps a second.

- **Guessing the store's size from misses.** A crowd that wakes cold has no idle contexts to lose, so a small store looked endless until every turn had begun. `gpu-prefixes` at twice its load, with a store in memory only, then served 21.5 steps a second. The operator now states `store_tokens`, and hosts count the paused contexts. That gave 22.3, with short steps of 459x and a stall of 1,332 s, so **a store that cannot hold the crowd is still no better than no store**.
- **Sending stalled turns first, every 40 s, in a crowd.** They kept the pool at 1.1 times its limit, and short steps on `gpu-prefixes` were 4.5x. Letting that time grow with the crowd, together with a stated store, gave 3.1x.
- **Not pausing while prefill is the limit.** With no store that is right. With one it left `gpu-trace` at twice its load to the earlier holds: 1.9 / 824 / 15.3, against 1.8 / 710 / 17.1 with pauses.
- **Admission that never opened again.** Pauses keep a pool exactly at its limit, and a line of tickets moved only under the limit. After five minutes the line's age made admission stricter still. At the usual load of `gpu-prefixes`, on seed 2, that gave 23,138 refusals and a p99 of 22.8, while the fleet had room. A pausing pool now admits up to 1.4 times its limit whatever the line, which gave 232 refusals and 4.4. **The same latch may be what took `shared-prefixes` from 1.4 to 10.0**, but pools that do not pause were left as they were.
- **Pausing sooner,** at 0.9 or 0.93 of the limit, gained nothing in p99 and cost 1 to 2% of the steps.
- **An agent with endless slack** paused for 1,000 s while its siblings worked. Each pause is now bounded too.

## Where sandboxes are the limit

A sandbox's queue is the best place to wait while it can tell short calls from long ones. If one tool's calls are either, with nothing to show which, the short ones wait behind the long. A pause needs no guess, so `sandbox_pauses = 1` lets agents pause for room in the sandboxes too.

The runs are of `peak` at 0.01 in the rig, with a fifth of the sandboxes three times slower. Half of the calls of `tests` take 0.6 s, and half 20 s. The sessions open idle, and ask for more than the sandboxes have.

| With 5 sandboxes of 44 slots | Short steps | Steps a second | Slowdown p99 |
|---|---|---|---|
| No pauses | 75 | 55.4 | 2.3 |
| Pauses at a share of the pool's limit, which falls while steps are late | 8.9 | 39.2 | 3.3 |
| A bound session pauses for its own sandbox | 4.8 | 40.4 | 3.7 |
| The share rises more slowly | 3.5 | 40.9 | 3.4 |

With 10 sandboxes of 16 slots, the second row took short steps from 317x to 3.1x, and steps from 39 to 25 a second. A queue that is nearly always empty needs idle slots, and paused agents lose their contexts, so their next model step is late. **It is off,** since it costs a quarter of the steps and still misses 3x. The slow sandbox also ends up with no work at all.
