"""A linearizable key-value store with guarded transactions."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from stoker.blobs.interface import Blobs
from stoker.errors import Unavailable
from stoker.frames.client import Frames

TXN_BYTES_MAX = 1_000_000
TXN_OPS_MAX = 100
"""Writes and reads together. Guards are counted apart, against the same limit."""


class Guard(NamedTuple):
    """Holds if the key has this value, or with None if it is absent."""

    key: bytes
    value: bytes | None


class Put(NamedTuple):
    key: bytes
    value: bytes


class Range(NamedTuple):
    """Keys from `start` up to but not including `end`. As a write, it deletes them."""

    start: bytes
    end: bytes

    @classmethod
    def key(cls, key: bytes) -> "Range":
        return cls(key, key + b"\0")

    @classmethod
    def prefix(cls, prefix: bytes) -> "Range":
        return cls(prefix, prefix[:-1] + bytes([prefix[-1] + 1]))


Write = Put | Range
Items = list[tuple[bytes, bytes]]


class Committed(NamedTuple):
    ok: bool
    """False: a guard did not hold, and nothing was written."""
    revision: int
    reads: list[Items]


class MemberHealth(NamedTuple):
    name: str
    up: bool
    leader: bool
    learner: bool
    used_bytes: int
    current: bool = True
    """It hears a leader. One that does not may show a size from long ago."""


class Health(NamedTuple):
    members: list[MemberHealth]
    quota_bytes: int


class LedgerUnavailable(Unavailable):
    """No answer came in time. A transaction may have committed, or may yet."""

    full = False
    """It answered, but has no space for the write."""


class Ledger(Protocol):
    """Calls give up after a short deadline with `LedgerUnavailable`, and never resend a write."""

    @property
    def blobs(self) -> Blobs:
        """The store on the same members, for the shards of this ledger."""

    @property
    def frames(self) -> Frames:
        """The frames of hosts' logs, on the same members."""

    async def txn(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        """Apply the writes if every guard holds. The (small) reads come after, either way.

        No two writes of one transaction may touch the same key.
        """

    async def read(self, ranges: Sequence[Range]) -> list[Items]:
        """Read any number of ranges of any size, each in key order. Every key is at least as
        new as the call, but a large read need not be one snapshot."""

    async def health(self) -> Health: ...

    async def close(self) -> None: ...


async def read_key(ledger: Ledger, key: bytes) -> bytes | None:
    return dict((await ledger.read([Range.key(key)]))[0]).get(key)


def check_txn(guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range]) -> int:
    """Return the transaction's size in bytes. Passing a limit is the caller's bug."""
    size = sum(len(first) + len(second) for first, second in writes)
    ops = max(len(guards), len(writes) + len(reads))
    if size > TXN_BYTES_MAX or ops > TXN_OPS_MAX:
        raise ValueError(f"a transaction of {size} bytes and {ops} operations is over the limit")
    return size
