"""An earlier release's backup does not record its settings, but its sessions can show them."""

import asyncio

import pytest

from stoker import sim
from stoker.cluster import admin
from stoker.cluster.data.backup import back_up, restore, summarise
from stoker.cluster.data.shape import check_shape
from stoker.cluster.data.usage import record_usage
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from tests.formats.app import app
from tests.formats.test_old_ledgers import cluster

PLAIN = ClusterConfig(app="", shards=2)


def unrecorded_backup(path, tenant=None, age_s=0):
    async def story():
        async with (c := cluster(app, seed=1)):
            c.config.retention_s = 1e9
            await (await c.client(tenant=tenant).open("patient", {"seconds": 0})).result()
            await asyncio.sleep(age_s)
            ledger = MemoryLedger()
            for item in c.ledgers[0].store.items.items():
                ledger.apply([], [Put(*item)])
        await check_shape([ledger], 2)
        await back_up([ledger], 2, path)

    sim.run(story())
    return path


@pytest.mark.parametrize("age_s", [0, 300], ids=["in the log", "in a row"])
def test_a_tenant_s_sessions_are_not_served_without_tokens(tmp_path, age_s):
    path = unrecorded_backup(tmp_path / "backup", "acme", age_s)
    asyncio.run(restore([ledger := MemoryLedger()], PLAIN, path))
    with pytest.raises(ConfigError, match=r"had tenants with tokens \(acme\)"):
        asyncio.run(record_usage(ledger, PLAIN, serves_clients=True))


def test_an_open_cluster_s_backup_needs_no_settings(tmp_path):
    path = unrecorded_backup(tmp_path / "backup", age_s=300)
    config = ClusterConfig(app="", shards=2, data=str(tmp_path))
    assert "`retention_s`" in asyncio.run(admin.restore_backup(config, path))
    summarise(path).usage.after(PLAIN, serves_clients=True)


def test_results_that_have_outlived_the_default_are_not_deleted_unasked(tmp_path, monkeypatch):
    path = unrecorded_backup(tmp_path / "backup", age_s=500)
    monkeypatch.setattr("stoker.cluster.data.inference._LATE_S", -PLAIN.retention_s)
    with pytest.raises(ConfigError, match="kept with a longer `retention_s`"):
        asyncio.run(restore([MemoryLedger()], PLAIN, path))
    asyncio.run(restore([MemoryLedger()], ClusterConfig(app="", shards=2, retention_s=1e9), path))
