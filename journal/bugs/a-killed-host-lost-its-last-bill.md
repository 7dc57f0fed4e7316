# A killed host lost the bills of requests that it had answered

**Who found it.** It was a documented limit of 0.5.0.

**How it showed.** Gateway requests with no key that a host had answered in its last second were never billed.

**Cause.** Such requests are in no log, and their counts were saved once a second.

**Fix.** An answer waits for the commit of its bill. Calls that end during one commit share the next, and a cell's hosts together make about 400 such commits a second at most. These requests must go on with no ledger, so the wait ends after 0.1 s. From then on no answer waits, until a bill has been committed within that time again. On a real cluster, 90 of 90 requests were billed through three kills, each just after an answer.

**What we tried first.** Each request took a lock and flushed, and each flush read the host's receipt before it wrote. That tripled a lone request's time and CPU. The receipt is now remembered, and read only when its guard fails.

**Cost.** Measured on a machine with a load of about 65 on 32 cores, one run each. The first two rows are of three ledger members and a mock server, and the rest are from `benchmarks/gateway_calls.py`.

| p50 in ms, and the cluster's CPU in ms for a request | Before | The first try | Now |
|---|---|---|---|
| One client | 3.1, 2.8 | 7.9, 8.9 | 5.4, 5.5 |
| Eight clients | 15, 1.9 | 22, 4.5 | 15, 2.8 |
| 2 KB, one client | 3.0, 2.8 | | 4.8, 4.6 |
| 80 KB, one client | 6.1, 5.3 | | 7.6, 7.2 |
| 2 KB, 64 clients | 172, 2.0 | | 67, 1.4 |
| 80 KB, 32 clients | 164, 4.0 | | 97, 4.1 |

The last two rows are no gain. `smg` was also two or three times as slow during the run before the change, so they show only that the cost is under the noise. On a slow disk each answer waits for a commit, up to the 0.1 s.

**What stays open.** A host that is killed while its ledger is away or slow loses the counts that it has yet to save. Closing that would make these requests need a ledger.

**Test.** `test_an_answered_request_is_billed_though_its_host_dies` and the test after it, in `tests/gateway/test_direct.py`.
