# Open bugs with model servers

Each has a test in `tests/known/test_engines.py`, but for the first, which is in `test_tenants.py` beside it.

**Tenants share the cache of an engine that has no way to part them.** That is a server behind the
`openai` adapter, an old vLLM or SGLang, or vLLM's V0 engine with its prefix cache on.
`bugs/tenants-share-a-cache-without-salts.md` has what was tried.

**A piece that a proxy drops from a stream, or repeats where pieces are not counted, is committed.**
`bugs/a-proxy-repeats-a-piece.md` has what counts do show. For the rest no check is possible: the
faulty stream is, byte for byte, a sound stream of another reply. Only never streaming would close
it. Asking again whenever two pieces are equal would end everyday gateway streams, such as those
that hold "100", in an error. SGLang 1.0 refuses `return_token_ids` in a stream. Its `logprobs` list
each piece's tokens, but its source leaves out those of a step that writes no text, such as half a
character, so a sound stream would look as if it had lost a piece.

**An older vLLM's abort is committed if a proxy strips every mark of vLLM.** The reply is then, byte
for byte, another server's whole reply with fewer calls. Only paying twice for every server's tool
calls would show it. `bugs/a-proxy-disguises-an-older-vllm.md` has the marks that are read. The same holds for streams from a vLLM before 0.20, if a proxy's fallback answers the one request that checks it and no whole reply has yet come from the vLLM.

**A sound stream whose closing chunk has another `id` and opens a `role` again is refused.** Another
`id` alone is taken. With the `role`, the stream is byte for byte one that broke off and that a proxy
finished with a new, empty reply. `bugs/a-replayed-stream-is-committed-doubled.md` has the looser check
that was undone.

**A request with no `timeout` that hangs on every attempt takes three hours to fail.** An honest
request that is silent for longer looks the same until it ends, so the limit only chooses which of
the two to serve badly. A limit of 25 minutes was tried. It failed a simulated reply of 40 minutes
for good, with or without the engine's count of its requests. Three hours let it end. A late
failure is the smaller harm, so the limit stays. Streaming the copies was considered and not built:
it would show a reply that is being written, but not a queue, a long prefill or hidden reasoning.

## Removed pools, advice to another pool, and compressed streams

A tester repeated all three on real processes, and the previous release shows them too. No fix was tried.

- **A removed pool.** Entries of the directory are never deleted, so a host still knows the pool, and `refuse_unknown_pool` takes it to be only away. Its calls wait for ever, and `status` has no warning. A fix must tell a removed node from one that is down, and today nothing records a removal.
- **Advice.** `poll_policy` sends a chat to whichever server a policy names, and does not compare pools. Answers stay right, since the chat's next call checks its home.
- **A compressed stream.** The client asks for `identity` and ignores `Content-Encoding`. So it finds no events, takes that for a broken stream, and counts a crash.

**Closed,** but for the three hours, which `timeout_s` now shortens. See `stream-evidence.md`, `unknown-servers.md` and `absent-pools.md`. Advice to another pool is dropped, and gzip and deflate are inflated.
