"""Real nodes in this process behind real HTTP servers, and ways to make those misbehave."""

import asyncio
import concurrent.futures
import dataclasses
import threading
from contextlib import asynccontextmanager, contextmanager, suppress
from hashlib import sha256

from msgspec.structs import replace

from stoker.api.server import serve
from stoker.cluster.configuration.layout import free_port, plan
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig, split_address
from stoker.context import NodeContext
from stoker.control.global_controller import GlobalNode
from stoker.control.node import InstanceNode
from stoker.engines import open_engine
from stoker.host.node import Host
from stoker.ledger.memory import MemoryLedger
from stoker.net.tcp import TcpEndpoint
from stoker.policy.registry import load_policy
from stoker.sandbox.node import inline_sandboxes
from stoker.standins.server import FleetSpec, Served, serving
from tests.api.app import app

TOKENS = {"ops": "token-of-the-operator", "ann": "token-of-ann", "bob": "token-of-bob"}
TENANTS = {
    name: TenantConfig(token_sha256=sha256(token.encode()).hexdigest(), operator=name == "ops")
    for name, token in TOKENS.items()
}


async def wait_for(check):
    async with asyncio.timeout(60):
        while not check():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


class Rig:
    def __init__(self, ctx, host):
        self.ctx, self.host, self.tasks = ctx, host, []

    def spawn(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def front(self, sessions=None, **cluster):
        """Another HTTP server over the host, or over `sessions`. Returns its URL."""
        port = free_port()
        ctx = dataclasses.replace(
            self.ctx,
            cluster=replace(self.ctx.cluster, **cluster),
            node=replace(self.ctx.node, http=f"127.0.0.1:{port}"),
        )
        self.ctx.tenants.verify = ctx.tenants.verify  # A real host shares its front's tokens.
        ctx.tenants.signing_key = self.ctx.tenants.signing_key
        task = self.spawn(serve(ctx, sessions or self.host))
        while True:
            await asyncio.sleep(0.005)
            if task.done():
                task.result()
            with suppress(OSError):
                (await asyncio.open_connection("127.0.0.1", port))[1].close()
                return f"{'https' if ctx.cluster.tls else 'http'}://127.0.0.1:{port}"


@asynccontextmanager
async def running():
    async with serving(FleetSpec([Served("writer-0")])) as urls:
        model = InstanceConfig(
            name="writer-0",
            pool="writer",
            url=urls["writer-0"],
            stream="trusted",
            shared_cache=True,
        )
        instances = [model, InstanceConfig(name="box-0"), InstanceConfig(name="box-1")]
        config = plan(ClusterConfig(app="", shards=4), [instances], hosts=1, globals=1, ledgers=0)
        ledger, engine = MemoryLedger(), open_engine(model)
        contexts = on_host, on_global, on_instances = [
            NodeContext(
                config, n, n.name, TcpEndpoint(n.address, None), ledger, load_policy("blind")
            )
            for n in config.nodes
        ]
        rig = Rig(on_host, Host(on_host, app))
        sandboxes = inline_sandboxes(on_instances, app)
        nodes = (
            rig.host,
            GlobalNode(on_global),
            InstanceNode(on_instances, {model.name: engine}, sandboxes),
        )
        for node in nodes:
            rig.spawn(node.run())
        try:
            await wait_for(lambda: rig.host.ready)
            rig.url = await rig.front()
            yield rig
        finally:
            for task in rig.tasks:
                task.cancel()
            await asyncio.gather(*rig.tasks, return_exceptions=True)
            for closing in (engine, *(ctx.endpoint for ctx in contexts)):
                await closing.close()


class Meddling:
    """A host whose requests go through `meddle(request, ask)`."""

    def __init__(self, host, meddle):
        self.ready, self.stats, self.seen = True, host.stats, []
        self.observe_turns = host.observe_turns
        self._host, self._meddle = host, meddle

    async def ask(self, request):
        self.seen.append(request)
        return await self._meddle(request, self._host.ask)


class Proxy:
    """Passes TCP through until `flowing` is cleared. Then it is silent, as a paused host is."""

    def __init__(self):
        self.flowing = asyncio.Event()
        self.flowing.set()
        self.writers = []

    async def start(self, rig, url, port=0):
        async def accept(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(*split_address(url[7:]))
            self.writers += [writer, far_writer]
            rig.spawn(self._pump(reader, far_writer))
            rig.spawn(self._pump(far_reader, writer))

        server = await asyncio.start_server(accept, "127.0.0.1", port)
        rig.spawn(server.serve_forever())
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _pump(self, reader, writer):
        try:
            while data := await reader.read(1 << 16):
                await self.flowing.wait()
                writer.write(data)
        except OSError:
            pass
        finally:
            writer.close()

    def reset_connections(self):
        while self.writers:
            self.writers.pop().transport.abort()


@contextmanager
def running_aside():
    """The same on another thread, for blocking callers. `rig.call` runs a coroutine there."""
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        loop, started = runner.get_loop(), concurrent.futures.Future()
        stop = asyncio.Event()

        async def main():
            async with running() as rig:
                started.set_result(rig)
                await stop.wait()

        thread = threading.Thread(target=runner.run, args=(main(),))
        thread.start()
        try:
            rig = started.result(60)
            rig.call = lambda work: asyncio.run_coroutine_threadsafe(work, loop).result(60)
            yield rig
        finally:
            loop.call_soon_threadsafe(stop.set)
            thread.join()
