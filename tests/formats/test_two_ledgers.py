"""A cluster that release 0.4.0 kept on two ledgers becomes two cells.

That release recorded the file, with `fill_ledger`, a private tenant, and `box-2` drained.
"""

import asyncio
import json
from contextlib import asynccontextmanager

import pytest

from stoker import sim
from stoker.cluster.data import joining
from stoker.config import InstanceConfig, LedgerConfig
from stoker.host.storage.privacy import record_private
from stoker.ledger.interface import Put
from tests.formats import test_old_ledgers as old
from tests.host.rig import Parrot


@pytest.mark.parametrize("prefix", ["folded", "logged"])
def test_each_ledger_becomes_a_cell(prefix, tmp_path, monkeypatch):
    instances = [
        [InstanceConfig(name=f"model-{n}", pool="model"), InstanceConfig(name=f"box-{n}")]
        for n in range(3)
    ]
    config = sim.layout("formats", instances, globals_=2, shards=4, data=str(tmp_path))
    config.ledgers.append(LedgerConfig(cell=1, members=[]))
    for node in config.nodes:
        node.cell = int(not node.name.endswith("-0"))

    @asynccontextmanager
    async def restarted(name, served, moving):
        await asyncio.sleep(old.RECORDED_BY_S)
        c = sim.SimCluster(config, served, Parrot, seed=2)
        stores = [ledger.store for ledger in c.ledgers]
        for store, items in zip(stores, json.loads((old.FOLDER / name).read_text()), strict=True):
            for key, value in items.items():
                store.apply([], [Put(key.encode(), bytes.fromhex(value))])
        for node in config.nodes:
            await joining.join(config, [node], stores, {})
        assert await record_private(stores[1], config) == {"shy"}
        async with c, asyncio.timeout(7200):
            yield c.client()
            found = sorted((it.name, it.state) for it in (await c.client().stats()).instances)
            assert found[:3] == [("box-0", "up"), ("box-1", "up"), ("box-2", "draining")]

    monkeypatch.setattr(joining, "check_free", lambda *_: None)
    monkeypatch.setattr(old, "restarted", restarted)
    sim.run(old.carry_on("two-ledgers-3.json", prefix))
