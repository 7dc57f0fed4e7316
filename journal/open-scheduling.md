# Open: scheduling

These are the open bugs of promise 5. Their tests are expected to fail, and are in `tests/known/test_fairness.py` unless another file of that folder is named. Figures are simulated unless they are said to be from real processes.

## What is open

| Bug | What was tried in code | Test |
|---|---|---|
| A crowd that was admitted idle has late short steps. On `gpu-prefixes` and two draws they are later than under 0.5.0 | [Two of three scenarios were mended](bugs/idle-crowds-had-later-short-steps-than-before.md), and three rules failed on the third | `test_short_steps_stay_prompt_when_a_crowd_that_was_admitted_idle_wakes` |
| Its turns stand still for over six minutes | [Many designs](policy-strain.md#when-admitted-sessions-alone-ask-for-too-much). Computing the contexts again would take more than the fleet has | `test_no_turn_of_a_crowd_with_long_contexts_stands_still_for_six_minutes` |
| A fan-out's own calls are late from 2.6 times the slots | [It was raised from 2.25](bugs/a-fan-out-s-own-calls-were-late-too-soon.md), and no scheduler reaches 3 beside other users | `test_a_fan_out_of_three_times_the_slots_is_prompt` |
| Beside a later fan-out, 3 of 872 of others' short steps took up to 8x, which keeps p99. The test asks more, since it judges the slowest | Nothing, and the cause was not traced. A new session for each fan-out shows the same, so the guess that a session's own history causes it was wrong. A change to the policy would outdate its published figures | `test_a_session_that_fans_out_again_leaves_others_prompt` |
| A tenant within its share is refused for the late steps of several others | Nothing. Among thousands of tenants nearly all are within their shares, so sparing them would undo the strain | `test_a_tenant_within_its_share_is_not_refused_for_the_late_steps_of_several_others` |
| A crowd on four slots has late steps | [Three rules were taken away](#a-crowd-on-four-slots), on the earlier policy | `test_short_steps_stay_prompt_when_a_crowd_comes_to_four_slots` |
| Contexts outgrow the caches, or a fifth of the caches are lost | Nothing | `test_working_contexts_do_not_push_each_other_out_of_the_cache` and the test after it |
| A stream of short calls gets only its tenant's share | Nothing | `test_long_steps_take_only_a_share_from_a_stream_of_short_ones` |
| An idle fleet refuses part of a burst, or keeps a request for 9 s first | [The choice](#a-burst-on-an-idle-fleet) | `test_open_policy.py` |
| The line of held turns is slow, a crowd or a flood gets a little too much, and siblings and cold prompts are badly spread | Nothing | `test_open_policy.py` |
| Turns stand still at the usual load, an overloaded pool is slower than `sticky`, a strained pool refuses while it has room, and a tenant beyond its share is late | Nothing. [Each was measured](policy-final-figures.md#what-stands-in-the-way) | `test_open_overload.py` |
| Sleeping sessions are admitted without limit, a moved chat's slices wait, a replaced node refreshes nothing, and steps are late when they are retried or faults overlap | Nothing | `test_open_overload.py` |
| Pauses for processes and replays | Nothing | `test_pauses.py` |
| A made-up reply passes admission | Nothing, since [no check can close it](open-model-servers.md) while a chat that has had a reply is never refused | `test_open_gateway.py` |
| Steps are late beside long calls that look short, when several tenants outgrow the caches, beside a flood of small values, and when a fifth of the machines are cut off | Nothing under the present policy | `test_open_rest.py` |
| Steps are late on a machine that is short of CPU, and in `chaos` on three cores | Nothing, and they were not traced | None. They show only in benchmarks on real processes |

## The audit's `crowd`

It fails now and then, as it did [before release 0.5.0](audit-of-format-4.md). A run on real processes, with seed 404766015, had 3 late steps of 263, where two are allowed.

| Times its service | Its attempts, in seconds from the call |
|---|---|
| 5.1 | 0.31 to 0.57, 0.66 to 0.91, and 1.02 to 1.27 |
| 3.4 | 0.61 to 0.86 |
| 3.2 | 0 to 1.02, 1.10 to 2.12, and 2.27 to 3.29 |

Two of them are tools that the audit makes raise twice. The check counts only the last attempt as service, so three equal attempts are over 3x under any runtime. Those use up the 1% that the promise allows, and one wait for a slot then fails the run. The check was left as it is.

## The audit's `single_faults`

A turn took up to 0.7 s with both global controllers killed, where 0.55 s is allowed. That case ran four times on real processes, each after a control with no fault. The machine's 32 cores had a load of 52 to 84.

| Pair | Longest turn with no fault, s | With both killed |
|---|---|---|
| 1 | 0.45 | 0.42 |
| 2 | 0.58 | 0.90 |
| 3 | 0.69 | 0.75 |
| 4 | 0.81 | 0.78 |

The control breaks the limit in the same three pairs, and both rise with the load. So the cause is a lack of CPU. Release 0.5.0 was not run, but its last audit had [the same miss](audit-of-format-4.md). On the virtual clock, `tests/sim/test_failover.py` holds this fault to 0.05 s.

## Tries on the earlier policy

### Users beside wide batch jobs

[Holding wide turns](bugs/users-late-beside-wide-turns.md) cured this at scale 0.02. At scale 0.003, which has one model server, the users' short steps still take 6.6x between 200 and 400 s.
The tries below are from before that fix.

In `noisy-tenant` at scale 0.01, shortened to 600, 900 and 600 s, the users' short steps take 4.3x before slots were shared among tenants and 5.9x after, on one seed. No stall is over 35 s.
The batch's agents start cold, a hundred at a time, and make some steps late. The governor lowers its target to 0.4 within 800 s. The budget is then about what the users alone need, so the largest of them are held at the gate.

| Tried, one run each | Result |
|---|---|
| Count the lateness of any turn of over 32 agents as incurable | 3.5x, and the target falls at half the pace. Not kept: a fleet with only wide turns would have no feedback from lateness |
| Leave out only the wide turns of a tenant beyond its share, from the late steps and from their total | The target fell as fast as before. Stopped early |
| The same, with cold prompts warmed in the order of tenants' slots | No visible change. Stopped early |
| Let the budget rise by only 1% a tick while more agents are held than run | 4.8x |

### A burst on an idle fleet

At the door, 200 sessions that will stay idle look the same as a crowd that will speak in 3 s. One of the two must be treated wrongly, and a refusal is the one that can be undone ([the choice](bugs/silent-crowd-is-admitted.md)).
Only a session that declares its load when it opens could cure both.
Holding the request for 5 s would turn the refusal into a wait, but the door answers within a second, and many HTTP clients give up at five.

### Long calls that look like short ones

Nothing is pre-empted, so a call that looks like its session's short ones can take a kept slot and hold it. Only a declared duration, or running more calls than there are slots, could cure that.
[Words](bugs/long-command-opens-like-a-short-one.md) tell them apart once two have ended, unless only a number differs.

### An occasional step beside long calls

Two ways of keeping a last slot were built and [undone](bugs/no-slot-for-an-occasional-step.md).

### A first call beside an idle kept slot

[Half of the kept slots are lent](bugs/first-call-starves-beside-kept-slots.md) to a short queue. With one kept slot left, or a longer queue, the call waits for a long one to end. Lending all would let a long call stop every short step.
This is a regression from 7b4c84e, whose model servers kept no slots. Undoing that would bring back short steps of 40x beside any backlog of long calls.

Three rules were tried as patches on the simulated cluster, on a model server, one run each. Long calls take 600 s, and a stream is one session's 0.5 s calls. The first four rows are the longest
that a new session's 0.2 s call took, where "stuck" means the whole 120 s. The others are the p99 of short steps beside a backlog of sessions with one long call each.

| 8 slots unless marked | Today | A bound of 10 s, for one session at a time that has nothing running | The same, if it leaves a slot free | Keep no more than were in use at once in the last 30 s |
|---|---|---|---|---|
| 6 long, a stream, 3 new sessions | stuck | 11 s | 12 s | 1 s |
| 6 long, a stream, 8 new | stuck | 14 s | 17 s | 66 s |
| 6 long, 2 streams, 3 new | stuck | 13 s | stuck | stuck |
| 7 long, a stream, 1 new | stuck | 10 s | stuck | stuck |
| A stream on 4 slots | 1.0x | **379x** | 1.0x | 1.0x |
| 8 users who think for 3.5 s | 2.1x | **14x** | **14x** | 2.1x |
| One stream, and later three more | 2.0x | **4.0x** | **4.0x** | **4.0x** |

None was kept. The bound ends every such wait, but a first call may be long, and then it stalls sessions that are known to be short in place of one that may be.
The last rule is the nearest. It cures half of the cases, and gives the margin for growth to every backlog. With 10 s in place of 30, its 66 s became 24.

### Light users beside a partly busy pool

Eight users a second open a session, and make one 0.25 s model call 3 s later, on 16 idle slots. With the sandbox idle, 28 of 320 are refused, none in the second half. With 4 of its 8 slots busy, 213 are, and 291 on 7b4c84e.
A small fleet's places are sized by its busiest pool, and users who are typing hold them. The pass for spare pools adds only about two sessions a second.

| Tried, one run each, before [the pass was mended](bugs/spare-room-given-out-twice.md) | Light users refused | p99 of a heavy crowd on 8 model slots |
|---|---|---|
| No change | 209 | 2.3x |
| Free a tenant of spare pools from the small fleet's places | 20 | **15x** |
| Count a session that passes for 1 s, not 5 | 20 | **27x** |

Neither was kept, since a refusal can be retried and an admission cannot be taken back.
The same places err the other way too. Beside 30 busy sandbox slots of 32, they let 15 users who type for 4.5 s onto 8 model slots, at 6.3x. 7b4c84e let in 8, at 1.0x. Beside 20 busy slots, users who do not type at all take 4.8x, and 2.0x on 7b4c84e.
Why the older door admitted fewer was not traced. Places for each pool might cure both, and would be a redesign.

### A crowd on four slots

`benchmarks/crowds.py "sandboxes=1 slots=4 hosts=1 users=30"` holds on 5 of the 20 seeds from 1000, and on 21 of the 40 from 2000. On 7b4c84e it holds on 13 and 27. No fix was tried.
I suspected the door's newer rules, but taking away the pass for spare pools, the limit on silent sessions or the lifting of limits each left it at 5 of 20.
On the first ten seeds the step lies between `387b7af` and `f08533d`, where the policy did not change. So part of it may be a shift in timing at start-up, which I did not check.

### A long wait at the gate

[The faster line](bugs/line-of-turns-moves-too-slowly.md) is off while caches are over half full or short steps queue. Starting more turns there would make every session's steps late.
On overloaded `gpu-prefixes` the longest wait was 98 to 163 s on three seeds.

### Not tried

Turns that outgrow the caches after they have begun (19x their warm time, though 2.4x their service time), lost caches, and the pauses for processes, replays and the ledger.

The three cases of kept slots above are settled by [the new rules for slots](slots.md), except for long calls that do not declare themselves.

The policy has since been [rebuilt](policy-two-levels.md). That settled the light users beside a busy pool, and made a long wait at the gate a stated limit.
