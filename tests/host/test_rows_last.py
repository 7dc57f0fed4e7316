"""An heir serves the sessions that are wanted before it has read the rows of the resting ones."""

import asyncio

import pytest

import stoker
from stoker.host.shards.rows import RowReader
from tests.host.rig import crash_hosts, reach, simulated, turn


@pytest.fixture
def gate(monkeypatch):
    """No whole shard's rows are read unless `gate.is_open`."""
    read = RowReader._read_all

    async def gated(*args):
        await reach(lambda: gated.is_open, within_s=600)
        return await read(*args)

    gated.is_open = True
    monkeypatch.setattr(RowReader, "_read_all", gated)
    return gated


async def compact(c):
    (manager,) = c.hosts["host-0"]._owned_shards.managers.values()
    await reach(manager.compact_soon())


@simulated(hosts=1, shards=1)
async def test_whatever_is_logged_running_or_asked_for_goes_on(c, gate):
    resting = [await c.user.open("talker", id=id) for id in ("a", "a1", "b")]
    other = await c.user.open("mirror", id="a", tenant="other")
    running = await c.user.open("midway", {"label": "running", "seconds": 8})
    await c.user.open("sleeper", {"seconds": 5})
    await asyncio.sleep(1)
    await compact(c)
    await c.user.open("sleeper", {"seconds": 4})
    gate.is_open = False
    await crash_hosts(c)
    await asyncio.sleep(10)
    assert c.runs["ended running after"] == c.runs["ended awake"] == 1  # One was only in a row.
    async with asyncio.timeout(1):
        assert await turn(resting[0], "hello") == "2:hello@1"
        assert await turn(other, "hello") == "hello"
        assert await (await c.user.open("once", id="new")).result() == "once@1"
        with pytest.raises(stoker.NotFound):
            await c.user.session("none").status()
        with pytest.raises(stoker.Conflict):
            await c.user.open("mirror", id="b")
    gate.is_open = True
    await reach(lambda: c.runs["ended awake"] == 2, within_s=1)
    assert await running.result() and c.runs["began running"] == 1
    assert len(await c.user.list()) == 8 and c.hosts["host-0"].shards[0].state.live == 4


@simulated(hosts=1, shards=1)
async def test_a_row_that_was_looked_up_is_counted_once(c, gate):
    def counted():
        (manager,) = c.hosts["host-0"]._owned_shards.managers.values()
        return manager._compactor.usage.read().ledger.chunks

    sessions = [await c.user.open("mirror") for _ in range(3)]
    await asyncio.sleep(1)
    await compact(c)
    before, gate.is_open = counted(), False
    await crash_hosts(c)
    await sessions[0].status()
    gate.is_open = True
    await asyncio.sleep(1)
    assert counted() == before


@simulated(hosts=1, shards=1)
async def test_a_timer_rings_though_its_session_was_read_before_the_other_rows(c, gate):
    session = await c.user.open("sleeper", {"seconds": 110})
    await asyncio.sleep(90)
    await compact(c)
    gate.is_open = False
    await crash_hosts(c)
    await session.status()
    (manager,) = c.hosts["host-0"]._owned_shards.managers.values()
    await manager.load(session.id)  # as a read of its events would
    assert c.counters()["sessions_loaded"] == 1
    gate.is_open = True
    await reach(lambda: c.runs["ended awake"], within_s=21)
