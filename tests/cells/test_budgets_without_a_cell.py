"""A budget holds by what a host can know while another cell does not answer."""

import asyncio
from datetime import date
from random import Random

import pytest

import stoker
from stoker.config import TenantConfig
from stoker.host.operations.usage_copies import UsageCopies, tokens_by_day
from stoker.ledger.memory import MemoryLedger
from stoker.protocol.operations import UsageReport, Used
from stoker.settings import Tenants
from tests.cells.test_one_cluster import cell_of
from tests.host.rig import simulated, turn

DAY = date(2027, 1, 1)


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


def used(tokens, parcel=""):
    return Used("a", "llm", 1, tokens, 0, 0, 1.0, DAY, parcel and f"used/2027-01/a/{parcel}")


@pytest.mark.parametrize(
    ("copied", "live", "total"),
    [
        ({1: [used(5)]}, [used(5, "1.x")], 5),
        ({1: [used(5, "1.x")]}, [used(5, "1.x")], 5),
        ({1: [used(5, "1.x")], 2: [used(5, "1.x")]}, [], 5),
        ({1: [used(5), used(2, "3.y")]}, [used(5, "1.x"), used(2, "3.y")], 7),
        ({0: [used(5, "1.x")], 1: [used(3)]}, [used(5, "1.x")], 8),
        ({1: [used(3)], 2: [used(5, "1.x")]}, [], 8),
        ({1: [used(3)]}, [used(5, "2.x")], 8),
    ],
    ids=["retired", "parting", "in two", "inherited", "added again", "heir lost", "another"],
)
async def test_a_copy_never_counts_what_a_retired_cell_has_handed_over(copied, live, total):
    async def ask_cells(_):
        return {n: UsageReport(DAY, DAY, rows) for n, rows in copied.items() if n}

    async def read_own(_):
        return UsageReport(DAY, DAY, copied.get(0, []))

    tenants = Tenants({"a": TenantConfig(tokens_per_month=1)})
    await (copies := UsageCopies(MemoryLedger(), tenants, ask_cells, read_own)).renew("a")
    rows = await copies.rows("a", copied.keys() - {0}, [UsageReport(DAY, DAY, live)])
    assert tokens_by_day([*live, *rows]) == {DAY: total}
