"""Writes each large record as blobs, before the log takes its name. Only its own session waits."""

import asyncio
from collections import Counter
from contextlib import nullcontext, suppress
from weakref import WeakValueDictionary

from stoker.blobs.interface import BlobsUnavailable
from stoker.host.storage import chunks, packing
from stoker.host.storage.blobs import ShardBlobs, size_of
from stoker.host.storage.log import ShardLog, Spill

AT_ONCE = 1
"""Of one tenant's records that take several slices to compress, on one host."""
REST, REST_MAX_S = 3, 2.0
"""After such a record, its turn stays taken for this many times as long as its write took. The
ledger's log may be on the same disks, and so has them to itself for most of the time."""
RETRY_S, RETRY_MAX_S = 0.05, 1.0


class Spiller:
    def __init__(self, counters: Counter[str]) -> None:
        self._counters = counters
        self._turns: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def write(
        self, log: ShardLog, blobs: ShardBlobs, spill: Spill, uid: str, tenant: str
    ) -> None:
        """It tries for as long as the log takes records."""
        is_long = spill.stub.weight > packing.SLICE_BYTES
        parts: dict[str, bytes] = {}
        retry_s, now = RETRY_S, asyncio.get_running_loop().time
        while True:
            # A turn lasts one try, or a record with no room would hold up one that may use more.
            async with self._turn_of(tenant) if is_long else nullcontext():
                for _, made in chunks.pack([spill.record]) if log.open and not parts else ():
                    parts |= {blobs.name(uid, part): part for part in made}
                    if is_long:
                        await asyncio.sleep(0)
                if not log.open:
                    return
                began_s = now()
                with suppress(BlobsUnavailable):
                    if spill.frees_room:
                        await blobs.put_chunks(parts)
                    else:
                        await blobs.put(parts)
                    self._counters["records_spilled"] += 1
                    log.on_spilled(spill, tuple(parts), size_of(parts))
                    if is_long:
                        await asyncio.sleep(min(REST * (now() - began_s), REST_MAX_S))
                    return
            self._counters["spills_retried"] += 1
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, RETRY_MAX_S)

    def _turn_of(self, tenant: str) -> asyncio.Semaphore:
        return self._turns.setdefault(tenant, asyncio.Semaphore(AT_ONCE))
