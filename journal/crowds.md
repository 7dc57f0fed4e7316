# Crowds that come, or wake, at once

"Late" is a short step over 3x its service time; the promise allows 1%. Audit figures are from real processes on an 8-core
VM. Scenario figures are from the quick model (`experiments/policy_model`, simulated), one seed each.

## The problem

The audit's `crowd` profile (80 users, 9 sandbox slots) gave short steps of 17x to 40x. The docs called it a limit of tiny
fleets. It was not: `scenarios/varied/wake-crowd.toml` wakes 25,000 admitted sessions within seconds on `peak`'s fleet, and gave 22x.

There were four causes.

1. **On real hosts the gate never held a session's second turn.** A host counts a root agent's steps across turns, and the policy
   took any agent with steps done for one taken over in mid-course. The quick model made a new root for each turn, so every
   simulated figure had a gate that real runs lacked, for five turns in six. I found it because the window's count of turns
   did not match the slots in use. The model now counts as hosts do.
2. The door saw a session only from its first step. Eighty requests in one commit all found the window empty, and a session
   between two quick turns gave its place away.
3. The budget of agents is unlimited until the load shows, some seconds later, and never under 64.
4. A short job that met a full sandbox was offered once, by reports a tick old. Even with four users, 2 of 140 steps were late.

## What was tried

`python -m audit run DIR --profile crowd --users 80 --seconds 60`, load phase:

| | late | p99 over the whole run | users done, s after the load |
|---|---|---|---|
| before | 213 of 392 | 17.4 | 35 |
| just-opened and just-answered sessions keep a place | 47 of 396 | 6.2 | 85 |
| and short jobs try each likely peer, each tick | 4 of 326; 8 of 378 | 3.8; 4.3 | 85 |
| and later turns are counted | 1 of 267; 0 of 285 | 3.5; 3.3 | over 90: **the audit failed one run for it** |
| and spare slots by the square-root rule, with called places counted as taken (chosen) | 0 of 301; 2 of 322 | 2.5; 4.1 | 65 |

The last row's p99 in the load phase is 1.4 and 2.4. The rest is the reading after the blackout, where 24 idle sessions wake at once on
cold workers: 3 of 21 and 5 of 37 late.

The fourth row starved the fleet: 2.5 of 9 slots busy with 60 users in line. A host had two places, a freed one stood empty for up to
a second until its ticket came back, and the emptier fleet was taken for a smaller one that needed more slots spare.

A session that opens idle must count as working until it proves otherwise, or the first crowd gets in. That would refuse the 33rd of 50
idle sessions on an idle `stoker dev`. So a request with nobody ahead of it waits up to half a second on the host, which is longer
than the proof takes.

`wake-crowd`, scale 0.04:

| | short p99 | slowdown p99 |
|---|---|---|
| before | 22.2 | 4.0 |
| woken turns wait beyond twice the settled count | 6.2 | 4.0 |
| long turns that fan out grow by 15% of the settled count (chosen) | 2.5 | 4.1 |
| by 5% | 2.5 | 4.1 |

Doubling was too fast because a turn's load comes seconds after it starts: 120 turns became 900 first prompts, 8 s of every lane.

## What is still open

**The fix is not reliable on 9 slots.** My four runs held (p99 1.4 to 2.4), and I took that for enough. Of the audit's own eight, five held
(0 to 2 late of about 300) and three missed:

| Seed | Late | p99 |
|---|---|---|
| 336695121 | 4 of 273 | 7.5 |
| 219419913 | 13 of 305 | 10.9 |
| 401167614 | 37 of 341 | 48.5; its last user also outlasted the 90 s allowed, still progressing |

Pooled, 58 of 2,391 were late. Five of the eight ran on 2 cores. In the one miss that was traced, steps waited 1 to 7 s for a slot, with 7 to 9
of the 9 busy, from 5 s to 37 s of the run.

The cause is not proven. The likeliest is overshoot at the cold start: each host's window grows as `2 * settled + 1` while the pressure is under 0.3
or still being averaged, and a session that is let in stays for up to 12 turns. One of my runs that held admitted 14 in its first 10 s, where others took 8 or 9, and kept 7.5 slots
busy for 20 s. Past four turns a host, the window then holds first steps, which would explain a 48x. Also, the audit's 7 s runs share a name
with its short ones, so no slot is kept from them. Next: grow a small window by one place for the whole fleet, once a turn's length, and
judge it on 20 seeds. The door's slow turnover on so few places needs watching, since it already comes near the audit's time limit.

## What cannot be done

Let `n` admitted sessions each begin a turn at the same instant, with a first step of `s` seconds, on `c` slots. A step's time runs
from the turn's acceptance, and at most `3c` steps can end within `3s`. So `n - 3c` are late under any scheduler. With `k` short steps a
turn, the late share is at least `(1 - 3c/n) / k`. For 80 on 9 slots that is over 1% unless turns have 66 short steps. `peak`'s have 265, and
the audit's have about two that it measures. Its `waking` profile gives 46 of 359 late, a median of 1.1x and a p99 of 105x. Holding turns
makes that p99 larger and the late steps fewer: in the first row above, with nothing held, over half were late.

Only the door could prevent it, by admitting no more idle sessions than can work at once. On `peak`'s fleet that is about 9,000
of the 40,000. Nothing that the door can see tells the two apart before the crowd wakes.

Rejected without a run:

- Delaying the reply to `send` until the turn may start. It moves the wait to where the figure does not look, and the user gains nothing.
- Newest first at the gate. Fewer turns would wait, each for longer, and the share would still be about 5%.

## Idle sessions that wake steadily

With short turns, the load comes from sessions admitted long ago. A door that looks at the present admits somebody at every quiet
instant, and so sheds nothing: in `cold-chats` the line was empty while the pressure was 1.3 to 1.45. The open sessions are now limited to
their mean over the last minute, divided by the mean pressure.

Holding short turns there was a wrong guess. With lanes 63% busy it made 2.5% of short steps late by itself (p99 9.0 against 3.8).
They are now held only when a pool is full.

The target load for short turns follows steps that are late against their service time, and no longer against their warm time.
A refusal costs a short turn minutes, and is worth that only for the promise.

| short p99; slowdown p99 | before | after |
|---|---|---|
| `cold-chats`, scale 0.02 | 5.6; 2.9 | 3.03; 5.8 |
| the same, with the door shut for the whole run | | 2.82; 242 |
| the same at 50,000 sessions | 3.6; 2.2 | 2.4; 2.1 |
| `long-lived` | 3.7; 2.7 | 3.0; 3.1 |
| `trace` at 44,000 (before: a real run) | 2.6; 62 | 1.8; 55 |

Most of the gain in `cold-chats` is the unsliced last part ([cache-lifetime.md](cache-lifetime.md)). In `long-lived`, one miss makes a step late
while the lanes are 40% busy, which was the lowest target. Near that target the contexts are now held to 80% of the caches. It costs
throughput: the lanes fall from 46% to 29% busy.
