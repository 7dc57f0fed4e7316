import asyncio
from contextlib import asynccontextmanager
from hashlib import sha256
from types import SimpleNamespace

import openai
import pytest

import stoker
from stoker.api.server import serve
from stoker.cluster.configuration.layout import plan
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig
from stoker.context import NodeContext
from stoker.control.node import InstanceNode
from stoker.engines import open_engine
from stoker.gateway import agent
from stoker.gateway.routes import mount
from stoker.host.node import Host
from stoker.ledger.memory import MemoryLedger
from stoker.net.tcp import TcpEndpoint
from stoker.policy.registry import load_policy


def tenants_named(*names):
    return {n: TenantConfig(token_sha256=sha256(n.encode()).hexdigest()) for n in names}


TENANTS = tenants_named("ann", "bob")
APP = stoker.App("idle")


@APP.agent
async def idle() -> str:
    return await stoker.receive(str)


class Watched:
    """A host that notes the requests made through it, and fails those that `trouble` raises at."""

    def __init__(self, host, cluster):
        self._host, self._cluster = host, cluster

    def __getattr__(self, name):
        return getattr(self._host, name)

    async def ask(self, request):
        self._cluster.requests.append(request)
        self._cluster.trouble(request)
        return await self._host.ask(request)


@pytest.fixture
def gateway(until):
    """`async with gateway(model_url) as cluster`: two hosts in this process. A tenant's token is
    its name."""

    @asynccontextmanager
    async def running(url, speed=1.0, tenants=TENANTS, **instance):
        usual = {"slots": 64, "engine": "openai", "stream": "trusted", "shared_cache": True}
        model = InstanceConfig(name="m", pool="coder", url=url, **usual | instance)
        base = ClusterConfig(app="", shards=4, tenants=tenants, speed=speed)
        config, ledgers = plan(base, [[model]], globals=0, ledgers=0), [MemoryLedger()]
        *on_hosts, on_model = contexts = [
            NodeContext(
                config, n, n.name, TcpEndpoint(n.address, None), ledgers, load_policy("blind")
            )
            for n in config.nodes
        ]
        engine, clients = open_engine(model), []
        hosts = [Host(ctx, APP, agent.app) for ctx in on_hosts]

        def client(session="", host=0, tenant="ann"):
            clients.append(
                openai.AsyncOpenAI(
                    base_url=f"http://{on_hosts[host].node.http}/v1",
                    api_key=tenant,
                    max_retries=0,
                    default_headers={"X-Session-ID": session} if session else {},
                )
            )
            return clients[-1]

        def api(tenant):
            return stoker.AsyncClient(f"http://{on_hosts[0].node.http}", token=tenant)

        cluster = SimpleNamespace(
            api=api, client=client, requests=[], trouble=lambda _: None, host=hosts[0]
        )
        work = [InstanceNode(on_model, {"m": engine}, None).run()]
        for ctx, host in zip(on_hosts, hosts, strict=True):
            work += [host.run(), serve(ctx, Watched(host, cluster), [mount])]
        tasks = [asyncio.create_task(each) for each in work]

        async def lose_first_host():
            for task in tasks[1:3]:
                task.cancel()
            await asyncio.wait(tasks[1:3])
            await on_hosts[0].endpoint.close()

        cluster.lose_first_host = lose_first_host
        try:
            await until(lambda: all(host.ready for host in hosts))
            yield cluster
        finally:
            for each in clients:
                await each.close()
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            for closing in (engine, *(ctx.endpoint for ctx in contexts)):
                await closing.close()

    return running
