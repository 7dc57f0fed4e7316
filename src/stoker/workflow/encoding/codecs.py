"""Values cross every boundary as JSON, by the rules of the session that they belong to."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from functools import lru_cache
from typing import Any, get_origin

import msgspec

from stoker.workflow.encoding import records, values
from stoker.workflow.encoding.checked import CheckedCodec, checked_codec, write_event, write_plain
from stoker.workflow.encoding.holes import fill
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.notes import Note, unwrap
from stoker.workflow.rules import current_rules

__all__ = ["Codec", "checked_codec", "codec_for", "fill", "is_checked", "to_event", "to_json"]


class EarlierCodec:
    """Loop rules 1 and 2. What it writes, reads and refuses of their own data must never change."""

    __slots__ = ("_codec", "decode", "encode", "schema")

    def __init__(self, codec: values.Codec) -> None:
        self._codec = codec
        self.encode, self.decode, self.schema = codec.encode, codec.decode, codec.schema

    def encode_result(self, value: Any, what: str, holes: list[Any] | None, final: bool) -> bytes:
        return self.encode(value, what, holes)

    def accept(self, data: bytes, what: str) -> tuple[Any, bytes]:
        return self.decode(data, what), data

    read_reply = accept

    def read_argument(self, data: bytes | msgspec.Raw, what: str, checked: bool) -> Any:
        return self.decode(data, what)

    def receive(self, message: bytes, what: str) -> tuple[Any, bytes]:
        """Rules 1 let a float round an integer. Neither knows the notes that a client now sends."""
        with suppress(msgspec.DecodeError):
            json, notes = unwrap(message)
            if self._has_aliases(notes):
                value = checked_codec(self._codec.kind).receive(message, what)[0]
                json = self.encode(value, what)
            message = json
        decode = self._codec.decode_message if current_rules() >= 2 else self.decode
        return decode(message, what), message

    def _has_aliases(self, notes: list[Note]) -> bool:
        """Whether a message holds one of this type's Pydantic dataclasses that has aliases. A
        client that writes notes uses them. Earlier ones used the names that these rules read."""
        sent = {name.partition(":")[2] for note in notes for name in note.kinds}
        return bool(sent) and not sent.isdisjoint(_aliased_dataclasses(self._codec))


@lru_cache(maxsize=4096)
def _aliased_dataclasses(codec: values.Codec) -> frozenset[str]:
    """Those that msgspec reads. Pydantic has always read the ones in a model by their aliases."""
    found = set()
    with suppress(NameError):  # Pydantic can resolve names that `typing` cannot.
        for kind in records.types_within(codec.kind) if codec.is_read_by_msgspec() else ():
            if records.is_pydantic(each := get_origin(kind) or kind) and not is_model(each):
                fields = records.pydantic_fields(each).values()
                if any(field.validation_alias or field.serialization_alias for field in fields):
                    found.add(each.__qualname__)
    return frozenset(found)


Codec = CheckedCodec | EarlierCodec


def is_checked() -> bool:
    return current_rules() >= 3


def codec_for(kind: Any) -> Codec:
    return checked_codec(kind) if is_checked() else _earlier(values.codec_for(kind))


_earlier = lru_cache(maxsize=4096)(EarlierCodec)


def to_json(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """Plain JSON. With `holes`, each future in it is appended to that, and is left to `fill`."""
    return (write_plain if is_checked() else values.to_json)(value, what, holes)


def to_event(value: Any, holes: list[Any]) -> bytes:
    return (write_event if is_checked() else values.to_json)(value, "the event", holes)


def is_first_agent() -> bool:
    """Whether the running code is the agent whose result goes to the session's client."""
    origin = getattr(asyncio._get_running_loop(), "origin", None)
    return origin is not None and "." not in origin.agent
