# Tests that were eased for release 0.5.0

A reading of the history from 0.4.0 to 0.5.0 found 25 places where a test had been loosened or deleted. [An earlier list](loosened-tests.md) covers 0.4.0. Wherever the old assertion could still be written, it was run against today's code. One that passed went back. One that failed is now a strict expected failure in `tests/known`, with a line in the README.

Paths are under `tests/`. "Policy" is `known/test_open_policy.py`, and "limits" is `known/test_open_limits.py`.

| Test | What had been eased | Outcome |
|---|---|---|
| `test_a_tenant_that_fills_its_share_stops_only_itself` | A peak of 0.8 of the quota became 0.91 | Open. `known/test_hosts.py` asks for 0.8 at all eight phases. |
| The audit's `full_tenant` and `full_tenant_in_a_storm` | 60 s after a blackout became 90 s | Restored. Each held in its one run since. Half of that time is the lease's grace, and the limit was missed twice before, so it may be missed again. |
| `host/test_slow_replay.py` | The wait behind a slow session no longer depended on its size | Restored, on a simulated host, as `test_each_slow_session_delays_the_others_only_for_its_size`. Sessions whose steps are all still running miss the old bound, with 32 in 0.5 s where it was 40. Nothing waits for those, so the test leaves them out. |
| `test_whether_a_new_turn_is_held` | A flood was held at 10 turns for an allowance of 9, and then of 6 | Open, in policy. It is held for 6, and not for 7. |
| `test_held_turns_go_whole_even_if_no_other_ever_ends` | One turn every 10 s under any pressure, and not only with full caches | Open. The last of 20 turns waits 200 s in either case, and policy has the test of a minute. |
| `test_an_endless_turn_waits_at_under_one_step_in_a_hundred` | 1.1 s became 11 s | Restored. It keeps its taught kind of turn, since the other kind is now never held. |
| `test_a_file_that_mixes_the_ledgers_of_two_clusters` | Only the nodes of the cell with the wrong ledger are refused | Replaced. A cell must start without the others, so `test_a_node_exchanges_nothing_with_a_wrong_ledger_of_another_cell` checks what the refusal was for. The list of keys that a restore keeps is still exact. |
| `test_a_step_that_was_sent_again_stays_put_but_is_returned_by_a_drain` | A step may move after two tries | Kept. The point is a bound on moves, and its two successors in `control/test_moves.py` pin the new bound from both sides. |
| `host/test_repeats.py` | Another note, or another field set, no longer raised `Conflict` | Restored. The bug has been fixed since, and both assertions pass. |
| `test_the_wait_is_under_a_second_whatever_the_policy_says` | Ten seconds | Open, in policy. The wait is 9 s. |
| The mutation `delete_blobs_that_the_log_names` | Deleted, since no trial reached it | Replaced by `test_a_deleted_sessions_blob_stays_while_the_log_names_it`, in which the trials' checker catches that mutation. |
| The trials' `_expect_no_bindings` | It waits out the grace for a dead holder's revocation | Kept. Promise 3 needs that wait. Bindings, and the revocations of live holders, must still be gone in 8 s. |
| The audit's `right_ending` | Two reasons for parking are excused in an upgrade | Left as it is: only a session from before the upgrade may park, and once for each reason. The next row has the strict test of one reason. The other has none. |
| `test_a_session_finishes_the_clean_up_that_it_had_begun` | The test resumes the cancelled session | Open, in limits. |
| The audit's `majority_first` | Gateway requests with no key are exempt | The subject is gone, since those are no longer stored futures. Requests with a key are judged as before. |
| The audit's `half_replies` | A failure in 90 s, in place of a warning in 45 s | The subject is gone, since aborts are no longer retried for ever. `test_a_server_that_keeps_aborting_is_reported` has the warning. |
| `test_long_steps_take_only_a_share_from_a_stream_of_short_ones` | It became an expected failure | Open, in `known/test_fairness.py`. |
| `test_no_turn_waits_over_a_minute_while_the_caches_are_full`, `test_a_small_idle_fleet_admits_a_hundred_sessions_within_two_seconds` | Deleted, though their bugs were open | Both are back, in policy. |
| About 90 tests of the old policy | Deleted with it | They were run again, but most call that policy's own classes, or give hints that today's policy does not read. Short commands beside long ones has a successor in `policy/test_slots.py`, which has its count of steps back. A session with much slack has only a weaker successor, `test_every_call_gets_a_slot_under_any_stream_while_an_endless_call_runs`, which allows minutes where it allowed 5 s. A waking crowd no longer starts in exact order, by design; in a trial of 130 sessions none was over four places out. |
| The random events of `policy/test_models.py` and `policy/test_sandboxes.py` | 24 and 12 seeds became 12 and 8 | Restored. |
| A heavy crowd, siblings, and a backlog of cold jobs | 9 admitted became 10, one server became two, and 5 offers in 2 s became 4 in 3 s | All three are open, in policy. |
| `test_beside_a_full_pool_a_host_admits_only_what_the_spare_one_can_serve` | 16 admitted became 20. The reading had missed this one | Open, in policy. |
| `test_a_cancelled_request_leaves_nothing_behind` | Its session keeps its place in the replay | Open, in limits. |
| `host/test_several_ledgers.py` | Deleted | The subject is gone, since a node has one ledger. `test_no_sum_is_wrong_while_cells_come_and_go` has the same load and check. |
| `host/test_bulk_pacing.py` | Deleted | Open, in limits. Beside 12 MB of values of 60 KB or 500 KB, on a disk of 5 MB a second, a neighbour's step of 0.2 s takes 2.2 s or 1.0 s. The passing test had only values of 2 MB. Those of 500 KB are paced, and why they still delay it is not known. |
| `test_a_returning_host_replays_one_shard_at_a_time` | Deleted | The subject is gone. `test_working_shards_move_in_rounds_of_a_few_sessions_an_heir` has an exact bound for the new rounds. |
| Three tests of `gateway/test_busy_sessions.py` | Deleted | `test_the_calls_of_a_dead_host_are_aborted_and_no_others` has the same check for calls with no key. A call with a key is meant to outlive its host, so that a retry can join it. |
| `test_a_class_that_cost_a_shared_worker_shares_none_again_and_operators_are_told` | Renamed, since only that session is set apart | Kept, so that one call cannot change how a tool runs for others. It now checks that side too, and the README lists it as a bug that each such session can cost its neighbours a pause. |
| About 360 tests of agents, objects, values and imports | Deleted or rewritten for narrower rules | Those of `workflow/` and `known/` were run again. Most fail on a renamed internal, or meet a refusal or a park of the narrower rules. About 40 fail in other ways, of which five were read and showed no new loss. Three expected failures that had been deleted still fail, and are back in limits: a new volume, an older session's Pydantic dataclass, and a future inside a validated record. `test_a_value_that_one_call_may_take_can_go_to_many` also fails, but it depends on the machine's speed and was not put back. The other losses that are known have tests in `known/test_open_agents.py` and `known/test_open_objects.py`. |
| `host/test_held_for_space.py` | Admission control was turned off | It had been restored before the release. |
