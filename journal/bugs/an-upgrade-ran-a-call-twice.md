# An upgrade started a call, dropped it and ran it again

**Who found it.** The developer of [the adoption of old sessions](../adopting-old-sessions.md), by reading.

**How it showed.** One agent of a session from 0.4.0 or earlier replayed and started a call. Another's replay then parked the session, so the call's result was dropped, and it ran again after the resume.

**Cause.** Each agent was judged, and let go, as its own replay ended.

**Fix.** Until all have been judged, calls wait, as steps do for a cancel that comes during a replay. Steps that are running already are adopted as before. At `PENDING_CALLS_MAX` they go on, since a session with too many waiting calls launches no more agents, and its replay would never end.

**Cost.** Such a session's first steps wait for its slowest replay, once.

**Test.** `test_no_call_starts_before_a_sibling_has_parked_the_session` in `tests/host/test_adoption.py`.
