"""Reads a chat request. A large one is read in another process, so the result is flat: the
client's JSON as it was sent, and what a host must know about it."""

import re
from collections.abc import Collection
from contextlib import suppress
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Raw, Struct
from xxhash import xxh3_64_hexdigest, xxh3_128

from stoker.api.checks import check_value, compacted, decode_body
from stoker.errors import BadRequest, NotFound, TooLarge
from stoker.gateway import echoes
from stoker.gateway.fields import PASSED_ON_BY_0_3, options_of
from stoker.gateway.media import names_address
from stoker.gateway.orders import chain, digest_of
from stoker.limits import VALUE_BYTES_MAX

MESSAGES_MAX = 50_000
"""Each costs its host about a microsecond, in one stretch."""
TIMEOUT_MAX_S = 86_400

_ROLES = ("system", "developer", "user", "assistant", "tool", "function")
_WHAT = "the request's body"
_NO_TOOLS = (b"null", b"[]")
"""Some clients send these, and some servers refuse them."""
_MAY_SAY_UUID = re.compile(rb'"(?:uuid"|[uid]{0,3}\\u00[67])')
_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"')
_HAS_PARTS = re.compile(rb"[\[{]")
_CONTAINERS_MAX = 500_000
"""JSON with more lists and objects than this would take too much memory to decode."""


class _StreamOptions(Struct):
    include_usage: bool | None = None


class _Object(Struct, gc=False):
    """Any JSON object."""


class _Message(Struct, gc=False):
    role: str
    content: Raw = Raw()


class _Part(Struct, gc=False):
    uuid: Raw = Raw(b"null")


class _Known(Struct):
    model: str
    messages: Annotated[list[Raw], Meta(min_length=1)]
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    timeout: Annotated[float, Meta(gt=0, le=TIMEOUT_MAX_S)] | None = None
    tools: list[_Object] | None = None


class ChatRequest(Struct):
    pool: str
    stream: bool
    with_usage: bool
    timeout_s: float | None
    options: bytes
    """A line `NAME VALUE` for each."""
    option_count: int
    options_digest: str
    earlier: bytes
    """A line for each message before the last reply. They are the chat's previous request."""
    earlier_count: int
    reply: bytes
    """The last reply's line."""
    cut_reply: bytes
    reply_digest: str
    """The same line without its texts, and their name."""
    latest: bytes
    """A line for each of the other messages."""
    digests: dict[int, str]
    """Of no messages, of the earlier ones and of all, by their count."""
    fingerprint: str
    """Empty unless the request has an idempotency key."""

    @property
    def size(self) -> int:
        return len(self.options) + len(self.earlier) + len(self.reply) + len(self.latest)

    def shed(self) -> None:
        """Free the client's JSON, once the agent has it."""
        self.options = self.earlier = self.reply = self.cut_reply = self.latest = b""


def check_model(name: str, pools: Collection[str]) -> str:
    if name not in pools:
        raise NotFound(f"there is no model {name[:80]!r}; there is {', '.join(pools)}")
    return name


def read_request(
    body: bytes, pools: list[str], keyed: bool = False, shared: bool = False, urls: bool = False
) -> ChatRequest:
    """`shared`: the cluster has several tenants. `urls`: media may be named by address.

    The result's `earlier` must pass `check_earlier` before it is sent on.
    """
    body = compacted(_WHAT, body) if keyed else _without_spaces(body)
    known = decode_body(body, _Known)
    check_model(known.model, pools)
    options = options_of(decode_body(body, dict[str, Raw]))
    messages = known.messages
    if len(messages) > MESSAGES_MAX:
        raise TooLarge(f"the request is over the limit of {MESSAGES_MAX:,} messages")
    earlier_count = _find_last_reply(messages, urls)
    if shared and _MAY_SAY_UUID.search(body):
        _refuse_media_ids(messages)
    check_value(_WHAT, _without(body, b",".join([*messages[:earlier_count], b""])))
    latest_from = earlier_count and earlier_count + 1
    earlier, reply, latest = (
        b"\n".join([*some, b""])
        for some in (
            messages[:earlier_count],
            messages[earlier_count:latest_from],
            messages[latest_from:],
        )
    )
    texts = echoes.texts_of(reply) if reply else []
    running = xxh3_128(earlier)
    digests = {earlier_count: running.hexdigest()} | {0: ""}
    running.update(reply)
    running.update(latest)
    digests[len(messages)] = running.hexdigest()
    lines = [
        b"%b %b\n" % (name.encode(), value)
        for name, value in options.items()
        if name != "tools" or bytes(value) not in _NO_TOOLS
    ]
    text = b"".join(lines)
    return ChatRequest(
        pool=known.model,
        stream=bool(known.stream),
        with_usage=bool(known.stream_options and known.stream_options.include_usage),
        timeout_s=known.timeout,
        options=text,
        option_count=len(lines),
        options_digest=digest_of(text),
        earlier=earlier,
        earlier_count=earlier_count,
        reply=reply,
        cut_reply=echoes.cut(reply, texts),
        reply_digest=echoes.name_texts(texts),
        latest=latest,
        digests=dict(sorted(digests.items())),
        fingerprint=_fingerprint(body, known, options) if keyed else "",
    )


def check_earlier(earlier: bytes) -> None:
    """Left until the agent lacks them, since it would triple the cost of reading most requests."""
    check_value(_WHAT, b'{"messages":[%b]}' % earlier[:-1].replace(b"\n", b","))


def _without_spaces(body: bytes) -> bytes:
    """As `compacted`, which names what is wrong, but leaves the depth and UTF-8 unchecked."""
    if len(body) <= VALUE_BYTES_MAX:
        with suppress(msgspec.DecodeError, RecursionError):
            return msgspec.json.format(body, indent=-1)
    return compacted(_WHAT, body)


def _without(body: bytes, first_messages: bytes) -> bytes:
    """The body without its first messages, or all of it if they are not quickly found."""
    head, opening, rest = body.partition(b'"messages":[')
    return head + opening + rest.removeprefix(first_messages)


_decode_message = msgspec.json.Decoder(_Message).decode


def _find_last_reply(messages: list[Raw], urls: bool) -> int:
    """Its position, or 0. Checks every message on the way."""
    position = 0
    for number, message in enumerate(messages):
        try:
            read = _decode_message(message)
        except msgspec.ValidationError:
            read = _Message("")
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            read = decode_body(bytes(message), _Message)  # Which names what is wrong.
        if read.role not in _ROLES:
            raise BadRequest(f"the role of messages[{number}] must be one of {', '.join(_ROLES)}")
        if not urls and _HAS_PARTS.match(read.content):
            _refuse_addresses(bytes(read.content), number)
        if read.role == "assistant":
            position = number
    return position


def _too_many_containers(encoded: bytes) -> bool:
    def over(text: bytes) -> bool:
        return text.count(b"[") + text.count(b"{") > _CONTAINERS_MAX

    return over(encoded) and over(_STRING.sub(b"", encoded))


def _refuse_addresses(content: bytes, number: int) -> None:
    if _too_many_containers(content):
        raise TooLarge(f"messages[{number}] has over {_CONTAINERS_MAX:,} lists and objects")
    if names_address(decode_body(b"[%b]" % content, list[Any])):
        raise BadRequest(
            f"a part of messages[{number}] names an address, which the engine would fetch: send"
            " the media as a `data:` URL, or have the operator set `allow_media_urls`"
        )


def _refuse_media_ids(messages: list[Raw]) -> None:
    """vLLM finds cached media by such an id, whoever sent them."""
    for number, message in enumerate(messages):
        content = bytes(_decode_message(message).content)
        parts = decode_body(content, list[_Part | str | None]) if content.startswith(b"[") else ()
        if any(isinstance(part, _Part) and bytes(part.uuid) != b"null" for part in parts):
            raise BadRequest(
                f"a part of messages[{number}] has a `uuid`, which could name another tenant's"
                " cached media: leave it out"
            )


def _fingerprint(body: bytes, known: _Known, options: dict[str, Raw]) -> str:
    """A digest that ignores the order of keys, then a colon, then the looser one by which release
    0.3.0 stored its keys."""
    if _too_many_containers(body):
        return digest_of(msgspec.json.encode((known.model, known.messages, options)))
    messages, plain = decode_body(msgspec.json.encode((known.messages, options)), list[Any])
    exact = digest_of(msgspec.json.encode((known.model, messages, plain), order="sorted"))
    said = ""
    for message in messages:
        said = chain(said, message)
    passed = {name: value for name, value in plain.items() if name in PASSED_ON_BY_0_3}
    loose = f"{said} {xxh3_64_hexdigest(msgspec.json.encode(passed))} {known.model}"
    return f"{exact}:{xxh3_64_hexdigest(loose.encode())}"
