"""Exceptions on their way into a journal, and out of it again."""

from __future__ import annotations

import re
import traceback
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from typing import Any, NoReturn

import msgspec

from stoker.errors import StokerError
from stoker.protocol.outcomes import Failure

_TEXT_CHARS_MAX = 16_000
_TRACED_LINE = re.compile(r'^[ |]+File "(.+)", line (\d+)', re.MULTILINE)
_LINES_NAMED = 3
_SIGNALS = StokerError, StopIteration, StopAsyncIteration
"""Raised again in an agent, these would say something of the agent, and not of its call."""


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
        self._classes: tuple[str, ...] = ()
        self._looks = [0]
        """How often the agent has asked for it, or for that of a call which failed with it."""

    def __str__(self) -> str:
        return f"{self.call} failed: {self.kind}: {self.message}"


class Raised(Failure, omit_defaults=True):
    """A failure as a journal has it."""

    classes: tuple[str, ...] = ()
    """The full names of the exception's class and of its bases. Stoker's own failures have none."""
    in_clean_up: bool = False
    """It is a child agent's, and came after that had been cancelled."""


def call_failed(call: str, failure: Raised) -> CallFailed:
    error = CallFailed(call, failure.kind, failure.message, failure.traceback)
    error._classes = failure.classes
    return error


def also_original(error: CallFailed) -> CallFailed:
    """Frameworks, and programs written for them, judge a failure by its class. One without any
    becomes a `RuntimeError`, which they do not take for a reason to retry."""
    if not error._classes:
        return also((RuntimeError,), error)
    kinds: tuple[type, ...] = ()
    for kind in sorted(_defined(Exception, error._classes), key=lambda each: -len(each.__mro__)):
        if not issubclass(_joined(kinds), kind):
            with suppress(TypeError):  # It allows no subclass, so its bases stand for it.
                also((*kinds, kind), error)
                kinds += (kind,)
    return also(kinds, error)


def _defined(base: type[Exception], names: tuple[str, ...]) -> Iterator[type]:
    """The names come from a sandbox, so nothing is imported for them."""
    for kind in base.__subclasses__():
        if _full_name(kind) in names:
            yield kind
            yield from _defined(kind, names)


def _full_name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def also(kinds: tuple[type, ...], error: CallFailed) -> CallFailed:
    """The same failure, as an instance of `kinds` too."""
    return _as(_joined(kinds), error)


def twin(error: CallFailed) -> CallFailed:
    """The same failure, for another call to raise."""
    plain = CallFailed(error.call, error.kind, error.message, error.traceback)
    plain._classes, plain._looks = error._classes, error._looks
    return _as(type(error), plain)


def _as(kind: Any, error: CallFailed) -> CallFailed:
    native = kind
    while native.__module__ != "builtins":
        native = native.__base__
    same: CallFailed = native.__new__(kind)  # The constructors of its bases do not agree.
    object.__setattr__(same, "args", error.args)
    vars(same).update(vars(error))
    return same


@cache
def _joined(kinds: tuple[type, ...]) -> type:
    def reduce(error: CallFailed) -> tuple[object, ...]:
        return also, (kinds, CallFailed(*error.args)), vars(error)

    def missing(error: CallFailed, name: str) -> NoReturn:
        raise AttributeError(
            f"a call's failure keeps the class and the message of {error.kind}, but not its "
            f"`{name}`. Catch it where it is raised, and return what the agent needs"
        )

    members = {"__reduce__": reduce, "__getattr__": missing, "__repr__": CallFailed.__repr__}
    return type("CallFailed", (CallFailed, *kinds), members)


def _storable(text: str) -> str:
    if len(text) > _TEXT_CHARS_MAX:
        text = f"{text[: _TEXT_CHARS_MAX // 2]} [...] {text[-_TEXT_CHARS_MAX // 2 :]}"
    return text.encode(errors="backslashreplace").decode()


def located(stored: bytes) -> str:
    """A failure's kind and its last lines. Its message is left out, as it may hold users' data."""
    failure = msgspec.json.decode(stored, type=Failure)
    lines = _TRACED_LINE.findall(failure.traceback)[-_LINES_NAMED:]
    return ", from ".join([failure.kind, *(f"{path}:{line}" for path, line in reversed(lines))])


def describe(error: BaseException) -> Raised:
    """A failure keeps its kind and message as it passes up through agents."""
    trace = "".join(traceback.format_exception(error))
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    if isinstance(error, CallFailed):
        trace = error.traceback + trace
        return Raised(error.kind, _storable(error.message), _storable(trace), error._classes)
    try:
        message = str(error)
    except Exception:
        message = "(its message cannot be printed)"
    classes = [each for each in type(error).__mro__ if issubclass(each, Exception)]
    names = () if isinstance(error, _SIGNALS) else tuple(map(_full_name, classes))
    return Raised(type(error).__name__, _storable(message), _storable(trace), names)
