# A tool in a namespace could not be forced

**Who found it.** A tester of the gateway.

**How it showed.** The engine was offered `crm__find` and told to call `crm.find`.

**Cause.** The choice was never matched with the tools.

**Fix.** It is now, and a choice of no offered tool is refused.

**Cost.** None.

**Test.** `test_a_tool_in_a_namespace_can_be_forced` in tests/gateway/test_exactness.py.
