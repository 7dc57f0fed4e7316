"""What the HTTP routes and a session's gateway agent tell each other. All of it is stored."""

from typing import Any

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_hexdigest

VERSION = "gateway-1"
AGENT = "stoker.chat"

Message = dict[str, Any]


class Ask(Struct, tag=True, omit_defaults=True):
    """One HTTP request, without what the agent should have from earlier ones."""

    id: str
    pool: str
    thread: str
    base_count: int
    base_digest: str
    messages: list[Message]
    """Those that follow the first `base_count`."""
    options_digest: str
    options: dict[str, Any] | None = None
    stream: bool = False
    key: str = ""
    """The digest of the idempotency key."""
    fingerprint: str = ""
    """With a key, the digest of the whole request."""


class Abort(Struct, tag=True):
    id: str


class Missing(Struct, tag=True):
    """The agent lacks something that the request left out."""

    id: str
    base: bool
    options: bool


class Began(Struct, tag=True):
    """Names the future whose provisional text answers a streamed request."""

    id: str
    future: str


class Answered(Struct, tag=True):
    id: str
    message: Message
    finish_reason: str
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int


class Repeated(Struct, tag=True):
    """The answer is the session's event number `seq`."""

    id: str
    seq: int


class Failed(Struct, tag=True):
    id: str
    kind: str
    message: str


Order = Ask | Abort
Notice = Missing | Began | Answered | Repeated | Failed


def chain(digest: str, message: Message) -> str:
    """The digest of a chat after one more message.

    Clients echo a reply with their own key order and empty fields, so neither counts.
    """
    said = {key: value for key, value in message.items() if value not in (None, "", [])}
    return xxh3_64_hexdigest(digest.encode() + msgspec.json.encode(said, order="sorted"))
