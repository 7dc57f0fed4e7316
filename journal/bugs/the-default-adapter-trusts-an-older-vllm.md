# The default adapter committed an older vLLM's aborted tool calls

**Found by** a tester of the model adapters.

**How it showed.** With no `engine` set, a reply that vLLM 0.27 aborted between a debit and a credit was committed as whole. The server was a mock.

**Cause.** The check of the last token lived in the `vllm` adapter, though the docs said that every adapter made it.

**Fix.** The check is now `engines/aborts.py`, which all adapters have. The `openai` adapter turns it on when the list of models says `owned_by: vllm`, and then reads `/version`. A vLLM whose version is unknown is checked.

**Test.** `test_the_default_adapter_checks_a_server_that_says_it_is_a_vllm`.

**Cost.** Such a server's tool calls are not streamed, and it gets two fields that are not standard. Other servers get nothing new.

**What is left.** `a-proxy-disguises-an-older-vllm.md` has the case of a proxy that rewrites the list of models.
