# One reply of a proxy's fallback made an older vLLM trusted

**Found by** a tester of the fix in `a-proxy-disguises-an-older-vllm.md`.

**How it showed.** A mock proxy answered one request from another provider. The next call was streamed from a vLLM without a fingerprint, aborted between a debit and a credit, and committed.

**Cause.** Any whole reply without vLLM's marks ended the watch for them in streams.

**Fix.** The watch ends only after a false alarm: a stream had the marks, and the same request's whole reply had none. It never ends for a server that has given a vLLM's reply.

**Test.** `test_a_reply_of_a_proxys_fallback_does_not_vouch_for_its_vllm`, and the one after it.

**Cost.** Another kind of server that has `token_ids` in its streams gets one call with tools twice.

**Rejected.** Never ending the watch would stop such a server's calls with tools from streaming. What that leaves is in `open-model-servers.md`.
