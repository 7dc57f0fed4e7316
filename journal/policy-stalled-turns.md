# Turns that stall, and bursts on an idle fleet

Every figure is from the rig, and is one run. A cell is slowdown p99 / short steps / turns an hour as simulated / longest stall in seconds. Seeds 11 to 13 and draws 501 to 520 were tuned on.
`launch-day` is at scale 0.01, and the trace at 0.04. Differences under a tenth are noise, and few pairs differ in one change only. [The results](policy-results.md) are from fresh seeds.

## A burst on an idle fleet

Of 200 sessions that opened at once on 16 idle slots, most were refused, and the last were told to come back in 60 s. There were two causes. A session takes 5 s to show that it stays silent, but a request waited only 0.5 s. And a ticket's `Retry-After` came from the rate of past admissions, which a young line does not have yet.

Now a fleet that was idle in the last 8 s lets requests wait for 8 s, and a line sends nobody away for more than twice its own age. At most 256 requests wait on a host, because Stoker's client has 512 connections to it, and admitted sessions need some. A client that gives up after 5 s now sees a timeout where it saw a 429, if all the first sessions stay silent.

**This changed the benchmark.** Its starting sessions get one try each, and the old rule refused many of them by accident. They then came back as new sessions, which can be refused, so `aware` carried fewer admitted sessions than its peers. On the trace at twice its load, 139 sessions were in line after 100 s, and now 3 are. All figures of `aware` in overload from before this change are flattered by it, except those of scenarios with a ramp, such as `launch-day`.
I noticed only after a dozen comparisons, so the column "before" below has that advantage too.

## Why admitted turns starved

A turn that had been held for ten minutes, and for its own length, went first. But it still needed room under the limit, and then all its agents went. Turns that cannot be held, for lack of a budget of late steps, pass the line and keep the pool a few percent over the limit. So the line moved by one agent in 10 s. Meanwhile nobody was admitted, which ruined brief first turns.

| Design | `launch-day` | Draw 501 | Draw 502 | Draw 511 |
|---|---|---|---|---|
| Before | 27.4 / 4.3 / 1,533 / 989 | 15.4 / 2.4 / 111 / 2,686 | 37.8 / 1.6 / 3,078 / 654 | 181 / 4.9 / 1,031 / 3,778 |
| A whole turn goes after 300 s, whatever the limit | 13.5 / 149 / 1,478 / 377 | | | 139 / 1,670 / 685 / 462 |
| First in line after 300 s, and forced after 600 | 26.0 / 3.6 / 1,504 / 602 | 21.9 / 1,176 / 45 / 775 | | 132 / 2,373 / 496 / 742 |
| One step is forced every 120 s or more, and the turn is held again | 31.9 / 5.2 / 1,478 / 302 | | 117 / 304 / 949 / 598 | 111 / 1,878 / 531 / 732 |
| The same every 600 s, and never first in line | 9.8 / 5.6 / 1,768 / 603 | 7.1 / 3.4 / 86 / 709 | 105 / 3.4 / 2,695 / 660 | 99 / 3,699 / 416 / 777 |
| One agent goes first after 300 s, under the limit | 16.6 / 15 / 1,600 / 642 | 7.6 / 2.6 / 104 / 1,497 | 54.6 / 1.8 / 3,119 / 663 | 142 / 3.7 / 818 / 3,250 |
| The same, always up to 10% over the limit | 8.9 / 5.4 / 1,760 / 489 | 8.0 / 2.8 / 97 / 1,384 | 59.2 / 2.1 / 2,992 / 717 | 110 / 2,760 / 601 / 927 |
| **Kept:** 10% over only until the line is 10 minutes behind | 9.7 / 4.6 / 1,714 / 509 | 8.6 / 2.7 / 100 / 1,290 | 60.5 / 2.3 / 2,966 / 724 | 139 / 3.6 / 786 / 2,813 |

Draw 511 has a shorter drain from the third row on, and draw 501 a shorter window in the last three, in which "before" has 12.5 / 2.4 / 118 / 2,686. On seed 12, `launch-day` went from 51.5 / 3.9 / 1,284 / 1,863 to 13.6 / 4.5 / 1,582 / 587.
The second and fourth rows are in `experiments/stalled_turns/`, as patches for commit `83df8a75`.

**Every hard bound broke something worse.** Forced steps arrive at a steady rate. Once the caches thrash, each takes longer, so the pool stays over its limit and never recovers: draw 502 ran at 1.4 times its limit for an hour, with tokens 25 times as slow as alone. Taking turns also costs each agent its context once a round. In draw 511, admitted sessions want five times the limit, and one step for each turn in ten minutes would take about 40% of all prefill.
So the rule that was kept bounds the harm and not the wait. A stall now lasts about 5 to 10 minutes while refusing new sessions can relieve the fleet, and **still 20 to 50 minutes when admitted sessions alone overload it**. It costs draws 501 and 511 a sixth to a quarter of the turns that end inside the window, since more turns are half done.

Draw 502 got worse. One tenant wants four times its share, and its turns have no long step at which to wait again. Its admitted turns now go before its tickets after 5 minutes, not 10, so first turns wait longer.

One bug came to light through a test. A turn that was held at its second step still counted as running all the agents that it was expected to start.

## Where the slowest turns of the draws and of the trace lost their time

They were held turns, which others had passed for minutes. On the trace at 1.2 times its load, a turn with a floor of 0.3 s was held for 52 s. Three rules came of that.

| Change | With it | Without it |
|---|---|---|
| A turn that may end within 10 s is not held, and where such turns are common the admission queue moves up to 20% over the limit. Trace at 1.2 times, seeds 12 and 13 | 11.8 and 14.3 | 14.0 and 22.4 |
| Only the first half of that, at 20 s | 15.2 and 19.3, two thirds of it waiting for admission | |
| While turns are held, new sessions no longer ride out a burst of 40%. Draw 513; `gpu-prefixes` and `gpu-peak` with no tier | 3.0; 8.1; 3.9 | 4.2; 8.5; 4.2 |
| The same, on draw 516, while turns under 20 s were spared | 15.2, so the time became 10 s, which gave 9.0 | 11.3 |
| With a host tier, refresh only where some turns are brief. Draw 513's short steps | 1.8 | 20.7 |
| The limit rises at half speed only towards full caches. Draw 508's turns an hour | 59,300 | 55,000 |
| Holds spend less of the 1% while queues spend more than theirs. `launch-day`'s short steps | 4.3 | 7.3 |
| Recomputed prefill limits a pool of lanes, as it does others. `varied/wake-crowd`'s short steps; `peak`'s slowdown | 3.2; 1.06 | 4.3; 1.03 |

In draw 513 the refreshes kept the tier's one loader busy, and slices waited behind them.

These gained nothing: ranking tickets by the usual slowdown of turns and not of tokens, a cap on how fast the limit rises, and calling a tenant a flood only at twice the pool.

## What was deleted

Each was taken away by itself. Cells are slowdown p99 / short steps.

| Mechanism | Scenario | With it | Without it | |
|---|---|---|---|---|
| Priorities for the engine | Trace; with no tier; at 1.2 times, two seeds; with no pacing | 4.9; 5.6; 14.4, 15.1; 8.4 | 4.8; 5.6; 14.2, 15.4; 7.1 | deleted |
| Remembering sessions whose last turn was light | Trace | 4.92 | 4.92 | deleted, as the rule for brief turns does its job |
| Placement's three terms for lanes | `shared-prefixes` | 1.49 / 2.5 | 1.22 / 2.6 | deleted |
| Using slow lanes on purpose in overload | `shared-prefixes` | 1.49 / 2.5 | 1.49 / 2.5 | deleted |
| Limiting lanes by their late steps | `shared-prefixes`; draw 520 | 1.49 / 2.5; 6.1 / 3.5 | 1.32 / 2.6; 4.3 / 3.8 | deleted |
| Letting others pass a late step | `launch-day` | 9.8 / 5.6 | 7.7 / 8.0 | kept |
| Cold jobs share a sliced prefix | `shared-prefixes` | 1.49 / 2.5 | 1.56 / 3.9 | kept |
| Yields that adapt to the late steps | Trace at 1.2 times; Python front end | 10.5 / 2.9; 4.9 / 2.9 | 10.6 / 3.3; 5.2 / 2.6 | kept |
| Counting a new turn's expected agents | `varied/wake-crowd` | 4.0 / 3.7 | 4.1 / 11.2 | kept |
| Each kind's own slowness | Five scenarios | | 2 to 7% worse in four, and 5% better in one | kept, barely |

Only the runs on the plain trace and on `shared-prefixes` had 8 hosts, and the others had 2. The deletions took out about as many lines as the new rules put in, so the policy has 3,280 lines where it had 3,252. Reaching 1,500 would mean giving up mechanisms that do earn something, or a new design.

## Three more designs at twice the load, none kept

These are rig runs on commit `28dc9922`, with seeds 11 and 12 and a drain of 900 s. The trace is at scale 0.02 and the others at 0.01, which is four servers. On seed 11, one of the two hosts logged its line every 150 s.

### Where the stalled turns lose their time

They lose it in the host's line, and most of them before their first step. The slowest 1% lose 58 to 95% of their time there, and nearly all the rest at admission. The line is slow for a different reason in each case.

| Scenario | What the log shows |
|---|---|
| `gpu-prefixes` | The line is frozen. The budget of late steps is spent, so new turns cannot be held. They pass the line and keep the pool at 1.0 to 1.5 times its limit, while a line that is behind moves only under the limit. About 200 turns stay held, and the oldest ages by nearly a second each second |
| `gpu-trace` | The cold start puts 148 turns in line within 15 minutes. Long turns keep their places, and the last of those 148 starts after 35 more. By then the line has 22 turns |
| `gpu-peak`, `launch-day` | Cutting in works, and the oldest stall is mostly 300 s. It grows when the limit falls below the agents that already run |

### The bound

Admitted sessions cannot be refused, so their surplus has to be held. By Little's law, the mean hold is the number of held turns over the rate of holds. A hold at a short step makes it late, so the promise bounds that rate.
On `gpu-prefixes` about 400 turns are held, and there are 14 short steps a second. With 1% of those late, the mean hold is 2,800 s if every hold is at a short step, and 1,400 s if half are. No order of the line gives both 300 s and 3x. That needs holds at steps that are known to be long, or fewer admitted sessions.

### The designs

| Patch in `experiments/stalled_turns/` | Rule |
|---|---|
| `same_room` | A stalled turn may enter wherever a new one could, which is up to 30% over the limit |
| `no_passing` | No new turn passes a stalled one, whatever the budget |
| `time_slices` | While a turn is stalled, one that has run for 5 minutes gives up its place at its next long step |

A cell is longest stall in seconds / short steps / turns an hour / slowdown p99. Up to two thirds of the turns were unfinished, so the slowdowns are lower bounds, and so are the stalls near 3,000 s.

| Scenario, seed | As it is | `same_room` | `no_passing` | `time_slices` |
|---|---|---|---|---|
| `gpu-trace`, 11 | 2,209 / 2.9 / 1,802 / 860 | 1,296 / 4.2 / 1,774 / 514 | 1,207 / 48.7 / 1,630 / 1,152 | 2,167 / 3.1 / 1,776 / 584 |
| `gpu-trace`, 12 | 1,665 / 2.9 / 2,026 / 659 | 1,234 / 4.1 / 1,978 / 501 | 1,023 / 39.3 / 1,752 / 1,273 | 1,647 / 2.9 / 1,927 / 590 |
| `gpu-prefixes`, 11 | 3,414 / 8.8 / 1,193 / 131 | 2,813 / 16.5 / 1,166 / 110 | 1,021 / 89.3 / 1,087 / 64 | 3,200 / 6.0 / 1,082 / 124 |
| `gpu-prefixes`, 12 | 3,212 / 11.8 / 1,142 / 125 | 3,098 / 16.6 / 1,159 / 114 | 976 / 86.3 / 1,142 / 67 | 3,174 / 11.3 / 1,025 / 119 |
| `gpu-peak`, 11 | 616 / 3.5 / 666 / 15 | 672 / 14.1 / 612 / 19 | 1,090 / 2.8 / 672 / 14 | 613 / 3.6 / 594 / 14 |
| `gpu-peak`, 12 | 766 / 2.4 / 632 / 16 | 623 / 13.9 / 236 / 21 | 639 / 3.1 / 612 / 15 | 636 / 3.2 / 590 / 14 |
| `launch-day`, 11 | 513 / 5.4 / 1,672 / 12 | 365 / 5.9 / 1,701 / 10 | 430 / 5.1 / 1,707 / 10 | 525 / 4.5 / 1,722 / 9 |
| `launch-day`, 12 | 479 / 5.0 / 1,518 / 19 | 436 / 5.5 / 1,545 / 18 | 422 / 5.2 / 1,506 / 19 | 475 / 5.0 / 1,509 / 21 |

`no_passing` confirms the cause and the bound. It cuts the worst stalls to about 1,000 s, and short steps then take 39 to 89 times their service time. `same_room` takes a quarter to two fifths off the trace's stall, but breaks the 3x there and on `gpu-peak`.
`time_slices` shortens no stall, and costs up to a tenth of the turns. Together with `same_room`, on seed 11, it gave 1,301 / 3.5 / 1,778 / 500 on the trace and 2,887 / 16.7 / 1,138 / 110 on `gpu-prefixes`.
None brings `launch-day`'s short steps under 4.5. Since each lost on the rows that it was meant for, none was run on the others, and the policy is unchanged.

What is left to try is a limit on admitted sessions while they are idle. It would refuse users of an idle fleet, so an operator would have to set it.
