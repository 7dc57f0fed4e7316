"""A late copy of an operator's request does not undo the change that has followed it."""

import asyncio
from contextlib import suppress

import pytest

from stoker.client.links import DirectLink
from stoker.errors import Conflict, NotFound
from tests.cells.test_tokens import OPERATORS
from tests.host.rig import simulated

OPPOSITES = {
    "token": (lambda it: it.issue_token("a"), lambda it: it.revoke_token("a")),
    "tenant": (lambda it: it.set_tenant("a"), lambda it: it.remove_tenant("a")),
    "drain": (lambda it: it.drain("host-1"), lambda it: it.drain("host-1", undo=True)),
    "server": (
        lambda it: it.add_server("x", "llm", "http://x:1", slots=1),
        lambda it: it.add_server("x", "llm", "http://x:1", slots=2),
    ),
}


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("kind", OPPOSITES)
@simulated(hosts=2, tenants=OPERATORS)
async def test_a_late_copy_changes_nothing(c, monkeypatch, kind, order):
    async def state():
        await asyncio.sleep(1)
        servers = [server.config for server in await c.user.servers()]
        return await c.user.tenants(), servers, host._membership.draining

    sent, ask, host = [], DirectLink.ask, c.hosts["host-0"]
    monkeypatch.setattr(DirectLink, "ask", lambda link, it: sent.append(it) or ask(link, it))
    for change in OPPOSITES[kind][::order]:
        await change(c.user)
    before = await state()
    with suppress(Conflict, NotFound):
        await host.ask(sent[0])
    assert await state() == before
