# Withdrawn calls counted against limits

**Who found it.** Testers of agents and of clients' records.

**How it showed.** Sixty questions timed out and were asked again, and the session failed for having over 100 open.

**Cause.** A call counted until its cancellation had committed.

**Fix.** It stops counting when it is cancelled. A step's cancels now reach the host with its first calls, and not after its last.

**Cost.** An agent can briefly have more calls open than the limit, if the rest are cancelled.

**Test.** `test_withdrawn_questions_leave_the_limit_at_once` in `tests/host/test_exact_replays.py`.
