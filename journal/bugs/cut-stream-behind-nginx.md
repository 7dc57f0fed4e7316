# Behind nginx, a host's restart cut a streamed reply with no error

**Found by** a tester of the gateway.

**How it showed.** The `openai` package returned 4 of 30 words as a finished completion. With no proxy it raised.

**Cause.** nginx speaks HTTP/1.0 upstream by default, where a body ends with its connection. A host that stopped closed it cleanly, and nginx ended the client's stream as whole. That client does not insist on `[DONE]`.

**Fix.** While such a stream is unfinished, its socket has a linger time of zero, so the kernel resets it at any close. An error frame at shutdown was the first idea, but a killed process writes none. Streams of events need nothing, since their readers wait for `end`.

**Test.** `tests/gateway/test_cut_streams.py`.
