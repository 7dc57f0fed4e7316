# One request's timeout ended another

**Who found it.** A tester of the gateway.

**How it showed.** A retry with a timeout of 10 s got 504 after 4 s.

**Cause.** Any request's timer cancelled the call and failed all its waiters.

**Fix.** A timer ends its own request, and the call only if every other has timed out.

**Cost.** None.

**Test.** `test_a_timeout_ends_only_its_own_request` in tests/gateway/test_keys.py.
