"""Each way by which a value travels, as a function from what is sent to what arrives."""

import dataclasses
from collections import deque
from datetime import datetime, time
from enum import Enum
from typing import Any

import attrs
import msgspec
import pydantic

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.protocol.outputs import split_output
from stoker.workflow.encoding.clients import read_output, write_arguments, write_message
from stoker.workflow.encoding.signatures import Signature
from stoker.workflow.handles import Tool
from tests.workflow.driver import Driver, echo, model


def tool_of(takes=Any, gives=Any):
    async def look(value=None): ...

    look.__annotations__ = {"value": takes, "return": gives}
    return Tool(look, Signature("look", look))


def answer(d, index, data):
    d.feed(Entry("0", index, d.out[index].fingerprint, OutcomeStatus.OK, data, d.now))


def going(d):
    """Raises what the agent was refused."""
    if d.run.ended is not None and d.run.ended.status is OutcomeStatus.FAILED:
        failure = d.failure
        assert failure.kind == "BadRequest", failure
        raise stoker.BadRequest(failure.message)
    return d


def as_argument(kind, value):
    tool = tool_of(kind)

    async def main():
        await tool(value)

    return tool.signature.decode(going(Driver(main)).out[0].args)["value"]


def as_result(kind, value):
    tool, got = tool_of(gives=kind), []

    async def main():
        got.append(await tool())

    answer(Driver(main), 0, tool.signature.result.encode(value, "the result"))
    return got[0]


def beside_a_future(kind, value):
    tool = tool_of(tuple[kind, str])

    async def main():
        await tool((value, echo()))

    d = going(Driver(main))
    d.answer(0, "late")
    return tool.signature.decode(going(d).out[1].args)["value"][0]


def through_a_future(kind, value):
    tool = tool_of(kind, kind)

    async def main():
        await tool(tool())

    d = Driver(main)
    answer(d, 0, tool.signature.result.encode(value, "the result"))
    return tool.signature.decode(going(d).out[1].args)["value"]


def as_a_childs_argument(kind, value):
    signature = Signature("look", tool_of(kind).function, agent=True)
    return opened(kind, signature.encode((value,), {}))


def opened(kind, args):
    got = []

    async def main(value):
        got.append(value)

    main.__annotations__ = {"value": kind}
    going(Driver(main, args))
    return got[0]


def by_http(kind, json):
    args = b'{"value":%b}' % json
    tool_of(kind).signature.check(args)
    return opened(kind, args)


def by_open(kind, value):
    args = write_arguments({"value": value})
    tool_of(kind).signature.check(args)
    return opened(kind, args)


def received(kind, json, **options):
    got = []

    async def main():
        got.append(await stoker.receive(kind))

    d = going(Driver(main, **options))
    d.run.check_message(0, json)
    answer(d, 0, json)
    return got[0]


def by_send(kind, value):
    return received(kind, write_message(value))


def replied(kind, json, **options):
    got = []

    async def main():
        got.append(await model.ask("?", returns=kind))

    d = going(Driver(main, **options))
    d.say(0, json.decode())
    if not got:
        assert d.failure.kind == "BadReply"
        raise stoker.BadRequest(d.failure.message)
    return got[0]


def emitted(value, **options):
    async def main():
        await stoker.emit(value)

    return split_output(going(Driver(main, **options)).out[0].args)[0]


def read_by_a_client(kind, output):
    json, notes = split_output(output)
    return read_output(kind, json, "it", notes)


def as_an_event(kind, value):
    async def main():
        await stoker.emit(value)

    return read_by_a_client(kind, going(Driver(main)).out[0].args)


def as_a_sessions_result(kind, value):
    async def main():
        return value

    main.__annotations__ = {"return": kind}
    return read_by_a_client(kind, going(Driver(main)).run.ended.value)


BETWEEN = [as_argument, as_result, beside_a_future, through_a_future, as_a_childs_argument]
"""Between agents and tools, where the sender knows the annotation."""
INSIDE = [*BETWEEN, as_a_sessions_result]
CLIENTS = [by_open, by_send]


def structure(value):
    """All that there is to a value. It shares no code with the comparison that it checks."""
    kind = type(value)
    if isinstance(value, dict):
        return "dict", [(structure(key), structure(item)) for key, item in value.items()]
    if isinstance(value, set | frozenset):
        return kind, sorted(map(repr, map(structure, value)))
    if isinstance(value, list | tuple | deque):
        return kind, list(map(structure, value))
    if isinstance(value, pydantic.BaseModel):
        unset = sorted(set(kind.model_fields) - value.model_fields_set)
        return kind, structure(dict(value)), unset, structure(value.__pydantic_private__)
    if isinstance(value, msgspec.Struct):
        return kind, structure(msgspec.structs.asdict(value))
    if attrs.has(kind):
        return kind, structure(attrs.asdict(value, recurse=False))
    if dataclasses.is_dataclass(value):
        return kind, structure(dict(sorted(vars(value).items())))
    if isinstance(value, datetime | time):
        return kind, value.isoformat(), getattr(value.tzinfo, "key", None), value.fold
    return kind, value.name if isinstance(value, Enum) else repr(value)
