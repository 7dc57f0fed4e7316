"""Puts a reply's tool calls together, and tells whether they can be trusted to be whole.

vLLM ends a reply that has begun a tool call with `tool_calls`, even if it was aborted or ran out
of tokens, so that reason proves nothing.
"""

import json
from typing import Any

import msgspec
from msgspec import Struct
from xxhash import xxh32_hexdigest

from stoker.engines.deltas import Fields, join_fields
from stoker.engines.failures import BAD_REPLY, EngineError
from stoker.protocol.outcomes import Retry
from stoker.protocol.replies import mend


class _Function(Struct, gc=False):
    name: str | None = None
    arguments: Any = None
    """Some builds of llama.cpp send an object."""


class _Piece(Struct, gc=False):
    """The standard fields of a tool call, or in a stream of a part of one."""

    index: int | None = None
    id: str | None = None
    function: _Function | None = None


class _Call(Struct):
    id: str = ""
    name: str = ""
    arguments: list[str] = []
    pieces: list[Fields] = []

    @property
    def text(self) -> str:
        return mend("".join(self.arguments))


class _Parameters(Struct):
    required: list[str] | None = None


class _Schema(Struct):
    name: str = ""
    parameters: _Parameters | None = None


class _Tool(Struct):
    function: _Schema = msgspec.field(default_factory=_Schema)


class _Options(Struct):
    tools: list[_Tool] | None = None


def _offered(options: bytes) -> dict[str, bool]:
    """For each tool's name, whether it needs an argument."""
    try:
        tools = msgspec.json.decode(options, type=_Options, strict=False).tools or ()
    except (msgspec.DecodeError, RecursionError):
        return {}
    schemas = (tool.function for tool in tools)
    return {s.name: bool(s.parameters and s.parameters.required) for s in schemas}


def _flaw(arguments: str) -> str:
    """Why they are not JSON, in the parser's words. Empty if they are."""
    try:
        msgspec.json.decode(arguments, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError) as error:
        return str(error)
    return ""


class ToolCalls:
    """`pieces` are the items of `tool_calls`, in all the chunks of a stream or in a whole reply.

    Raises `EngineError` if one is unreadable.
    """

    def __init__(self, pieces: list[Any], streamed: bool, options: bytes) -> None:
        self._calls: list[_Call] = []
        self._by_index: dict[int | None, _Call] = {}
        self._by_id: dict[tuple[int | None, str], _Call] = {}
        self._streamed = streamed
        self._options = options
        self._guessed = False
        """The stream could have meant one call or two."""
        for fields in pieces:
            try:
                self._add(msgspec.convert(fields, _Piece), fields)
            except (msgspec.ValidationError, UnicodeError) as error:
                said = f"unreadable tool call: {error}"
                raise EngineError(BAD_REPLY, said, Retry.COUNTED) from None

    def _add(self, piece: _Piece, fields: Fields) -> None:
        function = piece.function or _Function()
        id, name, arguments = piece.id or "", function.name or "", function.arguments
        if not isinstance(arguments, str):
            arguments = "" if arguments is None else json.dumps(arguments, ensure_ascii=False)
        call = self._by_id.get((piece.index, id)) or self._by_index.get(piece.index)
        if not self._streamed or call is None or self._begins_another(call, id, name, arguments):
            self._calls.append(call := _Call())
        call.id = call.id or id
        if name != call.name:
            call.name += name
        if arguments:
            call.arguments.append(arguments)
        call.pieces.append(fields)
        self._by_index[piece.index] = self._by_index[None] = call
        if id:
            self._by_id[piece.index, id] = self._by_id[None, id] = call

    def _begins_another(self, call: _Call, id: str, name: str, arguments: str) -> bool:
        """Servers give several calls one index, or one id, or neither. Others repeat the name, or
        make up a new id, in each piece of one call."""
        if not (name and call.name):
            return False
        if id and call.id and id != call.id:
            return True
        if name != call.name:
            return bool(call.arguments) or call.name + name not in _offered(self._options)
        if not call.arguments:
            self._guessed |= not call.id
            return False
        if arguments.lstrip()[:1] not in ("", "{") or _flaw(call.text):
            return False
        if id and id == call.id and not arguments:
            return False
        self._guessed |= bool(call.id and id in ("", call.id)) or not arguments
        return True

    def in_doubt(self) -> bool:
        """Whether some call may have been cut off, or run together with another."""
        for call in self._calls:
            if text := call.text.strip():
                flaw = _flaw(text)
                if "truncated" in flaw or (self._streamed and "trailing characters" in flaw):
                    return True
            elif _offered(self._options).get(call.name):
                return True
        return self._guessed

    def finished(self, whole: bool, seed: int) -> list[Fields]:
        """A call with no id of its own gets one, made from `seed`."""
        finished: dict[str, Fields] = {}
        for number, call in enumerate(self._calls):
            if not call.name:
                raise EngineError(BAD_REPLY, "a tool call names no function", Retry.COUNTED)
            id = call.id
            if not id or id in finished:  # Mistral takes only nine letters and digits.
                id = "c" + xxh32_hexdigest(b"%d %d" % (seed, number))
            text = call.text
            arguments = "{}" if whole and not text.strip() else text
            function = {"name": call.name, "arguments": arguments}
            function |= _others([piece.get("function") or {} for piece in call.pieces], _Function)
            finished[id] = {"id": id, "type": "function", "function": function}
            finished[id] |= _others(call.pieces, _Piece)
        return list(finished.values())


def _others(pieces: list[Fields], standard: type[Struct]) -> Fields:
    known = (*standard.__struct_fields__, "type")
    others = ({k: v for k, v in p.items() if k not in known and v is not None} for p in pieces)
    return join_fields(others)
