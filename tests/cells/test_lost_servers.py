"""A cell that has lost its model servers, or is cut off, fails no gateway request."""

import asyncio

import pytest

from stoker.host.core.direct import UNSERVED_S
from stoker.protocol import operations as op
from stoker.protocol.outcomes import OK
from tests.cells.test_one_cluster import chat, names_in
from tests.host.rig import Parrot, reach, simulated

two_cells = simulated(cells=2, shards=12)


async def ask_both_cells(c):
    """Whether each request was answered."""
    host = c.hosts["host-0"]
    await reach(lambda: len(host.cells.atlas.cards) == 2, 5)
    calls = (host.direct.call(chat(f"s{n}", "hello", 1)) for n in range(6))
    return [result.status is OK for result in await asyncio.gather(*calls)]


def kill_servers(c, cell):
    nodes = [it for it in c.config.nodes if any(each.pool == "model" for each in it.instances)]
    names = [node.name for node in nodes if node.cell == cell]
    for name in names:
        c.kill(name)
    return names


@pytest.mark.parametrize("cell", [0, 1])
@two_cells
async def test_no_request_waits_for_a_cell_that_has_lost_its_servers(c, cell):
    kill_servers(c, cell)
    await asyncio.sleep(10)
    assert all(await asyncio.wait_for(ask_both_cells(c), 10))


@pytest.mark.parametrize("cell", [0, 1])
@two_cells
async def test_a_request_goes_on_in_another_cell_if_its_own_loses_its_servers(c, cell, monkeypatch):
    slow_down(monkeypatch)
    asking = asyncio.create_task(ask_both_cells(c))
    await asyncio.sleep(7)
    kill_servers(c, cell)
    assert all(await asking)


@pytest.mark.parametrize("back", [0, 1, None])
@two_cells
async def test_a_request_waits_a_minute_for_a_server_in_any_cell(c, back):
    dead = {cell: kill_servers(c, cell) for cell in (0, 1)}
    await asyncio.sleep(10)
    asking = asyncio.create_task(ask_both_cells(c))
    await asyncio.sleep(UNSERVED_S - 20)
    assert not asking.done()
    for name in dead.get(back, ()):
        c.start(name)
    assert set(await asyncio.wait_for(asking, 30)) == {back is not None}


def slow_down(monkeypatch):
    async def slow(self, completion, complete=Parrot.complete):
        await asyncio.sleep(10)
        return await complete(self, completion)

    monkeypatch.setattr(Parrot, "complete", slow)


@two_cells
async def test_a_request_is_billed_once_though_cells_are_cut_apart(c, monkeypatch):
    slow_down(monkeypatch)
    asking = asyncio.create_task(ask_both_cells(c))
    await asyncio.sleep(7)
    with c.network.cut(names_in(c, 0), names_in(c, 1)):
        assert all(await asking)
    await asyncio.sleep(40)
    assert sum(row.steps for row in (await c.hosts["host-0"].ask(op.ReadUsage(None))).rows) == 6


@two_cells
async def test_a_cell_whose_servers_are_back_serves_at_once_if_no_other_can(c, monkeypatch):
    slow_down(monkeypatch)
    kill_servers(c, 0)
    await asyncio.sleep(10)
    asking = asyncio.create_task(ask_both_cells(c))
    await asyncio.sleep(3)
    dead = kill_servers(c, 1)
    assert not any(await asking)
    for name in dead:
        c.start(name)
    assert all(await asyncio.wait_for(ask_both_cells(c), 30))
