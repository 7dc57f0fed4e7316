"""Each cell checks the token of every request that it serves."""

import asyncio
from hashlib import sha256
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from stoker.api.access import Access
from stoker.config import TenantConfig
from stoker.errors import Unauthorized, Unavailable
from stoker.protocol import operations as op
from stoker.protocol import requests as rq
from stoker.sim.ledger import LEDGER
from tests.cells.test_one_cluster import cell_of, cell_that_serves, chat, counters, losing
from tests.host.rig import reach, simulated


def digest(token):
    return sha256(token.encode()).hexdigest()


OPERATORS = {it: TenantConfig(token_sha256=digest(it), operator=True) for it in ("kept", "ended")}
two_cells = simulated(cells=2, shards=8, tenants=OPERATORS)
endings = pytest.mark.parametrize(
    "change",
    [{"token_sha256": ""}, {"token_sha256": digest("new")}, {"operator": False}],
    ids=["revoked", "replaced", "demoted"],
)


async def send(host, token, request):
    """As the HTTP server does: in a task of its own, once that host has accepted the token."""

    async def handle():
        headers = {"Authorization": f"Bearer {token}"}
        Access(host._ctx.tenants).identify(SimpleNamespace(headers=headers))
        is_call = not isinstance(request, rq.Request)
        return await (cell_that_serves(host, request) if is_call else host.ask(request))

    return await asyncio.create_task(handle())


async def change_without_cell_1(c, change):
    """No host of cell 1 hears of the change."""
    with (
        patch.object(c.hosts["host-0"].cells, "ask_all", AsyncMock()),
        pytest.raises(Unavailable, match="the change is stored, and cell 1"),
    ):
        await send(c.hosts["host-0"], "kept", op.SetTenant("ended", op.TenantChange(**change)))


@two_cells
async def test_a_revocation_reaches_the_hosts_of_a_cell_that_has_no_ledger(c):
    await asyncio.sleep(5)
    with losing(c, "ledger", 1):
        with pytest.raises(Unavailable, match="the change is stored"):
            await c.hosts["host-0"].ask(op.SetTenant("ended", op.TenantChange(token_sha256="")))
        for host in c.hosts.values():
            with pytest.raises(Unauthorized):
                await send(host, "ended", chat("s", "hello", 0))
            await send(host, "kept", chat("s", "hello", 0))


@simulated(hosts=2, tenants=OPERATORS)
async def test_a_revocation_reaches_a_host_that_is_cut_off_from_the_ledger(c):
    with c.network.cut(["host-1"], [LEDGER]):
        await asyncio.sleep(60)
        await c.hosts["host-0"].ask(op.SetTenant("ended", op.TenantChange(token_sha256="")))
        with pytest.raises(Unauthorized):
            await send(c.hosts["host-1"], "ended", chat("s", "hello", 0))


@endings
@two_cells
async def test_a_cell_without_its_ledger_passes_on_only_valid_tokens(c, change):
    ids, stale = [session.id for session in (await counters(c))[0]], c.hosts["host-0.1"]
    await reach(lambda: len(stale.cells.atlas.cards) == 2, 5)
    new = next(id for id in map(str, range(99)) if cell_of(c, id) == 0)

    async def cells_that_chat(token):
        return {await send(stale, token, chat(f"s{n}", "hello", 0)) for n in range(12)}

    with losing(c, "ledger", 1):
        await change_without_cell_1(c, change)
        opening = rq.Open(new, "ended", "mirror", b"{}")
        for request in (rq.Describe(ids[0], None), opening, rq.Drain("box-0")):
            with pytest.raises(Unavailable):
                await send(stale, "ended", request)
            await send(stale, "kept", request)
        assert not (await send(stale, "ended", rq.ListSessions())).sessions
        assert len((await send(stale, "kept", rq.ListSessions())).sessions) == len(ids) + 1
        for token, cells in (("ended", {1}), ("kept", {0, 1})):
            assert {it.cell for it in (await send(stale, token, rq.ReadStats())).hosts} == cells
        assert await cells_that_chat("ended") == {"1"}
        assert await cells_that_chat("kept") == {"", "1"}


@endings
@pytest.mark.parametrize("first", ["usage", "open", "change"])
@two_cells
async def test_a_cell_that_is_back_but_behind_lets_no_former_operator_through(c, change, first):
    stale = c.hosts["host-0.1"]
    for host in c.hosts.values():
        host.cells._pass_on = lambda *_: asyncio.sleep(0)  # This holds that moment open.
    with losing(c, "ledger", 1):
        await change_without_cell_1(c, change)
    await asyncio.sleep(10)
    assert stale._ctx.tenants["ended"] == OPERATORS["ended"], "it must still be behind"
    own = next(id for id in map(str, range(99)) if cell_of(c, id) == 1)
    request = {
        "usage": op.ReadUsage(None),
        "open": rq.Open(own, "ended", "mirror", b"{}"),
        "change": op.SetTenant("heir", op.TenantChange(operator=True)),
    }[first]
    with pytest.raises(Unauthorized, match="lost its rights"):
        await send(stale, "ended", request)
    await send(stale, "kept", op.ReadUsage(None))
    assert not any("heir" in host._ctx.tenants for host in c.hosts.values())


@two_cells
async def test_an_operator_replaces_its_own_token_on_every_host(c):
    change = op.TenantChange(token_sha256=digest("new"))
    await send(c.hosts["host-0"], "ended", op.SetTenant("ended", change))
    for host in c.hosts.values():
        assert (await send(host, "new", rq.ListSessions())).complete


@endings
@two_cells
async def test_what_an_ended_token_changed_in_a_cell_that_was_cut_off_is_undone(c, change):
    async def unreached(cell):
        return False

    async def change_in_cell_1(token, name, **fields):
        with pytest.raises(Unavailable, match="the change is stored"):
            await send(c.hosts["host-0.1"], token, op.SetTenant(name, op.TenantChange(**fields)))

    for host in c.hosts.values():
        host.cells._compare_with = unreached
    await asyncio.sleep(1)
    await change_without_cell_1(c, change)
    expected = c.hosts["host-0"]._ctx.tenants | {"honest": TenantConfig(weight=2)}
    await change_in_cell_1("kept", "honest", weight=2)
    await change_in_cell_1("ended", "ended", token_sha256=digest("renewed"))
    await change_in_cell_1("renewed", "heir", token_sha256=digest("heir"), operator=True)
    await change_in_cell_1("heir", "kept", token_sha256="")
    for host in c.hosts.values():
        del host.cells._compare_with
    await asyncio.sleep(5)
    assert all(host._ctx.tenants == expected for host in c.hosts.values())


@pytest.mark.parametrize("earlier", ["b" * 64, ""], ids=["issued", "revoked"])
@simulated(hosts=2, tenants=OPERATORS)
async def test_the_latest_token_counts_whether_the_file_or_a_command_gave_it(c, earlier):
    async def restart_with(**tenants):
        c.config.tenants = OPERATORS | tenants
        await c.fault("kill", "host", list(c.hosts), 0.3)
        await asyncio.sleep(15)
        return c.hosts["host-0"]._ctx.tenants

    promotion = op.TenantChange(token_sha256=earlier, operator=True)
    await c.hosts["host-0"].ask(op.SetTenant("ops", promotion))
    ahead = c.hosts["host-0"]._ctx.wall() + 3600
    new = TenantConfig(token_sha256="c" * 64, operator=True, token_made_at=ahead)
    assert (await restart_with(ops=new))["ops"] == new
    assert (await restart_with())["ops"] == TenantConfig(), "the old rights must not come back"
    tenants = await restart_with(ops=new)
    assert tenants["ops"] == new
    await c.hosts["host-0"].ask(op.SetTenant("ops", op.TenantChange(token_sha256="")))
    assert not tenants["ops"].token_sha256
