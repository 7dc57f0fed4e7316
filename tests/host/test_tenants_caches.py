"""Whose prompts may reach a model server that cannot keep tenants' caches apart."""

import pytest

from stoker.config import TenantConfig
from stoker.protocol.outcomes import NO_PRIVATE_CACHE, failed
from tests.host.rig import Parrot, reach, simulated, turn


def tenants(*names):
    return {name: TenantConfig(token_sha256=name * 64, operator=name == "0") for name in names}


@pytest.fixture
def served(monkeypatch):
    prompts, complete = [], Parrot.complete

    async def without_salts(engine, completion):
        if completion.cache_salt and completion.needs_salt:
            return failed(NO_PRIVATE_CACHE, "no salts")
        prompts.append(completion)
        return await complete(engine, completion)

    monkeypatch.setattr(Parrot, "complete", without_salts)
    return prompts


async def park(session):
    async def parked():
        return (await session.status()).state == "parked"

    await session.send("the offer")
    await reach(parked)


def restart(c):
    c.kill("host-0")
    c.start("host-0")


@simulated(hosts=1, tenants=tenants("a", "b"))
async def test_a_session_parks_until_the_operator_lets_tenants_share(c, served):
    session = await c.client(tenant="a", timeout_s=60).open("talker")
    await park(session)
    assert "allow_shared_cache" in (await session.status()).error.message and not served
    c.config.allow_shared_cache = True
    restart(c)
    await reach(lambda: served)
    assert "the offer" in (await session.next_event()).value
    assert c.runs["began the offer"] == 1


@simulated(tenants=tenants("0", "a"))
async def test_an_operator_s_token_does_not_stop_the_only_tenant(c, served):
    assert "the offer" in await turn(await c.client(tenant="a").open("talker"), "the offer")
    await park(await c.client(tenant="0").open("talker"))
    assert len(served) == 1


@simulated(hosts=1)
async def test_a_session_that_slept_while_its_tenant_was_private_stays_private(c, served):
    session = await c.client(tenant="bank", timeout_s=60).open("talker")
    c.config.tenants["bank"] = TenantConfig(private_cache=True)
    restart(c)
    await reach(lambda: c.hosts["host-0"].ready)
    del c.config.tenants["bank"]
    restart(c)

    async def has_failed():
        return (await session.status()).state == "failed"

    await session.send("the offer")
    await reach(has_failed)
    assert not served
