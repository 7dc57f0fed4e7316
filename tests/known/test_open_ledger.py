"""Open bugs of the ledger's blobs and of its space."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.blobs.interface import BlobMissing, BlobsUnavailable
from stoker.blobs.names import layer_prefix, name_blob
from stoker.host.shards.tombstones import DAY_S, Tombstones
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.sqlite import SqliteLedger
from stoker.protocol import stored
from tests.host.rig import blobs, crash_hosts, simulated, turn
from tests.host.test_directories import SIZE, begin, file_bytes
from tests.host.test_history_in_blobs import LARGE, SWEPT_S, failing, owner, watched
from tests.ledger.test_maintenance import QUOTA, Member, maintenance_of


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def succeeds(call):
    with suppress(stoker.StokerError, TimeoutError):
        await asyncio.wait_for(call, 100)
        return True
    return False


@known("only defragmenting lifts the alarm without restarting every member")
async def test_an_etcd_that_can_lose_a_copy_as_it_defragments_is_not_asked_to(tmp_path):
    member = Member(False, 10, 10, {8})
    member.size = 2 * QUOTA
    (status := await member.status()).version = "3.5.16"
    await maintenance_of(member, tmp_path).step(status)
    assert member.size == 2 * QUOTA


@known("a session must be read and closed before it is deleted")
@simulated(shards=1)
async def test_a_blob_that_cannot_be_read_prevents_no_deletion(c):
    await watched(c)
    sessions = [await c.user.open("mirror") for _ in range(2)]
    await turn(sessions[0], LARGE)
    with failing("get", BlobMissing):
        await crash_hosts(c)
        assert await succeeds(sessions[0].delete())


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


@known("one failed checksum fails the read of the whole range")
async def test_a_flipped_bit_in_a_file_ledger_leaves_the_other_rows_readable(tmp_path):
    ledger = SqliteLedger(path := tmp_path / "ledger.sqlite")
    await ledger.txn([], [Put(b"row/" + key, stored.encode(key * 9)) for key in (b"a", b"b")])
    await ledger.close()
    path.write_bytes(path.read_bytes().replace(b"a" * 9, b"c" + b"a" * 8))
    ledger, rows = SqliteLedger(path), []
    with suppress(LedgerUnavailable):
        (rows,) = await ledger.read([Range.prefix(b"row/")])
    await ledger.close()
    assert b"row/b" in dict(rows)


@known("each shard keeps its last 1,024 tombstones, whatever the quota")
def test_old_tombstones_are_forgotten():
    tombstones = Tombstones(0)
    for number in range(1, 20):
        tombstones.on_committed(tombstones.prepare(number, [str(number)])[0], 0)
    assert tombstones.make_room(20, 365 * DAY_S)
