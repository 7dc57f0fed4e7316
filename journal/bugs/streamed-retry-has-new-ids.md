# A streamed retry had new ids

**Who found it.** A tester of the gateway.

**How it showed.** A stored reply came back under another id.

**Cause.** Only the unstreamed writer took the stored id.

**Fix.** A stream that has sent nothing yet takes it too. A retry that has had a heartbeat while it waited still keeps its own.

**Cost.** None.

**Test.** `test_a_streamed_retry_has_the_stored_ids` in tests/gateway/test_exactness.py.
