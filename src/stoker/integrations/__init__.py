"""Optional extras that run other frameworks' agents, and MCP servers' tools, durably."""
