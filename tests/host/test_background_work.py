"""What an object's programs write between calls is saved before every planned release."""

import asyncio
import os
from random import Random

import pytest

from stoker.host.storage.reader import blobs_needed
from stoker.sandbox.directories import Directories
from tests.cells.test_growing import add, counts, first_cell, in_virtual_time
from tests.host.rig import blobs, crash_hosts, reach, simulated, turn
from tests.host.test_directories import (
    SIZE,
    begin,
    crash_sandboxes,
    declare_writer,
    file_bytes,
    ledger_items,
)
from tests.host.test_history_in_blobs import COMPACTED_S, SWEPT_S, owner
from tests.sim.custody import WatchedBlobs


def work_in_the_background(c):
    (folder,) = (next(path.iterdir()) for path in c.paths)
    with (folder / "log").open("a") as log:
        log.write("+")
    (folder / "built").write_bytes(Random(0).randbytes(SIZE))
    return folder


def holder(c):
    shard = c.hosts[owner(c)].shards[0]
    (session,) = [*(each.history for each in shard.sessions.values()), *shard.rows.values()]
    return session.binding and session.binding.instance


async def leave_memory(c):
    await reach(lambda: not c.hosts[owner(c)].shards[0].sessions, within_s=COMPACTED_S)


async def drain(c, within_s=3):
    name = holder(c)
    async with asyncio.timeout(within_s):
        while await c.user.drain(name):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    return name


@pytest.mark.parametrize("first", "aA", ids=["own", "lent"])
@pytest.mark.parametrize("how", ["expiry", "drain", "late drain"])
@simulated(shards=1)
async def test_it_is_saved_and_its_blobs_are_kept_like_a_calls(c, how, first):
    session, breaches = await begin(c, keep_warm=500)
    await turn(session, first)
    folder = work_in_the_background(c)
    if how != "drain":
        await leave_memory(c)
    await (asyncio.sleep(600) if how == "expiry" else drain(c))
    assert not await ledger_items(c, b"binding/")
    newest = {name for name in blobs(c) if name.startswith("0/d")}
    assert newest <= {*await blobs_needed(c.ledgers[0].store, await ledger_items(c))}
    for wait_s in 0, SWEPT_S:
        await asyncio.sleep(wait_s)
        await crash_hosts(c)
        await crash_sandboxes(c)
    assert await turn(session, "b") == [f"{first}+b", 1]
    assert (folder / "built").stat().st_size == SIZE
    await session.send("restart")
    await reach(lambda: not file_bytes(c), within_s=COMPACTED_S)
    assert not breaches


@pytest.mark.parametrize("then", ["call", "drain"])
@simulated(shards=1)
async def test_it_outlasts_an_eviction_of_which_no_host_knows(c, monkeypatch, then):
    session, breaches = await begin(c, keep_warm=10_000)
    await turn(session, "a")
    folder = work_in_the_background(c)
    (folder / "bulk").unlink()
    with monkeypatch.context() as patch:
        patch.setattr(Directories, "_disk_is_tight", lambda _: True)
        await reach(lambda: not any(map(os.path.exists, c.paths)), within_s=15)
    await asyncio.sleep(SWEPT_S)
    if then == "drain":
        await drain(c)
    assert await turn(session, "b") == ["a+b", 1]
    await crash_sandboxes(c)
    await asyncio.sleep(SWEPT_S)
    assert await turn(session, "c") == ["a+bc", 2]
    assert (folder / "built").stat().st_size == SIZE and not breaches


@simulated(shards=1)
async def test_a_slow_save_is_waited_for_through_a_takeover(c, monkeypatch):
    session, breaches = await begin(c)
    await turn(session, "a")
    work_in_the_background(c)
    put = WatchedBlobs.put

    async def put_slowly(self, given):
        await put(self, given)
        await asyncio.sleep(20 * any(name.startswith("0/d") for name in given))

    monkeypatch.setattr(WatchedBlobs, "put", put_slowly)
    await c.user.drain(holder(c))
    await asyncio.sleep(3)
    await crash_hosts(c)
    await session.send("b")
    assert (await session.next_event()).value == ["a+b", 1] and not breaches


@simulated(shards=1)
async def test_what_a_cancelled_call_did_is_not_taken_for_it(c):
    session, _ = await begin(c)
    await turn(session, "a")
    await session.send("!")
    await session.next_event()
    await drain(c)
    assert await turn(session, "b") == ["ab", 1]


@simulated(shards=1)
async def test_a_directory_that_has_not_changed_stores_nothing(c):
    session, _ = await begin(c)
    await turn(session, "a")
    before = set(blobs(c))
    await drain(c)
    assert set(blobs(c)) == before


@in_virtual_time
async def test_it_moves_to_another_cell():
    async with first_cell(shards=1) as c:
        declare_writer(c)
        await crash_hosts(c)
        await crash_sandboxes(c)
        await turn(session := await c.user.open("writer"), "a")
        work_in_the_background(c)
        await add(c, 1, 0)
        await c.growth.replan({0: 0, 1: 1})
        await asyncio.sleep(30)
        assert await counts(c) == [0, 1]
        assert await turn(session, "b") == ["a+b", 1]
