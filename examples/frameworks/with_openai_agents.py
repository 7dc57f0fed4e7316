"""A help desk on the OpenAI Agents SDK, with a hand-off.

stoker dev examples/frameworks/with_openai_agents.py
stoker start answer question="Where is order A1?" --follow --tokens
"""

from agents import Agent, Runner

import stoker
from stoker.integrations.openai_agents import durable, model, tool

app = stoker.App("help-desk")
chat = model(app.model("chat"))


@app.tool(retries=2)
def order_status(order: str) -> str:
    """Say where an order is."""
    return f"Order {order} has left the warehouse."


orders = Agent("orders", instructions="Look orders up.", model=chat, tools=[tool(order_status)])
triage = Agent("triage", instructions="Hand each question on.", model=chat, handoffs=[orders])


@app.agent
@durable
async def answer(question: str) -> str:
    return (await Runner.run(triage, question)).final_output


@app.agent
@durable
async def talk(history: list[dict] | None = None) -> None:
    """A conversation restarts after each turn, so that no replay runs an earlier one."""
    question = {"role": "user", "content": await stoker.receive(str)}
    result = await Runner.run(triage, [*(history or ()), question])
    stoker.emit(result.final_output)
    stoker.restart(result.to_input_list())
