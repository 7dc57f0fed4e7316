"""A retirement loses nothing, wherever it stops and whatever runs in the gap."""

import asyncio
from contextlib import suppress
from datetime import date
from itertools import count

import pytest

from stoker import sim
from stoker.cluster.data import backup
from stoker.cluster.data.identity import ClusterIdentity
from stoker.cluster.data.joining import join, start_afresh
from stoker.cluster.growth import CellAdmin
from stoker.config import InstanceConfig
from stoker.errors import ConfigError, Conflict
from stoker.host.operations.totals import read_totals, summed
from stoker.host.storage.bills import pack
from stoker.ledger.interface import Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import Membership
from stoker.protocol import stored
from stoker.settings import SERVER, AddedServer
from tests.cells.test_growing import add, cluster, first_cell, in_virtual_time

DAY = date(2027, 1, 1)
TENANTS = 40


async def three_ledgers():
    """No host runs. Cell 0 has all the shards, and cell 1 has usage."""
    config, ledgers = cluster(cells=3).config, [MemoryLedger() for _ in range(3)]
    await start_afresh(config, ledgers[0])
    admin = CellAdmin(config, dict(enumerate(ledgers)))
    for cell in (1, 2):
        await admin.add(cell, 0)
    total = pack([((DAY.isoformat(), "model"), [1, 100, 0, 0, 0])])
    ledgers[1].apply([], [Put(b"used/2027-01/t%d/1" % n, total) for n in range(TENANTS)])
    return config, ledgers, admin


async def steps_in(ledgers):
    rows = [row for it in ledgers for row in await read_totals(it, None, DAY, DAY, False)]
    return sum(row.steps for row in summed(rows))


class Interrupted:
    """A ledger that calls `gap` before each write. The whole command is suspended meanwhile."""

    def __init__(self, ledger, gap, running):
        self._ledger, self._gap, self._running = ledger, gap, running

    def __getattr__(self, name):
        return getattr(self._ledger, name)

    async def txn(self, *given):
        async with self._running:
            await self._gap()
        return await self._ledger.txn(*given)


@pytest.mark.parametrize("other", ["add", "balance", "retire", "backup"])
def test_another_command_may_run_before_any_write_of_a_retirement(other, tmp_path):
    async def trial(at):
        config, ledgers, admin = await three_ledgers()
        writes, given_shards, running = count(), [], asyncio.Lock()

        async def gap():
            if next(writes) != at:
                return
            assert await steps_in(ledgers) == TENANTS
            if other == "retire":
                await admin.retire(1, print)
            elif other == "backup":
                await backup.back_up(ledgers, config.shards, tmp_path / "saved")
                copies = [MemoryLedger() for _ in ledgers]
                await backup.restore(copies, config, tmp_path / "saved")
                assert await steps_in(copies) == TENANTS
            else:
                with suppress(*[Conflict, ConfigError] * (other == "balance")):
                    await (admin.add(1, 1) if other == "add" else admin.replan({1: 1}))
                    given_shards.append(1)

        slow = CellAdmin(config, {n: Interrupted(it, gap, running) for n, it in enumerate(ledgers)})
        with suppress(Conflict, TimeoutError):  # With no hosts, a new plan is never carried out.
            await asyncio.wait_for(slow.retire(1, print), 60)
        survey = await admin.survey()
        assert survey.retired.isdisjoint(survey.plan.cells)
        assert given_shards or survey.retired == {1}
        assert await steps_in([ledgers[cell] for cell in survey.cells]) == TENANTS
        return next(writes) > at

    assert next(at for at in count() if not sim.run(trial(at))) > 10


@in_virtual_time
async def test_a_retired_cells_servers_go_and_its_number_can_be_added_at_once():
    _, ledgers, admin = await three_ledgers()
    server = stored.encode(AddedServer(1, InstanceConfig(name="gpu", pool="model")))
    for ledger in ledgers:
        await Membership(ledger, "test").settings.change(f"{SERVER}gpu", server, 1)
    await admin.retire(1, print)
    await admin.add(1, 0)
    await (membership := Membership(ledgers[0], "")).refresh()
    assert not membership.servers


@in_virtual_time
async def test_commands_refuse_a_retired_ledger_whose_number_has_gone_to_another():
    config, ledgers, stale = await three_ledgers()
    await stale.retire(1, print)
    await CellAdmin(config, dict(enumerate(ledgers)) | {1: MemoryLedger()}).add(1, 0)
    for command in (lambda: stale.add(1, 1), stale.survey):
        with pytest.raises(ConfigError, match="another cell now has"):
            await command()


@pytest.mark.parametrize("stranger", ["of another cluster", "retired with no mark of its own"])
def test_no_shard_moves_to_a_ledger_that_is_not_the_cells(stranger):
    async def main():
        async with first_cell() as c:
            await add(c, 1, 0)
            if stranger == "of another cluster":
                await c.growth.replan({1: 1})
                c.stores[1].apply([], [Put(IDENTITY_KEY, b"another")])
            else:
                await c.growth.retire(1, print)
                c.stores[1].apply([], [Range.key(b"cluster/retirement")])
                await CellAdmin(c.config, {0: c.stores[0], 1: MemoryLedger()}).add(1, 1)
            await asyncio.sleep(40)
            assert not c.counters()["shards_sealed"]

    sim.run(main())


def test_a_cell_joins_a_cluster_whose_founders_have_all_gone(tmp_path, monkeypatch):
    async def main():
        config, ledgers, _ = await three_ledgers()
        config.data, identity = str(tmp_path), ClusterIdentity("ours", {"founder": "gone:1"}, None)
        for ledger in ledgers:
            ledger.apply([], [Put(IDENTITY_KEY, stored.encode(identity))])
        return await join(config, config.of_cell(2).nodes, ledgers, {})

    monkeypatch.setattr("stoker.cluster.data.joining.check_free", lambda *_: None)
    assert sim.run(main()).cluster == "ours"


@in_virtual_time
async def test_a_cell_that_has_lost_its_disks_can_be_retired_unless_it_was_given_shards():
    _, ledgers, admin = await three_ledgers()
    ledgers[2].items.clear()
    await admin.retire(2, print)
    await admin.replan({1: 100})
    ledgers[1].items.clear()
    with pytest.raises(ConfigError, match="kept sessions there"):
        await admin.retire(1, print)
    assert (await admin.survey()).retired == {2}
