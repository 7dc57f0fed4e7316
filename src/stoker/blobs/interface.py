"""A store of immutable blobs. Only the ledger says which ones matter, so it needs no consensus."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

from msgspec import Struct

from stoker.errors import Unavailable

Names = list[str]
Spans = Sequence[tuple[int, int]]
"""Each has a start and an end, in bytes."""
Check = Callable[[], Awaitable[object]]

KEEP_S = 120.0
"""How long a deleted blob stays readable, and how long a pin lasts."""
HEADROOM = 1.25
"""A store takes writes up to this many times the quota that tenants share."""


class BlobSpace(NamedTuple):
    used_bytes: int
    quota_bytes: int
    """What is used, and what more a majority of the members has room for."""

    def fits(self, size: int) -> bool:
        """Whether so many more bytes would leave the headroom free."""
        return self.used_bytes + size <= self.quota_bytes / HEADROOM


class MemberState(Struct, frozen=True):
    """What one member's blob server says of itself. Its counts are since its start."""

    incarnation: str
    blobs: int
    used_bytes: int
    quota_bytes: int
    rounds: int
    """How often it has compared its blobs with the other members', and copied what it could."""
    lacking: int
    """Blobs that it has seen on another member, and has yet to copy."""
    unheard: list[str]
    """The members that did not answer in its last round."""
    copied: int
    damaged: int
    awaited: list[str] = []
    """Members that it has not copied from, while they could hold all that its disk has lost."""
    writes: int = 0
    scrubbing: bool = False
    """It has been asked to check every file, and has not finished."""

    @property
    def caught_up(self) -> bool:
        return self.caught_up_with(self.awaited)

    def caught_up_with(self, members: Iterable[str]) -> bool:
        """Whether it has its blobs, if all members but these are given up for lost."""
        return self.rounds > 0 and not self.lacking and set(self.awaited).isdisjoint(members)


class BlobsUnavailable(Unavailable):
    """The call may have had some or all of its effect, or may yet. Repeating it is safe."""


class BlobsFull(BlobsUnavailable):
    """A write reached no majority, because members have no room for it."""


class BlobMissing(BlobsUnavailable):
    """Every member answered, and none has a whole copy. That never means that it was empty."""


class Blobs(Protocol):
    """Names come from `names.name_blob`. Calls give up with `BlobsUnavailable`."""

    async def put(self, blobs: Mapping[str, bytes], use_reserve: bool = False) -> None:
        """Return once a majority has each on disk. Only then may a commit name them.

        `use_reserve` lets a write that is needed to free room take some of what disks keep free."""

    async def link(self, names: Sequence[str]) -> None:
        """As `put`, for names from `names.name_link`, whose bytes the store has under other names.
        It takes no more room. Raises `BlobMissing` if a body has lost its last name."""

    async def get(self, names: Sequence[str]) -> list[bytes]:
        """The bytes of each, checked against its name. A layer's blob is found under any name that
        has its body."""

    async def peek(self, name: str, spans: Spans) -> Sequence[bytes]:
        """Parts of one blob, from one copy and unchecked. None at all if that copy is absent or
        slow. The caller checks them in its own way, and if they are wrong it uses `get`."""

    async def list(self, prefixes: Sequence[str]) -> Names:
        """Sorted: the blobs that start with a prefix (`SHARD/` or longer). It is for finding
        garbage: it may have deleted ones, and lack some while a member catches up."""

    async def delete(self, names: Sequence[str], check: Check | None = None) -> None:
        """For blobs that no commit names or can come to name. An absent one is no error.

        They stay readable for a while, and for as long as a backup runs, so a caller need not
        know of backups. One may come back from a member that missed this, to be deleted again.

        A shard that returns to a cell puts the same names again. So a caller that clears a shard
        gives a `check`, which raises `Unavailable` once that may have begun. However late the
        deletion arrives, it spares whatever is put after the check has passed.
        """

    async def pin(self) -> None:
        """Keep deleted blobs readable for `KEEP_S` more. A backup repeats this while it runs."""

    async def space(self) -> BlobSpace: ...

    async def members(self) -> dict[str, MemberState | None]:
        """Report each member's state by name, with None for one that does not answer."""
