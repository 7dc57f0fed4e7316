"""A store of immutable blobs. Only the ledger says which ones matter, so it needs no consensus."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

from stoker.errors import Unavailable

Names = list[str]


class BlobSpace(NamedTuple):
    used_bytes: int
    quota_bytes: int
    """What is used, and what more a majority of the members has room for."""


class BlobsUnavailable(Unavailable):
    """The call may have had some or all of its effect, or may yet. Repeating it is safe."""


class BlobsFull(BlobsUnavailable):
    """A write reached no majority, because members have no room for it."""


class BlobMissing(BlobsUnavailable):
    """Every member answered, and none has a whole copy. That never means that it was empty."""


class Blobs(Protocol):
    """Names come from `names.name_blob`. Calls give up with `BlobsUnavailable`."""

    async def put(self, blobs: Mapping[str, bytes]) -> None:
        """Return once a majority has each on disk. Only then may a commit name them."""

    async def get(self, names: Sequence[str]) -> list[bytes]:
        """The bytes of each, checked against its name."""

    async def list(self, prefixes: Sequence[str]) -> Names:
        """Sorted: every confirmed blob that starts with a prefix (`SHARD/` or longer) and was not
        deleted. Deleted and unconfirmed ones may be among them."""

    async def delete(self, names: Sequence[str]) -> None:
        """For blobs that no commit names or can come to name. An absent one is no error.

        They stay readable for a while, and for as long as a backup runs, so a caller need not
        know of backups. One may come back from a member that missed this, to be deleted again.
        """

    async def pin(self) -> None:
        """Keep deleted blobs readable for `PIN_S` more. A backup repeats this while it runs."""

    async def space(self) -> BlobSpace: ...


PIN_S = 600.0
