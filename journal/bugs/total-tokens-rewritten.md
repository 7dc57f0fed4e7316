# Reasoning that only the total counted was not billed

**Who found it.** A tester of the gateway.

**How it showed.** A reply of 5,015 tokens was reported as 15.

**Cause.** The total was read only for cut replies.

**Fix.** Every reply's output is at least the total less the prompt.

**Cost.** None.

**Test.** `test_tokens_that_only_the_total_counts_are_reported` in tests/gateway/test_exactness.py.
