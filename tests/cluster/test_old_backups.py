"""An earlier release's backup does not record its settings, but its sessions can show them."""

import asyncio
import time
from contextlib import nullcontext

import pytest

from stoker import sim
from stoker.cluster import admin
from stoker.cluster.data.backup import back_up, restore, summarise
from stoker.cluster.data.served_with import record_served_with
from stoker.cluster.data.shape import check_shape
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.host.storage.records import head_key, row_key
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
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
        asyncio.run(record_served_with(ledger, PLAIN, serves_clients=True))


def test_an_open_cluster_s_backup_needs_no_settings(tmp_path):
    path = unrecorded_backup(tmp_path / "backup", age_s=300)
    config = ClusterConfig(app="", shards=2, data=str(tmp_path))
    assert "`retention_s`" in asyncio.run(admin.restore_backup(config, path))
    summarise(path).served.after(PLAIN, serves_clients=True)


def test_results_that_have_outlived_the_default_are_not_deleted_unasked(tmp_path, monkeypatch):
    path = unrecorded_backup(tmp_path / "backup", age_s=500)
    monkeypatch.setattr("stoker.cluster.data.inference._LATE_S", -PLAIN.retention_s)
    with pytest.raises(ConfigError, match="kept with a longer `retention_s`"):
        asyncio.run(restore([MemoryLedger()], PLAIN, path))
    asyncio.run(restore([MemoryLedger()], ClusterConfig(app="", shards=2, retention_s=1e9), path))


@pytest.mark.parametrize(("state", "key"), [("done", "retention_s"), ("waiting", "idle_expiry_s")])
@pytest.mark.parametrize("outlived", [False, True])
async def test_format_1_shows_its_limits_by_dates(tmp_path, state, key, outlived):
    at = time.time() - getattr(PLAIN, key) * (2 if outlived else 1)
    row = ["default", "patient", "1", state, at, at, 0, 0, 0.0, None, 1, [], 0]
    await check_shape([ledger := MemoryLedger()], 2)
    items = {head_key(0): [1, "", 1], row_key(0, "s"): row}
    ledger.apply([], [Put(name, stored.encode(value)) for name, value in items.items()])
    await back_up([ledger], 2, path := tmp_path / "backup")
    with pytest.raises(ConfigError, match=f"a longer `{key}`") if outlived else nullcontext():
        await restore([MemoryLedger()], PLAIN, path)
