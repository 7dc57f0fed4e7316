# Crowds that come, or wake, at once

"Late" is a short step over 3x its service time; the promise allows 1%. Audit figures are from real processes on an 8-core
VM. Scenario figures are from the quick model (simulated; `experiments/policy_model` in commit `0731c29`, [since retired](fast-simulator.md)), one seed each.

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

## That was not enough

**That fix was not reliable on 9 slots.** My four runs held (p99 1.4 to 2.4), and I took that for enough. Of the audit's own eight, five held
(0 to 2 late of about 300) and three missed:

| Seed | Late | p99 |
|---|---|---|
| 336695121 | 4 of 273 | 7.5 |
| 219419913 | 13 of 305 | 10.9 |
| 401167614 | 37 of 341 | 48.5; its last user also outlasted the 90 s allowed, still progressing |

Pooled, 58 of 2,391 were late. Five of the eight ran on 2 cores. In the one miss that was traced, steps waited 1 to 7 s for a slot, with 7 to 9
of the 9 busy, from 5 s to 37 s of the run.

My guess at the cause was overshoot at the cold start: each host's window grows as `2 * settled + 1` while the pressure is under 0.3
or still being averaged, and a session that is let in stays for up to 12 turns. One of my runs that held admitted 14 in its first 10 s, where others took 8 or 9, and kept 7.5 slots
busy for 20 s. Past four turns a host, the window then holds first steps, which would explain a 48x. Also, the audit's 7 s runs share a name
with its short ones, so no slot is kept from them.

## One size for the fleet

A real run takes three minutes, so I wrote `benchmarks/crowds.py`: the audit's mix of calls and users, on the simulator's production nodes, at about 4 s a run.
**It does not reproduce the audit's misses**: 0.2.0 holds in 20 of its 20 default runs, and in 8 of 10 real ones. Real runs did bear out the guess. The one at 10.9x
admitted 15 sessions in its first 10 s, and its steps waited up to 4.4 s from 6 s to 21 s. Two runs that admitted 14 held, so it takes bad luck too.
What the simulator found was worse, in cases that the audit does not have:

| Fault | How it showed | Now |
|---|---|---|
| A host's places followed its own use, so they drifted apart | 2 on one host and 7 on another, each with a line | Hosts report their use, and take their share of the total. Half of a host's excess stays with it |
| Each host grew as `2 * settled + 1` | the overshoot above | A busy small fleet grows to 1.25 times its 4 s mean, plus one |
| A session that paused over 1 s was not counted | with 4 s between turns, 25 sessions were in after 7 s | It keeps its place for up to 10 s, by the learnt chance that it goes on |
| **A restarted host had no limit until its first tick** | 20 to 30 sessions got in at once | It starts with one place |
| Turns stalled by a fault look light | the door doubled while nothing ran | No growth while a host's outstanding steps exceed its share of slots |
| The limit on open sessions lagged by a minute | after a storm, a pressure of 0.12 with 200 tickets in line | On a small fleet it ignores turns that the window foresaw. Its mean is kept per share of the shards |

Simulated, seeds 1000 to 1019, which were not used in tuning. Each cell is 0.2.0, then now.

| Case | Held, of 20 | Late, % | Worst p99 | Turns in 60 s | Last user done, s: median; worst |
|---|---|---|---|---|---|
| default | 20, 20 | 0.12, 0.02 | 2.9, 2.0 | 196, 196 | 66, 61; 87, 87 |
| `think_s=4` | 2, 19 | 2.32, 0.30 | 17, 4.0 | 233, 172 | 69, 62; 84, 86 |
| `think_s=7` | 2, 16 | 2.22, 0.42 | 18, 6.2 | 225, 172 | 60, 61; 81, 81 |
| `first_s=1` | 9, 18 | 1.81, 0.32 | 18, 5.6 | 219, 188 | 73, 66; 93, 80 |
| `first_s=3` | 1, 8 | 5.27, 1.99 | 47, 43 | 240, 210 | 80, 70; 99, 97 |
| `storm_s=40` | 10, 19 | 2.68, 0.25 | 49, 3.5 | 198, 174 | 87, 62; 139, 91 |
| 4 slots, 1 host | 13, 13 | 0.79, 1.12 | 6.2, 4.6 | 94, 105 | 66, 51; 93, 76 |
| `hosts=8` | 19, 19 | 0.24, 0.15 | 3.7, 4.3 | 222, 222 | **71, 84; 82, 121** |

Real processes, fresh seeds, 2 or 4 cores a run:

| | Held | Late | Worst p99 | Last user done, s |
|---|---|---|---|---|
| The door of 0.2.0 | 8 of 10 | 18 of 3,117 | 10.9 | 60 to 83 |
| Two drafts | 10 of 10 | 11 of 2,914 | 2.6 | 57 to 81 |
| Now | 12 of 12 | 13 of 3,607 | 3.0 | 57 to 80 |

Twelve runs against ten prove little by their count. The better evidence is why steps were late. Each of the last 13 was a second or third attempt
of the audit's failing tool, and waited under 0.02 s for a slot. Three runs over one run's time is late under any policy. That uses about one of the two or
three late steps that a run is allowed, so an occasional run will still miss.

Wrong guesses and choices:

- I took the floods after a storm for doubling on stalled turns, and then for opens that outlasted their 0.3 s. Both were worth closing, but the worst runs stayed at
  19x until a trace showed that the flooded host had always just restarted.
- Dividing a host's count by its share before averaging blew up when the share was near 0. `FleetAverage` averages both and then divides.
- A paused session's chance of going on starts at 0. Starting at 0.25 held in 12 of 12 runs at `think_s=7`, against 10. But a cold fleet would then keep places
  for one-shot requests, and could refuse a handful of gateway users for its first 10 s.
- Counting paused sessions was not enough: 9 of 12 held at `think_s=4`, since the number awake varies too. The spare slots now grow with the idle share of the places: 12 of 12.

Still open: `first_s=3` is a waking crowd in small, and only a [strict door](strict-door.md) stops it. On 4 slots the six turns that may always work are probably too many.
With 8 hosts a place is a whole host's part, and the slower finish suggests that hosts with no line do not hand theirs on. I did not trace those two.

The large fleets did not move (quick model, scale 0.04, seed 1; "now" includes the changes to the sandboxes' queues):

| short p99; slowdown p99 | 0.2.0 | now |
|---|---|---|
| `peak`, 40,000 | 1.76; 1.02 | 1.76; 1.02 |
| `peak`, 45,000 | 2.51; 1.14 | 2.52; 1.14 |
| `saturated` | 2.52; 10.7 | 2.49; 10.7 |
| `head-of-line` | 1.58; 1.15 | 1.58; 1.15 |
| `wake-crowd` | 2.41; 3.99 | 2.38; 4.03 |
| `cold-start` | 2.80; 7.10 | 2.82; 7.02 |
| `surge` | 2.23; 1.61 | 2.23; 1.63 |
| `long-lived` | 3.02; 3.63 | 3.01; 3.87 |
| `cold-chats` | 3.32; 192 | 3.32; 192 |

## Quiet sessions beside a crowd

The audit's `neighbours` probe has six sessions run one 0.5 s tool a turn while 300 others wake. If those made long model calls, the six were up to 44x late
with every sandbox idle. The window had one line for all pools, and long turns never left it room.

A short turn now passes the window and the gate while its host has few steps of its first step's kind outstanding. A kind is a pool, and whether the tool is known to be short.
Two other rules were rejected without a run. "Its pool has a free slot" fails beside long tools, which fill every slot that is not kept, and on 9 slots each dip would let in another
turn. A fair share of the window for each tool's name fails when the crowd begins with the same tool and then naps. So the count must also have been under half its limit over the last 2 s.

The five cases with a crowd held in two runs of the probe, with no late step of about 150 in each. A waking crowd on 9 slots is a little worse: 13.2% late against 11.3%, simulated.

## What cannot be done

Let `n` admitted sessions each begin a turn at the same instant, with a first step of `s` seconds, on `c` slots. A step's time runs
from the turn's acceptance, and at most `3c` steps can end within `3s`. So `n - 3c` are late under any scheduler. With `k` short steps a
turn, the late share is at least `(1 - 3c/n) / k`. For 80 on 9 slots that is over 1% unless turns have 66 short steps. `peak`'s have 265, and
the audit's have about two that it measures. Its `waking` profile gives 46 of 359 late, a median of 1.1x and a p99 of 105x. Holding turns
makes that p99 larger and the late steps fewer: in the first row above, with nothing held, over half were late.

Only the door could prevent it, by admitting no more idle sessions than can work at once. On `peak`'s fleet that is about 9,000
of the 40,000. Nothing that the door can see tells the two apart before the crowd wakes. [strict-door.md](strict-door.md) measures that door.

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
