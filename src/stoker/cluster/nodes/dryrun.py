"""Builds the parts that a node builds as it starts, so that a check refuses what a node would."""

from random import Random

from msgspec.structs import replace

from stoker.config import SANDBOX_POOL, ClusterConfig
from stoker.engines import open_engine
from stoker.policy.interface import Setting
from stoker.policy.registry import load_policy
from stoker.protocol.signals import Instance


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
