"""Two servers of each real engine. `make test-real` sets them up, and names them for the tests."""

import os
from contextlib import AsyncExitStack, ExitStack
from functools import partial
from types import SimpleNamespace

import openai
import pytest

from stoker import AsyncClient
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.engines import open_engine
from tests.real import app
from tests.real.servers import KEY, SERVERS

PAIRS = ["llamacpp-llamacpp", "llamacpp-openai", "sglang-sglang", "vllm-vllm"]
"""An engine, and the adapter that talks to it."""


@pytest.fixture(scope="session")
def until(until):
    """These engines are slow."""
    return partial(until, timeout_s=600)


@pytest.fixture(scope="session", params=PAIRS)
def fleet(request, tmp_path_factory):
    """The tests share them, since some take a minute to start."""
    engine, adapter = request.param.split("-")
    if engine not in os.environ.get("STOKER_ENGINES", "").split():
        pytest.skip("run `make test-real`")
    folder = tmp_path_factory.mktemp(request.param)
    servers = [SERVERS[engine](f"{engine}-{n}", adapter, folder) for n in range(2)]
    with ExitStack() as stack:
        for server in servers:
            server.start()
            stack.callback(server.kill)
        yield servers


@pytest.fixture
async def servers(fleet, until, monkeypatch):
    """Both are up, whatever an earlier test did to them."""
    monkeypatch.setenv("ENGINE_KEY", KEY)
    for server in fleet:
        server.start()
    for server in fleet:
        await until(server.is_up)
        await until(server.is_idle)
    return fleet


@pytest.fixture
def server(servers):
    return servers[0]


@pytest.fixture
async def engine(server):
    """An adapter, with no cluster round it."""
    engine = open_engine(server.instance())
    assert await engine.describe()
    yield engine
    await engine.close()


@pytest.fixture
async def real(servers, etcd, tmp_path, until):
    """A replicated cluster on both servers."""
    async with AsyncExitStack() as stack:
        config = ClusterConfig(app=app.__file__, data=str(tmp_path))
        config = plan(config, [[server.instance()] for server in servers])
        cluster = await stack.enter_async_context(LocalCluster(config))
        client = await stack.enter_async_context(AsyncClient(cluster.urls))
        unchanged = openai.AsyncOpenAI(
            base_url=f"{cluster.urls[0]}/v1",
            api_key="none",
            max_retries=0,
            default_headers={"X-Session-ID": "real"},
        )
        await stack.enter_async_context(unchanged)

        async def both_up():
            return [each.state for each in (await client.stats()).instances] == ["up", "up"]

        async def busy():
            return [server for server in servers if await server.requests()]

        await until(both_up)
        yield SimpleNamespace(servers=servers, busy=busy, client=client, openai=unchanged)
