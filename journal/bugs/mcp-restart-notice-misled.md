# The notice of an MCP server's restart misled

**Who found it.** Testers of the frameworks and of the clients.

**How it showed.** It hid the `Error: ` of a declined payment, said that a running HTTP server had lost its memory, and was missing if the first call had been cancelled.

**Cause.** The notice went first, had one wording, and depended on a snapshot that only a successful call writes.

**Fix.** `Error: ` goes first. A remote server's notice says only that the connection is new. The agent tells each call whether an earlier one was made.

**Cost.** A remote server that keeps no sessions could still restart unnoticed: see `a-sessionless-mcp-server-lost-its-memory-unseen.md`.

**Test.** `test_a_restart_after_the_first_call_is_told_and_hides_no_error`.
