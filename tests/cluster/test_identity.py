"""Nodes know which cluster they belong to, and never work for or with another."""

import asyncio
import logging
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.admission import admit
from stoker.cluster.data.backup import back_up, restore
from stoker.cluster.data.joining import join, start_afresh
from stoker.cluster.data.retirement import dismiss
from stoker.cluster.data.shape import check_shape
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.host.cluster.standing import RETIREMENT_KEY
from stoker.host.storage.records import Head
from stoker.ledger.interface import LedgerUnavailable, Put
from stoker.ledger.memory import MemoryLedger
from stoker.membership import LINEAGE, EnrolledNode, Membership
from stoker.net import tcp
from stoker.net.tcp import TcpEndpoint
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.protocol.requests import Poke, Told


class Turning(MemoryLedger):
    """Lets other tasks run before each call, as a real ledger does."""

    async def txn(self, *args):
        await asyncio.sleep(0)
        return await super().txn(*args)

    async def read(self, ranges):
        await asyncio.sleep(0)
        return await super().read(ranges)


def fresh(count=1):
    return [Turning() for _ in range(count)]


@pytest.fixture
def file(tmp_path):
    """A configuration with addresses of its own, and its data in the named folder."""

    def make(data, cells=1):
        return plan(ClusterConfig(app="", data=str(tmp_path / data)), hosts=3, ledgers=cells)

    return make


async def enrol(ledgers, node):
    await Membership(ledgers[node.cell], "i").enrol(
        EnrolledNode(node.name, node.role, node.address, "i")
    )


async def start(config, ledgers, index=0):
    """Join and enrol as one node does, and return the cluster's id."""
    cluster, _ = await join(config, [config.nodes[index]], ledgers, {})
    await enrol(ledgers, config.nodes[index])
    return cluster


async def assert_refused(config, ledgers, cause, index=0):
    before = [dict(ledger.items) for ledger in ledgers]
    with pytest.raises(ConfigError, match=cause):
        await start(config, ledgers, index)
    assert [dict(ledger.items) for ledger in ledgers] == before


@pytest.mark.parametrize("stagger", range(12))
async def test_nodes_that_start_together_agree_on_one_cluster(file, stagger):
    config, ledgers = file("a", 3), fresh(3)

    async def after(index):
        for _ in range(index * stagger):
            await asyncio.sleep(0)
        return await start(config, ledgers, index)

    assert len(set(await asyncio.gather(*map(after, range(4))))) == 1


async def test_a_file_that_points_at_another_clusters_ledger(file):
    ours, theirs, their_ledgers = file("a"), file("b"), fresh()
    await start(theirs, their_ledgers)
    await assert_refused(ours, their_ledgers, "none of its nodes")
    overlapping = [*ours.nodes[:-1], replace(ours.nodes[-1], address=theirs.nodes[0].address)]
    await assert_refused(replace(ours, nodes=overlapping), their_ledgers, "none of its nodes")
    await start(ours, fresh())
    same_addresses = replace(ours, nodes=theirs.nodes)
    await assert_refused(same_addresses, their_ledgers, "another cluster than the one that this")


async def test_a_file_that_mixes_the_ledgers_of_two_clusters(file):
    config, ours, theirs = file("a", 2), fresh(2), fresh(2)
    await start(config, ours)
    await start(file("b", 2), theirs, 1)
    await assert_refused(config, [ours[0], theirs[1]], "none of its nodes", 1)
    await assert_refused(config, [ours[0], *fresh()], "cell 1 is empty", 1)
    await assert_refused(file("c", 2), [*fresh(), theirs[1]], "cell 0 is empty")


async def test_a_node_exchanges_nothing_with_a_wrong_ledger_of_another_cell(file):
    config, ours, theirs = file("a", 2), fresh(2), fresh(2)
    cluster = await start(config, ours)
    await start(file("b", 2), theirs, 1)
    await Membership(theirs[1], "i").change_settings({"x": b"1"}, 1.0)
    for wrong in (theirs[1], *fresh()):
        before = [dict(ours[0].items), dict(wrong.items)]
        assert await start(config, [ours[0], wrong]) == cluster
        assert [ours[0].items, wrong.items] == before


async def test_nodes_can_be_added_moved_and_started_on_a_new_ledger(file):
    config, ledgers = file("a"), fresh()
    cluster = await start(config, ledgers)
    await start(config, ledgers, 1)
    added = replace(file("b").nodes[0], name="host-9")
    assert await start(replace(file("b"), nodes=[added, *config.nodes]), ledgers) == cluster
    assert await start(file("a"), ledgers) == cluster
    wiped = fresh()
    assert await start(config, wiped) == await start(config, wiped, 1) != cluster


async def test_a_cell_that_has_run_starts_without_the_others(file):
    config, ledgers = file("a", 2), fresh(2)
    down = SimpleNamespace(read=AsyncMock(side_effect=LedgerUnavailable("it is down")))
    assert await start(config, ledgers, 1) == await start(config, [down, ledgers[1]], 1)


async def test_a_later_cell_waits_to_be_admitted_and_is_born_with_no_shards(file):
    config, ledgers = file("a", 2), fresh(2)
    cluster = await start(config.of_cell(0), ledgers[:1])
    ledgers[0].apply([], [Put(LINEAGE, b"kept")])
    await Membership(ledgers[0], "i").change_settings({"x": b"1"}, 1.0)
    joining = asyncio.create_task(join(config, [config.nodes[1]], ledgers, {}))
    assert not (await asyncio.wait([joining], timeout=0.05))[0] and not ledgers[1].items
    for _ in range(2):
        await admit(config, dict(enumerate(ledgers)), 1)
    assert await joining == (cluster, 0)
    assert all(ledgers[1].items[key] == ledgers[0].items[key] for key in (LINEAGE, b"settings/x"))
    await assert_refused(config, [ledgers[0], wiped := Turning()], "cell 1 is empty", 1)
    with pytest.raises(ConfigError, match="cell 1 is empty"):
        await admit(config, {0: ledgers[0], 1: wiped}, 1)
    ledgers[1].apply([], [Put(RETIREMENT_KEY, mark := stored.encode(TableEntry(1, b"yes")))])
    await dismiss(ledgers[1], 1, ledgers[:1], mark)
    await admit(config, {0: ledgers[0], 1: wiped}, 1)


async def test_only_requests_pass_between_two_cells_and_unused_links_close(
    file, until, monkeypatch
):
    addresses, got = [node.address for node in file("a").nodes], []
    a, b = (TcpEndpoint(addresses[cell], None, "one", cell) for cell in (0, 1))
    try:
        await b.listen(lambda _, message: got.append(message))
        a.send(b.address, Poke())
        a.send(b.address, Told(1, b""))
        assert await until(lambda: got) == [Told(1, b"")]
        monkeypatch.setattr(tcp, "FORGET_S", 1.0)
        monkeypatch.setattr(tcp, "UNUSED_S", 1.5)
        await until(lambda: not a._peers and not b._peers)
    finally:
        await asyncio.gather(a.close(), b.close())


async def test_a_copied_folder_cannot_join_beside_its_original(file, tmp_path):
    config, ledgers = file("a"), fresh()
    original = TcpEndpoint(config.nodes[0].address, None, await start(config, ledgers))
    await original.listen(lambda *_: None)
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    try:
        await assert_refused(file("b"), ledgers, "already has a host-0, running at")
        await assert_refused(replace(file("c"), nodes=config.nodes), ledgers, "cannot listen")
        assert not (tmp_path / "c").exists()
    finally:
        await original.close()


async def test_data_of_release_030_gains_an_identity(file):
    config, ledgers = file("a", 2), fresh(2)
    await check_shape(ledgers, config.shards)
    await enrol(ledgers, config.nodes[0])
    await assert_refused(file("b", 2), ledgers, "none of its nodes")
    assert await start(config, ledgers) == await start(config, ledgers, 1)


async def test_a_restore_is_another_cluster_and_knows_none_of_the_originals_nodes(file, tmp_path):
    config, ledgers, saved = file("a", 2), fresh(2), tmp_path / "saved"
    original = await start(config, ledgers)
    await Membership(ledgers[0], "i").set_draining("host-0", True)
    ledgers[0].apply([], [Put(key, b"x") for key in (b"beat/host-0", b"global/term")])
    ledgers[0].apply([], [Put(b"head/0", stored.encode(Head(1, "", 0)))])
    await back_up(ledgers, config.shards, saved)

    await restore(beside := fresh(2), other := file("b", 2), saved)
    kept = [key for key in beside[0].items if not key.startswith(b"cluster/")]
    assert kept == [b"directory/version", b"door/secret", b"head/0"]  # It writes the first itself.
    await assert_refused(config, beside, "none of its nodes")
    await restore(in_place := fresh(2), config, saved)
    assert len({original, await start(other, beside), await start(config, in_place)}) == 3


async def test_each_start_on_one_machine_is_a_new_cluster_with_the_same_drains(file):
    config, ledgers = file("a"), fresh()
    before = await start(config, ledgers)
    await (directory := Membership(ledgers[0], "i")).set_draining("host-1", True)
    await start_afresh(config := file("a"), ledgers[0])
    await directory.refresh()
    assert not directory.members
    assert await start(config, ledgers) != before
    await directory.refresh()
    assert directory.draining == {"host-1"}


async def test_nodes_of_two_clusters_exchange_nothing_and_both_say_why(
    file, until, caplog, monkeypatch
):
    addresses, got = [node.address for node in file("a").nodes], []
    a, b = TcpEndpoint(addresses[0], None, "one"), TcpEndpoint(addresses[1], None, "two")
    caplog.set_level(logging.WARNING)
    try:
        for endpoint in (a, b):
            await endpoint.listen(lambda *message: got.append(message))
        a.send(b.address, Told(1, b""))
        await until(lambda: a.warnings and b.warnings and a.counters["net_undelivered"])
        assert not got and not a.counters["net_connections"] + b.counters["net_connections"]
        for endpoint, other in (a, b), (b, a):
            (warning,) = endpoint.warnings.values()
            assert f"{other.address} belongs to another cluster" in warning
            assert warning in caplog.text
        await a.close()
        monkeypatch.setattr(tcp, "FORGET_S", 0)
        b.link_foreign(a.address)
        await until(lambda: not b.warnings)
    finally:
        await a.close()
        await b.close()


async def test_a_backup_refuses_the_ledgers_of_two_clusters(file, tmp_path):
    config, ours, theirs = file("a", 2), fresh(2), fresh(2)
    await start(config, ours)
    await start(file("b", 2), theirs, 1)
    with pytest.raises(ConfigError, match=r"ledgers\[1\] belongs to another cluster"):
        await back_up([ours[0], theirs[1]], config.shards, tmp_path / "backup")
    with pytest.raises(ConfigError, match="32 of 64 shards are in none of the cells"):
        await back_up(ours[:1], config.shards, tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


async def test_an_empty_ledger_is_refused_before_any_node_has_enrolled(file, tmp_path):
    config, ledgers = file("a", 2), fresh(2)
    await start(config, ledgers)
    await back_up(ledgers, config.shards, tmp_path / "backup")
    await restore(restored := fresh(2), config, tmp_path / "backup")
    await assert_refused(config, [restored[0], *fresh()], "cell 1 is empty", 1)
