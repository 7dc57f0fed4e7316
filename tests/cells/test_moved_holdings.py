import asyncio

from tests.cells.test_growing import add, counts, first_cell, in_virtual_time
from tests.host.rig import noise


@in_virtual_time
async def test_a_full_cell_stops_charging_for_the_shards_that_have_left_it():
    async with first_cell() as c:

        async def is_relieved():
            charged = c.hosts["host-0"]._space._accounts.blobs.chunks.total
            return charged <= store.used_bytes and not (await c.user.overview()).warnings

        store = c.stores[0].blobs
        sessions = [await c.user.open("sleeper", {"seconds": 1e6}) for _ in range(32)]
        for number, session in enumerate(sessions):
            await session.send(noise(number, 500_000))
        await asyncio.sleep(200)
        store.quota_bytes = int(store.used_bytes / 0.85 * 1.25)
        await asyncio.sleep(20)
        assert c.hosts["host-0"]._space.quotas.refused
        await add(c, 1)
        assert await counts(c) == [8, 8]
        await asyncio.sleep(300)
        assert await is_relieved()
        for name in [name for name in c.hosts if "." not in name]:
            c.kill(name)
            c.start(name)
            await asyncio.sleep(30)
        assert await is_relieved()
