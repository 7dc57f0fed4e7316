# A polling client never leaves a frozen host

**Who found it.** A tester of tenants and clients.

**How it showed.** A client that polled with timeouts of a second or less got only `TimeoutError`, long after other hosts had finished the session.

**Cause.** A host with no try under way counted as heard, so each cancelled poll reset its silence.

**Fix.** Once a host has been tried, only an answer resets it.

**Cost.** None.

**Test.** `test_a_caller_that_gives_up_each_poll_still_leaves_a_silent_host` in `tests/client/test_failover.py`.
