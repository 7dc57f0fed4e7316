"""A backup that succeeds has everything, and a restore carries all of it over."""

import pytest

from stoker import sim
from stoker.blobs.names import name_blob
from stoker.cluster import admin
from stoker.cluster.data import backup
from stoker.cluster.data.admission import copy_facts
from stoker.cluster.data.backup_file import End, Header, Page, creating, writing_records
from stoker.cluster.data.joining import join, start_afresh
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.resharding import earlier_ids
from stoker.cluster.data.served_with import ServedWith
from stoker.cluster.data.shape import SHAPE_KEY
from stoker.cluster.growth import CellAdmin
from stoker.cluster.machine import folder
from stoker.config import ClusterConfig, TenantConfig
from stoker.errors import ConfigError
from stoker.gateway.ids import SPARES_KEY
from stoker.host.shards.tombstones import Tombstones
from stoker.host.storage.records import Piece, Row, log_key, row_key
from stoker.ledger import large_values
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.membership import Membership
from stoker.protocol import stored
from tests.cells.test_growing import cluster
from tests.cells.test_retiring import three_ledgers


def test_a_backup_needs_a_cell_that_has_no_shards(tmp_path):
    config, ledgers, _ = sim.run(three_ledgers())
    with pytest.raises(ConfigError, match="lacks cell 2"):
        sim.run(backup.back_up(ledgers[:2], config.shards, tmp_path / "saved"))


def test_a_host_makes_earlier_releases_commands_stop(tmp_path, monkeypatch):
    monkeypatch.setattr("stoker.cluster.data.joining.check_free", lambda *_: None)
    config, ledgers, _ = sim.run(three_ledgers())
    config.data, items = str(tmp_path), ledgers[0].items
    items[SHAPE_KEY] = b"\1" + items[SHAPE_KEY][1:]
    sim.run(join(config, config.of_cell(0).nodes, ledgers, {}))
    assert items[SHAPE_KEY][0] == stored.FORMAT


@pytest.mark.parametrize(
    ("blobs", "problem"), [((name_blob(0, "h", b"x"),), "lacks 1 blobs"), ((), "blob_quota_bytes")]
)
async def test_an_old_commands_backup_must_be_whole_and_fit(tmp_path, blobs, problem):
    item = log_key(0, 1), stored.encode(Piece(True, True, b"", blobs))
    with creating(tmp_path / "saved") as file, writing_records(file) as write:
        for record in (
            Header(1, 1, 0),
            Page(0, [item if blobs else (b"chunk/0000/s/1", bytes(5000))]),
            End(),
        ):
            write(record)
    (ledger := MemoryLedger()).blobs.quota_bytes = 1000
    config = ClusterConfig(app="", shards=1, retention_s=1e9, idle_expiry_s=1e9)
    with pytest.raises(ConfigError, match=problem):
        await backup.restore([ledger], config, tmp_path / "saved")


def test_a_restore_into_more_shards_keeps_deletions_and_capacities(tmp_path):
    async def main():
        config, ledgers, _ = await three_ledgers()
        ledgers[0].apply([], [Tombstones(0).prepare(n, [f"id{n}"])[1] for n in (1, 2)])
        await backup.back_up(ledgers, 16, tmp_path / "saved")
        config.shards, copies = 32, [MemoryLedger() for _ in ledgers]
        await backup.restore(copies, config, tmp_path / "saved")
        (deleted := Tombstones(16)).inherit(copies[0].scan(deleted.keys), 0)
        assert deleted.was_deleted("id1") and deleted.was_deleted("id2")
        await (cells := CellAdmin(config, dict(enumerate(copies)))).replan({})
        assert (await cells.survey()).plan.cells == (0,) * 32

    sim.run(main())


async def test_restores_into_more_shards_note_the_ids_that_may_be_spare_ones(tmp_path):
    config = ClusterConfig(app="", shards=1, retention_s=1e9, idle_expiry_s=1e9)
    await start_afresh(config, ledger := MemoryLedger())
    spare, row = "chat:" + "ab" * 16, Row("t", "a", "", "waiting", 0, 0, 0, 0, 0, None, 0, (), 0)
    ledger.apply([], [Put(row_key(0, id), stored.encode(row)) for id in (spare, "plain")])
    for shards in (2, 4):
        await backup.back_up([ledger], config.shards, tmp_path / "saved")
        config.shards = shards
        await backup.restore([ledger := MemoryLedger()], config, tmp_path / "saved")
    await copy_facts(ledger, added := MemoryLedger(), 1)
    noted = earlier_ids(await large_values.read(added, SPARES_KEY))
    assert noted == {1: {"abababab"}, 2: {"abababab"}}


def test_a_retired_founders_number_is_free_after_a_restore(tmp_path):
    async def main():
        config, ledgers = cluster(shards=1).config, [MemoryLedger() for _ in range(4)]
        await start_afresh(config, *ledgers[:2])
        await CellAdmin(config, dict(enumerate(ledgers[:2]))).retire(1, print)
        await backup.back_up(ledgers[:1], 1, tmp_path / "saved")
        await backup.restore(ledgers[2:3], config.of_cell(0), tmp_path / "saved")
        await (cells := CellAdmin(config, dict(enumerate(ledgers[2:])))).add(1, 1)
        assert list((await cells.survey()).cells) == [0, 1]

    sim.run(main())


async def test_a_backup_spares_the_other_ledgers_and_a_restore_names_tokens(tmp_path):
    first, second, new = (ClusterConfig(app="", data=str(tmp_path / name)) for name in "abc")
    for name in "abc":
        (tmp_path / name / "ledger-0-0").mkdir(parents=True)
    for config in first, second:
        async with open_ledgers(config) as (ledger,):
            await start_afresh(config, ledger)
            token = stored.encode("a" * 64)
            await Membership(ledger, "test").settings.change("tenant/acme/token_sha256", token)
    for _ in range(2):
        assert "`stoker dev`, which ran last" in await admin.take_backup(first, tmp_path / "saved")
    with pytest.raises(ConfigError, match="a backup of other sessions"):
        await admin.take_backup(second, tmp_path / "saved")
    new.tenants = {"filed": TenantConfig(token_sha256="b" * 64)}
    assert "are disabled: acme, filed." in await admin.restore_backup(new, tmp_path / "saved")


def test_a_new_folder_keeps_its_shards_and_the_backups_budgets(tmp_path):
    tenants = {"op": TenantConfig(token_sha256="a"), "acme": TenantConfig(tokens_per_day=5)}
    served = ServedWith().after(ClusterConfig(app="", tenants=tenants), True).keeping_tokens(["a"])
    assert served.lend_settings(ClusterConfig(app="")) == {"tenants": tenants}
    assert folder.shards(tmp_path, 12, 48, 12) == 48
