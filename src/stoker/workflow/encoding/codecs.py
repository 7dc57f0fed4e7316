"""Values cross every boundary as JSON, by the rules of the session that they belong to."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from functools import lru_cache
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding import shapes, values
from stoker.workflow.encoding.checked import CheckedCodec, checked_codec, write_event, write_plain
from stoker.workflow.encoding.notes import unwrap
from stoker.workflow.rules import current_rules, refuse


class EarlierCodec(values.Codec):
    """Loop rules 1 and 2. What it writes, reads and refuses of their own data must never change."""

    __slots__ = ()
    encode_for_agent = values.Codec.encode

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
            message = unwrap(message)[0]
        value = self.decode(message, what)
        if current_rules() >= 2:
            values.refuse_rounding(message, value, what)
        return value, message


Codec = CheckedCodec | EarlierCodec


def is_checked() -> bool:
    return current_rules() >= 3


def codec_for(kind: Any) -> Codec:
    return checked_codec(kind) if is_checked() else _earlier(kind, repr(kind))


def reader_for(kind: Any, what: str) -> Codec:
    """The codec for JSON from a client or a model. Refuses a type that cannot be read from that."""
    if why := shapes.why_unusable(kind):
        refuse(BadRequest(f"{what} cannot be read as its type, since {why}"))
    if isinstance(codec := codec_for(kind), CheckedCodec):
        codec.require_clear(what)
    return codec


@lru_cache(maxsize=4096)
def _earlier(kind: Any, spelling: str) -> EarlierCodec:
    """`A | B` equals `B | A`, but their schemas differ, and a journal holds the schema's digest."""
    return EarlierCodec(kind)


def to_json(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """Plain JSON. With `holes`, each future in it is appended to that, and is left to `fill`."""
    return (write_plain if is_checked() else values.to_json)(value, what, holes)


def to_event(value: Any, holes: list[Any]) -> bytes:
    return (write_event if is_checked() else values.to_json)(value, "the event", holes)


def is_first_agent() -> bool:
    """Whether the running code is the agent whose result goes to the session's client."""
    origin = getattr(asyncio._get_running_loop(), "origin", None)
    return origin is not None and "." not in origin.agent
