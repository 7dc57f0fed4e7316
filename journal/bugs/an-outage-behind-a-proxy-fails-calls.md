# An outage behind a proxy fails calls

**Who found it.** A tester of model servers.

**How it showed.** Calls ended with `EngineError` or `CrashesEngine` while canaries failed too.

**Cause.** Nothing made a call wait, and a page passed for proof that an engine was up.

**Fix.** [Calls wait](../one-server-fails-no-call.md), and a suspect's trial needs a canary before and after its wait.

**Cost.** More canaries.

**Test.** `test_calls_wait_while_every_server_fails_everything`.
