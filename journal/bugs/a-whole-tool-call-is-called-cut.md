# A whole tool call is called cut

**Who found it.** A tester of model servers.

**How it showed.** After a rolling update to a longer context, tool calls ended with `length`.

**Cause.** The list and version were read once, and the old length overruled the server.

**Fix.** Both are read every 5 s, and a reply far past the length is not overruled.

**Cost.** Up to three pages from each busy server every 5 s.

**Test.** `test_a_new_context_and_release_are_noticed_with_no_outage`.
