# A paused tenant waited a minute for a stored reply

**Who found it.** A fixer, by reading.

**How it showed.** A retry of an answered key took 60 s while its session could store nothing, which is longer than many clients wait.

**Cause.** The host looked among the session's events only once it had given up storing the request.

**Fix.** It also looks after the first refusal.

**Cost.** A crowded session is read once by each host that it refuses.

**Test.** `test_a_paused_tenant_gets_a_stored_reply_at_once`.
