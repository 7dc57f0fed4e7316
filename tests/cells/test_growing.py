"""Adding and retiring cells with no faults. tests/sim/test_moves.py has the faults."""

import asyncio
import shutil
from collections import Counter
from contextlib import asynccontextmanager
from datetime import UTC, date, datetime, timedelta
from functools import partial, partialmethod
from random import Random

import pytest
from click.testing import CliRunner
from hypothesis import given
from hypothesis import strategies as st

from stoker import sim
from stoker.blobs.names import name_blob
from stoker.cli.main import main
from stoker.cluster.configuration.configfile import read_config
from stoker.cluster.data import backup
from stoker.cluster.data.joining import start_afresh
from stoker.cluster.data.retirement import hand_over_usage
from stoker.cluster.growth import CellAdmin
from stoker.config import InstanceConfig, TenantConfig
from stoker.errors import ConfigError, NotFound, Unavailable
from stoker.gateway import orders
from stoker.gateway.agent import app as gateway_app
from stoker.host.moving import turns
from stoker.host.moving.intents import INTENTS, Intents
from stoker.host.moving.plan import rebalance, shares
from stoker.host.moving.transfer import ShardTransfer, sweep
from stoker.host.moving.turns import hold_moves
from stoker.host.node import Host
from stoker.host.operations.totals import Adder, read_totals
from stoker.host.storage.bills import bill_key, pack
from stoker.host.storage.records import Head, Piece, head_key, log_key
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.retry import with_retries
from stoker.protocol import stored
from tests.host.rig import Parrot, make_app, reach, turn
from tests.host.test_directories import begin


def cluster(shards=16, cells=2, **fields):
    instances = [[InstanceConfig(name="model", pool="model"), InstanceConfig(name="box", slots=64)]]
    config, runs = sim.layout("rig", instances, cells=cells, shards=shards, **fields), Counter()
    c = sim.SimCluster(config, make_app(runs), Parrot, founders=1)
    c.runs, c.stores, c.said = runs, [ledger.store for ledger in c.ledgers], []
    c.growth = CellAdmin(config, dict(enumerate(c.stores)))
    return c


@asynccontextmanager
async def first_cell(**fields):
    c = cluster(**fields)
    await start_afresh(c.config, c.stores[0])
    async with c, asyncio.timeout(7200):
        c.user = c.client(timeout_s=60)
        yield c


async def add(c, cell, capacity=None, without=()):
    await c.growth.add(cell, capacity)
    for node in c.config.of_cell(cell).nodes:
        if node.role not in without:
            c.start(node.name)


async def counts(c):
    return [len(cell.shards) for cell in (await c.growth.wait(c.said.append)).cells.values()]


def in_virtual_time(test):
    return lambda: sim.run(test())


@in_virtual_time
async def test_sessions_carry_on_as_cells_come_and_go():
    async def talk(session):
        while not done.is_set():
            async with asyncio.timeout(3):
                assert await turn(session, 1) == (totals[session.id] + 1)
            totals[session.id] += 1
            await asyncio.sleep(0.3)

    async with first_cell(cells=3) as c, asyncio.TaskGroup() as group:
        done, totals, open = asyncio.Event(), Counter(), c.user.open
        talkers = [await open("talker") for _ in range(8)]
        assert [await turn(each, "one") for each in talkers] == ["2:one@1"] * 8
        sleepers = [await open("sleeper", {"seconds": 200}) for _ in range(8)]
        waits = [group.create_task(each.result()) for each in sleepers]
        await asyncio.sleep(150)
        for _ in range(8):
            group.create_task(talk(await open("counter", {"seconds": 0.2, "size": 40_000})))
        await add(c, 1)
        assert await counts(c) == [8, 8]
        await add(c, 2, capacity=2)
        assert await counts(c) == [4, 4, 8]
        for cell in (0, 2):
            await c.growth.retire(cell, c.said.append)
            for node in c.config.of_cell(cell).nodes:
                c.kill(node.name)
        done.set()
        assert await counts(c) == [16]
        assert [await turn(each, "two") for each in talkers] == ["4:two@1"] * 8
        assert all(200 <= slept_s < 203 for slept_s in await asyncio.gather(*waits))
        assert len(await c.user.list()) == 24
        assert not c.stores[0].blobs.items and not (await c.user.overview()).warnings
        await asyncio.sleep(200)
        used = await c.user.usage(since=date(2027, 1, 1), until=date(2027, 1, 31))
        assert sum(each.steps for each in used.rows) == totals.total() + 8 * 4 + 8
        with pytest.raises(ConfigError, match="leave no cell"):
            await c.growth.retire(1, c.said.append)


@in_virtual_time
async def test_ages_tombstones_and_privacy_move_too():
    tenants = {"default": TenantConfig(private_cache=True)}
    async with first_cell(retention_s=1000, tenants=tenants) as c:
        await asyncio.sleep(600)
        ended, deleted = await c.user.open("once"), await c.user.open("mirror", id="reused")
        await ended.result()
        await deleted.delete()
        await asyncio.sleep(500)
        tenants["default"] = TenantConfig()
        await add(c, 1)
        await c.growth.retire(0, c.said.append)
        await c.user.open("mirror", id="reused")
        with pytest.raises(NotFound):
            await deleted.send("to its last life")
        assert any(key.startswith(b"deleted/") for key in c.stores[1].items)
        assert c.hosts["host-0.1"]._rt.state.ever_private == {"default"}
        await asyncio.sleep(450)
        assert await ended.result() == "once@1"
        await asyncio.sleep(250)
        with pytest.raises(NotFound):
            await ended.status()


@in_virtual_time
async def test_a_session_of_stokers_own_agent_moves():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Host, "__init__", partialmethod(Host.__init__, builtin=gateway_app))
        async with first_cell(shards=1) as c:
            await c.user.open(orders.AGENT, {"quiet_s": 3600})
            await add(c, 1)
            await asyncio.wait_for(c.growth.retire(0, c.said.append), 60)
            assert await counts(c) == [1]


@in_virtual_time
async def test_a_ticket_is_good_in_every_cell():
    async with first_cell() as c:
        await add(c, 1)
        await counts(c)
        assert len({host._admission.secret for host in c.hosts.values()}) == 1


@in_virtual_time
async def test_shards_stay_until_the_other_cell_can_run_their_sessions():
    async def held_up_by(words):
        await reach(lambda: any(words in line for line in c.said))
        assert any(words in text for text in (await c.user.overview()).warnings)
        assert not c.counters()["shards_sealed"]

    async with first_cell(shards=1) as c:
        session, first = await c.user.open("counter"), c.app
        c.app, c.stores[1].blobs.quota_bytes = make_app(c.runs, "2"), -1
        await add(c, 1, without=("host", "instances"))
        retiring = asyncio.create_task(c.growth.retire(0, c.said.append))
        await held_up_by("none of its hosts is ready")
        await add(c, 1, without=("instances",))
        await held_up_by("no instance of the pool 'model'")
        await add(c, 1)
        await held_up_by("need version 1 of the app")
        c.app = make_app(c.runs, "2", [first])
        await c.fault("kill", "node", [node.name for node in c.config.of_cell(1).nodes], 1)
        await held_up_by("blob store would be over")
        c.stores[1].blobs.quota_bytes = 1 << 30
        await retiring
        assert await turn(session, 5) == 5


@in_virtual_time
async def test_no_shard_moves_during_a_hold_or_else_the_hold_fails():
    async with first_cell() as c:
        await add(c, 1)
        async with hold_moves(c.stores, "backup"):
            await asyncio.sleep(60)
        assert not c.counters()["shards_sealed"] and await counts(c) == [8, 8]
        with pytest.MonkeyPatch.context() as patch, pytest.raises(Unavailable, match="has moved"):
            patch.setattr("stoker.host.moving.turns.RENEW_S", 100)
            async with hold_moves(c.stores, "stalled"):
                await c.growth.retire(1, c.said.append)


@pytest.mark.parametrize("seed", range(20))
def test_a_retiring_cell_hands_over_the_bills_that_its_host_is_adding_up(seed):
    sim.run(race_for_bills(seed))


async def race_for_bills(seed):
    class Slow(MemoryLedger):
        async def txn(self, *given):
            await asyncio.sleep(rng.uniform(0.001, 0.004))
            return await super().txn(*given)

        async def read(self, *given):
            await asyncio.sleep(rng.uniform(0.001, 0.004))
            return await super().read(*given)

    old, heir, day, rng = Slow(), Slow(), datetime.now(UTC).date(), Random(seed)
    bill = pack([(("acme", "coder"), [1, 100, 0, 0, 0])])
    await old.txn([], [Put(bill_key(shard, 1), bill) for shard in range(3)])
    by_its_host = Adder(old, 0, lambda: day).add_up()
    await asyncio.gather(by_its_host, with_retries(partial(hand_over_usage, old, 0, heir, None)))
    rows = await read_totals(heir, None, day, day + timedelta(1), False)
    assert sum(row.steps for row in rows) == 3


@in_virtual_time
async def test_a_turn_is_taken_again_if_its_key_has_gone():
    async with turns.turn(ledger := MemoryLedger(), "me"):
        del ledger.items[turns.TURN_KEY]
        await reach(lambda: turns.TURN_KEY in ledger.items)


@in_virtual_time
async def test_a_late_sweep_spares_the_blobs_of_a_shard_that_has_come_back():
    here, there, name = MemoryLedger(), MemoryLedger(), name_blob(0, "h", b"data")
    for ledger, head in (
        (here, Head(1, "", 1, state="gone", cell=1)),
        (there, Head(3, "", 9, state="sealed", cell=0)),
    ):
        await ledger.blobs.put({name: b"data"})
        ledger.apply([], [Put(head_key(0), stored.encode(head))])
    there.apply([], [Put(log_key(0, 8), stored.encode(Piece(True, True, b"", (name,))))])
    delete = here.blobs.delete

    async def late(names, check):
        async def overtaken():
            await check()
            await ShardTransfer(there, 1, here, 0).finish([0])

        await delete(names, overtaken)

    here.blobs.delete = late
    await sweep(here, [0])
    assert log_key(0, 8) in here.items and name in here.blobs.items


@pytest.mark.parametrize("cells", [1, 2])
def test_a_restore_can_multiply_the_shards(tmp_path, cells):
    async def main():
        async with first_cell(shards=3, cells=cells) as c:
            ids = [(await c.user.open("counter", {"size": 9000 * n})).id for n in range(12)]
            await (await c.user.open("mirror", id="reused")).delete()
            for cell in c.config.cells[1:]:
                await add(c, cell)
            for wait_s in (200, 61, 0):  # In chunks of both kinds, and in the log.
                await asyncio.gather(*(c.user.session(id).send(1) for id in ids))
                await asyncio.sleep(wait_s + 1)
            await backup.back_up(c.stores, 3, tmp_path / "backup")
        c = cluster(shards=48, cells=cells)
        await backup.restore(c.stores, c.config, tmp_path / "backup")
        async with c, asyncio.timeout(7200):
            user = c.client(timeout_s=60)
            for cell in c.config.cells[1:]:
                await add(c, cell)
            assert await counts(c) == [48 // cells] * cells
            await asyncio.sleep(700)  # No sweep may take a blob that is still needed.
            for session in map(user.session, ids):
                await session.send(1)
                assert [(await session.next_event()).value for _ in range(4)] == [1, 2, 3, 4]
            assert await turn(await user.open("mirror", id="reused"), "again") == "again"

    sim.run(main())


@pytest.mark.parametrize("age_s", [0, 150], ids=["logged", "warm and out of memory"])
def test_a_directory_outlasts_a_move_and_a_restore_with_more_shards(tmp_path, age_s):
    async def main():
        async with first_cell(shards=1) as c:
            session, breaches = await begin(c, keep_warm=500)
            await turn(session, "a")
            await asyncio.sleep(age_s)
            await add(c, 1)
            await c.growth.replan({0: 0})
            assert await counts(c) == [0, 1]
            assert not [key for key in c.stores[0].items if key.startswith(b"binding/")]
            assert await asyncio.wait_for(turn(session, "b"), 1) == ["ab", 1] and not breaches
            await backup.back_up(c.stores, 1, tmp_path / "backup")
        app, folder, c = c.app, c.folder, cluster(shards=64)
        c.app, c.config.directories = app, folder.name
        shutil.rmtree(folder.name)  # A simulated process dies with its folders still locked.
        await backup.restore(c.stores, c.config, tmp_path / "backup")
        async with c:
            await add(c, 1)
            await (session := c.client(timeout_s=60).session(session.id)).send("c")
            assert [(await session.next_event()).value for _ in "abc"][-1] == ["abc", 2]

    sim.run(asyncio.wait_for(main(), 600))


@given(
    st.integers(1, 4096), st.lists(st.lists(st.integers(0, 9), min_size=4, max_size=4), max_size=4)
)
def test_a_plan_follows_the_capacities_and_moves_no_shard_needlessly(shards, changes):
    cells = (0,) * shards
    for capacities in (dict(enumerate(each)) for each in changes if any(each)):
        before, cells = cells, rebalance(cells, capacities)
        for cell, count in shares(shards, capacities).items():
            assert cells.count(cell) == count
            assert abs(count - shards * capacities[cell] / sum(capacities.values())) < 1
        moved = sum(old != new for old, new in zip(before, cells, strict=True))
        assert moved == (Counter(cells) - Counter(before)).total()


def test_a_cell_is_added_to_the_file_that_init_wrote(tmp_path):
    def stoker(*words):
        return CliRunner().invoke(main, list(map(str, words)))

    path, machines = tmp_path / "cluster" / "cluster.toml", [f"127.0.0.{n}" for n in range(1, 7)]
    assert stoker("init", "some.app", *machines[:3], "--out", path).exit_code == 0
    assert "stoker cell add" in stoker("cell", "init", path, *machines[3:]).output
    config = read_config(path)
    assert config.cells == [0, 1] and config.hosts_beyond(0)[1][0].startswith("127.0.0.4:")
    assert stoker("cell", "init", path, *machines[3:]).exit_code == 1
    assert read_config(path) == config
    assert "CELL=CAPACITY, as in" in stoker("cell", "balance", path, "1").output
    assert "has no cell 7" in stoker("cell", "add", path, 7).output


@in_virtual_time
async def test_a_retired_cell_stays_out_whatever_card_it_writes_until_it_is_added():
    async with first_cell() as c:
        await add(c, 1)
        await c.growth.replan({0: 0})
        await counts(c)
        old, new = ([node.name for node in c.config.of_cell(n).nodes] for n in (0, 1))
        with c.network.cut(old, new):
            await c.growth.retire(0, c.said.append)
            c.kill("host-1")  # That changes its card.
            await asyncio.sleep(3)
        await asyncio.sleep(40)
        assert (await c.growth.survey()).retired == {0}
        assert not c.hosts["host-0.1"].cells.others()
        await c.growth.add(0, 1)
        assert all(await counts(c)) and c.hosts["host-0.1"].cells.others() == [0]


@pytest.mark.parametrize("held_up", ["for its turn", "just before its seal"])
def test_no_shard_enters_a_cell_once_its_retirement_has_returned(held_up, monkeypatch):
    async def declare_and_stall(*given):
        shards = await declare(*given)
        await asyncio.sleep(30 * bool(shards))
        return shards

    async def main():
        async with first_cell() as c:
            async with hold_moves(c.stores if held_up == "for its turn" else [], "backup"):
                await add(c, 1)
                await asyncio.sleep(10)
                await c.growth.retire(1, c.said.append)
            sealed = c.counters()["shards_sealed"]
            await asyncio.sleep(100)
            assert c.counters()["shards_sealed"] == sealed and await counts(c) == [16]
            assert bool(sealed) == (held_up != "for its turn")
            assert not [key for it in c.stores for key in it.items if key.startswith(INTENTS)]

    declare = Intents.declare
    monkeypatch.setattr(Intents, "declare", declare_and_stall)
    sim.run(main())
