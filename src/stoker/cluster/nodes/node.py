"""Assembles one node from its parts."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from math import inf
from pathlib import Path

from stoker.api.server import serve
from stoker.cluster.data.catching_up import keep_settling
from stoker.cluster.data.departures import Departures
from stoker.cluster.data.joining import join
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.notes import FileOutbox
from stoker.cluster.data.resharding import earlier_ids
from stoker.cluster.data.rights import recall_rights
from stoker.cluster.data.shape import until_answered
from stoker.cluster.nodes.mounts import Mounts
from stoker.cluster.nodes.private import fail_if_replaced, private_folders
from stoker.cluster.nodes.replacing import Running, find_running, serve_until_replaced
from stoker.cluster.nodes.runtime import SIGNALLED_TWICE
from stoker.cluster.nodes.vetting import NodeVetting
from stoker.config import SANDBOX_POOL, ClusterConfig, LedgerConfig, NodeConfig
from stoker.context import NodeContext
from stoker.control.executors import NodeSandboxes
from stoker.control.global_controller import GlobalNode
from stoker.control.node import InstanceNode
from stoker.engines import open_engine
from stoker.errors import ConfigError
from stoker.gateway import agent as gateway_agent
from stoker.gateway.ids import SPARES_KEY
from stoker.gateway.routes import mount
from stoker.host.execution.forker import TENANTS_APART, AgentForker, WorkerSpec
from stoker.host.execution.outline import AppOutline
from stoker.host.node import Host
from stoker.ledger import large_values
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import read_key
from stoker.ledger.retry import with_retries
from stoker.ledger.sealing import seal_old_values
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import Membership
from stoker.net.tcp import TcpEndpoint
from stoker.observe.garbage import collect_garbage
from stoker.policy.registry import load_policy
from stoker.sandbox.node import open_sandboxes
from stoker.system.hugepages import keep_on_huge_pages
from stoker.system.stopping import STOP_S, wait_while
from stoker.workflow.loading import search_beside

log = logging.getLogger(__name__)


async def run_nodes(
    config: ClusterConfig,
    nodes: list[NodeConfig],
    on_ready: Callable[[], None] = lambda: None,
    file: Path | None = None,
    joins: bool = False,
    replaces: bool = False,
) -> None:
    """Run until cancelled, then drain. If any part fails they all stop, and the process should end.

    `on_ready` is called once every node has its own copy of the app, whose files may then change.
    With `joins`, the other nodes' files do not list these.
    With `replaces`, its one node takes the place of the process that runs that now. It also
    returns once it has been replaced itself.
    """
    hidden = private_folders(config, file) if any(map(_has_workers, nodes)) else ()
    async with (
        open_ledgers(config) as ledgers,
        contextlib.AsyncExitStack() as stack,
        asyncio.TaskGroup() as tasks,
    ):
        cell = nodes[0].cell
        if isinstance(ledger := ledgers[config.cells.index(cell)], EtcdLedger):
            tasks.create_task(ledger.fail_if_rewound())
        if mounts := Mounts(hidden) if hidden else None:
            tasks.create_task(mounts.run())
            tasks.create_task(fail_if_replaced(hidden))
        search_beside(config.app)  # A policy may lie there, and no node loads the app itself.
        apps = {
            it.name: await _load_app(config, it, hidden, stack) for it in nodes if it.role == "host"
        }
        warnings: dict[str, str] = {}
        if running := await find_running(config, nodes[0]) if replaces else None:
            stack.callback(running.line.close)
        cluster, founders = await join(
            config, nodes, ledgers, warnings, joins, has_twin=bool(running)
        )
        identity = await until_answered(partial(read_key, ledger, IDENTITY_KEY)) or b""
        for other in (each for each in ledgers if each is not ledger):
            await other.close()
        names = [node.name for node in nodes if node.role == "host"]
        rights = {name: await recall_rights(config, name, ledger) for name in names}
        spares = await until_answered(partial(large_values.read, ledger, SPARES_KEY))
        membership = Membership(ledger, "")
        await with_retries(membership.refresh)  # No node may accept a token that has been revoked.
        with_app: list[Host | NodeSandboxes] = []
        draining: list[Host | InstanceNode] = []
        replaced = asyncio.Event()
        for node in nodes:
            endpoint = TcpEndpoint(node.address, config.tls, cluster, cell)
            if node is nodes[0]:  # It speaks for the ledger, which the process's nodes share.
                endpoint.warnings = warnings
            stack.push_async_callback(endpoint.close)
            incarnation = f"{node.name}.{secrets.token_hex(6)}"
            if running and running.welcome.cluster != endpoint.cluster:
                raise ConfigError(f"the running {node.name} belongs to another cluster or cell")
            policy = load_policy(config.policy)
            departures = Departures(config, node.name, cluster)
            tasks.create_task(departures.keep_saving())
            ctx = NodeContext(
                config.of_cell(cell),
                node,
                running.welcome.incarnation if running else incarnation,
                endpoint,
                ledger,
                policy,
                cpu_s=time.thread_time,
                counters=endpoint.counters,
                warnings=endpoint.warnings,
                hidden=hidden,
                pending_mounts=mounts.pending if mounts else None,
                founders=founders,
                joined=joins,
                process=incarnation.removeprefix(node.name) if running else "",
                vetting=NodeVetting(config, ledger),
                other_hosts=config.hosts_beyond(cell),
                open_ledger=partial(_open_other_cell, config, identity),
                earlier_ids=earlier_ids(spares if node.role == "host" else []),
                note_departures=departures.update,
                unsent_bills=FileOutbox(Path(config.data, node.name, "bills"), f"{cluster}/{cell}"),
            )
            if note := rights.get(node.name):
                note.follow(ctx.tenants)
                tasks.create_task(note.keep_saving())
            ctx.tenants.follow(membership.settings)
            part: Host | NodeSandboxes | None
            if len(nodes) == 1 and node.role == "instances":
                part = _start_replaceable(ctx, running, replaced, tasks, stack, draining)
            else:
                part = _start(ctx, apps.get(node.name), tasks, stack, draining)
            if part:
                with_app.append(part)
            log.debug("started", extra={"incarnation": ctx.incarnation, "address": node.address})
        hosts = [part for part in with_app if isinstance(part, Host)]
        chore = tasks.create_task(collect_garbage(lambda: sum(host.work for host in hosts)))
        tasks.create_task(keep_on_huge_pages())
        while not all(part.ready for part in with_app):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        on_ready()
        if hosts:
            tasks.create_task(seal_old_values(ledger))
            tasks.create_task(keep_settling(ledger, partial(_other_cells, config, identity, cell)))
        try:
            await replaced.wait()
        except asyncio.CancelledError:
            if not (chore.cancelling() or chore.done()):  # Or else a part has failed.
                await _drain(draining)
            raise
        raise asyncio.CancelledError  # It ends as at a signal.


async def _drain(nodes: list[Host | InstanceNode]) -> None:
    log.info("stopping, after a drain of at most %g s. A second signal stops at once", STOP_S)
    twice = SIGNALLED_TWICE.get(asyncio.Event())
    async with asyncio.TaskGroup() as tasks:
        drains = [tasks.create_task(node.drain()) for node in nodes]
        await wait_while(lambda: not (twice.is_set() or all(it.done() for it in drains)), inf)
        for drain in drains:
            drain.cancel()


@contextlib.asynccontextmanager
async def _other_cells(
    config: ClusterConfig, identity: bytes, own: int
) -> AsyncIterator[dict[int, EtcdLedger]]:
    others = (each for each in config.ledgers if each.cell != own)
    ledgers = {each.cell: _open_other_cell(config, identity, each) for each in others}
    try:
        yield ledgers
    finally:
        for ledger in ledgers.values():
            await ledger.close()


def _open_other_cell(config: ClusterConfig, identity: bytes, other: LedgerConfig) -> EtcdLedger:
    ledger = EtcdLedger(other, config.tls)
    ledger.insist_on(identity, lambda _address, _objection: None)
    return ledger


def _has_workers(node: NodeConfig) -> bool:
    return node.role == "host" or any(each.pool == SANDBOX_POOL for each in node.instances)


async def _load_app(
    config: ClusterConfig,
    node: NodeConfig,
    hidden: tuple[str, ...],
    stack: contextlib.AsyncExitStack,
) -> tuple[AppOutline, AgentForker]:
    apps = config.app, gateway_agent.__name__
    forker = AgentForker(WorkerSpec(apps, node.name, hidden, node.workers or TENANTS_APART))
    stack.callback(forker.close)
    return await forker.outline(), forker


def _start(
    ctx: NodeContext,
    app: tuple[AppOutline, AgentForker] | None,
    tasks: asyncio.TaskGroup,
    stack: contextlib.AsyncExitStack,
    draining: list[Host | InstanceNode],
) -> Host | NodeSandboxes | None:
    """Returns the part of the node that runs the app, if it has one. A node that can be drained
    is added to `draining`. Only a host has an `app`."""
    host = sandboxes = None
    if app is not None:
        outline, forker = app
        host = Host(ctx, outline, gateway_agent.app, forker)
        stack.push_async_callback(host.close)
        tasks.create_task(host.run())
        draining.append(host)
    elif ctx.node.role == "global":
        tasks.create_task(GlobalNode(ctx).run())
    else:
        instances, sandboxes = _open_instances(ctx, stack)
        draining.append(instances)
        tasks.create_task(instances.run())
    tasks.create_task(_serve_http(ctx, host, sandboxes))
    return host or sandboxes


def _start_replaceable(
    ctx: NodeContext,
    running: Running | None,
    replaced: asyncio.Event,
    tasks: asyncio.TaskGroup,
    stack: contextlib.AsyncExitStack,
    draining: list[Host | InstanceNode],
) -> NodeSandboxes | None:
    """As `_start`, for a node of instances that has its process to itself."""
    instances, sandboxes = _open_instances(ctx, stack)
    draining.append(instances)
    tasks.create_task(
        instances.run(running.line, running.welcome.serving) if running else instances.run()
    )

    async def until_replaced() -> None:
        await serve_until_replaced(ctx, instances, partial(_serve_http, ctx, None, sandboxes))
        replaced.set()

    tasks.create_task(until_replaced())
    return sandboxes


def _open_instances(
    ctx: NodeContext, stack: contextlib.AsyncExitStack
) -> tuple[InstanceNode, NodeSandboxes | None]:
    models = [each for each in ctx.node.instances if each.pool != SANDBOX_POOL]
    engines = {each.name: open_engine(each) for each in models}
    for engine in engines.values():
        stack.push_async_callback(engine.close)
    sandboxes = open_sandboxes(ctx) if len(models) < len(ctx.node.instances) else None
    return InstanceNode(ctx, engines, sandboxes, open_engine), sandboxes


async def _serve_http(ctx: NodeContext, host: Host | None, sandboxes: NodeSandboxes | None) -> None:
    if ctx.node.http:
        mounts = [partial(mount, direct=host.direct)] if host else []
        shards = host.shards if host else ()
        await serve(ctx, host, mounts, shards, lambda: sandboxes is None or sandboxes.ready)
