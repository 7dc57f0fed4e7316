"""What restarts carry, and the events that they have sealed, go wherever their session does."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.cluster.data import backup
from stoker.host.shards import resting
from stoker.host.storage.records import Row
from stoker.ledger.interface import Range
from stoker.protocol import stored
from tests.cells.test_growing import add, cluster, first_cell
from tests.host.rig import crash_hosts, noise, reach, turn
from tests.host.test_segments import eager  # noqa: F401

TURNS = 24


def declare(c, folder):
    c.config.directories = str(folder)
    model = c.app.model("model")

    @c.app.stateful(directory=True)
    class Disk:
        async def add(self) -> int:
            with (log := stoker.directory() / "log").open("a") as file:
                file.write("x")
            return len(log.read_text())

    @c.app.agent
    async def keeper(chat: stoker.Chat | None = None, disk: Disk | None = None) -> None:
        chat, disk, text = chat or model.chat(), disk or Disk(), await stoker.receive(str)
        await chat.ask(text)
        stoker.emit([text, len(chat.history()), await disk.add()])
        stoker.restart(chat, disk)


def event(n):
    """Some are large enough for blobs of their own."""
    return [noise(n, 3000 if n % 5 else 40_000), 2 * n, n]


def row_in(c):
    ((_, value),) = [each[:2] for each in c.stores[0].scan(Range.prefix(b"row/"))]
    return stored.decode(value, Row)


async def converse(c):
    session = await c.user.open("keeper")
    for n in range(1, TURNS):
        assert await turn(session, event(n)[0]) == event(n)
        await asyncio.sleep(1.5)
    assert row_in(c).old_events and row_in(c).tails
    return session.id


async def check(c, id):
    session = c.client(timeout_s=60).session(id)
    for n in range(1, TURNS):
        assert (await session.next_event()).value == event(n)
    await session.send(event(TURNS)[0], id="last")  # A second simulation draws the same ids.
    assert (await session.next_event()).value == event(TURNS)
    asked = [it.message["content"] for it in await session.chats() if it.message["role"] == "user"]
    assert asked == [event(n + 1)[0] for n in range(TURNS)]


@pytest.mark.parametrize("how", ["moved", "restored with more shards", "rewritten at rest"])
def test_it_goes_on(how, tmp_path, monkeypatch):
    async def main():
        async with first_cell(shards=3, cells=1 + (how == "moved")) as c:
            declare(c, tmp_path / "first")
            id = await converse(c)
            if how == "moved":
                await add(c, 1)
                await c.growth.retire(0, c.said.append)
                c.stores[0].blobs.items.clear()
                return await check(c, id)
            if how == "rewritten at rest":
                await reach(lambda: not row_in(c).tails, within_s=700)
                await crash_hosts(c)
                await asyncio.sleep(10)  # Its new owner sweeps.
                return await check(c, id)
            await backup.back_up(c.stores, 3, tmp_path / "backup")
        declare(c := cluster(shards=48, cells=1), tmp_path / "second")
        await backup.restore(c.stores, c.config, tmp_path / "backup")
        async with c, asyncio.timeout(600):
            await check(c, id)

    for name in "REST_S", "REST_S_MIN":
        monkeypatch.setattr(resting, name, 100.0)
    sim.run(main())
