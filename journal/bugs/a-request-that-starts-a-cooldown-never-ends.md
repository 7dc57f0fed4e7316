# A request that starts a cooldown never ends

**Who found it.** A tester of model servers.

**How it showed.** One request always got 500, after which its server said 429 or 503 for 2 s. It was sent 41 times in 200 s.

**Cause.** A busy canary excused the failure, but did not count as a crash, so no limit applied.

**Fix.** It counts as a crash, and a suspect's trial needs a canary that is really answered. The call ends with `CrashesEngine`. A fixed number of free tries lost, since innocent calls see the same 500 and 429 throughout a long outage.

**Cost.** About six sends where the retries allowed three. The first version starved suspects under a tight rate limit, since their canaries spent it. So a trial now keeps its slot for about a minute for each request while the server is busy.

**Test.** `test_a_request_that_leaves_servers_refusing_all_work_fails`.
