"""Whose prompts may reach a model server that cannot keep tenants' caches apart."""

import pytest

from stoker.config import TenantConfig
from stoker.host.core.salts import Salts
from stoker.protocol.outcomes import failed
from tests.host.rig import Parrot, reach, simulated


@pytest.fixture
def served(monkeypatch):
    prompts, complete = [], Parrot.complete

    async def without_salts(engine, completion):
        if completion.cache_salt and not completion.salt_optional:
            return failed("NoPrivateCache", "no salts")
        prompts.append(completion)
        return await complete(engine, completion)

    monkeypatch.setattr(Parrot, "complete", without_salts)
    return prompts


def test_the_first_token_makes_no_second_tenant():
    salts = Salts(tenants := {"ops": TenantConfig(token_sha256="a")})
    assert salts.of("default") == salts.of("ops") == ("", False) != salts.of("unlisted")
    tenants["acme"] = TenantConfig()
    assert len({"", *(salts.of(name)[0] for name in ("default", "ops", "acme"))}) == 4


def restart(c):
    c.kill("host-0")
    c.start("host-0")


@simulated(hosts=1)
async def test_a_session_that_slept_while_its_tenant_was_private_stays_private(c, served):
    session = await c.client(tenant="bank", timeout_s=60).open("talker")
    c.config.tenants["bank"] = TenantConfig(private_cache=True)
    restart(c)
    await reach(lambda: c.hosts["host-0"].ready)
    del c.config.tenants["bank"]
    restart(c)

    async def is_refused():
        status = await session.status()
        return status.state == "parked" and "NoPrivateCache" in status.error.message

    await session.send("the offer")
    await reach(is_refused)
    assert not served
