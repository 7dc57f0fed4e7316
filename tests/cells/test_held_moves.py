"""A shard stays until all of it can move, and its sessions would run in the other cell as here."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

import stoker
from stoker import sim
from stoker.blobs.names import name_blob
from stoker.host.moving import exporter
from stoker.ledger.checksums import Damaged
from stoker.ledger.interface import Put
from stoker.sim.ledger import LedgerClient
from tests.cells.test_growing import add, counts, first_cell, in_virtual_time
from tests.host.rig import crash_hosts, reach, stored, turn
from tests.host.test_unreadable import overwrite


async def trouble_with_leaving(c):
    await c.growth.replan({0: 0, 1: 1})
    await asyncio.sleep(30)
    assert not c.counters()["shards_sealed"]
    return " ".join((await c.growth.survey()).cells[0].troubles)


@in_virtual_time
async def test_a_drained_pool_is_still_needed():
    async with first_cell(shards=1) as c:
        await add(c, 1, 0, without=("instances",))
        for name in ("model", "box"):
            await c.user.drain(name)
        assert "no instance of the pool" in await trouble_with_leaving(c)


@in_virtual_time
async def test_the_cells_must_agree_on_the_time():
    async with first_cell(shards=1) as c:
        for host in c.hosts.values():
            host._rt.wall = lambda: c.wall() - 7200
        await add(c, 1, 0)
        assert "clocks differ" in await trouble_with_leaving(c)


@in_virtual_time
async def test_a_shard_waits_for_a_blob_that_cannot_be_read():
    async with first_cell(shards=1) as c:
        await turn(session := await c.user.open("counter", {"size": 90_000}), 1)
        await asyncio.sleep(200)
        hidden = dict(blobs := c.stores[0].blobs.items)
        blobs.clear()
        await add(c, 1, 0)
        assert "can read the blob" in await trouble_with_leaving(c)
        blobs.update(hidden)
        assert await counts(c) == [0, 1] and await turn(session, 1) == 2


@in_virtual_time
async def test_a_shard_takes_no_sandbox_between_two_tries_to_seal_it():
    async with first_cell(shards=1) as c:
        await add(c, 1, 0)
        await turn(await c.user.open("counter"), 1)
        (shard,) = (it for host in c.hosts.values() for it in host._rt.shards.values())
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(exporter, "_is_unbound", lambda _: False)
            await c.growth.replan({0: 0, 1: 1})
            await reach(lambda: shard.state.leaving)
            for _ in range(100):
                await asyncio.sleep(0.1)
                assert shard.state.leaving
            await c.growth.replan({0: 1, 1: 0})
            await reach(lambda: not shard.state.leaving)


def test_directories_count_in_a_shards_size():
    row = SimpleNamespace(blob_bytes=5, files=[name_blob(0, "f", bytes(100))])
    shard = SimpleNamespace(rows=["s"], sessions=[], row_of={"s": row}.get)
    assert exporter._blob_bytes(shard) == 105


@in_virtual_time
async def test_a_pool_that_only_a_third_cell_has_holds_no_shard():
    async with first_cell(shards=1) as c:
        await add(c, 1, 0)
        for host in c.hosts.values():
            host._rt.fleet.pools.add("elsewhere")
        await c.growth.replan({0: 0, 1: 1})
        await asyncio.sleep(30)
        assert c.counters()["shards_sealed"]


@in_virtual_time
async def test_a_shard_keeps_its_sandboxes_while_one_object_is_unsaved():
    async with first_cell(shards=1) as c:
        await add(c, 1, 0)
        await turn(await c.user.open("counter"), 1)
        (shard,) = (it for host in c.hosts.values() for it in host._rt.shards.values())
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("stoker.host.core.state.SessionState.unbound", False)
            patch.setattr("stoker.host.core.unsaved.holds_its_sandbox", lambda *_, **__: True)
            await c.growth.replan({0: 0, 1: 1})
            for _ in range(40):
                await asyncio.sleep(0.1)
                assert not shard.state.leaving
        assert await counts(c) == [0, 1]


@in_virtual_time
async def test_a_shard_with_a_lost_blob_moves_once_the_session_that_it_names_is_deleted():
    async with first_cell(shards=1) as c:
        await turn(await c.user.open("counter", {"size": 90_000}, id="bad"), 1)
        await asyncio.sleep(200)
        c.stores[0].blobs.items.clear()
        await turn(good := await c.user.open("counter"), 1)
        await add(c, 1, 0)
        assert "session bad is deleted" in await trouble_with_leaving(c)
        await c.user.session("bad").delete()
        await c.growth.retire(0, c.said.append)
        assert await turn(good, 1) == 2


@pytest.mark.parametrize("mended_in", [0, 1])
def test_a_damaged_shard_gives_its_sandboxes_up_and_moves_as_it_is(mended_in):
    def keys(store, *prefixes):
        return [key for key in store.items if key.startswith(prefixes)]

    async def main():
        async with first_cell(shards=1) as c:
            await turn(session := await c.user.open("counter", {"size": 90_000}), 1)
            assert keys(old := c.stores[0], b"binding/")
            key, sound = overwrite(c, b"log/0000/", b"\x02\x01")
            await crash_hosts(c)
            await add(c, 1, 0)
            assert "giving its sandboxes up" in await trouble_with_leaving(c)
            assert keys(old, b"revoked/") and not keys(old, b"binding/")
            if mended_in:
                await c.growth.retire(0, c.said.append)
                assert not keys(old, b"revoked/", b"log/")
            else:
                await c.growth.replan({0: 1, 1: 0})
            assert c.stores[mended_in].items[key] == b"\x02\x01"
            c.stores[mended_in].apply([], [Put(key, sound)])
            await crash_hosts(c)
            assert await turn(session, 1) == 2

    sim.run(main())


@in_virtual_time
async def test_a_value_that_fails_its_checksum_moves_with_the_bytes_that_were_found():
    async with first_cell(shards=4, hosts=1) as c:
        session = await c.user.open("mirror")
        await turn(session, "It holds no sandbox, so nothing else delays it.")
        (key, sound), read = stored(c, b"log/")[0], LedgerClient.read

        async def checked(ledger, ranges):
            found = await read(ledger, ranges)
            if any((key, sound) in items for items in found):
                raise Damaged(key, sound)
            return found

        with patch.object(LedgerClient, "read", checked):
            await crash_hosts(c)
            await add(c, 1)
            await asyncio.wait_for(c.growth.retire(0, c.said.append), 240)
        assert (await c.growth.survey()).retired == {0}
        with pytest.raises(stoker.StokerError, match="cannot be read"):
            await session.status()
        assert (moved := c.stores[1].items[key]) != sound and moved.endswith(sound)
        c.stores[1].apply([], [Put(key, sound)])
        await crash_hosts(c)
        assert await turn(session, "again")
