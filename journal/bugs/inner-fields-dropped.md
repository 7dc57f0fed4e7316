# Fields inside blocks and tools were dropped

**Who found it.** A tester of the gateway.

**How it showed.** A failed tool result reached the model as a success.

**Cause.** Only a request's top level was checked for unknown fields.

**Fix.** One walk compares what was sent with what was read, and refuses any field that is neither empty nor a known label. Forbidding unknown fields in each struct would refuse the nulls that SDKs send back.

**Cost.** One more pass over each request. A client's new label is refused until it is listed.

**Test.** `test_an_inner_field_is_refused_rather_than_dropped` in tests/gateway/test_exactness.py.
