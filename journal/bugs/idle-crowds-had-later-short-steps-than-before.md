# Crowds that were admitted idle had later short steps than under 0.5.0

**Who found it.** The benchmarks that were run for [the fix to stalled turns](../policy-strain.md), which caused it.

**How it showed.** When sessions that had opened idle asked for twice what the fleet has, short steps took 41 times their service time on `gpu-trace`, 55 on `gpu-peak` and 176 on `gpu-prefixes`. Release 0.5.0 had 2.9, 2.7 and 11, though it let turns stand still for longer.

**Cause.** Counting the late steps by the rule that had held them showed a different cause in each.

| Scenario | Late short steps, in percent |
|---|---|
| `gpu-trace` | 1.5 were new turns' first steps, which waited behind the stalled turns. Most of those turns were warm chats that needed only a moment |
| `gpu-peak` | 0.5 were the first steps of the agents of a turn that had cut in, though each would have come to a test run three steps later |
| `gpu-prefixes` | 0.5 for each of those two reasons, and 1.9 for queues at the servers |

**Fix.** A warm chat's short step passes a line that is behind, while the pool is under 30% over its limit and no turn has stalled for 20 minutes. Where a kind often takes a step that is short under a tenth of the time, a turn that cut in starts all its agents, and they wait at that step.

The second rule at first raised the longest stall on `gpu-peak` to 817 s. I took that for a slow line of held turns, but no hold was over 330 s. The stall was in a sandbox's queue, which goes by slack. Calls of turns that had lost 1,000 s passed the others for as long. Lost time now gains a call at most a minute.

A cell is short steps at p99 / longest stall in seconds, from one run in the rig on seed 902. Seed 904 follows in brackets.

| Tried | `gpu-trace` | `gpu-peak` | `gpu-prefixes` |
|---|---|---|---|
| Release 0.5.0 | 2.9 / 2,097 | 2.7 / 771 | 11 / 3,079 |
| Before this fix | 41 / 891 | 55 / 487 | 176 / 1,243 |
| New turns pass, and wait once they have run for 20 s, or for 60 s | 541 / 1,289, or 83 / 1,240 | | |
| Warm chats always pass | 3.09 / 1,088 | | |
| And stalled turns may take the pool 30% over | 4.3 / 1,150 | | |
| The same, and warm chats pass only under that | 28 / 942 | | |
| **Kept:** warm chats pass under 30% over, and stalled turns keep their 10% | 3.06 / 1,141 | | |
| Agents wait at a step that is sure to be long | | 2.9 / 817 (2.5 / 1,038) | |
| And cutting in gets twice the servers' time | | No change | |
| And no turn is let go into a full sandbox pool | | 2.9 / 730 (2.5 / 953) | |
| **Kept:** or lost time gains at most a minute | | 6.8 / 368 (2.5 / 422) | |
| Both of those | | 6.8 / 368 (2.5 / 405) | |
| Wide turns that have not begun go whole, and never cut in | | | 126 / 1,255 |
| No cutting in for ten minutes after the line was behind | | | No change |
| And a line that is behind moves only under the limit | | | 411 / 2,052 |

**Cost.** The longest stall on `gpu-trace` is a quarter longer than before this fix, and about half of 0.5.0's.

**What is left.** `gpu-prefixes` is no better, and neither are draws 60911 and 60927. In `gpu-prefixes` no step is sure to be long, so [the bound](../policy-stalled-turns.md#the-bound) applies: either steps are late or turns starve.

**Tests.** `test_a_warm_chats_short_step_passes_a_line_that_is_behind_but_not_for_ever` and `test_its_further_agents_wait_at_a_step_that_is_sure_to_be_long_if_there_is_one` in `tests/policy/test_overload.py`, and `test_calls_of_turns_that_were_held_for_long_do_not_pass_the_others_for_as_long` in `tests/policy/test_sandboxes.py`. What is left has an expected failure in `tests/known/test_fairness.py`.
