"""Exceptions on their way into a journal, and out of it again."""

from __future__ import annotations

import re
import traceback
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from types import MemberDescriptorType
from typing import Any, NoReturn

import msgspec

from stoker.errors import StokerError
from stoker.protocol.outcomes import Failure

_TEXT_CHARS_MAX = 16_000
_TRACED_LINE = re.compile(r'^[ |]+File "(.+)", line (\d+)', re.MULTILINE)
_LINES_NAMED = 3
_SIGNALS = StokerError, StopIteration, StopAsyncIteration
"""Raised again in an agent, these would say something of the agent, and not of its call."""
_ATTRIBUTES_MAX, _ATTRIBUTE_CHARS_MAX = 32, 256

Plain = str | int | float | bool | None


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
        self._attributes: dict[str, Plain] = {}
        self._left_out: tuple[str, ...] = ()
        self._looks = [0]
        """How often the agent has asked for it, or for that of a call which failed with it."""

    def __str__(self) -> str:
        return f"{self.call} failed: {self.kind}: {self.message}"


class Fail(Exception):
    """Ends a session as failed, on purpose. Any other exception parks one that has waited."""


def is_on_purpose(error: BaseException) -> bool:
    """A `Fail` keeps its meaning as it passes up through task groups and other agents."""
    if isinstance(error, BaseExceptionGroup):
        return any(map(is_on_purpose, error.exceptions))
    has_passed = isinstance(error, CallFailed) and _full_name(Fail) in error._classes
    return has_passed or isinstance(error, Fail)


class Raised(Failure, omit_defaults=True):
    """A failure as a journal has it."""

    classes: tuple[str, ...] = ()
    """The full names of the exception's class and of its bases. Stoker's own failures have none."""
    in_clean_up: bool = False
    """It is a child agent's, and came after that had been cancelled."""
    attributes: dict[str, Plain] = msgspec.field(default_factory=dict)
    """Those of the exception's attributes that are safe to store."""
    left_out: tuple[str, ...] = ()
    """The names of the others for which its class has a default, which would be a wrong value."""


def call_failed(call: str, failure: Raised) -> CallFailed:
    error = CallFailed(call, failure.kind, failure.message, failure.traceback)
    error._classes = failure.classes
    error._attributes, error._left_out = failure.attributes, failure.left_out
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
    return _as(_joined(kinds, error._left_out), error)


def twin(error: CallFailed) -> CallFailed:
    """The same failure, for another call to raise."""
    return _as(type(error), _plain(error))


def _plain(error: CallFailed) -> CallFailed:
    plain = CallFailed(error.call, error.kind, error.message, error.traceback)
    plain._classes, plain._looks = error._classes, error._looks
    plain._attributes, plain._left_out = error._attributes, error._left_out
    return plain


def _native(kind: Any) -> Any:
    """The built-in class whose layout it has."""
    while kind.__module__ != "builtins":
        kind = kind.__base__
    return kind


def _as(kind: Any, error: CallFailed) -> CallFailed:
    same: CallFailed = _native(kind).__new__(kind)  # The constructors of its bases do not agree.
    object.__setattr__(same, "args", error.args)
    vars(same).update(vars(error))
    for name, value in error._attributes.items() if kind is not CallFailed else ():
        if isinstance(slot := getattr(kind, name, None), MemberDescriptorType):
            with suppress(AttributeError, TypeError):  # The names and values come from a sandbox.
                slot.__set__(same, value)
        elif _is_free(name):
            vars(same)[name] = value
    return same


@lru_cache(1024)
def _joined(kinds: tuple[type, ...], left_out: tuple[str, ...] = ()) -> type:
    def reduce(error: CallFailed) -> tuple[object, ...]:
        return also, (kinds, _plain(error)), vars(error)

    def missing(error: CallFailed, name: str) -> NoReturn:
        raise AttributeError(
            f"a call's failure keeps the class and the message of {error.kind}, but not its "
            f"`{name}`. Catch it where it is raised, and return what the agent needs"
        )

    members = {"__reduce__": reduce, "__getattr__": missing, "__repr__": CallFailed.__repr__}
    hidden = {name: property() for name in left_out if _is_free(name)}  # They go to `missing`.
    return type("CallFailed", (CallFailed, *kinds), hidden | members)


def _is_free(name: str) -> bool:
    """Whether it is public, and no attribute of every `CallFailed`."""
    return not name.startswith("_") and not hasattr(CallFailed("", "", ""), name)


def _attributes_of(error: BaseException, message: str) -> tuple[dict[str, Plain], tuple[str, ...]]:
    """Attributes often hold credentials, so text is kept only if the message shows it anyway."""
    kind, found = type(error), dict(vars(error))
    for name in dir(kind):
        if isinstance(slot := getattr(kind, name, None), MemberDescriptorType):
            with suppress(AttributeError):
                if (value := slot.__get__(error)) is not None:
                    found[name] = value
    kept, left_out = {}, []
    names = (name for name in found if _is_free(name) and len(name) <= _ATTRIBUTE_CHARS_MAX)
    for name in islice(filter(str.isidentifier, names), _ATTRIBUTES_MAX):
        if _is_safe(found[name], message):
            kept[name] = found[name]
        elif hasattr(kind, name) and not hasattr(_native(kind), name):
            left_out.append(name)  # Python itself reads those of its own classes, to print them.
    return kept, tuple(left_out)


def _is_safe(value: object, message: str) -> bool:
    if type(value) is str:
        return len(value) <= _ATTRIBUTE_CHARS_MAX and value in message
    if type(value) is int or type(value) is float:
        return -(2**63) < value < 2**63
    return value is None or type(value) is bool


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
        texts = _storable(error.message), _storable(trace)
        return Raised(error.kind, *texts, error._classes, False, error._attributes, error._left_out)
    try:
        message = _storable(str(error))
    except Exception:
        message = "(its message cannot be printed)"
    classes = [each for each in type(error).__mro__ if issubclass(each, Exception)]
    names = () if isinstance(error, _SIGNALS) else tuple(map(_full_name, classes))
    attributes = _attributes_of(error, message) if names else ({}, ())
    return Raised(type(error).__name__, message, _storable(trace), names, False, *attributes)
