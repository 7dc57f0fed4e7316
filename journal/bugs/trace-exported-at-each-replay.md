# An agent's own trace was exported at each replay

**Who found it.** A tester of the frameworks suspected it from reading.

**How it showed.** A mock collector received traces from `with trace(...)` inside a `@durable` agent.

**Cause.** `@durable` only opened a disabled trace, and a nested one was live.

**Fix.** The SDK's default provider makes no trace inside a `@durable` agent.

**Cost.** A provider of the user's own is not covered.

**Test.** `test_an_agent_s_own_trace_is_not_exported`.
