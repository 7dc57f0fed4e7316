"""Agents that leave failures unhandled. `careless-0.3.0.json` has what release 0.3.0 made of them.

To write that file, run this one with that release installed.
"""

import asyncio
import json

import msgspec

import stoker
from tests.workflow.driver import Box, Driver, echo


async def take_notes():
    box = Box()
    notes = [box.put(echo(question)) for question in ("a", "bad", "c")]
    return await notes[-1]


async def serve():
    for _ in range(3):
        echo("bad")
        asyncio.ensure_future(asyncio.wait_for(echo("bad"), None))  # noqa: RUF006
        stoker.emit(await echo(await stoker.receive()))
    stoker.restart()


async def emit_a_failure():
    stoker.emit(bad := echo("bad"))
    await asyncio.gather(bad, echo("a"), return_exceptions=True)


AGENTS = [take_notes, serve, emit_a_failure]


def summary(d):
    status, _, next_index = d.run.ended[:3]
    return [[[index, mark] for index, _, mark, *_ in d.handed], d.cancels, status, next_index]


def record(agent):
    d = Driver(agent)
    while d.out:
        index = min(d.out)
        d.fail(index) if b"bad" in d.out[index].args else d.answer(index, index)
    return {"journal": msgspec.to_builtins(d.journal), "summary": summary(d)}


if __name__ == "__main__":
    print(json.dumps({agent.__name__: record(agent) for agent in AGENTS}))
