# A crowd that opened before it spoke was admitted whole

**Found by** a tester of overload.

**How it showed.** 80 users opened sessions on 8 slots and spoke 3 s later. All were admitted, and their 1 s steps took 13x.

**Cause.** A new session held a place for 0.3 s. The longer spans started from a share of 0 and counted only on a fleet that was busy already.

**Fix.** Sessions that opened in the last 5 s and wait for their first message count as the learnt share of such that go on, starting from 1. They may number 1.5 times the slots of the pool that would fill first.

**Test.** `tests/policy/test_opening.py::test_a_crowd_that_a_small_fleet_cannot_serve_is_refused`.
`test_sessions_that_open_and_wait_soon_take_no_place` required over 100 silent sessions on 9 slots within 1.5 s, which is the bug. It now requires 13 in the first 5 s, and over 100 in the 1.5 s after.
A tester judged that less strict, so the first form is kept as an expected failure in `tests/known/test_fairness.py`.

**What failed.** Two sessions a slot gave 3.0x on real processes, since the window held four of the sixteen turns. Counting the largest pool's slots let in 24 beside a 16-slot model server, and gave 28x.
At first every session that had taken no step counted, so agents that begin with a sleep were refused, and a test of the ledger's space failed.
It still failed once those counted only for their first 0.3 s, since requests were refused after 0.5 s. A request that waits only on that doubt now waits it out.
The smallest pool would throttle a large fleet that has one tiny pool, so each pool's slots are divided by its share of the steps so far.

**Cost.** A program that opens many sessions and sends to none is refused for 5 s at a time until the host has learnt that: on `stoker dev`, from the 49th.
A host that has learnt it admits a later crowd, until it has learnt otherwise. So does any host if the crowd is silent for over 5 s, or if its agents emit a greeting first: the policy cannot tell that from a session that has ended.
