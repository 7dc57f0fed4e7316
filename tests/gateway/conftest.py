import asyncio
from contextlib import asynccontextmanager
from functools import partial
from hashlib import sha256
from types import SimpleNamespace
from uuid import uuid4

import anthropic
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


async def add_key(request):
    request.headers.setdefault("Idempotency-Key", uuid4().hex)


@pytest.fixture(params=[False, True], ids=["direct", "keyed"])
def keyed(request):
    return request.param


@pytest.fixture
def gateway(until):
    """`async with gateway(model_url) as cluster`: two hosts in this process. A tenant's token is
    its name. With `keyed`, clients give each request an idempotency key, so that it is stored."""

    @asynccontextmanager
    async def running(
        *urls, speed=1.0, tenants=TENANTS, keyed=False, policy="blind", earlier_ids=(), **instance
    ):
        usual = {"slots": 64, "engine": "openai", "stream": "trusted", "shared_cache": True}
        models = [
            InstanceConfig(name=f"m{n}", pool="coder", url=url, **usual | instance)
            for n, url in enumerate(urls)
        ]
        base = ClusterConfig(app="", shards=4, tenants=tenants, speed=speed)
        config, ledger = plan(base, [models], globals=0, ledgers=0), MemoryLedger()
        *on_hosts, on_model = contexts = [
            NodeContext(
                config,
                n,
                n.name,
                TcpEndpoint(n.address, None),
                ledger,
                load_policy(policy),
                earlier_ids=dict(earlier_ids),
            )
            for n in config.nodes
        ]
        engines, clients = {model.name: open_engine(model) for model in models}, []
        hosts = [Host(ctx, APP, agent.app) for ctx in on_hosts]

        def client(session="", host=0, tenant="ann"):
            clients.append(
                openai.AsyncOpenAI(
                    base_url=f"http://{on_hosts[host].node.http}/v1",
                    api_key=tenant,
                    max_retries=0,
                    default_headers={"X-Session-ID": session} if session else {},
                    http_client=openai.DefaultAsyncHttpxClient(
                        event_hooks={"request": [add_key] * keyed}
                    ),
                )
            )
            return clients[-1]

        def claude(tenant="ann"):
            url = f"http://{on_hosts[0].node.http}"
            clients.append(anthropic.AsyncAnthropic(base_url=url, api_key=tenant, max_retries=0))
            return clients[-1]

        def api(tenant):
            return stoker.AsyncClient(f"http://{on_hosts[0].node.http}", token=tenant)

        cluster = SimpleNamespace(
            api=api, client=client, requests=[], trouble=lambda _: None, host=hosts[0]
        )
        cluster.claude, cluster.hosts = claude, hosts
        work = [InstanceNode(on_model, engines, None).run()]
        for ctx, host in zip(on_hosts, hosts, strict=True):
            mounts = [partial(mount, direct=host.direct)]
            work += [host.run(), serve(ctx, Watched(host, cluster), mounts)]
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
            for closing in (*engines.values(), *(ctx.endpoint for ctx in contexts)):
                await closing.close()

    return running
