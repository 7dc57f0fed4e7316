"""Durable directories go wherever their sessions do."""

import asyncio

from stoker import sim
from stoker.cluster.data import backup
from stoker.ledger.interface import Range
from tests.cells.test_growing import add, cluster, first_cell, in_virtual_time
from tests.host.rig import turn
from tests.host.test_directories import declare_writer


async def write_some(c):
    """Half of them have left memory and are still warm. The files of the rest are in the log."""
    declare_writer(c)
    sessions = []
    for wait_s in 200, 0:
        for _ in range(3):
            sessions.append(await c.user.open("writer"))
            assert await turn(sessions[-1], "a") == ["a", 0]
        await asyncio.sleep(wait_s)
    return sessions


@in_virtual_time
async def test_they_move_to_another_cell_and_leave_nothing_running_in_the_old():
    async with first_cell(shards=4) as c:
        sessions = await write_some(c)
        await add(c, 1)
        await c.growth.retire(0, c.said.append)
        assert not c.stores[0].scan(Range.prefix(b"binding/"))
        assert not any(path.exists() for path in c.paths)
        c.stores[0].blobs.items.clear()
        assert [await turn(session, "b") for session in sessions] == [["ab", 1]] * 6


def test_they_survive_a_restore_with_more_shards(tmp_path):
    async def main():
        async with first_cell(shards=3, cells=1) as c:
            ids = [session.id for session in await write_some(c)]
            await backup.back_up(c.stores, 3, tmp_path / "backup")
        declare_writer(c := cluster(shards=48, cells=1))
        await backup.restore(c.stores, c.config, tmp_path / "backup")
        async with c, asyncio.timeout(600):
            for session in map(c.client(timeout_s=60).session, ids):
                await session.next_event()
                assert await turn(session, "b") == ["ab", 1]

    sim.run(main())
