"""What is asked of one member's blob server, and what it answers. Any request can be repeated."""

from typing import Annotated, Protocol

from msgspec import Meta, Struct

from stoker.blobs.index import BUCKETS
from stoker.blobs.interface import MemberState


class Message(Struct, tag=True, kw_only=True, omit_defaults=True):
    blobs: dict[str, bytes] = {}


class Put(Message):
    pass


class Get(Message):
    names: list[str]


class List(Message):
    prefixes: list[str]


class Delete(Message):
    names: list[str]
    incarnation: str
    """Of the server, as it was before the sender made sure that the deletion is safe there."""
    writes: int | None = None
    """Its count of writes at that time. If given, the shards written to since then are spared."""


class Pin(Message):
    pass


class Describe(Message):
    hurry: bool = False
    """Also compare with the other members soon."""


class Compare(Message):
    digests: Annotated[list[int], Meta(min_length=BUCKETS, max_length=BUCKETS)]
    start: Annotated[int, Meta(ge=0)]


Request = Put | Get | List | Delete | Pin | Describe | Compare


class Answer(Message):
    names: list[str] = []
    next_bucket: int = BUCKETS
    state: MemberState | None = None
    error: str = ""
    full: bool = False


class Member(Protocol):
    """The way to one server."""

    @property
    def name(self) -> str: ...

    async def call(self, request: Request) -> Answer:
        """Raises `BlobsUnavailable`, or may never return."""
