"""Open bugs of the ledger's blobs and of its space."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.names import layer_prefix, name_blob
from stoker.host.shards.tombstones import DAY_S, Tombstones
from tests.host.rig import blobs, crash_hosts, simulated, turn
from tests.host.test_directories import SIZE, begin, file_bytes
from tests.host.test_history_in_blobs import LARGE, SWEPT_S, owner, watched


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def succeeds(call):
    with suppress(stoker.StokerError, TimeoutError):
        await asyncio.wait_for(call, 100)
        return True
    return False


@known("heartbeats go through any one member, and say nothing of the blob store")
@simulated(shards=1)
async def test_a_host_that_alone_cannot_write_blobs_gives_its_sessions_up(c):
    async def fail(*_):
        raise BlobsUnavailable("no majority")

    await watched(c)
    session = await c.user.open("mirror")
    await asyncio.sleep(30)
    store = c.hosts[owner(c)]._owned_shards.managers[0].blobs._store
    store.put = store.space = fail
    assert await succeeds(turn(session, LARGE))


@known("a save is charged to its tenant only once it commits")
@simulated(shards=1)
async def test_saves_under_way_leave_a_quarter_of_the_quota_to_other_tenants(c):
    first, _ = await begin(c)
    sessions = [first, *[await c.user.open("writer") for _ in range(19)]]
    quota = 20 * SIZE
    c.ledgers[0].store.blobs.quota_bytes = quota * 5 // 4
    await asyncio.sleep(10)
    await asyncio.gather(*(each.send("a") for each in sessions))
    await asyncio.sleep(10)
    assert file_bytes(c) <= 0.8 * quota


@known("a sweep spares every directory blob of a session that is working")
@simulated(shards=1)
async def test_a_cancelled_save_is_swept_while_its_session_works(c):
    @c.app.tool
    async def nap() -> None:
        await asyncio.sleep(100)

    @c.app.agent
    async def busy() -> None:
        while True:
            await nap()

    await crash_hosts(c)
    await c.user.open("busy")
    shard = c.hosts[owner(c)].shards[0]
    (uid,) = (each.uid for each in shard.sessions.values())
    blobs(c)[left := name_blob(0, layer_prefix(uid, shard.epoch, 1) + "0", b"")] = b""
    await asyncio.sleep(SWEPT_S)
    assert left not in blobs(c)


@known("each shard keeps its last 1,024 tombstones, whatever the quota")
def test_old_tombstones_are_forgotten():
    tombstones = Tombstones(0)
    for number in range(1, 20):
        tombstones.on_committed(tombstones.prepare(number, [str(number)])[0], 0)
    assert tombstones.make_room(20, 365 * DAY_S)
