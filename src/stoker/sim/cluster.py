"""The production nodes, each a simulated process, on a simulated network and ledger."""

from __future__ import annotations

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from random import Random
from typing import Any, Self

from msgspec.structs import replace

from stoker.client import AsyncClient
from stoker.config import SANDBOX_POOL, ClusterConfig, InstanceConfig, LedgerConfig, NodeConfig
from stoker.context import NodeContext, Outbox
from stoker.control.executors import ModelServer
from stoker.control.global_controller import GlobalNode
from stoker.control.node import InstanceNode
from stoker.errors import ConfigError, Unavailable
from stoker.host.node import Host
from stoker.policy.interface import Policy
from stoker.policy.registry import load_policy
from stoker.protocol.requests import HostStats, Reply, Request, TimelineReply
from stoker.sandbox.node import inline_sandboxes
from stoker.sim.ledger import LedgerClient, SimLedger
from stoker.sim.loop import Process, SimulationError, abandon, running_loop
from stoker.sim.network import SimEndpoint, SimNetwork, Weather
from stoker.workflow.app import App

EPOCH = 1_800_000_000.0
"""The wall time at which every simulation starts."""
START_MAX_S = 60.0
SETTLE_S = 3.0
"""Time for the nodes to find each other and for the shards to spread."""
CATCH_UP_S = 2.0
"""How long a ledger member with an empty or old disk stays out after its return."""


def layout(
    app: str,
    instances: Sequence[Sequence[InstanceConfig]],
    hosts: int = 2,
    globals_: int = 1,
    cells: int = 1,
    **fields: Any,
) -> ClusterConfig:
    """A cluster whose nodes are `host-N`, `global-N` and, for each list given, `instances-N`. Each
    further cell has the same again, with `.CELL` after each name."""
    nodes = [NodeConfig(name=f"host-{n}", role="host", address="") for n in range(hosts)]
    nodes += [NodeConfig(name=f"global-{n}", role="global", address="") for n in range(globals_)]
    nodes += [
        NodeConfig(name=f"instances-{n}", role="instances", address="", instances=list(group))
        for n, group in enumerate(instances)
    ]
    for node in nodes:
        node.address = f"{node.name}:1"
    nodes += [_copy_for(cell, node) for cell in range(1, cells) for node in nodes]
    ledgers = [LedgerConfig(cell=cell, members=[]) for cell in range(cells)]
    return ClusterConfig(app=app, nodes=nodes, ledgers=ledgers, **fields)


def _copy_for(cell: int, node: NodeConfig) -> NodeConfig:
    name = f"{node.name}.{cell}"
    instances = [replace(each, name=f"{each.name}.{cell}") for each in node.instances]
    return replace(node, name=name, cell=cell, address=f"{name}:1", instances=instances)


@dataclass(slots=True)
class Running:
    process: Process
    ctx: NodeContext
    node: Host | GlobalNode | InstanceNode


class SimCluster:
    """The same seed, calls and faults give the same run. Make it inside `stoker.sim.run`.

    `engines` is called for each model server whenever its node starts. A node that raises, or
    returns, ends the whole simulation.
    """

    def __init__(
        self,
        config: ClusterConfig,
        app: App,
        engines: Callable[[InstanceConfig], ModelServer],
        seed: int = 0,
        policy: Policy | None = None,
        weather: Weather | None = None,
        founders: int | None = None,
    ) -> None:
        """The cells from number `founders` on have no shards, and are left to be started."""
        self.config = config
        self.app = app
        """What a node runs when it next starts."""
        self.weather = weather or Weather()
        self.running: dict[str, Running] = {}
        self._loop = running_loop()
        self.wall = self._loop.clock_from(EPOCH)
        self._rng = Random(seed)
        self.network = SimNetwork(self.weather, self._fork())
        self.ledgers = [SimLedger(self.network, self._fork()) for _ in config.cells]
        """The ledger of each cell."""
        self._founders = founders or len(self.ledgers)
        self._engines = engines
        self._stopped = False
        self._policy = policy or load_policy(config.policy)
        self.outboxes: dict[str, Outbox] = {}
        """What each node has on its disk."""
        self._counters = [ledger.counters for ledger in self.ledgers]

    async def __aenter__(self) -> Self:
        for node in self.config.nodes:
            if node.cell < self._founders:
                self.start(node.name)
        deadline_s = self._loop.time() + START_MAX_S
        await asyncio.sleep(SETTLE_S)
        while not all(host.ready for host in self.hosts.values()):
            if self._loop.time() > deadline_s:
                raise SimulationError(f"the hosts were not ready after {START_MAX_S:.0f} s")
            await asyncio.sleep(0.1)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._stopped = True
        for name in list(self.running):
            self.kill(name)

    def counters(self) -> Counter[str]:
        """The sum over every process that ever ran."""
        return sum(self._counters, Counter())

    @property
    def hosts(self) -> dict[str, Host]:
        return {name: up.node for name, up in self.running.items() if isinstance(up.node, Host)}

    def client(self, name: str = "client", **options: Any) -> AsyncClient:
        """A client at a place on the network called `name`, which faults can name too."""
        return AsyncClient(self.sessions(name), rng=self._fork(), **options)

    def sessions(self, name: str = "client") -> list[RemoteSessions]:
        """Each host, as it is reached from `name`."""
        hosts = (node.name for node in self.config.nodes if node.role == "host")
        return [RemoteSessions(self, name, host) for host in hosts]

    def _fork(self) -> Random:
        return Random(self._rng.getrandbits(64))

    # Processes

    def start(self, name: str) -> None:
        """Start a node of `config`, unless it runs."""
        if name in self.running or self._stopped:
            return
        (config,) = (node for node in self.config.nodes if node.name == name)
        self._launch(config, self.config)

    def join(self, node: NodeConfig) -> None:
        """Start a node that `config` does not list."""
        self._launch(node, replace(self.config, nodes=[*self.config.nodes, node]), joined=True)

    def _launch(self, config: NodeConfig, cluster: ClusterConfig, joined: bool = False) -> None:
        name = config.name
        incarnation = f"{self._rng.getrandbits(48):012x}"
        process = Process(f"{name}/{incarnation}")
        skew_s = self.weather.skew_s and self._rng.uniform(-1, 1) * self.weather.skew_s
        ctx = NodeContext(
            cluster.of_cell(config.cell) if len(self.ledgers) > 1 else cluster,
            config,
            incarnation,
            SimEndpoint(self.network, name, config.address, process),
            LedgerClient(self.ledgers[config.cell], name, process),
            self._policy,
            self._fork(),
            self._loop.clock_from(EPOCH + skew_s),
            joined=joined,
            founders=self._founders * (config.cell < self._founders),
            other_hosts=self.config.hosts_beyond(config.cell),
            open_ledger=lambda other: LedgerClient(self.ledgers[other.cell], name, process),
            unsent_bills=self.outboxes.setdefault(name, Outbox()),
        )
        self._counters.append(ctx.counters)
        node = process.context.copy().run(self._build, ctx)
        self.running[name] = Running(process, ctx, node)
        self._loop.create_task(self._serve(process, node), context=process.context.copy())

    def _build(self, ctx: NodeContext) -> Host | GlobalNode | InstanceNode:
        if ctx.node.role == "host":
            return Host(ctx, self.app)
        if ctx.node.role == "global":
            return GlobalNode(ctx)
        models = [config for config in ctx.node.instances if config.pool != SANDBOX_POOL]
        engines = {config.name: self._engines(config) for config in models}
        has_sandboxes = len(models) < len(ctx.node.instances)
        return InstanceNode(
            ctx, engines, inline_sandboxes(ctx, self.app) if has_sandboxes else None, self._engines
        )

    async def _serve(self, process: Process, node: Host | GlobalNode | InstanceNode) -> None:
        try:
            await node.run()
            raise SimulationError("the node stopped by itself")
        except Exception as error:
            if not process.dead:
                error.add_note(f"in {process.name} at {self._loop.time():.6f} s")
                self._loop.fail(error)

    def kill(self, name: str) -> None:
        if running := self.running.pop(name, None):
            self.network.endpoints.pop(running.ctx.node.address, None)
            self._loop.kill(running.process)

    async def stop(self, name: str) -> None:
        """As SIGTERM does."""
        running = self.running[name]
        if not isinstance(node := running.node, GlobalNode):
            await self._loop.create_task(node.drain(), context=running.process.context.copy())
        self.kill(name)

    def pause(self, name: str) -> None:
        if running := self.running.get(name):
            self._loop.pause(running.process)

    def resume(self, name: str) -> None:
        if running := self.running.get(name):
            self._loop.resume(running.process)

    # Faults

    async def fault(
        self, do: str, target: str, victims: Sequence[str], for_s: float, count: int = 1
    ) -> None:
        """Bring about a scenario's fault, and undo it after `for_s`.

        `victims` are nodes, or for `split` clients too. They are found here for the targets
        `global`, `ledger-leader`, `ledger-follower` and `ledger`, the last two by `count`.
        """
        with self.faulty(do, target, victims, count):
            await asyncio.sleep(for_s + (CATCH_UP_S if do in ("wipe", "rollback") else 0.0))

    @contextmanager
    def faulty(
        self, do: str, target: str, victims: Sequence[str], count: int = 1
    ) -> Iterator[None]:
        """As `fault`, for the length of the block."""
        with ExitStack() as undo:
            if do == "split":
                self._cut(undo, victims, both_ways=True)
                undo.enter_context(self.ledgers[0].without([self.ledgers[0].leader]))
            elif target.startswith("ledger"):
                undo.enter_context(self.ledgers[0].without(self._members(target, count)))
            else:
                self._harm(undo, do, victims or self._acting(target))
            yield

    def _harm(self, undo: ExitStack, do: str, victims: Sequence[str]) -> None:
        if do in ("isolate", "mute"):
            self._cut(undo, victims, both_ways=do == "isolate")
            return
        if do not in ("kill", "pause"):
            raise ConfigError(f"a node cannot be given the fault {do!r}")
        harm, heal = (self.kill, self.start) if do == "kill" else (self.pause, self.resume)
        for name in victims:
            harm(name)
            undo.callback(heal, name)

    def _cut(self, undo: ExitStack, side: Sequence[str], both_ways: bool) -> None:
        undo.enter_context(self.network.cut(side, None))
        if both_ways:
            undo.enter_context(self.network.cut(None, side))

    def _acting(self, target: str) -> list[str]:
        nodes = self.running.items() if target == "global" else ()
        return [name for name, up in nodes if isinstance(up.node, GlobalNode) and up.node.acting]

    def _members(self, target: str, count: int) -> list[int]:
        ledger = self.ledgers[0]
        if target == "ledger-leader":
            return [ledger.leader]
        members = [member for member in ledger.up if target == "ledger" or member != ledger.leader]
        return self._rng.sample(members, min(count, len(members)))


class RemoteSessions:
    """One host's `Sessions` as a client finds them: across the network, and maybe not there."""

    def __init__(self, cluster: SimCluster, client: str, host: str) -> None:
        self._cluster = cluster
        self._client = client
        self._host = host

    @property
    def ready(self) -> bool:
        up = self._cluster.running.get(self._host)
        if up is None or up.process.paused:
            return False
        return self._cluster.network.connects(self._client, self._host) and self._find()[1].ready

    def stats(self) -> HostStats:
        return self._find()[1].stats()

    def observe_turns(self, observer: Callable[[Callable[[], TimelineReply]], None]) -> None:
        self._find()[1].observe_turns(observer)

    async def ask(self, request: Request) -> Reply:
        network = self._cluster.network
        await network.carry(self._client, self._host)
        process, host = self._find()
        task = running_loop().create_task(host.ask(request), context=process.context.copy())
        try:
            await asyncio.wait([task])
        finally:
            abandon(task)
        if process.dead:
            raise Unavailable(f"{self._host} closed the connection")
        await network.carry(self._host, self._client)
        reply: Reply = task.result()
        return reply

    def _find(self) -> tuple[Process, Host]:
        up = self._cluster.running.get(self._host)
        if up is None:
            raise Unavailable(f"{self._host} refused the connection")
        assert isinstance(up.node, Host)
        return up.process, up.node
