"""Reads a request of any API as a chat. A large one is read in another process, so the result is
flat."""

import re
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct
from xxhash import xxh3_64_hexdigest

from stoker.api.checks import NESTING_MAX, check_unambiguous, decode_body, too_deep, too_large
from stoker.errors import BadRequest, TooLarge
from stoker.gateway.apis import APIS
from stoker.gateway.apis.reading import LANDMARKS, Json, Landmarks, read_fields
from stoker.gateway.fields import PASSED_ON_BY_0_3, options_of, session_in
from stoker.gateway.media import check_parts
from stoker.gateway.orders import chain, digest_of
from stoker.gateway.outlines import Outline, Stub, cuts_in
from stoker.limits import DIRECT_REQUEST_BYTES_MAX

MESSAGES_MAX = 50_000
"""Each message costs the host about a microsecond, in which it can do nothing else."""
TIMEOUT_MAX_S = 86_400
CONTAINERS_MAX = 500_000
"""JSON with more lists and objects than this would take too much memory to decode."""

_ROLES = ("system", "developer", "user", "assistant", "tool", "function")
_WHAT = "the request's body"
_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"?')

_encode = msgspec.json.encode


class _Known(Struct):
    model: str
    messages: Annotated[list[Any], Meta(min_length=1)]
    stream: bool | None = None
    timeout: Annotated[float, Meta(gt=0, le=TIMEOUT_MAX_S)] | None = None
    tools: list[Json] | None = None


class ChatRequest(Struct):
    pool: str
    stream: bool
    timeout_s: float | None
    options: bytes
    messages: list[bytes]
    replies: list[int]
    """The positions of the assistant's messages. What comes before each was a request once."""
    turn_from: int
    """The position of the user's last message."""
    session: str
    """The id that the body has for its session, if any."""
    notes: bytes
    """The JSON of what the API's writer must know."""
    fingerprint: str
    """Empty unless the request has an idempotency key."""
    outline: Outline | None = None
    transcript: Any = None
    """The `Transcript` of a long chat, which `KnownPrefixes` makes without hashing all of it."""

    @property
    def size(self) -> int:
        return len(self.options) + sum(map(len, self.messages))

    def shed(self) -> None:
        """Free the client's JSON, once the ledger has it."""
        self.options, self.messages = b"", []


def read_request(
    body: bytes,
    path: str = "/v1/chat/completions",
    keyed: bool = False,
    shared: bool = False,
    urls: bool = False,
    stub: Stub | None = None,
) -> ChatRequest:
    """`shared`: the cluster has several tenants. `urls`: media may be named by address."""
    fields, containers = _decode(body)
    session, notes = session_in(fields), APIS[path].translate(fields)
    known, options = read_fields(fields, _Known), options_of(fields)
    if len(known.messages) > MESSAGES_MAX:
        raise TooLarge(f"the request is over the limit of {MESSAGES_MAX:,} messages")
    replies, users = _check_messages(known.messages, shared, urls)
    marks = notes.pop(LANDMARKS, None)
    fingerprint = _fingerprint(known, options) if keyed else ""
    if not known.tools:  # Some clients send an empty list, and some servers refuse one.
        options.pop("tools", None)
    chat = ChatRequest(
        known.model, bool(known.stream), known.timeout, _encode(options),
        list(map(_encode, known.messages)), replies, users[-1] if users else 0, session,
        _encode(notes), fingerprint,
    )  # fmt: skip
    if chat.size > DIRECT_REQUEST_BYTES_MAX:
        raise too_large(_WHAT, DIRECT_REQUEST_BYTES_MAX)
    if stub and stub.list_name:
        # With no translation, each item is a message.
        marks = marks or Landmarks([(n + 1, n + 1) for n in replies if n + 1 < len(chat.messages)])
        stub_end, cuts = cuts_in(body, stub, marks, chat.messages)
        chat.outline = Outline(marks.joined, stub_end, cuts, users, containers)
    return chat


def _decode(body: bytes) -> tuple[Json, int]:
    """Also returns the number of its lists and objects."""
    if _has_too_many_containers(body) and _has_too_many_containers(_STRING.sub(b"", body)):
        raise TooLarge(f"{_WHAT} has over {CONTAINERS_MAX:,} lists and objects")
    fields = decode_body(body, Json)
    level: list[Any] = [fields]
    containers = 0
    for _ in range(NESTING_MAX):
        containers += len(level)
        level = [
            value
            for container in level
            for value in (container.values() if type(container) is dict else container)
            if type(value) is dict or type(value) is list
        ]
        if not level:
            break
    else:
        raise too_deep(_WHAT)
    plain = _encode(fields)
    if plain != body and plain.count(b":") != body.count(b":"):  # A key may be there twice.
        check_unambiguous(_WHAT, body)
    return fields, containers


def _has_too_many_containers(json: bytes) -> bool:
    return len(json) > 2 * CONTAINERS_MAX and json.count(b"[") + json.count(b"{") > CONTAINERS_MAX


def _check_messages(messages: list[Any], shared: bool, urls: bool) -> tuple[list[int], list[int]]:
    """Returns the positions of the replies, and those of the user's messages."""
    replies, users = [], []
    for number, message in enumerate(messages):
        role = message.get("role") if type(message) is dict else None
        if role == "assistant":
            replies.append(number)
        elif role == "user":
            users.append(number)
        elif role not in _ROLES:
            raise BadRequest(f"the role of messages[{number}] must be one of {', '.join(_ROLES)}")
        if (content := message.get("content")) and type(content) is not str:
            check_parts(f"messages[{number}]", content, shared, urls)
    return replies, users


def _fingerprint(known: _Known, options: Json) -> str:
    """A digest that ignores the order of keys, then a colon, then the looser one by which release
    0.3.0 stored its keys."""
    exact = digest_of(_encode((known.model, known.messages, options), order="sorted"))
    said = ""
    for message in known.messages:
        said = chain(said, message)
    passed = {name: value for name, value in options.items() if name in PASSED_ON_BY_0_3}
    loose = f"{said} {xxh3_64_hexdigest(_encode(passed))} {known.model}"
    return f"{exact}:{xxh3_64_hexdigest(loose.encode())}"
