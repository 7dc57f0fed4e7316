"""What an agent can do besides making calls."""

from __future__ import annotations

import asyncio
import sys
from dataclasses import dataclass
from datetime import UTC, datetime
from random import Random
from typing import Any, NoReturn, TypeVar, overload
from uuid import UUID

from stoker.errors import StokerError
from stoker.workflow.encoding.codecs import reader_for, to_event
from stoker.workflow.replay.emits import Emit
from stoker.workflow.replay.futures import Future
from stoker.workflow.replay.run import current

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class Info:
    session: str
    tenant: str
    agent: str
    """The path: `0` for the session's first agent, `0.4` for its call number 4."""
    name: str
    replaying: bool
    """This line has run before. Use it to skip logging, never to decide what to call."""


def _callers_line() -> str:
    caller = sys._getframe(2)
    return f"{caller.f_code.co_filename}:{caller.f_lineno}"


def info() -> Info:
    """Which agent this is."""
    run = current("stoker.info()")
    start = run.origin
    return Info(start.session, start.tenant, start.agent, start.name, run.replaying)


def emit(value: Any) -> Future[None]:
    """Send the client an event. Events keep their order, and there is no need to await one."""
    run = current("stoker.emit()")
    holes: list[Future[Any]] = []
    return run.pending.submit(Emit(run.emits, to_event(value, holes), holes))


@overload
def receive(kind: type[T], /) -> Future[T]: ...
@overload
def receive(kind: Any = ..., /) -> Future[Any]: ...
def receive(kind: Any = Any, /) -> Future[Any]:
    """The client's next message. One receive may be open at a time, and it holds no slot."""
    run = current("stoker.receive()")
    if "." in run.origin.agent:
        raise StokerError("only a session's first agent receives messages: pass them on from there")
    return run.inbox.receive(reader_for(kind, "the message"), _callers_line())


def restart(*args: Any, **kwargs: Any) -> NoReturn:
    """Once its calls have settled, run this agent afresh with new arguments and no history."""
    run = current("stoker.restart()")
    holes: list[Future[Any]] = []
    run.restart(run.signature.encode(args, kwargs, holes), holes, _callers_line())
    raise asyncio.CancelledError


def now() -> datetime:
    """The time, in UTC, at which the agent last heard an outcome."""
    return datetime.fromtimestamp(current("stoker.now()").clock, UTC)


def random() -> Random:
    """This agent's own generator, which replays. It is not fit for secrets."""
    return current("stoker.random()").random


def uuid() -> UUID:
    """A unique id that replays."""
    return UUID(int=current("stoker.uuid()").ids.getrandbits(128), version=4)
