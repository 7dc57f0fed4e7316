"""Tells the host which of LangChain's model calls have a fallback, so that those do not wait."""

from collections.abc import Iterator
from contextlib import suppress
from functools import wraps
from typing import Any

from langchain_core.runnables import (
    Runnable,
    RunnableBinding,
    RunnableConfig,
    RunnableWithFallbacks,
)

from stoker.workflow.calls import HAS_FALLBACK, OUTAGES
from stoker.workflow.decisions import running_decisions
from stoker.workflow.failures import CallFailed
from stoker.workflow.rules import EXACT_RULES, current_rules, is_upgraded


def mark_calls_with_fallbacks(model_class: type) -> None:
    """A call gets `HAS_FALLBACK` in its run's metadata, or among its options."""
    RunnableWithFallbacks.runnables = property(_runnables)  # type: ignore[method-assign, assignment]
    with suppress(ImportError):
        _mark_in_middleware(model_class)


def _runnables(self: RunnableWithFallbacks[Any, Any]) -> Iterator[Runnable[Any, Any]]:
    *earlier, last = self.runnable, *self.fallbacks
    # An agent can see metadata, so one of earlier rules must get none.
    marks = running_decisions() is not None and current_rules() >= EXACT_RULES
    if marks and issubclass(CallFailed, self.exceptions_to_handle):
        # `with_config` would replace the metadata that a runnable is already bound to.
        config: RunnableConfig = {"metadata": {HAS_FALLBACK: True}}
        earlier = [RunnableBinding(bound=each, config=config) for each in earlier]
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
