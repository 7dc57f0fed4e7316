# What a tool logged kept its tokens and passwords

**Found by** a tester of the clients and their secrets.

**Cause.** Only the nodes' own formatter blanked them, and tool workers never had it.

**Fix.** In a worker, every log handler that writes to a standard stream blanks them. The first attempt set up the node's logging in the forker. That
would have turned the app's own `logging.basicConfig` into a call that does nothing, so it was dropped.

**Test.** `test_what_a_tool_logs_has_no_credentials`. **Cost.** One regular expression for each line.
