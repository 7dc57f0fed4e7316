# An MCP server's secret was stored in the session

**Who found it.** A tester of the frameworks.

**How it showed.** A client read a database password in its session's error.

**Cause.** The failure quoted the server's standard error and the client's exception.

**Fix.** Both go to the sandbox's log. The failure names the exception's class. Filtering was rejected, since a server can print a secret in any form.

**Cost.** The cause must be looked up in the log.

**Test.** `test_a_server_s_output_is_logged_and_not_stored`.
