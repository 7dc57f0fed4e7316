"""Copies blobs between a cluster and a backup."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import BinaryIO

from stoker.blobs.calls import batches
from stoker.blobs.interface import KEEP_S, BlobMissing, Blobs, BlobsUnavailable
from stoker.blobs.sharing import distinct, first_of_each_body
from stoker.cluster.data.backup_file import SavedBlobs
from stoker.errors import ConfigError
from stoker.ledger.interface import Ledger
from stoker.ledger.retry import with_retries

_BATCHES_A_CALL, _LINKED_BATCHES_A_CALL = 16, 256

Names = Sequence[Sequence[str]]
"""The names of the blobs of each ledger."""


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


async def save_blobs(ledgers: Sequence[Ledger], names: Names, file: BinaryIO) -> None:
    """Write each body once. Raises `BlobsGone` with all the names that no member has."""
    unwritten, missing = set(distinct(chain(*names))), set[str]()
    for ledger, own in zip(ledgers, names, strict=True):
        wanted, gone = [name for name in own if name in unwritten], set[str]()
        unwritten.difference_update(wanted)
        for batch in batches(wanted, _BATCHES_A_CALL):
            try:
                file.writelines(await _get(ledger.blobs, batch))
            except BlobMissing:
                for name in batch:
                    try:
                        file.writelines(await _get(ledger.blobs, [name]))
                    except BlobMissing:
                        gone.add(name)
        missing.update(name for name, first in first_of_each_body(own).items() if first in gone)
    if missing:
        raise BlobsGone(missing)


async def _get(store: Blobs, names: list[str]) -> list[bytes]:
    return await with_retries(partial(store.get, names), unless=BlobMissing)


async def check_room(ledgers: Sequence[Ledger], sizes: Mapping[int, int]) -> None:
    for position, ledger in enumerate(ledgers):
        if size := sizes.get(position):
            room = (await with_retries(ledger.blobs.space)).quota_bytes
            if size > room:
                raise ConfigError(
                    f"the backup holds {size:,} bytes of blobs for ledgers[{position}], whose "
                    f"members' disks have room for {room:,}. Make room, or raise "
                    "`blob_quota_bytes` if it is set, and try again"
                )


async def restore_blobs(ledgers: Sequence[Ledger], saved: SavedBlobs) -> None:
    for ledger, names in zip(ledgers, saved.by_ledger, strict=False):
        for batch in batches(firsts := distinct(names), _BATCHES_A_CALL):
            await with_retries(partial(ledger.blobs.put, {name: saved[name] for name in batch}))
        for batch in batches(sorted({*names} - {*firsts}), _LINKED_BATCHES_A_CALL):
            await with_retries(partial(ledger.blobs.link, batch))
