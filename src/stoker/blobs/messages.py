"""What is asked of one member's blob server, and what it answers. Any request can be repeated."""

from typing import Annotated, Protocol

from msgspec import Meta, Struct
from msgspec.structs import replace

from stoker.blobs.index import BUCKETS
from stoker.blobs.interface import MemberState


class BlobMessage(Struct, tag=True, kw_only=True, omit_defaults=True):
    blobs: dict[str, bytes] = {}


class PutBlob(BlobMessage, tag="Put"):
    use_reserve: bool = False


class Get(BlobMessage):
    names: list[str]
    background: bool = False
    """It is for a copy or a check, and gives way to live work."""


class Peek(BlobMessage):
    """The answer has `parts`, unless the member lacks the blob."""

    name: str
    spans: list[tuple[int, int]]


class Link(BlobMessage):
    """The answer names those whose bodies the member lacks."""

    names: list[str]


class List(BlobMessage):
    prefixes: list[str]


class Delete(BlobMessage):
    names: list[str]
    incarnation: str
    """The server's, as it was before the sender made sure that the deletion is safe there."""
    writes: int | None = None
    """Its count of writes at that time. If given, the shards written to since then are spared."""


class Pin(BlobMessage):
    pass


class DescribeBlobs(BlobMessage, tag="Describe"):
    hurry: bool = False
    """Also compare with the other members soon."""
    scrub: bool = False
    """Also read and check every file, as fast as the disk allows."""


class CompareBlobs(BlobMessage, tag="Compare"):
    digests: Annotated[list[int], Meta(min_length=BUCKETS, max_length=BUCKETS)]
    start: Annotated[int, Meta(ge=0)]


class WhichDeleted(BlobMessage):
    """The answer names those of these that the member has been told to delete."""

    names: list[str]


Direct = (
    PutBlob | Link | Get | Peek | List | Delete | Pin | DescribeBlobs | CompareBlobs | WhichDeleted
)


class Relay(BlobMessage):
    """Pass a request on to a member that the sender cannot reach. Its blobs are in this one."""

    to: str
    request: Direct


Request = Direct | Relay


def unwrapped(request: Request) -> Request:
    """The request as the member that it is meant for gets it."""
    return replace(request.request, blobs=request.blobs) if isinstance(request, Relay) else request


class BlobAnswer(BlobMessage, tag="Answer"):
    names: list[str] = []
    next_bucket: int = BUCKETS
    state: MemberState | None = None
    error: str = ""
    full: bool = False
    generations: list[int] = []
    """For each of a comparison's `names`. A newer blob has a higher one."""
    read_errors: dict[str, str] = {}
    """By name, for the blobs whose files are there and could not be read."""
    parts: list[bytes] = []


class BlobServerLink(Protocol):
    """The way to one server."""

    @property
    def name(self) -> str: ...

    async def call(self, request: Request) -> BlobAnswer:
        """Raises `BlobsUnavailable` if the server cannot be reached, or is not `in_time`."""
