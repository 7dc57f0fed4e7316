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

## What else stays open, and why

**A made-up reply passes admission control.** A gateway request is never refused once its chat has had a reply. A client that got one real reply can begin every later chat with it, and each of those has then truly had a reply. So no check of replies, signed or remembered, closes this while that promise stands. The client gains no more than its tenant's share.

**An unkeyed request is not billed if its host dies within a second.** Billing before the answer would put a commit on each such request, which is promised to need no ledger. Telling the other hosts instead would not help a cluster of one host, and would leave a shorter window.

**A session whose calls overlap for 192 MiB holds new requests.** The agent can shed its history only with no call open. Cancelling the long call and making it again would fail its stream, and a call that is longer than the time to fill the session might never end.

**A request that always hangs.** I considered sending it again with a limit of one token, and failing it if that hangs too while canaries pass. A long prompt on a CPU looks just the same.
