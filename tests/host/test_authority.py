"""A token is checked where it is used, against the ledger."""

import asyncio
from unittest.mock import patch

import pytest

from stoker.errors import Unauthorized
from stoker.protocol import operations as op
from stoker.protocol import requests as rq
from tests.cells.test_tokens import OPERATORS, endings, send
from tests.host.rig import crash_hosts, simulated, turn

two_hosts = simulated(hosts=2, shards=1, tenants=OPERATORS)


@endings
@pytest.mark.parametrize("name", ["host-0", "host-1"])
@two_hosts
async def test_a_poll_that_outlasts_its_token_gets_no_event(c, change, name):
    session = await c.user.open("mirror")
    reading = rq.ReadEvents(session.id, None, wait_s=30)
    poll = asyncio.create_task(send(c.hosts[name], "ended", reading))
    await asyncio.sleep(1)
    await c.user.set_tenant("ended", **change)
    await session.send("secret")
    with pytest.raises(Unauthorized):
        await poll


@pytest.mark.parametrize("asked", [rq.Send("s", None, "m", b"1"), rq.ListSessions()])
@two_hosts
async def test_a_host_that_missed_a_revocation_asks_the_ledger(c, asked):
    session = await c.user.open("mirror", id="s")
    other, owner = sorted(c.hosts.values(), key=lambda host: 0 in host.shards)
    refresh, owner._membership.refresh = owner._membership.refresh, lambda: asyncio.sleep(0.1)
    with patch.object(owner._ctx.tenants, "hear"):
        await send(other, "kept", op.SetTenant("ended", op.TenantChange(token_sha256="")))
    owner._membership.refresh = refresh
    with pytest.raises(Unauthorized, match="lost its rights"):
        await send(owner, "ended", asked)
    assert not await session.messages()


@pytest.mark.parametrize("seed", range(5))
@two_hosts
async def test_two_revocations_at_once_leave_an_operator(c, seed):
    revoking = (
        host.ask(op.SetTenant(name, op.TenantChange(token_sha256="")))
        for host, name in zip(c.hosts.values(), OPERATORS, strict=True)
    )
    await asyncio.gather(*revoking, return_exceptions=True)
    assert sum(tenant.has_token for tenant in await c.user.tenants()) == 1


@simulated(hosts=1, shards=1, tenants=OPERATORS)
async def test_a_tenant_made_private_by_command_stays_so_once_removed(c):
    await c.user.set_tenant("acme")
    session = await c.user.open("mirror", id="s", tenant="acme")
    await c.user.set_tenant("acme", private_cache=True)
    await c.user.remove_tenant("acme")
    await crash_hosts(c)
    await turn(session, 1)
    salt, may_share = c.hosts["host-0"].shards[0].sessions["s"].salt
    assert salt and not may_share
