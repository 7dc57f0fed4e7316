# A tenant that became an operator wrote to another tenant's session

**Found by** a tester of the operator's tools.

**How it showed.** Two tenants each had a session `job`. The later one was given `operator = true`. Its next message to `job` over plain
HTTP went to the first tenant's agent.

**Cause.** An operator that names no tenant gets the session that took the id first. An operator cannot start a second one, but it may
have done so before it was one.

**Fix.** Such a request is a conflict that names both ways out, unless it carries a generation. Preferring the caller's own session would
have made the page open the wrong one from a list.

**Test.** `test_a_tenant_that_becomes_an_operator_never_takes_anothers_session_for_its_own`. It tries every route, and found that a
status lost its caller on the way to becoming a poll.

**Cost.** A request between hosts carries one more name.
