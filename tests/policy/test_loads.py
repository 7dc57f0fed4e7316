"""A host closes the link to a node whose report it cannot read."""

from random import Random

import pytest
from msgspec import msgpack

from stoker.policy.interface import Setting
from stoker.policy.registry import BUILT_IN, load_policy
from stoker.protocol.signals import Instance, Load


@pytest.mark.parametrize("policy", BUILT_IN)
@pytest.mark.parametrize(("pool", "cache_tokens"), [("model", 0), ("model", 9000), ("sandbox", 0)])
def test_a_host_can_read_the_load_of_any_kind_of_instance(policy, pool, cache_tokens):
    instance = Instance("one", pool, 4, cache_tokens)
    load = load_policy(policy).scheduler(instance, Setting("node", Random(0), 1.0, {})).load(1.0)
    assert msgpack.decode(msgpack.encode(load), type=Load) == load
