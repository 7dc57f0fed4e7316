"""A help desk on Pydantic AI, with structured output.

stoker dev examples/frameworks/with_pydantic_ai.py
stoker start answer question="Where is order A1?" --follow --tokens
"""

from pydantic import BaseModel
from pydantic_ai import Agent, ModelMessagesTypeAdapter, NativeOutput

import stoker
from stoker.integrations.pydantic_ai import dump_messages, durable, model, tool

app = stoker.App("help-desk")


@app.tool(retries=2)
def order_status(order: str) -> str:
    """Say where an order is."""
    return f"Order {order} has left the warehouse."


class Answer(BaseModel):
    text: str
    solved: bool


desk = Agent(model(app.model("chat")), tools=[tool(order_status)], output_type=NativeOutput(Answer))


@app.agent
@durable
async def answer(question: str) -> Answer:
    return (await desk.run(question)).output


@app.agent
@durable
async def talk(history: str = "[]") -> None:
    """A conversation restarts after each turn, so that no replay runs an earlier one."""
    earlier = ModelMessagesTypeAdapter.validate_json(history)
    result = await desk.run(await stoker.receive(str), message_history=earlier)
    stoker.emit(result.output)
    stoker.restart(dump_messages(result.all_messages()))
