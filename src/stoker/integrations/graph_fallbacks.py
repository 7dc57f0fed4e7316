"""Tells the host which of LangChain's model calls have a fallback, so that those do not wait."""

from collections.abc import AsyncIterator, Awaitable, Iterator
from contextlib import suppress
from contextvars import ContextVar
from functools import wraps
from typing import Any, Self, TypeVar

from langchain_core.runnables import (
    Runnable,
    RunnableBinding,
    RunnableWithFallbacks,
)

from stoker.integrations.chats import ChatAnswer, Fields
from stoker.integrations.scope import ask
from stoker.workflow.calls import HAS_FALLBACK, OUTAGES
from stoker.workflow.chats import Model
from stoker.workflow.decisions import running_decisions
from stoker.workflow.failures import CallFailed
from stoker.workflow.rules import is_upgraded

T = TypeVar("T")

_FALLBACK: ContextVar[tuple[list[bool], ...]] = ContextVar("stoker.fallback", default=())
"""A list for each enclosing runnable with a fallback. It is emptied once that cannot be used."""


def mark_calls_with_fallbacks(model_class: type) -> None:
    RunnableWithFallbacks.runnables = property(_runnables)  # type: ignore[method-assign, assignment]
    with suppress(ImportError):
        _mark_in_middleware(model_class)


async def ask_or_fall_back(pool: Model, messages: list[Fields], options: Fields) -> ChatAnswer:
    """Make a model call, which waits for a server unless its failure leads to a fallback."""
    if any(usable := _FALLBACK.get()) and is_upgraded():
        try:
            return await ask(pool, messages, options | {HAS_FALLBACK: True})
        except CallFailed as failure:
            if any(usable) or failure.kind not in OUTAGES:
                raise
    return await ask(pool, messages, options)


async def _within(usable: list[bool], work: Awaitable[T]) -> T:
    before = _FALLBACK.get()
    _FALLBACK.set((*before, usable))
    try:
        return await work
    finally:
        _FALLBACK.set(before)


class _HasFallback(RunnableBinding[Any, Any]):
    async def ainvoke(self, *args: Any, **kwargs: Any) -> Any:
        return await _within([True], self.bound.ainvoke(*args, **kwargs))

    async def abatch(self, *args: Any, **kwargs: Any) -> Any:
        return await _within([True], self.bound.abatch(*args, **kwargs))

    def astream(self, *args: Any, **kwargs: Any) -> Any:
        return _FirstChunkFallsBack(self.bound.astream(*args, **kwargs))


class _FirstChunkFallsBack:
    """LangChain uses no fallback once a stream has given a chunk."""

    def __init__(self, chunks: AsyncIterator[Any]) -> None:
        self._chunks, self._usable = chunks, [True]

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        chunk = await _within(self._usable, anext(self._chunks))
        self._usable.clear()
        return chunk


def _runnables(self: RunnableWithFallbacks[Any, Any]) -> Iterator[Runnable[Any, Any]]:
    *earlier, last = self.runnable, *self.fallbacks
    if running_decisions() is not None and issubclass(CallFailed, self.exceptions_to_handle):
        earlier = [_HasFallback(bound=each) for each in earlier]
    return iter([*earlier, last])


def _mark_in_middleware(model_class: type) -> None:
    from langchain.agents.middleware import ModelFallbackMiddleware

    @wraps(call_models := ModelFallbackMiddleware.awrap_model_call)
    async def call_marked(self: Any, request: Any, handler: Any) -> Any:
        left, on = len(self.models), getattr(self, "fallback_on", (Exception,))

        async def handle(request: Any) -> Any:
            nonlocal left
            if (left := left - 1) >= 0 and isinstance(request.model, model_class) and is_upgraded():
                settings = request.model_settings | {HAS_FALLBACK: True}
                try:
                    return await handler(request.override(model_settings=settings))
                except CallFailed as failure:
                    is_taken = isinstance(failure, on) if isinstance(on, tuple) else on(failure)
                    if is_taken or failure.kind not in OUTAGES:
                        raise
            return await handler(request)  # No other model would be asked, so it waits.

        return await call_models(self, request, handle)

    ModelFallbackMiddleware.awrap_model_call = call_marked  # type: ignore[method-assign]
