"""What one tenant can still learn of another, and what a change of tenants still disturbs."""

from collections import Counter
from pathlib import Path

import pytest

from stoker import sim
from stoker.client import AsyncClient
from stoker.cluster import admin
from stoker.config import InstanceConfig, TenantConfig
from tests.cluster import conftest
from tests.cluster.test_folders import status_without_a_token
from tests.host.rig import Parrot, make_app, turn

command, ready = conftest.stoker, conftest.ready
TWO = {name: TenantConfig(token_sha256=name * 64) for name in "ab"}


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a default salt is optional, so an engine with no way to part tenants shares its cache")
def test_two_tenants_never_share_an_engine_s_cache():
    prompts = []

    class Watched(Parrot):
        async def complete(self, completion):
            prompts.append(completion)
            return await super().complete(completion)

    async def story():
        instances = [InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]
        config = sim.layout("rig", [instances], shards=2, tenants=TWO)
        async with sim.SimCluster(config, make_app(Counter()), Watched) as c:
            await turn(await c.client(tenant="a").open("talker"), "the offer")

    sim.run(story())
    assert prompts[0].cache_salt and not prompts[0].salt_optional


@known("a session is marked as private only when it is opened")
def test_a_session_that_became_private_stays_so_once_its_tenant_is_revoked():
    prompts = []

    class Watched(Parrot):
        async def complete(self, completion):
            prompts.append(completion)
            return await super().complete(completion)

    async def story():
        instances = [InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]
        config = sim.layout("rig", [instances], hosts=1, shards=2)
        async with sim.SimCluster(config, make_app(Counter()), Watched) as c:
            session = await c.client(tenant="bank", timeout_s=60).open("talker")
            for tenants in ({"bank": TenantConfig(private_cache=True)}, {}):
                c.kill("host-0")
                c.config.tenants.clear()
                c.config.tenants.update(tenants)
                c.start("host-0")
                await turn(session, "the offer")

    sim.run(story())
    assert [bool(p.cache_salt) and not p.salt_optional for p in prompts] == [True, True]


@known("`up` applies tokens by restarting its nodes, which load the app that is on disk")
async def test_a_new_token_deploys_nothing(etcd, command, ready, until, tmp_path):
    url = await ready(command("up", "app.py", "--port", "0", "--hosts", "1", "--sandboxes", "1"))
    app = Path("app.py")
    app.write_text(app.read_text().replace('"tally")', '"tally", version="next")'))  # noqa: ASYNC240
    token = admin.add_tenant(tmp_path / "stoker-data/cluster.toml", "acme", False)

    async def closed():
        return await status_without_a_token(url) == 401

    await until(closed, 120)
    async with AsyncClient(url, token=token) as client:
        assert (await (await client.open("tally", {"ask": False})).status()).version == "1"
