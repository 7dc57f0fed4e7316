"""Direct calls: model calls that a host makes for a waiting client, and never stores."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, Protocol

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.protocol.deltas import Delta
from stoker.protocol.outcomes import Result
from stoker.protocol.steps import Wire

Listener = Callable[[int, Delta], None]
"""Gets the `offset` and `text` of each `Tokens`."""


def private_shard(incarnation: str) -> int:
    """The shard of one host process's direct calls. It is negative, and never changes hands."""
    return -1 - (xxh3_64_intdigest(incarnation.encode()) >> 1)


class DirectCall(Struct, gc=False):
    tenant: str
    session: str
    agent: str
    """The client's own ids. Either may be empty."""
    pool: str
    messages: list[bytes]
    options: bytes
    replies: list[int]
    """The positions of the assistant's messages."""
    turn_from: int
    """The position of the user's last message."""
    listener: Any
    """A `Listener` or None. It is None between hosts."""
    transcript: Any = None
    """That of `messages`, made with `seed_of`, if the gateway has one. None between hosts."""


def seed_of(tenant: str) -> int:
    return xxh3_64_intdigest(tenant.encode())


class CallFor(Wire):
    """Make this call for a host of another cell, which bills it. Replies with `Called`."""

    call: DirectCall
    serial: int
    stream_to: str = ""

    @property
    def tenant(self) -> str:
        return self.call.tenant


class Streamed(Wire):
    """What the listener of a `CallFor` is to get."""

    serial: int
    offset: int
    text: Delta


class Called(Struct, tag=True, tag_field="type"):
    result: Result | None
    """None: this cell has no server for the call now, and has not begun it."""


class Home(Struct, array_like=True, gc=False, frozen=True):
    """Where and when a chat was last served, and under which name."""

    chat: int
    instance: str
    at: float


class Homed(Wire):
    """Host to hosts: changes to each tenant's homes. None forgets one. A loss costs only time."""

    changes: dict[str, dict[int, Home | None]]


class DirectCalls(Protocol):
    def serving(self) -> AbstractContextManager[None]:
        """Hold up a drain for one request, keyed or not. Raises `Unavailable` during a drain."""

    async def call(self, call: DirectCall) -> Result:
        """Cancelling this aborts the call. Raises `Refused` if a new session is not admitted."""

    def has_pool(self, name: str) -> bool: ...

    def context_tokens(self) -> dict[str, int]:
        """For each pool of models, the length of context that all its servers take. 0: unknown."""
