# The default adapter committed a new vLLM's stream with a piece missing

**Found by** a fixer who read the known issue on dropped pieces against the code. It excepted vLLM 0.36, which held only for the `vllm` adapter.

**How it showed.** With no `engine` set, a mock's reply "1003" was committed as "103".

**Cause.** Only the `vllm` adapter asked for each piece's tokens, though the `openai` adapter had read the same version.

**Fix.** Every adapter asks for them when the server's pages show a vLLM from 0.36.

**Test.** `test_the_default_adapter_asks_a_new_vllm_for_its_counts_too`.

**Cost.** That of `a-proxy-repeats-a-piece.md`, for one more adapter. A vLLM that only its replies reveal is not asked. Its proxy rewrites streams, and may leave out the pieces that have tokens and no text, which would fail every sound stream.
