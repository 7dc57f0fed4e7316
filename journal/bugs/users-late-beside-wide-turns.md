# Users' short steps were late beside wide batch jobs

**Found by** the simulated `noisy-tenant`.

**How it showed.** The users' short steps took 3.9x to 5.9x at p99, on a fleet that was a third busy.

**Cause.** I logged the governor and the cause of each late step. A wide turn that left the gate by the 10 s rule counted as 150 running agents. The budget is tied to what runs, so it rose, and
its children then passed until the host was 20% over that. A hundred cold prompts made steps late, the target fell to 0.4, and the batch's agents took the count past the marks at which users are held.

**Fix.** A turn of over 32 agents is wide. Its new agents are held as soon as the budget is reached, it is expected to start only as many as there is room for, and its agents do not count when other turns are judged. Its tenant's share still holds.

**Test.** `tests/policy/test_fairness.py::test_a_wide_turn_gets_only_the_room_that_is_left_and_is_no_reason_to_hold_others`.
`test_a_later_turn_of_a_session_is_held_like_its_first` filled the budget with one turn of 150 agents, and now does so with five of 30.

**Tried.** These are simulated at scale 0.01 on seed 1, with 600 s of warm-up, 900 measured and 600 of drain.

| | Users' short steps | Turns an hour |
|---|---|---|
| Before | 3.86 | 380 |
| The fix | 2.14 | 480 |
| The fix, with wide turns' waits left out of the governor's count of late steps | The target rose to 0.92 and over 1% were late. Stopped early | |

Earlier tries, which gave 3.5x at best, changed only what the governor counts as late, or how fast the budget rises.
A floor on the budget was not built: the fall of the target was an effect of the bursts.

**Cost.** Wide turns yield to all others, also to their own tenant's: beside turns of 20 agents, a tester's turn of 40 took 26 to 44 s where it had taken 11. While a wide turn's agents run on, the total can exceed the budget by as many.
