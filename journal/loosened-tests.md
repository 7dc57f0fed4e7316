# Fault tests that had been loosened

A reading of the history listed twelve places where a test had been made easier, or could pass without running. Each was judged again.

| Where | Verdict |
|---|---|
| The ledger's test allowed a peak of 1.1 times the quota | Restored to under the quota. It passes. |
| Real cuts, frozen containers, a full disk, the older etcd and the browser skipped where they could not run | Under CI they now fail. |
| A benchmark whose final reading timed out stayed valid | It is invalid now. |
| The audit's `csv_limit` case, and a global bound method of a named list | Restored. |
| The audit let a host end when its app's files had changed | Restored. |
| The audit let a timer ring 2 s early | With no allowance it failed once in two tries. A host with a wrong clock reads the others' once a beat, so its time can lag by 0.2 s, and no exact bound is possible. It now allows 0.25 s. |
| `single_faults` allowed 15 s for every fault | Each role has the manual's limit, and 0.5 s for the turn itself. A host's fault gets 3 s instead, for the probe's own client. Model servers keep 15 s, since the manual gives no figure. |
| A silent model call may be copied | Kept. Copying is documented, and the replacement checks that no copy is early and that the first try wins. |
| A batch of trials goes on with spare seeds | The spare seeds are gone. The old rule, that each batch of 60 reaches each path, was decided by luck: `attempts_absorbed` was reached by 2, 1, 8 and 9 seeds of the four batches, and any change of timing deals them anew. It proved that at least four of the 240 seeds reach each path. The test now asks just that, of the same seeds. |
| `unruly_crowds` judges only the other tenant | The probe `crowds_own_tenant` judges both. Crashes and long calls into C held. Beside 60 agents that each think for a second, 6 of the tenant's own 124 turns were late, at most 5.9x, on a busy machine. It is in the suite as a known issue. |
| `unruly_veterans` has no trusted agents | The probe `trusted_veterans` has. A crash and a long call into C each ended a host, which is what `trust_agents` risks. It is in the suite as a known issue. |
| The `waking` profile is not in the suite | It is now, as a known issue: 7 of 141 short steps were late, with a p99 of 15.8x. |
| A removed fence goes unnoticed on seed 299591504 | In one run of the suite's job on that seed, `one_value`, `right_ending` and `idempotent_chats` all caught it, and three later runs each caught it too. A seed fixes the faults but not the timing, so that does not prove that it always is. |

A second reader checked these, and closed two gaps. A job with a known issue passed even if it was killed for taking too long, and `trusted_veterans` excused a host that an endless loop ended.

After these changes `single_faults` held for every fault in one run, as did `saved_or_refused`, `changed_files_and_lost_workers` and `one_wrong_clock`.
