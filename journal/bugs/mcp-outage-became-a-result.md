# An MCP server's outage became a tool's result

**Who found it.** A tester of the frameworks' fixes, by reading them.

**How it showed.** An HTTP 503 or a cut reply gave a result that began with `Error: `, so `retries` did nothing.

**Cause.** Any error counted as the server's answer if the server then listed its tools, as it does after a brief outage.

**Fix.** An error that the client made up fails the call. The client has classes for a closed connection, a timeout and a lost session. It marks the others, such as an HTTP status with no JSON-RPC body, only by their code and words.

**Cost.** We depend on the client's wording, so the test uses the real client. Such a fault now starts a new HTTP session.

**Test.** `test_a_call_that_the_server_did_not_answer_is_retried`.
