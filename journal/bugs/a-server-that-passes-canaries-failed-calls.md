# A server that passed canaries and failed real requests failed calls

**Who found it.** Its author, as a limit of canaries.

**How it showed.** Half of the calls with no retries failed, beside a sound server.

**Cause.** A canary asks for one token, so the failure was taken for the request's.

**Fix.** A call ends with a failure that may be either side's only once three servers, or all of its pool's, have failed it. Its retries count towards the three.

**What lost.** A larger canary, since no size matches every fault. Comparing the servers' recent successes, since a pool that has just started has none.

**Cost.** A request that every server fails with 500 is sent up to three times. A pool's only server is still believed, since nothing can contradict it.

**Test.** `test_a_server_that_passes_canaries_and_fails_real_requests_fails_no_call`. `test_bad_requests_fail_at_once_and_eject_no_server` demanded one try on one server, which is this bug. It now demands exactly three for such failures, with its old limit of time for each.
