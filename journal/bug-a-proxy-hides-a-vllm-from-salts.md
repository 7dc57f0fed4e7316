# Tenants shared the cache of a vLLM whose name a proxy hid

**Found by** a fixer who read the known issue on tenants against the code.

**How it showed.** Behind a proxy with its own list of models, the `openai` adapter never sent a salt, although it knew from the replies
that the server was a vLLM. The proxy was a mock.

**Cause.** Only `owned_by` decided whether a salt was sent.

**Fix.** Salts are also sent from the first reply that shows a vLLM, and a later reply of the proxy's fallback does not stop them. A proxy
may refuse the field in any words, so a request that is refused is tried without it. The adapter learns that only if it helps, so a
tenant's own bad request does not turn salts off.

**Tests.** The last three in `tests/engines/test_salts.py`.

**Cost.** With several tenants behind such a proxy, they share no prefixes, and a bad request is sent once more.

**What is left.** Prompts that a node sends before that first reply have no salt, and nor has a chat that needed a repair there. A passing
400 turns salts off until the node reads the server's pages again. A proxy may also drop the field, and SGLang and llama.cpp are not known
by their replies.
