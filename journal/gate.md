# Where to make an agent wait

Figures are from the quick model (simulated; `experiments/policy_model` in commit `0731c29`, [since retired](fast-simulator.md)) unless marked. "Late" is the
share of short steps over 3x their warm time; the promise allows 1%.

## The problem

Near capacity, contexts no longer fit, misses fill the prefill lanes, and short steps wait. The design
said to gate agents at their start. But that wait counts in the agent's first step, and half of all
model steps are short. Gating every agent makes 2.7% of short steps late.

## Wrong guess: hold agents before a long tool

A test run is not a short step, so holding it makes nothing late. The agent's context can be dropped,
and warmed again while the test runs. By then we also know which sessions are slow, and those have the
most slack. It looked free, and it was the first gate built.

| `peak`, 46,000 sessions, scale 0.04 | slowdown p99 | short p99_warm | turns an hour |
|---|---|---|---|
| no gate | 1.10 | 3.62 | 84,900 |
| hold before any long tool, by slack | 1.43 | 3.68 | 80,950 |
| the same, engaging earlier | 2.00 | 3.29 | 76,500 |

It fed the overload. By Little's law a constant stock of held agents does not lower the number that
run: the stock must grow for as long as the burst lasts. Each agent has only about 70 s of slack, so
the stock turns over, and each turn-over recomputes a 15,000-token context. That costs about as much
lane as the evictions that it was meant to prevent.

## Second guess: only before the first long tool

The context is then a quarter of the size. Against holding whole turns before their first call:

| scale 0.06 | first long tool | turn's start |
|---|---|---|
| `peak` 46,000: slowdown p99, short p99_warm | 1.20, 3.24 | 1.18, 3.09 |
| `cache-thrash` 42,000: the same | 1.19, 3.03 | 1.16, 3.01 |
| `peak` 52,000, no door (scale 0.04): slowdown p99, turns an hour | 4.09, 70,700 | 2.28, 85,050 |

## Chosen: hold turns at their start

One hold puts off a whole fan-out and loses no context. If every turn is held, 0.38% of short steps are
late. Turns leave by deadline: arrival plus 15% of the floor that the session's history suggests. A turn
in its first call counts as the fan-out that it is about to start; otherwise a gap of 40 agents would
let in 40 turns, and 300 agents.

This departs from "every turn keeps one running" for a turn that has not begun. The cost is in
`first_step_s` and `longest_stall_s`, and only when the fleet is over its budget.

The two other stops remain, far over the budget, for what holding turns cannot reach: one huge fan-out,
and agents that live long and grow. In `long-lived`, short p99 is 361 with no gate or door, and 3.6 with them.
In `saturated` and `cold-start` those two stops made no difference. The two losers are in the history, at
`167126a` and `ced1a9e`.

## Short turns

Our own scenarios showed that the gate could do great harm where the bundled ones showed none.

| slowdown p99, short p99 | no gate | every turn held alike | long turns first |
|---|---|---|---|
| `mixed-kinds`, 90,000 sessions | 8.7, 27 | 140, 2.8 | 1.60, 2.7 |
| `cold-chats`, 100,000 sessions | 2.7, 5.0 | 19, 6.5 | 2.8, 5.2 |

A 3 s question that waits a minute saves the fleet nothing. So a family of sessions whose turns average
under 100 steps is held only 25% over the budget, and long turns wait in proportion to their length.

## The feedback

- A fixed lane target of 0.75 gated `peak` at 40,000 (slowdown 1.13 against 1.02) while short steps were
  still at 1.9x. With slicing, lanes can run hotter than the 60% that we started from.
- No one target suits both a burst and a lasting overload, nor all reply lengths. So the target rests at
  0.92, and falls while more than 0.8% of short steps are late. In `saturated` it settles near 0.74.
  With 0.6% in place of 0.8%, throughput fell from 82,100 to 79,550 turns an hour.
- Gains from 0.002 to 0.005 a second, and proportional terms from 0.1 to 0.25, moved slowdown p99 by
  under 0.01.
- On real processes, two things looked like a full lane and were not. With 250-token prefills on a fast
  engine, HTTP time was learnt as prefill time, and the door shut on a fleet that was 7% busy. At
  `--speed 10`, lag in busy processes counted as lateness. Now the lane's load counts only as far as
  steps are seen to slow down, and only the delay that the lane can explain counts as late.

## The door

Refusing new sessions puts all of an overload's delay on one turn in six. At 52,000 sessions, slowdown
p99 was 9.8 when the door shut as soon as the gate had a queue, 6.0 when 60% of the budget may wait at
the gate, and 2.1 when 120% may, with short p99 at 3.0, 2.6 and 2.8. We chose 120%, which is about one
turn's length of waiting. Admitted sessions are promised progress, so that wait must have a bound.

In `trace` a turn has about 12 short steps, so one late opening is 8% of them. At twice the load, with no
door, short p99 was 79. So where turns are short, the door keeps 4% of the budget free for sessions
that wake: 1.9. Keeping 10% free cost 13% of the throughput.

The door stores ticket ages, not sessions. Strict fairness between tenants would break "nobody waits
over 3x the median" in `saturated`, where the largest tenant has a fifth of the sessions. So tickets
rule, and each waiting tenant is sure of half an equal share. A first version called all of a tenant's
tickets when its share was due; a unit test counted 420 tries a session, now under 20.

## Small fleets

[crowds.md](crowds.md) continues this section, and replaces its window.

An audit sent 80 users at once to 9 slots, on real processes. Short steps ran at 30x, and when the count of
turns fell below the door's floor of 32, it let in 43 more. The door now also has a window on working turns,
which starts at half the slots. The first crowd is still let in (79 of 80, short p99 20x over the run): those
sessions open idle and send their first message afterwards, and the door cannot tell them from sessions that
will idle for an hour. Once they have gone, short p99 is 1.4 to 4.1 in each 15 s.

The first window then kept an idle fleet shut for 45 s. The audit's clients retry before `Retry-After`, and
each try left a ticket in the line, which those behind waited for. Room that is unused for 3 s now goes to
whoever asks.

## After a fault

In `--sim`, a 40 s partition of a quarter of the model servers at `peak` (scale 0.04, seed 11) stalled turns for 42 to 45 s. It looked like
starvation in the servers' queues. Offering the backlog to peers again, and giving a turn's last agents a head start, changed nothing; both stay, as bounds on
that wait. The cause was the gate, which took the repair for an overload: without it the longest stall was 8.3 s, and short steps were no
worse (14.0 against 14.3). So the gate stays open for 90 s when a fleet that held no turns loses 5% of a pool. The same run then gave 14.3 s. At `chaos`'s load it had not engaged (6 to 7 s).

## Rejected without a run

Delaying a long tool's result until its context is warm again would make the next model step look
prompt. It only moves the wait into a step that is not counted, and the user gains nothing.
