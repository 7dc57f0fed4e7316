# `timeout_s=1` took 10 s against a paused host

**Found by** a tester of the client.

**Cause.** The clock started only when the first try had failed, and no try was cut at the limit.

**Fix.** The clock starts with the first try, or for a long poll when its host fell silent or its wait ran out. Silence cuts any try at the limit, and the limit cuts any retry. A first try at a host that answers probes is left alone: it is not failing, and programs with a short limit rely on that. Each try gets 1.5 s, and one paused host among several never fails a request.

My first version counted the gap between two probes as silence, and rounded ticks up. On reading it again, that would have used up a limit of under a second before the first retry.

A related lead was true: `result(timeout_s=0)` timed out on a finished session, because the wait was cancelled before it had asked. The limit is now the poll's own `wait_s`, and there is always one poll.

**Cost.** Calls give up sooner. **Tests:** `tests/client/test_deadlines.py`, and `test_a_wait_of_no_time_finds_what_is_there`.
