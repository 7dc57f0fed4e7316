"""What the HTTP routes and a session's gateway agent tell each other. All of it is stored."""

from typing import Any

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_hexdigest, xxh3_128_hexdigest

from stoker.protocol.requests import GATEWAY_AGENT

VERSION = "gateway-1"
AGENT = GATEWAY_AGENT

Message = dict[str, Any]


class Request(Struct, tag=True, omit_defaults=True):
    """One HTTP request, without what the agent should have from earlier ones.

    The client's JSON travels as lines of text that no host decodes: first `NAME VALUE` for each
    option, then each message that follows the first `base_count`.
    """

    id: str
    pool: str
    thread: str
    base_count: int
    digests: dict[int, str]
    """The digest of the first N messages, by rising N: the base, and what may be a later base."""
    options_digest: str
    option_count: int | None
    """None: the options are left out."""
    text: str = ""
    part_count: int = 0
    """How many parts come before `text`."""
    reply_digest: str = ""
    """Names the texts that are cut out of the first message: see `echoes`."""
    stream: bool = False
    acknowledge: bool = False
    """Its host wants `Began` even without a stream, so that it can free a long body."""
    timeout_s: float | None = None
    key: str = ""
    """The digest of the idempotency key."""
    fingerprint: str = ""
    """With a key, the digest of the whole request."""
    host: str = ""
    """Only from release 0.4.0: the node that held the connection, a slash, and its incarnation."""
    exact: bool = False
    """False in the journals of release 0.5.0 and earlier. See `OpenCalls.exact`."""


class Part(Struct, tag=True):
    """A piece of a long request's text. Each has a commit of its own, so none holds a host."""

    id: str
    text: str


class Ask(Struct, tag=True, omit_defaults=True):
    """A request as release 0.3.0 stored it. Its digests are those of `chain`."""

    id: str
    pool: str
    thread: str
    base_count: int
    base_digest: str
    messages: list[Message]
    options_digest: str
    options: dict[str, Any] | None = None
    stream: bool = False
    key: str = ""
    fingerprint: str = ""


class Abort(Struct, tag=True, omit_defaults=True):
    """The request's client has left. A call with a key goes on for at least `grace_s`."""

    id: str
    grace_s: float = 0.0
    timeout_s: float = 0.0
    left_s: float = 0.0
    """What is left of the request's `timeout_s`. Only its host knows how long it has waited."""


class HostStarted(Struct, tag=True, omit_defaults=True):
    """Only from release 0.4.0: the clients of this node's earlier processes have been cut off."""

    host: str
    grace_s: float
    lost: bool = False
    """Instead, this very process has gone, and another host says so."""

    def replaces(self, host: str) -> bool:
        if self.lost:
            return host == self.host
        return host != self.host and host.rpartition("/")[0] == self.host.rpartition("/")[0]


class Missing(Struct, tag=True, omit_defaults=True):
    """The agent lacks something that the request left out. With no flag set, send it again."""

    id: str
    base: bool
    options: bool
    reply: bool = False


class Began(Struct, tag=True):
    """The agent has the whole request. The future's provisional text answers a streamed one."""

    id: str
    future: str


class Answered(Struct, tag=True, omit_defaults=True):
    id: str
    message: Message
    finish_reason: str
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    reasoning_tokens: int = 0
    stop: str = ""
    """The stop string that ended the reply, if that is known."""
    key: str = ""
    fingerprint: str = ""
    """The request's key and exact digest, so that a host can find this without the agent."""


class Repeated(Struct, tag=True):
    """The answer is the session's event number `seq`."""

    id: str
    seq: int


class Failed(Struct, tag=True):
    id: str
    kind: str
    message: str


Order = Request | Part | Ask | Abort | HostStarted
Notice = Missing | Began | Answered | Repeated | Failed


def timed_out(id: str, timeout_s: float) -> Failed:
    return Failed(id, "Timeout", f"no reply within the `timeout` of {timeout_s:g} s")


def key_reused(id: str) -> Failed:
    return Failed(id, "KeyReused", "this Idempotency-Key names another request")


def reply_freed(id: str) -> Failed:
    said = "this Idempotency-Key has been answered, but its session no longer has that reply"
    return Failed(id, "ReplyFreed", said)


def digest_of(data: bytes) -> str:
    return xxh3_128_hexdigest(data)


def chain(digest: str, message: Message) -> str:
    """The digest of a chat after one more message. Key order and empty fields do not count."""
    said = {key: value for key, value in message.items() if value not in (None, "", [])}
    return xxh3_64_hexdigest(digest.encode() + msgspec.json.encode(said, order="sorted"))
