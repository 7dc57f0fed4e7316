"""A second tenant is refused beside a model server that may not keep tenants apart."""

import asyncio

import pytest
from msgspec.structs import replace

import stoker
from stoker.protocol import operations as op
from tests.host.rig import Parrot, simulated


@simulated()
async def test_beside_a_server_that_has_not_answered(c, monkeypatch):
    monkeypatch.setattr(Parrot, "describe", lambda _: asyncio.sleep(0))
    await c.user.add_server("hosted", "nowhere", "http://one", engine="openai")
    await c.user.set_tenant("ops")
    with pytest.raises(stoker.Conflict, match="hosted has not answered"):
        await c.user.set_tenant("acme")
    await c.user.add_server("hosted", "nowhere", "http://one", engine="openai", shared_cache=True)
    await c.user.set_tenant("acme")


@simulated(cells=2, shards=12)
async def test_beside_a_server_of_another_cell(c, monkeypatch):
    async def describe(self, describe=Parrot.describe):
        instance = await describe(self)
        return replace(instance, one_tenant=instance.name.endswith(".1"))

    monkeypatch.setattr(Parrot, "describe", describe)
    await c.user.set_tenant("ops")
    await asyncio.sleep(15)
    with pytest.raises(stoker.Conflict, match="not known to keep"):
        await c.hosts["host-0"].ask(op.SetTenant("acme", op.TenantChange()))
