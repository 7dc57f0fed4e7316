# A server without the model gets calls

**Who found it.** A tester of model servers.

**How it showed.** Calls failed while an adapter was reloaded, or a server loaded behind a proxy.

**Cause.** An empty list was ignored, a first list trusted, and a 502 taken for life.

**Fix.** In each case a one-token request decides. Requiring a vLLM to list the name was tried first, and shut out servers behind a proxy that renames it.

**Cost.** One request at such a start.

**Test.** `test_a_vllm_that_lacks_the_adapter_is_down_until_it_has_it`, `test_a_server_that_has_told_nothing_is_down`.
