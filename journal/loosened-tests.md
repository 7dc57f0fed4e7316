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
| `single_faults` allowed 15 s for every fault | Each role has the manual's limit, and 3 s for the probe's own client. Model servers keep 15 s, since the manual gives no figure. |
| A silent model call may be copied | Kept. Copying is documented, and the replacement checks that no copy is early and that the first try wins. |
| A batch of trials goes on with spare seeds | Not restored yet. I had kept it, since every one of its own seeds is still judged. A review pointed out that the rare paths get twice the seeds. One batch reaches `attempts_absorbed` only once, so that path needs a trial of its own first. |
| `unruly_crowds` judges only the other tenant, `unruly_veterans` has no trusted agents, and the `waking` profile is not in the suite | Not restored yet. Each would fail on a bug that the README lists. |
| A removed fence goes unnoticed on seed 299591504 | Not looked at yet. |

After these changes `single_faults` held for every fault in one run, as did `saved_or_refused`, `changed_files_and_lost_workers` and `one_wrong_clock`.
