"""What an agent can do besides making calls."""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from random import Random
from typing import Any, NoReturn, TypeVar, overload
from uuid import UUID

from stoker.errors import BadRequest, StokerError
from stoker.limits import NAME_CHARS_MAX
from stoker.workflow.encoding.codecs import reader_for, to_event
from stoker.workflow.encoding.purposes import Purpose, encoding_for
from stoker.workflow.handles import StatefulObject
from stoker.workflow.replay.emits import Emit, OpenQuestion
from stoker.workflow.replay.futures import LABEL, Future
from stoker.workflow.replay.run import current
from stoker.workflow.rules import CARRYING_RULES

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
        raise StokerError(
            "only a session's first agent receives messages: pass them on from there, "
            "or use stoker.ask_user"
        )
    return run.inbox.receive(reader_for(kind, "the message"), _callers_line())


@overload
def ask_user(question: Any, /) -> Future[str]: ...
@overload
def ask_user(question: Any, /, *, returns: type[T]) -> Future[T]: ...
@overload
def ask_user(question: Any, /, *, returns: Any) -> Future[Any]: ...
def ask_user(question: Any, /, *, returns: Any = str) -> Future[Any]:
    """Send the client an event, and wait for its answer to that. Cancelling withdraws it."""
    run = current("stoker.ask_user()")
    codec, holes = reader_for(returns, "the answer"), list[Future[Any]]()
    return run.pending.submit(OpenQuestion(run.emits, to_event(question, holes), holes, codec))


@contextmanager
def label(name: str) -> Iterator[None]:
    """Name the streamed output of the calls, tasks and child agents that begin in this block."""
    current("stoker.label()")
    if type(name) is not str or len(name) > NAME_CHARS_MAX or not name.isprintable():
        raise BadRequest(f"a label must be one line of text, of up to {NAME_CHARS_MAX} characters")
    outer = LABEL.get()
    LABEL.set(name)
    try:
        yield
    finally:
        LABEL.set(outer)  # An abandoned task is closed in another context, where `reset` raises.


def restart(*args: Any, **kwargs: Any) -> NoReturn:
    """Once its calls have settled, run this agent afresh with new arguments and no journal.

    The chats and the stateful objects among the arguments go on as they are. All others end."""
    run = current("stoker.restart()")
    for given in (*args, *kwargs.values()) if run.rules < CARRYING_RULES else ():
        if isinstance(given, StatefulObject) and given._id[0] == run.origin.agent:
            raise BadRequest(f"a restart ends this agent's {given._name}, so it cannot be passed")
    holes: list[Future[Any]] = []
    with encoding_for(Purpose.RESTART):
        data = run.signature.encode(args, kwargs, holes)
    run.restart(data, holes, _callers_line())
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
