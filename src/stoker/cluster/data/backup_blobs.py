"""Copies blobs between a cluster and a backup."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import BinaryIO

from stoker.blobs.calls import batches
from stoker.blobs.interface import KEEP_S, BlobMissing, Blobs, BlobsUnavailable
from stoker.blobs.names import parse_name
from stoker.errors import ConfigError
from stoker.ledger.interface import Ledger
from stoker.ledger.retry import patiently

_BATCHES_A_CALL = 16


class BlobsGone(BlobMissing):
    def __init__(self, names: set[str]) -> None:
        super().__init__(f"no member has {len(names)} of the ledger's blobs, such as {min(names)}")
        self.names = names


@contextlib.asynccontextmanager
async def pinned(ledgers: Sequence[Ledger]) -> AsyncIterator[None]:
    """Blobs that are deleted inside the block stay readable. If a pin fails, one may be missed."""

    async def pin() -> None:
        for ledger in ledgers:
            with contextlib.suppress(BlobsUnavailable):
                await ledger.blobs.pin()

    async def keep_pinning() -> None:
        while True:
            await asyncio.sleep(KEEP_S / 6)
            await pin()

    await pin()
    pinning = asyncio.create_task(keep_pinning())
    try:
        yield
    finally:
        pinning.cancel()


async def save_blobs(ledgers: Sequence[Ledger], names: Sequence[str], file: BinaryIO) -> None:
    """`names` are in the order of their ledgers. Raises `BlobsGone` with all that no member has."""
    missing: set[str] = set()
    for store, batch in _calls(ledgers, names):
        try:
            file.writelines(await _get(store, batch))
        except BlobMissing:
            for name in batch:
                try:
                    file.writelines(await _get(store, [name]))
                except BlobMissing:
                    missing.add(name)
    if missing:
        raise BlobsGone(missing)


async def _get(store: Blobs, names: list[str]) -> list[bytes]:
    return await patiently(partial(store.get, names), unless=BlobMissing)


async def check_room(ledgers: Sequence[Ledger], names: Iterable[str]) -> None:
    for position, (store, own) in enumerate(_by_store(ledgers, names)):
        if size := sum(parse_name(name).size for name in own):
            room = (await patiently(store.space)).quota_bytes
            if size > room:
                raise ConfigError(
                    f"the backup holds {size:,} bytes of blobs for ledgers[{position}], whose "
                    f"members' disks have room for {room:,}. Make room, or raise "
                    "`blob_quota_bytes` if it is set, and try again"
                )


async def restore_blobs(ledgers: Sequence[Ledger], saved: Mapping[str, bytes]) -> None:
    for store, batch in _calls(ledgers, saved):
        await patiently(partial(store.put, {name: saved[name] for name in batch}))


def _calls(ledgers: Sequence[Ledger], names: Iterable[str]) -> Iterator[tuple[Blobs, list[str]]]:
    for store, own in _by_store(ledgers, names):
        yield from ((store, batch) for batch in batches(own, _BATCHES_A_CALL))


def _by_store(ledgers: Sequence[Ledger], names: Iterable[str]) -> list[tuple[Blobs, list[str]]]:
    stores: list[tuple[Blobs, list[str]]] = [(ledger.blobs, []) for ledger in ledgers]
    for name in names:
        stores[parse_name(name).shard % len(stores)][1].append(name)
    return stores
