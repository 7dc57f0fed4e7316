"""A client sends each reply back with its next request, in a form of its own: with `""` for
`null`, more fields, or another order of keys. The engine must get that form, so it is stored. The
reply's long strings are cut out of it, since the agent has them."""

import msgspec
from msgspec import Raw, Struct

from stoker.gateway.orders import digest_of

_TEXTS_MAX = 16


class _EchoedFunction(Struct):
    arguments: str


class _EchoedToolCall(Struct):
    function: _EchoedFunction


class _Reply(Struct):
    content: str | None = None
    tool_calls: list[_EchoedToolCall] | None = None


def texts_of(message: bytes | Raw) -> list[bytes]:
    """The JSON of a reply's content and of its tool calls' arguments."""
    try:
        reply = msgspec.json.decode(message, type=_Reply)
    except msgspec.ValidationError:
        return []
    texts = [reply.content, *(call.function.arguments for call in reply.tool_calls or ())]
    return [msgspec.json.encode(text) for text in texts[:_TEXTS_MAX] if text]


def name_texts(texts: list[bytes]) -> str:
    return digest_of(b"".join(texts)) if texts else ""


def _mark(number: int) -> bytes:
    """JSON never holds these bytes."""
    return b"\0%d\1" % number


def cut(message: bytes, texts: list[bytes]) -> bytes:
    """A text that the client has escaped in another way stays where it is."""
    for number, text in enumerate(texts):
        message = message.replace(text, _mark(number), 1)
    return message


def restore(message: bytes, texts: list[bytes]) -> bytes:
    for number, text in enumerate(texts):
        message = message.replace(_mark(number), text)
    return message
