# An older vLLM's aborted tool calls were committed behind a proxy

**Found by** the fixer of `the-default-adapter-trusts-an-older-vllm.md`, as what that fix left.

**How it showed.** Behind a proxy with its own list of models, a reply that was aborted between a debit and a credit was committed as whole. The server was a mock.

**Cause.** The `openai` adapter knew a vLLM only by `owned_by`, and LiteLLM says `openai` there.

**Fix.** Replies are read for vLLM's marks too. Its `system_fingerprint` names the release, from about 0.20. Failing that, a whole reply whose choice has both `stop_reason` and `token_ids` is a vLLM's of an unknown release. The reply that shows the mark is itself checked. Each whole reply is judged anew, so a wrong guess does not last. A stream has the fingerprint only at its end, when a gateway client has had the text. So while no release is known, a stream that may hold tool calls is given up at the first sign of `token_ids`, before any text, and asked for unstreamed.

**Test.** `test_an_older_vllm_behind_a_proxy_is_known_by_its_reply` and the three after it, in `tests/engines/test_endings.py`. Their mock copies what a real LiteLLM 1.116 passed on from a mock that was written from vLLM 0.27's source. No older vLLM was run.

**Cost.** Such a server's calls with tools are not streamed, and the first is paid twice. All are paid twice if the proxy drops or refuses `return_token_ids` or `allowed_token_ids`, which LiteLLM does not. A request with tools that gets a 400 there is sent once more without `return_token_ids`.

**Wrong guesses.** The top-level fields `prompt_logprobs` and `prompt_token_ids` looked like the plainest marks, and LiteLLM drops both. `stop_reason` alone would have made releases before 0.10.1 pay twice, though they give no reply for an abort.

**What is left** is in `open-model-servers.md`.
