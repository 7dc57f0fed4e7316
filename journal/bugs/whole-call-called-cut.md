# A whole tool call after long reasoning was reported as cut

**Found by** a tester of the clients.

**How it showed.** With `max_tokens=200`, a call that took 20 tokens after 880 of reasoning was reported as `length`.

**Cause.** Some servers count reasoning in `completion_tokens`, and leave it out of the limit.

**Fix.** A count that is well over the limit shows such a server, and `reasoning_tokens` is then taken off it. It costs nothing.

**Test.** `test_reasoning_that_the_limit_leaves_out_does_not_cut_a_call`.
