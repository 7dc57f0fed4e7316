# A drain did not wait for keyed or forwarded requests

**Who found it.** A tester of the gateway.

**How it showed.** Stopping a drained host cut its streams.

**Cause.** Only calls that the host made itself were counted and refused.

**Fix.** The route, which every request passes, counts and refuses them.

**Cost.** A drain lasts as long as its longest request.

**Test.** `test_a_drain_waits_for_a_keyed_request` in tests/gateway/test_keys.py.
