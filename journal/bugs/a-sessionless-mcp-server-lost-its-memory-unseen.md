# An MCP server with no sessions lost its memory unseen

**Who found it.** A tester of the frameworks.

**How it showed.** A remote server was restarted between two calls. Its cart had lost its bread, and the next result said nothing.

**Cause.** The newest protocol has no sessions, so every request stands alone. We had taken that for a proof that no fix exists, since an idle connection closes with or without a restart.

**Fix.** That protocol also has `subscriptions/listen`, a stream that the server keeps open. A connection opens one with its first call. If it has ended by the time of a later answer, that result begins with the line about a new connection.

**What the first fix got wrong.** The SDK's own server waits for open streams when it gets SIGTERM, so it never stopped. Now a new stream takes the old one's place every 8 s. A server that is stopping refuses it, and the old one is closed. That refusal then ended the whole client, and failed the next call, so the stream has a client of its own. Stoker can make a second client only from a URL. A tester found the first of these too, and that the call's wait of 5 s for a stream that a proxy buffers failed every call with a shorter `timeout`.

**Cost.** A request every 8 s for each connection that is not `stateless`, and a server can take that long to stop. A renewal that fails for another reason, such as a rate limit, causes a needless notice, which says only that work may be gone. A proxy that buffers delays the first call by 0.25 s. A server that has neither sessions nor this stream still restarts unseen, since nothing that it sends differs. So does one that is given as a transport or an `mcp.Client`.

**Test.** `test_a_remote_server_can_stop_and_its_restart_is_told_once`.
