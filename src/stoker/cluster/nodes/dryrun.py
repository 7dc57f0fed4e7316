"""Builds the parts that a node builds as it starts, so that a check refuses what a node would."""

import asyncio
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from stoker.config import SANDBOX_POOL, ClusterConfig, InstanceConfig
from stoker.engines import open_engine
from stoker.errors import ConfigError
from stoker.policy.interface import Setting
from stoker.policy.registry import load_policy
from stoker.protocol.signals import Instance

_ANSWER_S = 5.0


def check_policy(config: ClusterConfig) -> None:
    """A policy reads its options only as its parts are made."""
    policy = load_policy(config.policy)
    setting = Setting("check", Random(0), config.speed, config.policy_options)
    policy.dispatcher(setting)
    policy.planner(setting)
    for each in config.instances:
        policy.scheduler(Instance(each.name, each.pool, each.slots, each.cache_tokens), setting)


async def check_engines(config: ClusterConfig) -> None:
    """No server is called. A key is left out, since it may be set only on its node's machine."""
    for each in config.instances:
        if each.pool != SANDBOX_POOL:
            await open_engine(replace(each, api_key_env="")).close()


def check_pools_take_tenants(config: ClusterConfig) -> None:
    """Raise if every server of a pool shows that it would serve none of several tenants. One that
    does not answer passes, since a cluster's tenants are often written before its servers run."""
    for cell in config.cells:
        servers = [each for each in config.of_cell(cell).instances if each.url]
        for pool in dict.fromkeys(each.pool for each in servers):
            own = [each for each in servers if each.pool == pool]
            if any(each.shared_cache or each.engine not in ("", "openai") for each in own):
                continue
            if asyncio.run(_take_one_tenant(own)):
                raise ConfigError(
                    f"{own[0].name} is not known to keep tenants' caches apart, so with a second "
                    f"tenant the pool {pool!r} would serve nobody. If the tenants trust each "
                    "other, or it caches nothing, give it `shared_cache = true` first"
                )


async def _take_one_tenant(servers: list[InstanceConfig]) -> bool:
    with suppress(ConfigError, TimeoutError):  # A key may be set only on its node's machine.
        for each in servers:
            engine = open_engine(each)
            try:
                found = await asyncio.wait_for(engine.describe(), _ANSWER_S)
            finally:
                await engine.close()
            if not (found and found.one_tenant):
                return False
        return True
    return False
