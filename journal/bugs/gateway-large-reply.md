# A reply just under 16 MiB ended its gateway session

**Found by** a tester of clients.

**How it showed.** The session failed, and every later call with its id got 409.

**Cause.** The reply fitted the limit on a value, but its event did not, and the exception ended the agent.

**Fix.** Under loop rules 3 the requests that wait for that reply get 413, and the session goes on. **Cost.** None.

**Test:** `test_a_reply_too_large_to_store_fails_alone` in `tests/gateway/test_busy_sessions.py`.
