"""The MCP server that with_mcp.py starts. Its argument is the shop whose orders it knows."""

import sys

from mcp.server.mcpserver import MCPServer

server = MCPServer("orders")


@server.tool()
def order_status(order: str) -> str:
    """Say where an order is."""
    return f"Order {order} has left the warehouse of {sys.argv[1]}."


if __name__ == "__main__":
    server.run()
