"""Fetching what a session's row and records name, from the ledger and its blob store."""

import asyncio
from functools import partial

from msgspec import DecodeError

from stoker.blobs.interface import BlobMissing
from stoker.errors import ConfigError
from stoker.host.storage.chunks import chunks_of, records_in
from stoker.host.storage.records import Piece, Record, Row
from stoker.host.storage.slicing import drive
from stoker.host.storage.stored import Stored
from stoker.ledger.checksums import read_past_damage
from stoker.ledger.interface import Items, Ledger
from stoker.ledger.retry import with_retries
from stoker.protocol import stored
from stoker.protocol.bindings import PARTINGS, Parting


class SessionReader:
    def __init__(self, ledger: Ledger, shard: int) -> None:
        self._ledger = ledger
        self._shard = shard

    async def fetch(self, id: str, found: Stored) -> None:
        """Raises `Unavailable` if it should be tried again. If every member answers and none has a
        blob, rebuilding the session raises: the blob is lost, or a newer owner has deleted it."""
        chunks: Items = []
        if found.row is not None and found.row.chunks:
            (chunks,) = await read_past_damage(self._ledger, [chunks_of(self._shard, id)])
        found.lacks = ""
        if names := found.blob_names():
            try:
                found.blobs = dict(zip(names, await self._ledger.blobs.get(names), strict=True))
            except BlobMissing as error:
                found.lacks = str(error)
        found.chunks = chunks

    async def records_in(self, parts: tuple[str, ...]) -> list[Record]:
        """Read one chunk of records. Raises `Unavailable`."""
        work = records_in(await self._ledger.blobs.get([*parts]))
        return await drive(work, lambda _: asyncio.sleep(0))


def blobs_named(key: bytes, value: bytes) -> list[str] | None:
    """The blobs that an item of the ledger names. None if it cannot be decoded."""
    try:
        if key.startswith(b"row/"):
            return stored.decode(value, Row).blob_names()
        if key.startswith((b"log/", b"aside/")):
            return list(stored.decode(value, Piece).blobs)
    except (DecodeError, ConfigError, IndexError, UnicodeDecodeError):
        return None
    return stored.decode(value, Parting).blob_names() if key.startswith(PARTINGS) else []


async def blobs_needed(ledger: Ledger, items: Items) -> list[str]:
    """List the blobs that the items name. A damaged item may name any blob of its shard."""
    names, damaged = list[str](), set[str]()
    for key, value in items:
        if (named := blobs_named(key, value)) is None:
            damaged.add(f"{int(key.split(b'/')[1])}/")
        names += named or ()
    if damaged:
        names += await with_retries(partial(ledger.blobs.list, sorted(damaged)))
    return names
