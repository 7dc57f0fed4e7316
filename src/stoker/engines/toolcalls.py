"""Puts a reply's tool calls together, and tells whether they can be trusted to be whole.

vLLM ends a reply that has begun a tool call with `tool_calls`, even if it was aborted or ran out
of tokens, so that reason proves nothing.
"""

import json
import re
from typing import Any

import msgspec
from msgspec import Struct
from xxhash import xxh32_hexdigest

from stoker.engines.deltas import Fields, join_fields, join_text
from stoker.engines.failures import BAD_REPLY, EngineError, IrregularStream
from stoker.engines.options import offered_tools
from stoker.protocol.deltas import ToolDelta
from stoker.protocol.outcomes import Retry
from stoker.protocol.replies import fix_surrogates

CUT_MARK = " [cut short]"
_STRING = re.compile(r'"(?:[^"\\]|\\.?)*+"?', re.DOTALL)
_ABOUT_A_SCHEMA = ("type", "title", "description", "$schema")


class _FunctionDelta(Struct, gc=False):
    name: str | None = None
    arguments: Any = None
    """Some builds of llama.cpp send an object."""


class _Piece(Struct, gc=False):
    """The standard fields of a tool call, or in a stream of a part of one."""

    index: int | None = None
    id: str | None = None
    function: _FunctionDelta | None = None


class _PartialCall(Struct):
    id: str
    name: str
    arguments: list[str] = []
    pieces: list[Fields] = []

    @property
    def text(self) -> str:
        return fix_surrogates(join_text(self.arguments))


def _is_object(text: str) -> bool:
    try:
        msgspec.json.decode(text, type=dict[str, msgspec.Raw])
    except (msgspec.DecodeError, RecursionError):
        return False
    return True


def stops_short(text: str) -> bool:
    """Whether it opens more JSON objects and lists than it closes."""
    rest = _STRING.sub("", text)
    return rest.count("{") + rest.count("[") > rest.count("}") + rest.count("]")


class ToolCalls:
    """It is given the items of `tool_calls`, in all the chunks of a stream or in a whole reply.

    In a regular stream each call has one name, in its first piece, and an index or an id of its
    own. Raises `IrregularStream` for any other, and `EngineError` if a piece is unreadable.
    """

    def __init__(self, streamed: bool, options: bytes) -> None:
        self._calls: list[_PartialCall] = []
        self._by_index: dict[int | None, _PartialCall] = {}
        self._ids: set[str] = set()
        self._streamed = streamed
        self._options = options
        self._showable = True

    def add(self, fields: Any) -> ToolDelta | None:
        """Returns what a listener may be shown. That ends at a call whose id is not known yet, or
        at a piece that goes back to an earlier call."""
        try:
            piece = msgspec.convert(fields, _Piece)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise EngineError(BAD_REPLY, f"unreadable tool call: {error}", Retry.COUNTED) from None
        function = piece.function or _FunctionDelta()
        id, name, arguments = piece.id or "", function.name or "", function.arguments
        if not isinstance(arguments, str):
            arguments = "" if arguments is None else json.dumps(arguments, ensure_ascii=False)
        call = self._by_index.get(piece.index)
        if not self._streamed or (name and self._begins_call(piece.index, id)):
            self._calls.append(call := _PartialCall(id, name))
            self._by_index[piece.index] = call
            self._ids.add(id)
        elif name or call is None or id not in ("", call.id):
            raise IrregularStream("its pieces could be one tool call or several")
        if arguments:
            call.arguments.append(arguments)
        call.pieces.append(fields)
        self._showable &= bool(call.id) and call is self._calls[-1]
        if not (self._showable and self._streamed):
            return None
        return ToolDelta(
            len(self._calls) - 1,
            name and fix_surrogates(id),
            name and fix_surrogates(name),
            arguments,
        )

    def is_open(self, index: int) -> bool:
        """Whether more of the call with this index can be added with `extend`."""
        return self._showable and self._by_index.get(index) is self._calls[-1]

    def extend(self, arguments: list[str]) -> ToolDelta:
        self._calls[-1].arguments += arguments
        return ToolDelta(len(self._calls) - 1, "", "", "".join(arguments))

    def _begins_call(self, index: int | None, id: str) -> bool:
        if id and id in self._ids:
            return False
        if before := self._by_index.get(index):  # Gemini gives all its calls one index, or none.
            return bool(id and before.id and before.arguments)
        latest = next(reversed(self._by_index), None)
        return not self._calls or (latest is not None and index == latest + 1)

    def any_cut(self, whole: bool) -> bool:
        """Whether some call's arguments stop short. `whole`: the server says that none does.

        A stream's arguments may also have lost or repeated a piece, so unless they are a JSON
        object, or the last and known to be cut, this raises `IrregularStream`.
        """
        cut = False
        for call in self._calls:
            if _is_object(text := call.text):
                continue
            if text.strip():
                short = stops_short(text)
            else:
                schema = offered_tools(self._options).get(call.name)
                if schema is not None and not _takes_arguments(schema):
                    continue
                short = self._streamed or bool(schema and schema.get("required"))
            if self._streamed and (whole or not short or call is not self._calls[-1]):
                raise IrregularStream("a tool call's arguments are not a JSON object")
            cut |= short
        return cut

    def finished(self, whole: bool, seed: int) -> list[Fields]:
        """A call with no id of its own gets one, made from `seed`."""
        finished: dict[str, Fields] = {}
        for number, call in enumerate(self._calls):
            if not call.name:
                raise EngineError(BAD_REPLY, "a tool call names no function", Retry.COUNTED)
            id = call.id
            if not id or id in finished:  # Mistral takes only nine letters and digits.
                id = "c" + xxh32_hexdigest(b"%d %d" % (seed, number))
            arguments = call.text
            if not arguments.strip():
                arguments = "{}" if whole else self._cut_before_arguments(call)
            function = {"name": call.name, "arguments": arguments}
            function |= _others(
                [piece.get("function") or {} for piece in call.pieces], _FunctionDelta
            )
            finished[id] = {"id": id, "type": "function", "function": function}
            finished[id] |= _others(call.pieces, _Piece)
        return list(finished.values())

    def _cut_before_arguments(self, call: _PartialCall) -> str:
        """Agents and frameworks read no arguments as `{}`, and would run the tool with its
        defaults. So they are left open, as if the cut had come one token later."""
        is_open = call is self._calls[-1] and _may_have_arguments(call.name, self._options)
        return call.text + "{" * is_open


def with_cut_marked(reply: bytes, options: bytes) -> bytes:
    """For a reply that was cut. Some parsers, such as those for Qwen3-Coder, close the call that
    was being written, so `/srv/tmp` can arrive as `/srv` in good JSON. No agent may run that."""
    if b'"tool_calls"' not in reply:
        return reply
    message = msgspec.json.decode(reply)
    for call in message.get("tool_calls", ())[-1:]:
        function = call["function"]
        if _is_object(function["arguments"]) and _may_have_arguments(function["name"], options):
            function["arguments"] += CUT_MARK
    return msgspec.json.encode(message)


def _may_have_arguments(name: str, options: bytes) -> bool:
    schema = offered_tools(options).get(name)
    return schema is None or _takes_arguments(schema)


def _takes_arguments(schema: Fields) -> bool:
    return any(value for name, value in schema.items() if name not in _ABOUT_A_SCHEMA)


def _others(pieces: list[Fields], standard: type[Struct]) -> Fields:
    known = (*standard.__struct_fields__, "type")
    others = ({k: v for k, v in p.items() if k not in known and v is not None} for p in pieces)
    return join_fields(others)
