"""Makes a chat that a server has refused acceptable, for the reason that the refusal gives.

A model can write a reply that servers refuse to read back, and one server can add a field that
another refuses. Either would fail every later call of the chat. The stored chat is never changed,
and only a refusal leads here, so the chats that a server accepts cost nothing.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import msgspec

from stoker.engines.deltas import Fields
from stoker.engines.failures import BAD_REQUEST, EngineError
from stoker.engines.turns import ALTERNATES, fold_instructions, join_turns

_STANDARD = ("role", "content", "tool_calls", "id", "type", "function", "name", "arguments")
_UNKNOWN_FIELD = re.compile(
    r"unsupported|not (supported|permitted|allowed)|unknown|unrecognized|unexpected", re.IGNORECASE
)
_BAD_ARGUMENTS = re.compile(r"argument|json|pars(e|ing)|line \d+,? column|mapping", re.IGNORECASE)
_BAD_NAME = re.compile(r"(function|tool).{0,40}name", re.IGNORECASE)
_EMPTY = re.compile(r"empty|content or tool_calls|content.{0,40}(null|required)", re.IGNORECASE)
_BAD_ROLE = re.compile(r"system|developer|\broles?\b", re.IGNORECASE)
_NOT_IN_A_NAME = re.compile(r"[^a-zA-Z0-9_-]")
_NAME_CHARS_MAX = 64
_REFUSALS_MAX = 24
"""A server that refuses each form for ever new reasons must fail the call at last."""

_Repair = Callable[[Fields], None]
"""Changes an earlier reply in place."""


class Repairs:
    """The forms of one chat, each a repair of the one before.

    An answer counts only if every earlier form is refused both before and after it, for the
    reason that led to the next. Otherwise a passing fault may have caused a repair.
    """

    def __init__(self, messages: Sequence[bytes], verbatim: bool) -> None:
        self._forms, self._at, self._verbatim = [messages], 0, verbatim
        self._proposed: list[bytes] | None = None
        """What a 500 called for. It is made only if the next refusal calls for it too."""
        self._refusals = 0

    @property
    def messages(self) -> Sequence[bytes]:
        """The form to send."""
        return self._forms[self._at]

    @property
    def checking(self) -> bool:
        """Whether the last form has been answered, and the answer may yet count."""
        return self._at < len(self._forms) - 1

    @property
    def confirmed(self) -> bool:
        return self._at < 0

    def answered(self) -> None:
        del self._forms[self._at + 1 :]
        self._at, self._proposed = self._at - 1, None

    def refused(self, refusal: EngineError) -> bool:
        """Returns False if there is nothing more to try."""
        repaired = _repaired(self.messages, refusal, self._verbatim)
        self._refusals += 1
        if repaired is None or self._refusals > _REFUSALS_MAX:
            return False
        if self.checking and repaired == self._forms[self._at + 1]:
            self._at -= 1
            return True
        del self._forms[self._at + 1 :]
        if refusal.kind == BAD_REQUEST or repaired == self._proposed:
            self._forms.append(repaired)
            self._at += 1
        self._proposed = repaired
        return True


def _repaired(
    messages: Sequence[bytes], refusal: EngineError, verbatim: bool
) -> list[bytes] | None:
    """Makes one kind of repair. None if there is none to make. In a `verbatim` chat only the
    model's own replies may change, and system messages that are not the first."""
    folded = _folded(messages)
    if folded and _BAD_ROLE.search(str(refusal)):
        return folded
    if ALTERNATES in str(refusal).lower() and not verbatim:
        joined = join_turns(messages)
        if len(joined) < len(messages):
            return joined
    for change in _repairs(str(refusal), final=refusal.kind == BAD_REQUEST):
        repaired = [_repair(m, change) if b'"assistant"' in m else m for m in messages]
        if repaired != list(messages):
            return repaired
    return folded if refusal.kind == BAD_REQUEST else None  # Templates use any words at all.


def _folded(messages: Sequence[bytes]) -> list[bytes] | None:
    try:
        folded = fold_instructions(messages)
    except (msgspec.DecodeError, RecursionError):
        return None
    return None if folded == list(messages) else folded


def _repairs(words: str, final: bool) -> Iterator[_Repair]:
    """`final`: the call would fail at once. Templates refuse arguments in any words at all."""
    if _BAD_ARGUMENTS.search(words):
        yield _wrap_arguments
    if _BAD_NAME.search(words):
        yield _fix_names
    if _EMPTY.search(words):
        yield _fill
    if _UNKNOWN_FIELD.search(words):
        yield partial(_leave_out, set(re.findall(r"\w+", words)).difference(_STANDARD))
    if final:
        yield _wrap_arguments


def _repair(encoded: bytes, change: _Repair) -> bytes:
    try:
        message = msgspec.json.decode(encoded, type=Fields)
        if message.get("role") != "assistant":
            return encoded
        change(message)
        return encoded if message == msgspec.json.decode(encoded) else msgspec.json.encode(message)
    except (msgspec.DecodeError, RecursionError):
        return encoded


def _calls(message: Fields) -> list[Fields]:
    calls = message.get("tool_calls")
    calls = calls if isinstance(calls, list) else ()
    return [c for c in calls if isinstance(c, dict) and isinstance(c.get("function"), dict)]


def _leave_out(names: set[str], message: Fields) -> None:
    calls = _calls(message)
    for fields in (message, *calls, *(call["function"] for call in calls)):
        for name in names.intersection(fields):
            del fields[name]


def _fill(message: Fields) -> None:
    content = message.get("content")
    if not (message.get("tool_calls") or (content.strip() if type(content) is str else content)):
        message["content"] = "(no reply)"


def _fix_names(message: Fields) -> None:
    for call in _calls(message):
        if isinstance(name := call["function"].get("name"), str):
            call["function"]["name"] = _NOT_IN_A_NAME.sub("_", name)[:_NAME_CHARS_MAX]


def _wrap_arguments(message: Fields) -> None:
    for call in _calls(message):
        call["function"]["arguments"] = _as_object(call["function"].get("arguments"))


def _as_object(arguments: Any) -> str:
    """What the model wrote stays in sight, so that it can see its mistake."""
    if not isinstance(arguments, str):
        arguments = "" if arguments is None else msgspec.json.encode(arguments).decode()
    try:
        msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError):
        wrapped = {"malformed_arguments": arguments} if arguments.strip() else {}
        return msgspec.json.encode(wrapped).decode()
    return str(arguments)
