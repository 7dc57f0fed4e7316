"""An MCP server with state. With a port as its argument, it serves HTTP."""

import os
import sys
import time
from pathlib import Path

import mcp
from mcp.server.mcpserver import Image, MCPServer
from mcp.server.mcpserver.exceptions import ToolError

server, notes = MCPServer("notes"), [os.environ.get("OWNER", "")]
files = []


@server.tool()
def note(text: str) -> str:
    """Add a note, and get them all."""
    if not text:
        raise ToolError("it is empty")
    if text.startswith("-"):
        raise mcp.MCPError(int(text), "out of stock")
    notes.append(text)
    return " ".join(notes)


@server.tool()
def picture():
    return [str(os.getpid()), Image(data=b"x", format="png")]


@server.tool()
def save_at_the_end(path: str) -> None:
    files.append(Path(path))


@server.tool()
def die() -> None:
    print("out of cheese", file=sys.stderr, flush=True)
    os._exit(3)


if __name__ == "__main__":
    if sys.argv[1:]:
        server.run("streamable-http", host="127.0.0.1", port=int(sys.argv[1]))
    else:
        server.run()
        for file in files:
            time.sleep(0.5)
            file.write_text(" ".join(notes))
