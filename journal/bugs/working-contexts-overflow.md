# GPU-like engines thrashed in overload

**Found by** the simulated `gpu-prefixes` with no host tier, and `gpu-trace` at 33,600 sessions.

**How it showed.** Short steps took about 100x and 11x at p99, and throughput halved.

**Causes.** Figures here are simulated at scale 0.02 on seed 1, one run each.

1. Memory counted as pressure only once late steps had lowered the target. On a batched engine more requests mean slower steps, so the collapse took 200 s, and the door shut after it.
2. The turns average under 100 steps, so none was held at its start. Agents were held in mid-course instead, which made more steps late and freed nothing.
3. The mirror knew nothing of the host tier. An evicted context counted as lost, and was moved to a peer that really had to compute it, or was sliced for nothing. Slices hid the hits from which the mirror would have learnt.

**Fix.** Each server reports the share of its cache that running requests hold, and half is the limit. Turns of 60 steps or more may wait at their start. A server learns whether evicted contexts come back as hits, and if so counts them as warm.

**Tests.** `test_running_requests_leave_room_in_the_caches_before_any_step_is_late`, `test_the_load_shows_the_cache_that_running_requests_hold_with_a_shared_prefix_once`,
`test_a_turn_of_some_dozens_of_steps_waits_at_its_start_before_a_pool_is_full` and `test_evicted_contexts_are_warmed_again_only_if_the_engine_has_really_lost_them`, in `tests/policy`.

| Tried | Result |
|---|---|
| Only holding turns of 60 steps | `gpu-prefixes` still collapsed at 900 s |
| A fixed limit of 1.15 on all contexts that are expected back | 3.09x. `peak` runs at 1.0 to 1.1 by design, so it would be held for nothing |
| The running requests' share as part of `strain` | A pool then counts as full, so `gpu-trace`'s short turns were held, and up to 2.5% of its steps were late |
| No migration | `gpu-trace`'s throughput doubled, and 1 to 2% were late from slicing. That showed the third cause |
| No migration, slicing or warming | The lanes looked full, and short turns were held |
| Correcting the mirror's size by the prediction that includes the tier | On an engine with no tier only misses counted, and the mirror shrank to a quarter. It is corrected by what it holds itself |

**Cost.** New sessions are refused sooner wherever running requests fill half the caches, also where a host tier would have borne more.
