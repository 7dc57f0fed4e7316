# The default adapter let tenants share the cache of an engine that could part them

**Found by** a fixer who read the known issue on tenants against the code. It spoke of engines without salts, and the leak was wider.

**How it showed.** With no `engine` set, two tenants' requests reached a vLLM or an SGLang with no salt, and read llama.cpp's cache. One tenant could time its guesses at the other's prompts.

**Cause.** The `openai` adapter sent no field that is not standard, since some servers reject those. It had already read the engine's name in the list of models.

**Fix.** A server whose `owned_by` is `vllm` or `sglang` gets the salt, and one that says `llamacpp` gets `cache_prompt: false`. A salt that is refused is dropped, as under the other adapters. This adapter does not check the release before each request, so `cached_tokens` stays hidden, and a `private_cache` tenant is still refused, with the setting that it needs.

**Test.** `test_the_default_adapter_*` in `tests/engines/test_salts.py`, and `test_a_default_salt_keeps_caches_apart` on a real llama.cpp, where it had asserted the leak.

**Cost.** That of `agents-prompts-share-a-cache.md` and `tenants-share-a-cache-without-salts.md`, for one more adapter. A cluster with one tenant sends what it sent before.

**What is left.** A server that names no engine still gets no salt. Sending one to every server was rejected: a hosted API may refuse it in any words, and dropping it after any 400 would let a tenant's own bad request decide that.
