"""A budget holds by what a host can know while another cell does not answer."""

import asyncio
from random import Random

import pytest

import stoker
from tests.cells.test_one_cluster import cell_of
from tests.host.rig import simulated, turn


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(("spent_in", "has_read"), [(0, False), (1, False), (1, True)])
@simulated(cells=2, shards=8)
async def test_a_spent_budget_holds_while_another_cell_is_down(c, fault, spent_in, has_read):
    def id_in(cell):
        return next(id for id in ids if cell_of(c, id) == cell)

    async def expect_refusal():
        with pytest.raises(stoker.OverBudget):
            await user.open("talker", id=id_in(0), tenant="a")

    user, ids = stoker.AsyncClient(c.sessions()[0], rng=Random(0)), map(str, range(999))
    await turn(await user.open("talker", id=id_in(spent_in), tenant="a"), "hi")
    await asyncio.sleep(10)
    await user.set_tenant("a", tokens_per_month=1)
    if has_read:
        await expect_refusal()
    with c.faulty(fault, "node", [node.name for node in c.config.of_cell(1).nodes]):
        for _ in range(8):
            await asyncio.sleep(3)
            await expect_refusal()


@simulated(cells=2, shards=8)
async def test_what_was_spent_in_a_lost_cell_adds_to_what_is_spent_later(c):
    user, ids = stoker.AsyncClient(c.sessions()[0], rng=Random(0)), map(str, range(999))

    async def spend_in(cell):
        id = next(id for id in ids if cell_of(c, id) == cell)
        await turn(await user.open("talker", id=id, tenant="a"), "hi")
        await asyncio.sleep(10)

    await spend_in(1)
    once = sum(row.prompt_tokens + row.output_tokens for row in (await user.usage()).rows)
    await user.set_tenant("a", tokens_per_month=3 * once)
    await spend_in(1)
    with c.faulty("kill", "node", [node.name for node in c.config.of_cell(1).nodes]):
        await spend_in(0)
        with pytest.raises(stoker.OverBudget):
            await spend_in(0)
