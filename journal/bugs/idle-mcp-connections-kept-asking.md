# Idle MCP connections kept asking their server

**How it showed.** Five idle sessions made 24 requests in 40 s, since each renewed [its stream for noticing restarts](a-sessionless-mcp-server-lost-its-memory-unseen.md) every 8 s. A session of the older protocol also reopens its stream of notices whenever the server or a proxy closes it, for ever.

**Options.**

| Option | Why not |
|---|---|
| Hold the stream, and never renew it | The SDK's server then never stops on SIGTERM |
| Stop watching when idle, and say "work may be gone" afterwards | A model that thinks for 8 s would be told so at nearly every call, and would repeat its work |
| Hold a silent TCP connection, which a stopping server closes | It sees nothing behind a proxy, and nginx closes it every minute |

**Fix.** A machine's connections share one stream for each URL. The first to bind an abstract Unix socket that is named by the URL's digest holds it, and tells the others when it begins and ends. The kernel frees the name when its process dies, and a follower takes over. The same five sessions now make 5 requests in 40 s, and more sessions would add none. The older protocol's stream is reopened only during a call.

**Cost.** A restart that begins and ends while the stream changes hands, which takes some tens of milliseconds, is not seen. Sessions with URLs of their own still have a stream each. A connection still holds 27 MB on its sandbox until `keep_warm` ends, which this does not change.

**Test.** `test_connections_share_one_stream_and_all_hear_of_a_restart` and `test_an_idle_session_does_not_reopen_a_stream_that_its_server_closes`.
