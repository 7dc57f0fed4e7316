# An empty cursor lost an MCP server's tools

**Who found it.** A tester of the frameworks.

**How it showed.** An agent got two of six tools.

**Cause.** An empty `nextCursor` was taken for the end.

**Fix.** The list ends at a missing cursor, or at one that was already followed.

**Cost.** None.

**Test.** `test_an_empty_cursor_leads_to_a_page`.
