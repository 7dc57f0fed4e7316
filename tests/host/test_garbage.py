"""Garbage in the blob store holds nobody back for long, and freeing room needs none."""

import asyncio

from stoker.blobs.interface import BlobsFull
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import name_blob
from tests.host.rig import blobs, noise, reach, simulated, turn
from tests.host.test_ledger_space import QUOTA, limit_ledger, refusal


@simulated(shards=1)
async def test_blobs_that_come_back_and_fill_the_store_are_swept_at_once(c):
    await limit_ledger(c)
    await (await c.user.open("mirror")).delete()
    await asyncio.sleep(1500)  # A quiet shard then skips its sweeps.
    garbage = bytes(QUOTA * 6 // 5)
    await c.ledgers[0].store.blobs.put({name_blob(0, "h1.1.1", garbage): garbage})
    await asyncio.sleep(40)
    assert not blobs(c) and not await refusal(c, "default")


def leave_only_the_reserve(monkeypatch):
    put = MemoryBlobs.put

    async def put_only_in_reserve(self, parts, use_reserve=False):
        if not use_reserve:
            raise BlobsFull("the rest of the disk is kept for the ledger")
        await put(self, parts)

    monkeypatch.setattr(MemoryBlobs, "put", put_only_in_reserve)


@simulated(shards=1, hosts=1)
async def test_a_deletion_frees_a_full_store_though_another_session_must_be_compacted(
    c, monkeypatch
):
    large, small = [await c.user.open("mirror") for _ in range(2)]
    await turn(large, noise("large", 100_000))
    freed = set(blobs(c))
    leave_only_the_reserve(monkeypatch)
    await turn(small, noise("small", 10_000))
    await large.delete()
    await reach(lambda: freed and freed.isdisjoint(blobs(c)), within_s=200)


@simulated(shards=1, hosts=1)
async def test_a_session_whose_large_value_has_no_room_can_be_deleted(c, monkeypatch):
    first, second = [await c.user.open("mirror") for _ in range(2)]
    leave_only_the_reserve(monkeypatch)
    sends = []
    for session in first, second:
        sends.append(asyncio.create_task(session.send(noise(session.id, 1_000_000))))
        await asyncio.sleep(1)
    await asyncio.wait_for(second.delete(), 10)
    await reach(lambda: not blobs(c), within_s=200)
    await asyncio.gather(*sends, return_exceptions=True)
