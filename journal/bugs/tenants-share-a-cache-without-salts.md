# Tenants shared llama.cpp's cache, and vLLM's V0 engine failed every call

**Found by** a tester of the clients, and a tester of model servers.

**How it showed.** On an engine without salts, a right guess at another tenant's prompt was answered sooner. On vLLM's V0 engine, which refuses a salt, every call of a cluster with two tenants failed with 400.

**Cause.** A default salt was left out where it was known not to work, with nothing in its place, and kept where it was refused.

**Fix.** A salted call to llama.cpp has `cache_prompt: false`, so it reads nobody's cache, and it is not warmed. A default salt that a server refuses is dropped, and the call is sent again. A private tenant's call fails there with `NoPrivateCache`.

**Test.** `tests/engines/test_salts.py`, and `test_a_default_salt_keeps_caches_apart` on real engines.

**Cost.** With several tenants, llama.cpp computes the whole prompt of every call. That was not measured.

**Still open,** for an engine that has neither salts nor such a switch. These fixes were rejected:

- **A mark in the prompt** was built. A secret of the tenant's opened the system message and the first tool's description, so a prefix cache shared nothing past it. The tester's script held with it. But 13 tests of the gateway failed, and they were right: the engine no longer got the client's messages exactly. A model sees the mark, and an added system message displaces a template's own, so it traded a side channel for a changed answer.
- **Refusing by default** was built whole, and undone. Such a server got no prompt of a tenant while another held a token that was not an operator's, unless the file allowed it. A workflow's session parked with the reason, and a gateway request got 502. The tester's script held in all three forms. But every cluster with two tenants on the `openai` adapter stopped at the upgrade, hosted APIs among them. That included the gateway's own test fixture, the audit's cluster, a benchmark and three testers' scripts on fairness. Refusing only at the gateway would still stop many of those, and a tenant can put a guess in a workflow's arguments just as well. `private_cache` gives the refusal to a tenant that wants it.
- **Holding replies back** needs a bound on the cold time, which an unknown server does not give. An unstreamed reply also hides which part of its time was the prompt's. It was not built.
- **Refusing only a prompt that begins like another tenant's** makes the refusal itself the answer to a guess.

**Wrong guess.** Any 400 that named `cache_salt` was first taken for a refusal of it. A validation error can quote the whole request, so the words beside the name must say so.
