# A refusal arrived as an answer

**Who found it.** A tester of the gateway.

**How it showed.** The Agents SDK returned a refusal as its final output.

**Cause.** The writer of Responses treated a refusal as plain text.

**Fix.** It has its own part and events.

**Cost.** None.

**Test.** `test_a_refusal_is_not_an_answer` in tests/gateway/test_exactness.py.
