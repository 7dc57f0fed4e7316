"""`stoker up` and `stoker dev`: a whole cluster for one app, on this machine.

The folder's `cluster.toml` is read before it is written again. It keeps its settings unless the
command line names others, and each difference is announced. See journal/data-folders.md.
"""

import asyncio
import contextlib
import os
import shutil
import socket
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import count, islice
from pathlib import Path

from msgspec.structs import replace

from stoker.cluster.admin import restore_backup
from stoker.cluster.configuration.configfile import (
    absolute_app,
    editing,
    parse_config,
    write_config,
)
from stoker.cluster.configuration.layout import plan
from stoker.cluster.configuration.starter import SANDBOX_SLOTS, deal, model_name
from stoker.cluster.configuration.tomlfile import naming, read_toml
from stoker.cluster.configuration.validation import validate
from stoker.cluster.data.backup import summarise
from stoker.cluster.data.joining import start_afresh
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.served_with import ServedWith, read_evidence
from stoker.cluster.data.shape import until_answered
from stoker.cluster.machine import carry_over, folder
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.tenants import TenantWatch
from stoker.cluster.nodes import runtime
from stoker.cluster.nodes.dryrun import check_policy
from stoker.cluster.nodes.node import run_nodes
from stoker.cluster.nodes.release import noting_release
from stoker.config import (
    STANDIN_ENGINE,
    ClusterConfig,
    InstanceConfig,
    NodeConfig,
    shards_for,
)
from stoker.engines import open_engine
from stoker.errors import ConfigError
from stoker.ledger.binary import find_etcd
from stoker.net.ports import LOOPBACK
from stoker.standins.server import FleetSpec, Served, serving
from stoker.workflow.loading import search_beside

Say = Callable[[str], None]

_STANDINS_A_POOL = 2
_HOSTS = _SANDBOXES = _GLOBALS = 2
_WATCH_S = 0.5


@dataclass(frozen=True, kw_only=True)
class StartOptions:
    """What the command line asked for. With None or no models, the folder's file decides."""

    app: str
    data: Path
    port: int
    policy: str | None
    models: list[InstanceConfig]
    sandboxes: int | None
    restore: Path | None
    hosts: int | None = None
    cells: int | None = None

    @property
    def file(self) -> Path:
        return self.data / "cluster.toml"


def run(
    command: Callable[[StartOptions, list[str], Say], Coroutine[None, None, None]],
    options: StartOptions,
    say: Say,
) -> None:
    """Run `up` or `dev` with the folder locked."""
    search_beside(options.app)  # A policy may lie there.
    with (
        folder.locked(options.data),
        noting_release(options.app, options.data, options.file) as pools,
    ):
        runtime.run(command(options, pools, say))


async def up(options: StartOptions, pools: list[str], say: Say) -> None:
    """Run each node as its own process, until cancelled."""
    find_etcd()
    async with _configured(options, pools, say, embedded=False) as config:
        # A node that restarts must not apply edits that are meant for the next start.
        cluster = LocalCluster(config, file="cluster.running.toml")
        say(f"Starting {len(cluster.members)} ledger replicas and {len(cluster.nodes)} nodes.")
        if len(cluster.urls) > config.shards:
            say(f"This data has {config.shards} shards, so only that many hosts will work.")
        say(f"Logs are in {cluster.data / 'logs'}.")
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await _open_data(options, config, say)
            cluster.start()
            await cluster.wait_ready()
            say(f"Ready at {cluster.urls[0]}. Press Ctrl-C to stop.")
            await _supervise(cluster, TenantWatch(options.file, config, say), say)
        finally:
            await cluster.stop()


async def _supervise(cluster: LocalCluster, tenants: TenantWatch, say: Say) -> None:
    while True:
        await asyncio.sleep(_WATCH_S)
        if tenants.changed():
            await cluster.stop(*cluster.nodes)  # Together, so that none is left open.
            if tenants.serving:
                cluster.config = tenants.config
                cluster.start(*cluster.nodes)
        for name, child in list(cluster.children.items()):
            if child.exit_code is not None:
                say(f"{name} exited with code {child.exit_code}; restarting it. See {child.log}.")
                cluster.start(name)


async def dev(options: StartOptions, pools: list[str], say: Say) -> None:
    """Run every part in this process until cancelled."""
    async with _configured(options, pools, say, embedded=True) as config:
        say(f"The ledger has one replica, in {options.data}. `stoker up` runs three.")
        await _open_data(options, config, say)
        url = f"{'https' if config.tls else 'http'}://{config.nodes[0].http}"
        announce = partial(say, f"Ready at {url}. Press Ctrl-C to stop.")
        tenants = TenantWatch(options.file, config, say)
        while True:
            async with asyncio.TaskGroup() as tasks:
                nodes = tasks.create_task(
                    run_nodes(tenants.config, config.nodes, announce)
                    if tenants.serving
                    else asyncio.sleep(0)
                )
                while not tenants.changed():  # noqa: ASYNC110
                    await asyncio.sleep(_WATCH_S)
                nodes.cancel()


async def _open_data(options: StartOptions, config: ClusterConfig, say: Say) -> None:
    if options.restore:
        say(await restore_backup(config, options.restore))
    async with open_ledgers(config) as ledgers:
        served = ServedWith.read(await until_answered(partial(read_evidence, ledgers[0])))
        _refuse_standins(served, config)
        for pool in dict.fromkeys(each.pool for each in carry_over.real_models_of(config)):
            if served.real_pools.get(pool) is False:
                say(
                    f"Warning: until now STAND-INS served {pool}. Sessions that began on them keep "
                    "their made-up replies, and the real model will read those. To start clean, "
                    "pass a new --data."
                )
        await start_afresh(config, *ledgers)


def _refuse_standins(served: ServedWith, config: ClusterConfig) -> None:
    for each in config.instances:
        if each.engine == STANDIN_ENGINE and served.may_be_real(each.pool):
            used = "used" if each.pool in served.real_pools else "may have used"
            raise ConfigError(
                f"these sessions {used} a real model for {each.pool}, and stand-ins would give "
                f"them made-up replies. Add --model {each.pool}=URL, or for new sessions on "
                "stand-ins, pass a new --data"
            )


@contextlib.asynccontextmanager
async def _configured(
    options: StartOptions, pools: list[str], say: Say, embedded: bool
) -> AsyncIterator[ClusterConfig]:
    """Stand-ins serve for the length of the block."""
    async with contextlib.AsyncExitStack() as stack:
        backup = summarise(options.restore) if options.restore else None
        with editing(options.file):
            document = _document(options.file)
            has_file = document is not None
            earlier = parse_config(options.file) if has_file else ClusterConfig(app="")
        hosts_before = sum(node.role == "host" for node in earlier.nodes) if earlier.ledgers else 0
        stated = earlier.shards if document and "shards" in document else None
        ledgers, cells = [], options.cells or (backup.header.ledgers if backup else None)
        if earlier.ledgers or not embedded:
            ledgers = folder.ledgers(options.data, earlier.ledgers, None if embedded else cells)
        cells = 1 if embedded else len(ledgers)
        hosts = 1 if embedded else options.hosts or hosts_before or _HOSTS * cells
        base = replace(
            earlier,
            app=absolute_app(options.app, Path.cwd()),
            data=str(options.data.resolve()),
            policy=options.policy or earlier.policy,
            shards=folder.shards(
                options.data, shards_for(hosts), stated, backup.header.shards if backup else None
            ),
            ledgers=[] if embedded else ledgers,
        )
        lent = backup.served.lend_settings(base) if backup else {}
        if lent and not folder.has_ledger(options.data):
            base = replace(base, **lent)
            say(f"The backup's {' and '.join(lent)} are kept. They are now in {options.file}.")
        if not embedded:
            stack.enter_context(folder.own_ledger(base))
        models = await stack.enter_async_context(_models(options, pools, earlier, cells, say))
        config = _lay_out(options, base, models, hosts)
        with naming(options.file) if has_file else contextlib.nullcontext():
            validate(config, embedded)
            check_policy(config)
        if backup:
            _refuse_standins(backup.served, config)
        with editing(options.file):
            if _document(options.file) != document:
                raise ConfigError(f"{options.file} was changed during this start: start again")
            if has_file:
                _announce_differences(options.file, earlier, config, say)
            write_config(config, options.file)
        yield config


def _document(path: Path) -> dict[str, object] | None:
    with naming(path):
        return read_toml(path) if path.exists() else None


def _announce_differences(
    path: Path, earlier: ClusterConfig, config: ClusterConfig, say: Say
) -> None:
    kept = shutil.copyfile(path, path.with_suffix(".previous.toml"))
    if found := list(carry_over.differences(earlier, config)):
        say("\n  ".join([f"This start changes {path}. The earlier file is {kept}.", *found]))


def _lay_out(
    options: StartOptions, base: ClusterConfig, models: list[InstanceConfig], hosts: int
) -> ClusterConfig:
    sandboxes = carry_over.sandboxes_of(base)
    taken = {each.name for each in sandboxes}
    names = (name for n in count() if (name := f"sandbox-{n}") not in taken)
    cells = len(base.cells)
    wanted = options.sandboxes or len(sandboxes) or _SANDBOXES * cells
    sandboxes += [InstanceConfig(name=name, slots=SANDBOX_SLOTS) for name in islice(names, wanted)]
    del sandboxes[wanted:]
    if base.ledgers:
        groups = [*(deal(models, cells) if models else []), *([each] for each in sandboxes)]
        config = plan(base, groups, hosts=hosts, globals=_GLOBALS * cells, ledgers=0)
    else:
        config = plan(base, [[*models, *sandboxes]], hosts=1, globals=1, ledgers=0)
        for node in config.nodes[1:]:
            node.http = ""
    config.nodes = carry_over.carry_nodes(base.nodes, config.nodes)
    if options.port:
        _serve_clients_on(options.port, config.nodes[0])
    return config


def _serve_clients_on(port: int, host: NodeConfig) -> None:
    try:
        socket.create_server((LOOPBACK, port)).close()
    except OSError as error:
        cause = os.strerror(error.errno or 0)
        raise ConfigError(f"port {port}: {cause}. Choose another with --port") from None
    host.http = f"{host.http.rpartition(':')[0]}:{port}"


@contextlib.asynccontextmanager
async def _models(
    options: StartOptions, pools: list[str], earlier: ClusterConfig, cells: int, say: Say
) -> AsyncIterator[list[InstanceConfig]]:
    """The model servers. Stand-ins serve for the length of the block."""
    in_file = carry_over.real_models_of(earlier)
    models = options.models or [each for each in in_file if each.pool in pools]
    unused = [] if options.models else [each for each in in_file if each.pool not in pools]
    for_gateway = [each for each in unused if await _can_open(each, say)]
    if models or not pools:
        await _check_models(models, pools)
        models = models + for_gateway
        if models and not options.models:
            urls = ", ".join(f"{each.pool}={each.url}" for each in models)
            say(f"No --model was given, so the servers in {options.file} are used: {urls}")
        yield models
        return
    say(
        f"No --model was given, so {', '.join(pools)} will be served by STAND-INS, "
        f"whose replies are made up. For real ones, add --model {pools[0]}=URL."
    )
    before = {(each.name, each.pool): each for each in earlier.instances}
    standins = [
        before.get((name := model_name(pool, n), pool))
        or InstanceConfig(name=name, pool=pool, engine=STANDIN_ENGINE, slots=64)
        for pool in pools
        for n in range(_STANDINS_A_POOL * cells)
    ]
    fleet = FleetSpec([Served(each.name, carry_over.port_if_free(each.url)) for each in standins])
    async with serving(fleet) as served:
        yield [replace(each, url=served[each.name]) for each in standins] + for_gateway


async def _can_open(unused: InstanceConfig, say: Say) -> bool:
    try:
        await open_engine(unused).close()
    except ConfigError as error:
        say(f"The app does not use {unused.pool}={unused.url}, which is left out: {error}.")
        return False
    return True


async def _check_models(models: Sequence[InstanceConfig], pools: list[str]) -> None:
    for model in models:
        if model.pool not in pools:
            known = ", ".join(pools) or "none"
            raise ConfigError(f"--model names {model.pool!r}, but the app's pools are: {known}")
        await open_engine(model).close()
    for pool in pools:
        if not any(model.pool == pool for model in models):
            raise ConfigError(f"the app's pool {pool!r} has no server: add --model {pool}=URL")
