# An MCP server with no sessions lost its memory unseen

**Who found it.** A tester of the frameworks.

**How it showed.** A remote server was restarted between two calls. Its cart had lost its bread, and the next result said nothing.

**Cause.** The newest protocol has no sessions, so every request stands alone. We had taken that for a proof that no fix exists, since an idle connection closes with or without a restart.

**Fix.** That protocol also has `subscriptions/listen`, a stream that the server keeps open. A connection opens one with its first call. If it has ended by the time of a later answer, that result begins with the line about a new connection.

**Cost.** One more open request for each connection that is not `stateless`. A proxy that limits the life of a stream causes a needless notice, which says only that work may be gone. One that buffers delays the first call by 5 s. A server that has neither sessions nor this stream still restarts unseen, since nothing that it sends differs.

**Test.** `test_a_remote_server_s_restart_is_told_once`.
