"""A help desk on LangGraph.

stoker dev examples/frameworks/with_langgraph.py
stoker start answer question="Where is order A1?" --follow --tokens
"""

from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition

import stoker
from stoker.integrations.langgraph import dump_messages, durable, model, tool

app = stoker.App("help-desk")


@app.tool(retries=2)
def order_status(order: str) -> str:
    """Say where an order is."""
    return f"Order {order} has left the warehouse."


tools = [tool(order_status)]
chat = model(app.model("chat")).bind_tools(tools)


async def think(state: MessagesState) -> MessagesState:
    return {"messages": [await chat.ainvoke(state["messages"])]}


builder = StateGraph(MessagesState).add_node(think).add_node(ToolNode(tools))
builder.add_edge(START, "think").add_conditional_edges("think", tools_condition)
desk = builder.add_edge("tools", "think").compile()


@app.agent
@durable
async def answer(question: str) -> str:
    return (await desk.ainvoke({"messages": [question]}))["messages"][-1].content


@app.agent
@durable
async def talk(history: list[dict] | None = None) -> None:
    """A conversation restarts after each turn, so that no replay runs an earlier one."""
    state = await desk.ainvoke({"messages": [*(history or ()), await stoker.receive(str)]})
    stoker.emit(state["messages"][-1].content)
    stoker.restart(dump_messages(state["messages"]))
