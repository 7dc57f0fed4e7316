# An older vLLM's abort was committed as a whole list of tool calls

**Found by** a tester of the model adapters. The first fix only stopped streaming such calls.

**How it showed.** A reply that vLLM aborted between two tool calls ended with `tool_calls`, so a debit was committed without its credit.

**Cause.** Before 0.36, vLLM writes `tool_calls` over the true reason whenever its parser found a call, streamed or not.

**Fix.** The finish reason is lost, but the tokens are not. A model that ends a reply writes an end token, and an abort or a limit leaves some other. Stoker asks such a server for `return_token_ids`. To learn whether the last token ends a reply, it sends a request that may hold only that token (`allowed_token_ids`), with room for two: the engine stops after one only for an end token. The answer is remembered. A reply with another last token is asked for again, twice, and then reported as `length`. A reply whose `stop_reason` names a stop token needs no check. Nor does a release before 0.10.1, which gives no reply for an abort.

**Test.** `tests/engines/test_endings.py`, on a mock. `test_the_last_token_tells_whether_the_model_ended_a_reply` runs the question on a real vLLM 0.36, whose scheduler decides the stop. The sampler there is the tests' own, and the test failed until that learnt `allowed_token_ids`. No older release was run. The bound of 0.10.1 comes from the date of the change that made aborts give a reply.

**Cost.** One tiny request for each distinct last token. The reply also lists the prompt's tokens, some 6 bytes each. Where a proxy strips the list, each reply with tool calls is paid twice.

**What is left.** With no list, Stoker asks twice and keeps the longer reply. That is evidence and not proof.

**Wrong guesses.** The first fix held that the bytes of an abort are those of a whole reply. They are only if one asks for nothing more. Two replies that must agree were considered and dropped, since sampled replies seldom do.
