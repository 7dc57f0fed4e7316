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
from stoker.workflow.replay.loop import IO_GUARD
from stoker.workflow.replay.run import WorkflowRun, current
from stoker.workflow.replay.seeding import Seeding
from stoker.workflow.rules import CARRYING_RULES

F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])

_CONVERSATIONS = ContextVar[Conversations | None]("stoker.conversations", default=None)


def _conversations_of(run: WorkflowRun) -> Conversations:
    if run.rules < CARRYING_RULES:
        return Conversations()
    if not isinstance(run.companion, Conversations):
        run.companion = Conversations(run.conversations)
    return run.companion


def make_durable(function: F, settings: Callable[[], AbstractContextManager[Any]]) -> F:
    """`settings` puts the framework's own in force, such as to trace nothing."""
    if not inspect.iscoroutinefunction(function):
        raise ConfigError("@durable goes on an `async def` function, below @app.agent")

    @wraps(function)
    async def durably(*args: Any, **kwargs: Any) -> Any:
        run = current("a @durable function")
        run.seeding = run.seeding or Seeding(run.ids.getrandbits(128))
        token = _CONVERSATIONS.set(_CONVERSATIONS.get() or _conversations_of(run))
        try:
            with settings(), guarded(run):
                return await function(*args, **kwargs)
        finally:
            _CONVERSATIONS.reset(token)

    setattr(durably, HEAVY_MARK, True)
    return cast(F, durably)


class InScope:
    """Wraps the first function of a task that a framework starts with an empty context."""

    def __init__(self, function: Callable[[], Any]) -> None:
        self._function = function
        self._guard, self._conversations = IO_GUARD.get(), _CONVERSATIONS.get()

    def __call__(self) -> Any:
        IO_GUARD.set(self._guard)
        _CONVERSATIONS.set(self._conversations)
        return self._function()


async def ask(
    model: Model, messages: Sequence[Fields], options: Fields, keeps_reasoning: bool = False
) -> ChatAnswer:
    """`keeps_reasoning`: the framework sends a reply's reasoning back unless that was removed."""
    if (conversations := _CONVERSATIONS.get()) is None:
        raise StokerError("a framework can use Stoker's model only in an agent that is @durable")
    return await conversations.ask(model, messages, options, keeps_reasoning)
