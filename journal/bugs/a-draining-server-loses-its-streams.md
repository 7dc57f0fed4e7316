# A server that shut down gracefully lost its streams

**Found by** a tester of the fixes to model servers.

**How it showed.** A pool's only server answered 503 to probes and new requests while it finished old ones. A running gateway stream was cut.

**Cause.** A 503 to both a request and the list of models is how Envoy reports a dead engine, so the driver gave up every request. And a server that takes any name had to show its list after each reply, which a draining one cannot.

**Fix.** A server is not down while one of its streams has had a piece in the last 5 s, but it gets no new requests. Its list is also read as a stream begins, and that reading stands if the last one fails.

**Cost.** One more reading of the list for each stream on such a server, shared by streams that begin together. If an engine dies and leaves its streams open, they move up to 5 s later. No benchmark was run.

**What is left.** Unstreamed requests give no sign of life, so they are sent again once no stream flows.

**Tests.** `test_a_server_that_fails_its_probes_may_finish_a_flowing_stream`, `test_a_list_that_was_read_during_a_stream_vouches_for_it`.
