# An MCP server was killed for reporting an error

**Who found it.** A tester of the frameworks.

**How it showed.** A tool's JSON-RPC error raised `McpServerLost`, and the server's cart was gone.

**Cause.** Only one error code counted as an answer.

**Fix.** After an error, the connection asks for the list of tools. If the server answers, the error is a result. A list of codes would not work: the client uses -32000 for a closed connection, and servers use it for their own errors.

**Cost.** One more request after each such error.

**Test.** `test_a_server_s_own_errors_are_results_and_it_keeps_its_memory`.
