# Thousands of timeouts parked a gateway session

**Who found it.** A tester of the gateway.

**How it showed.** Stoker's own agent was parked for blocking its host.

**Cause.** It began a new wait on every open call whenever one ended, which took quadratic time.

**Fix.** It waits on one future that any ending sets. Sessions under earlier rules kept the old wait at first: see `an-old-gateway-session-parked-again.md`.

**Cost.** None.

**Test.** `test_the_agent_does_not_watch_each_open_call` in tests/gateway/test_keys.py.
