"""What one tenant can still learn of another."""

from collections import Counter

import pytest

from stoker import sim
from stoker.config import InstanceConfig, TenantConfig
from tests.engines.test_salts import DEFAULT, ask, engine_on, owned_by, said
from tests.host.rig import Parrot, make_app, turn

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


@known("the default adapter sends a salt only to a server that names its engine")
async def test_tenants_are_parted_on_a_vllm_whose_name_a_proxy_hides():
    signed = said() | {"system_fingerprint": "vllm-0.36.0-tp2-d4572b80"}
    async with engine_on(signed, pages=owned_by("openai")) as (engine, mock):
        for _ in range(2):
            await ask(engine, **DEFAULT)
    assert "cache_salt" in mock.chats[-1]
