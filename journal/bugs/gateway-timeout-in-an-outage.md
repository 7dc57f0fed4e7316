# A gateway request's timeout did not count while its session was looked for

**Found by** a tester of the gateway.

**How it showed.** With the ledger paused for 12 s, a request with `"timeout": 1` waited all that time, then called the model and got 200.

**Cause.** The deadline was set after the lookup, which retries for up to a minute. An earlier fix had moved it from the call's start to the request's storing, one step short.

**Fix.** The deadline is set when the request arrives, and covers all of `Relay.call`.

**Test.** `test_a_timeout_counts_while_the_session_is_looked_for` in `tests/gateway/test_busy_sessions.py`.
