"""Which sandbox serves a stateful session. These keys are in the ledger of the session's shard.

A revocation is stored in the transaction that deletes the binding, and stays for at least
`LEASE_WAIT_S`. So a sandbox whose lease never lapses sees it, and one whose lease has lapsed
must read each binding again before it serves it.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import ClassVar

from msgspec import DecodeError, Struct

from stoker.protocol import stored
from stoker.protocol.outcomes import Saved

BINDINGS = b"binding/"
REVOCATIONS = b"revoked/"
PARTINGS = b"directory/parting/"


class Binding(Struct, array_like=True, frozen=True):
    """Stored with `protocol.stored`, under both kinds of key."""

    stored_format: ClassVar[int] = 4
    session: str
    instance: str
    incarnation: str
    fence: int
    grace_s: float = 0.0
    """The grace of the holder's node, which a later owner of the shard may never have known."""


class Parting(Struct, array_like=True, frozen=True):
    """A `Released` that a sandbox leaves in the ledger as it stops, as no host may be running."""

    stored_format: ClassVar[int] = 6
    binding: Binding
    shard: int
    saved: tuple[Saved, ...]

    def blob_names(self) -> list[str]:
        """They last for as long as the binding does, even if that has been revoked."""
        return [f"{self.shard}/{name}" for each in self.saved for name in each.holds.added]

    @property
    def key(self) -> bytes:
        return PARTINGS + f"{self.binding.session}/{self.binding.fence}".encode()


def binding_key(session: str) -> bytes:
    return BINDINGS + session.encode()


def revocations_prefix(incarnation: str) -> bytes:
    """One read of this prefix, in each ledger, renews the lease of all of a node's sandboxes."""
    return REVOCATIONS + f"{incarnation}/".encode()


def revocation_key(binding: Binding) -> bytes:
    return revocations_prefix(binding.incarnation) + binding.session.encode()


def decode_bindings(items: Iterable[tuple[bytes, bytes]]) -> Iterator[Binding]:
    """Of either kind of key. Damaged ones are left out."""
    for _, value in items:
        with suppress(DecodeError):
            yield stored.decode(value, Binding)
