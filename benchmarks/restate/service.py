"""The work of `no-op.toml` as a Restate service: 8 agents of 30 steps that return 1 KB each.

A step is `ctx.run`, the cheapest durable step that Restate has. It runs inside the agent's own
process, where Stoker sends each step to a sandbox.
"""

import time
from typing import Any

import restate

from stoker.standins.text import text

AGENTS, STEPS, RESULT_TOKENS, HEAD_CHARS = 8, 30, 256, 400

service = restate.Service("NoOp")


async def echo(value: str) -> str:
    return text(value, RESULT_TOKENS)


@service.handler()
async def agent(ctx: restate.Context, task: str) -> dict[str, Any]:
    value, marks = task, [time.time()]
    for _ in range(STEPS):
        value = await ctx.run_typed("echo", echo, value=value)
        marks.append(time.time())
    return {"head": value[:HEAD_CHARS], "marks": marks}


@service.handler()
async def turn(ctx: restate.Context, request: str) -> dict[str, Any]:
    plan = await ctx.run_typed("plan", echo, value=request)
    calls = [ctx.service_call(agent, f"{n} {plan[:64]}") for n in range(AGENTS)]
    results = [await call for call in calls]
    answer = await ctx.run_typed("close", echo, value="".join(each["head"] for each in results))
    return {"answer": answer, "marks": [each["marks"] for each in results]}


def expected(request: str) -> str:
    plan, heads = text(request, RESULT_TOKENS), []
    for n in range(AGENTS):
        value = f"{n} {plan[:64]}"
        for _ in range(STEPS):
            value = text(value, RESULT_TOKENS)
        heads.append(value[:HEAD_CHARS])
    return text("".join(heads), RESULT_TOKENS)


text(0, 1)  # Builds the corpus now, so that no step waits for it.
app = restate.app([service])
