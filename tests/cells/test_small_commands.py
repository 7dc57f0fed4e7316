import asyncio

import pytest

from stoker.config import TenantConfig
from stoker.errors import Conflict, Unavailable
from stoker.membership import EnrolledNode, Membership
from stoker.protocol.operations import SetTenant, TenantChange
from stoker.protocol.requests import Drain
from stoker.settings import Tenants
from tests.cells.test_growing import add, counts, first_cell, in_virtual_time
from tests.host.rig import simulated


@in_virtual_time
async def test_a_drain_reaches_a_node_that_was_drained_in_its_last_cell():
    async with first_cell() as c:
        await add(c, 1)
        await counts(c)
        name = c.config.of_cell(1).instances[0].name
        await Membership(c.stores[0], "test").set_draining(name, True)
        await c.hosts["host-0"].ask(Drain(name))
        await (membership := Membership(c.stores[1], "")).refresh()
        assert name in membership.draining


@in_virtual_time
async def test_a_new_table_in_the_file_does_not_make_an_old_token_an_operators():
    async with first_cell(
        tenants={"boss": TenantConfig(token_sha256="a" * 64, operator=True)}
    ) as c:
        await add(c, 1)
        await counts(c)
        await c.hosts["host-0"].ask(SetTenant("ops", TenantChange(token_sha256="b" * 64)))
        await (membership := Membership(c.stores[0], "")).refresh()
        tenants = Tenants({"ops": TenantConfig(token_sha256="c" * 64, operator=True)})
        tenants.follow(membership.settings)
        assert not ("b" * 64 in tenants.by_digest and tenants["ops"].operator)


@in_virtual_time
async def test_waiting_for_a_drain_does_not_start_it_again():
    async with first_cell(cells=1) as c:
        await c.user.drain("box")
        await asyncio.sleep(10)
        assert await c.user.drain_remaining("box") == 0
        await c.user.drain("box", undo=True)
        with pytest.raises(Conflict, match="undone"):
            await c.user.drain_remaining("box")


@in_virtual_time
async def test_a_cell_that_still_lists_a_node_that_has_left_does_not_answer_for_it():
    async with first_cell(shards=2) as c:
        await add(c, 1)
        await counts(c)
        name = next(it.name for it in c.config.of_cell(1).nodes if it.instances)
        await Membership(c.stores[0], "old").enrol(EnrolledNode(name, "instances", "x:1", "old"))
        await c.hosts["host-0"].ask(Drain(name))
        await (membership := Membership(c.stores[1], "")).refresh()
        assert name in membership.draining
        with c.faulty("pause", "node", [it.name for it in c.config.of_cell(1).nodes]):
            with pytest.raises(Unavailable, match="cell 1"):
                await c.hosts["host-0"].ask(Drain(name))
            await c.hosts["host-0"].ask(Drain("box"))


@in_virtual_time
async def test_a_new_token_does_not_renew_a_promotion_that_another_cell_may_have_undone():
    async with first_cell(
        tenants={"boss": TenantConfig(token_sha256="a" * 64, operator=True)}
    ) as c:
        await add(c, 1)
        await counts(c)
        membership, promotions = Membership(c.stores[0], ""), []
        for change in {"token_sha256": "b" * 64, "operator": True}, {"token_sha256": "c" * 64}:
            await c.hosts["host-0"].ask(SetTenant("ops", TenantChange(**change)))
            await asyncio.sleep(5)
            await membership.refresh()
            promotions += [
                it
                for key, it in membership.settings.entries.items()
                if key.endswith("ops/operator")
            ]
        assert promotions[0] == promotions[1]


@simulated(cells=2, shards=8)
async def test_a_global_controller_is_drained_while_another_cell_is_down(c):
    names = [it.name for it in c.config.of_cell(0).nodes if it.role == "global"]
    with c.faulty("kill", "node", [it.name for it in c.config.of_cell(1).nodes]):
        for name in names:
            for undo in (False, True):
                assert (await c.hosts["host-0"].ask(Drain(name, undo=undo))).remaining == 0
    assert names
