# A gateway stream failed with no server at fault

**Who found it.** A tester of the gateway.

**How it showed.** A late first token had the request copied to a peer, whose shorter reply won and cut the stream. A reply that filled a short context was shown, and then replaced by a longer server's.

**Cause.** The host chose the winner without knowing what the client had seen.

**Fix.** It notes when an attempt last streamed text. A copy's reply is dropped while the stream flows, and a cut reply that a gateway client has seen counts. A cut reply that came whole is not shown before the host has judged it.

**What lost.** Having the controller withdraw its copies, which races with the copy's reply.

**Cost.** The copy runs to its end for nothing. If the stream stalls later, it needs another copy.

**Test.** `test_a_copy_ends_a_stream_only_if_that_has_stalled` and `tests/gateway/test_outgrown_streams.py`.
