"""A folder keeps the servers that its app does not use, for the gateway, if they can start."""

from types import SimpleNamespace

import pytest

from stoker.cluster.machine import onebox
from stoker.config import InstanceConfig


@pytest.mark.parametrize("key", ["", "made-up"])
async def test_an_unused_server_is_kept_only_if_its_key_is_set(monkeypatch, key):
    monkeypatch.setenv("MY_KEY", key)
    server = InstanceConfig(name="old", pool="llm", url="http://127.0.0.1:1", api_key_env="MY_KEY")
    options, said = SimpleNamespace(models=[], file="cluster.toml"), []
    earlier = SimpleNamespace(instances=[server])
    async with onebox._models(options, [], earlier, 1, said.append) as models:
        assert models == ([server] if key else [])
    assert ("MY_KEY is not set" in said[0]) == (not key)
