"""A server that answers to any name cannot change its model while its node restarts."""

import asyncio
import json

import pytest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.engines import open_engine
from stoker.engines.http import HttpClient, HttpResponse
from tests.control.test_blame import app, restart_machine


@pytest.mark.parametrize("engine", ["llamacpp", "openai"])
def test_a_server_is_held_to_its_first_model_through_a_restart(monkeypatch, engine):
    async def page(self, path, *_):
        body = {"data": [{"id": listed}]} if path.endswith(b"models") else {}
        return HttpResponse(200, json.dumps(body).encode())

    async def main():
        nonlocal listed
        server = InstanceConfig(name="m", pool="model", url="http://gpu", engine=engine)
        config = sim.layout("fragile", [[server]], hosts=1, shards=1)
        async with sim.SimCluster(config, app, open_engine, 0) as cluster:
            await asyncio.sleep(3)
            for listed, is_served in (("a.gguf", True), ("tiny.gguf", False), ("a.gguf", True)):
                await restart_machine(cluster, 1)
                await asyncio.sleep(15)
                assert cluster.hosts["host-0"]._rt.fleet.serves("model") is is_served, listed

    listed = "a.gguf"
    monkeypatch.setattr(HttpClient, "request", page)
    sim.run(main())


def test_each_address_of_a_name_in_dns_has_a_list_of_its_own():
    names = {"http://10.0.0.1": "m@10.0.0.1", "http://10.0.0.2": "m@10.0.0.2"}
    configs = [InstanceConfig(name=name, pool="p", url=url) for url, name in names.items()]
    assert len({open_engine(config).identity for config in configs}) == 2


def test_a_server_that_is_removed_and_added_again_may_have_another_model(monkeypatch):
    async def page(self, path, *_):
        body = {"data": [{"id": listed}]} if path.endswith(b"models") else {}
        return HttpResponse(200, json.dumps(body).encode())

    async def main():
        nonlocal listed
        kept = InstanceConfig(name="m", pool="model", url="http://gpu", engine="llamacpp")
        config = sim.layout("fragile", [[kept]], hosts=1, shards=1)
        async with sim.SimCluster(config, app, open_engine, 0) as cluster:
            operator, fleet = cluster.client(), cluster.hosts["host-0"]._rt.fleet
            for listed in "a.gguf", "tiny.gguf":
                await operator.add_server("x", "model", "http://other", engine="llamacpp")
                await asyncio.sleep(10)
                assert "x" in fleet.servers and fleet.servers["x"].up, listed
                await operator.remove_server("x")
                await asyncio.sleep(10)

    listed = "a.gguf"
    monkeypatch.setattr(HttpClient, "request", page)
    sim.run(main())
