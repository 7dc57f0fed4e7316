# An MCP server lost its notes when its agent ended

**Who found it.** A tester of the frameworks.

**How it showed.** A server that saves at shutdown lost five of five notes that it had confirmed.

**Cause.** The sandbox killed an object's programs before anything closed the client.

**Fix.** A worker awaits an object's closing step before it kills anything, and its node allows 5 s more for that. The connection's step leaves the client's own context.

**Cost.** Ending or cancelling a connection to a stubborn server takes up to 5 s longer. A sandbox that is lost or stopped still kills the server at once.

**Test.** `test_an_mcp_server_is_one_session_s_and_comes_back_after_it_dies`.
