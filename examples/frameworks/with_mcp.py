"""A chat that uses the tools of an MCP server.

stoker dev examples/frameworks/with_mcp.py
stoker start answer question="Where is order A1?" --follow --tokens
"""

import sys
from pathlib import Path

from mcp import StdioServerParameters

import stoker
from stoker.integrations.mcp import mcp_server

app = stoker.App("help-desk")
model = app.model("chat")


@mcp_server(app, stateless=True)
def orders(tenant: str) -> StdioServerParameters:
    program = Path(__file__).with_name("orders_server.py")
    return StdioServerParameters(command=sys.executable, args=[str(program), tenant])


@app.agent
async def answer(question: str) -> str:
    chat, tools = model.chat(), await orders.connect()
    reply = await chat.reply(question, tools=tools.values())
    while reply.tool_calls:
        results = [call.result(tools[call.name](**call.args)) for call in reply.tool_calls]
        reply = await chat.reply(results, tools=tools.values())
    return reply.content
