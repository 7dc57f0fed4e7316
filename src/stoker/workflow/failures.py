"""Exceptions on their way into a journal, and out of it again."""

from __future__ import annotations

import builtins
import traceback
from functools import cache
from typing import Any

from stoker.protocol.outcomes import Failure

_TEXT_CHARS_MAX = 16_000


class CallFailed(Exception):
    """A tool, method, model call or agent failed, or something that it depended on did.

    `kind` is the original exception's class name, or a word such as `Timeout`, `ContextTooLong`
    or `BadReply`. `call` is the name of what failed first, and `traceback` shows where.
    """

    def __init__(self, call: str, kind: str, message: str, traceback: str = "") -> None:
        super().__init__(call, kind, message)
        self.call = call
        self.kind = kind
        self.message = message
        self.traceback = traceback
        self._looks = [0]
        """How often the agent has asked for it, or for that of a call which failed with it."""

    def __str__(self) -> str:
        return f"{self.call} failed: {self.kind}: {self.message}"


_BUILT_IN = {
    name: kind
    for name, kind in vars(builtins).items()
    if name.endswith("Error") and isinstance(kind, type) and issubclass(kind, Exception)
}


def also_original(error: CallFailed) -> CallFailed:
    """Frameworks judge a failure by its class, of which a journal has only the name. Any that is
    not built in becomes a `RuntimeError`, which they do not take for a reason to retry."""
    return also(_BUILT_IN.get(error.kind, RuntimeError), error)


def also(kind: type, error: CallFailed) -> CallFailed:
    """The same failure, as an instance of `kind` too."""
    joined = _joined(kind)
    twin: CallFailed = joined.__base__.__new__(joined)  # Their constructors do not agree.
    twin.args = error.args
    vars(twin).update(vars(error))
    return twin


@cache
def _joined(kind: type) -> Any:
    def reduce(error: CallFailed) -> tuple[object, ...]:
        return also, (kind, CallFailed(*error.args)), vars(error)

    return type("CallFailed", (CallFailed, kind), {"__reduce__": reduce})


def _storable(text: str) -> str:
    if len(text) > _TEXT_CHARS_MAX:
        text = f"{text[: _TEXT_CHARS_MAX // 2]} [...] {text[-_TEXT_CHARS_MAX // 2 :]}"
    return text.encode(errors="backslashreplace").decode()


def describe(error: BaseException) -> Failure:
    """A failure keeps its kind and message as it passes up through agents."""
    trace = "".join(traceback.format_exception(error))
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    if isinstance(error, CallFailed):
        return Failure(error.kind, _storable(error.message), _storable(error.traceback + trace))
    try:
        message = str(error)
    except Exception:
        message = "(its message cannot be printed)"
    return Failure(type(error).__name__, _storable(message), _storable(trace))
