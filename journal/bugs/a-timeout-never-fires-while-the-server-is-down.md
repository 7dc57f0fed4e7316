# A timeout never fires while the server is down

**Who found it.** A tester of model servers.

**How it showed.** A call with `timeout=3` still waited after 60 s for a vLLM that lacked its model.

**Cause.** The limit was checked only when an attempt came back, and a server that is down gets none.

**Fix.** It is also checked at each tick of a step with no server. It runs only while the pool's nodes report, so that the loss of a node still fails no call.

**Cost.** A call with a `timeout` no longer outwaits a longer restart of all its servers.

**Test.** `test_a_calls_timeout_ends_its_wait_for_a_server_that_is_down`.
