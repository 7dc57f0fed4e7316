"""What `@durable` does for every framework."""

import inspect
from collections.abc import Callable, Coroutine, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from functools import wraps
from typing import Any, TypeVar, cast

from stoker.errors import ConfigError, StokerError
from stoker.integrations.chats import ChatAnswer, Conversations, Fields
from stoker.integrations.guard import guarded
from stoker.workflow.app import HEAVY_MARK
from stoker.workflow.chats import Model
from stoker.workflow.replay.run import current
from stoker.workflow.replay.seeding import Seeding

F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])

_CONVERSATIONS = ContextVar[Conversations | None]("stoker.conversations", default=None)


def make_durable(function: F, settings: Callable[[], AbstractContextManager[Any]]) -> F:
    """`settings` puts the framework's own in force, such as to trace nothing."""
    if not inspect.iscoroutinefunction(function):
        raise ConfigError("@durable goes on an `async def` function, below @app.agent")

    @wraps(function)
    async def durably(*args: Any, **kwargs: Any) -> Any:
        run = current("a @durable function")
        run.seeding = run.seeding or Seeding(run.ids.getrandbits(128))
        token = _CONVERSATIONS.set(_CONVERSATIONS.get() or Conversations())
        try:
            with settings(), guarded(run):
                return await function(*args, **kwargs)
        finally:
            _CONVERSATIONS.reset(token)

    setattr(durably, HEAVY_MARK, True)
    return cast(F, durably)


async def ask(model: Model, messages: Sequence[Fields], options: Fields) -> ChatAnswer:
    if (conversations := _CONVERSATIONS.get()) is None:
        raise StokerError("a framework can use Stoker's model only in an agent that is @durable")
    return await conversations.ask(model, messages, options)
