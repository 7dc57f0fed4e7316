# A busy gateway session forgot its keys

**Who found it.** A tester of the gateway.

**How it showed.** After 4,200 calls, a retry got a different reply.

**Cause.** Keys were trimmed to 4,096 at every reply.

**Fix.** That happens only when the session is idle. A busy one keeps 100,000, since the keys must fit a restart's arguments.

**Cost.** A busy session's restarts store more.

**Test.** `test_only_an_idle_session_forgets_keys_and_then_frees_their_replies` in tests/gateway/test_keys.py.
