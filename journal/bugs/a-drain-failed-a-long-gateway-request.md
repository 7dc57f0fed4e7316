# A server's drain failed a long gateway request

**Who found it.** A fixer, while asking why the test of the 503 passed without its fix.

**How it showed.** A request that needed 100 s got 503 a minute after its server began to drain, though the server was still working on it.

**Cause.** The 503 for a pool with no server counted every second in which the call's server took no new work.

**Fix.** A call that a server holds is served unless that server is lost.

**Cost.** None.

**Test.** `test_a_long_request_outlasts_the_drain_of_its_server`.
