"""`stoker up` and `stoker dev`: a whole cluster for one app, on this machine.

The folder's `cluster.toml` is read before it is written again. It keeps its settings unless the
command line names others, and each difference is announced. See journal/data-folders.md.
"""

import asyncio
import contextlib
import os
import shutil
import socket
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import count, islice
from pathlib import Path

from msgspec.structs import replace

from stoker.cluster.admin import pools_of, restore_backup
from stoker.cluster.configuration.configfile import (
    absolute_app,
    editing,
    parse_config,
    write_config,
)
from stoker.cluster.configuration.layout import LOOPBACK, plan
from stoker.cluster.configuration.starter import SANDBOX_SLOTS, deal, model_name
from stoker.cluster.configuration.tomlfile import naming, read_toml
from stoker.cluster.configuration.validation import validate
from stoker.cluster.data.backup import summarise
from stoker.cluster.data.joining import start_afresh
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.shape import until_answered
from stoker.cluster.data.usage import ServedWith, read_evidence
from stoker.cluster.machine import carrying, folder
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.tenants import TenantWatch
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
from stoker.standins.server import FleetSpec, Served, serving

Say = Callable[[str], None]

_STANDINS_A_POOL = 2
_HOSTS = _SANDBOXES = _GLOBALS = 2
_WATCH_S = 0.5


@dataclass(frozen=True, kw_only=True)
class Wishes:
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


async def up(wishes: Wishes, say: Say) -> None:
    """Run each node as its own process, until cancelled."""
    find_etcd()
    async with _configured(wishes, say, embedded=False) as config:
        # A node that restarts must not apply edits that are meant for the next start.
        cluster = LocalCluster(config, file="cluster.running.toml")
        say(f"Starting {len(cluster.members)} ledger replicas and {len(cluster.nodes)} nodes.")
        if len(cluster.urls) > config.shards:
            say(f"This data has {config.shards} shards, so only that many hosts will work.")
        say(f"Logs are in {cluster.data / 'logs'}.")
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await _open_data(wishes, config, say)
            cluster.start()
            await cluster.wait_ready()
            say(f"Ready at {cluster.urls[0]}. Press Ctrl-C to stop.")
            await _supervise(cluster, TenantWatch(wishes.file, config, say), say)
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


async def dev(wishes: Wishes, say: Say) -> None:
    """Run every part in this process until cancelled."""
    async with _configured(wishes, say, embedded=True) as config:
        say(f"The ledger has one replica, in {wishes.data}. `stoker up` runs three.")
        await _open_data(wishes, config, say)
        url = f"{'https' if config.tls else 'http'}://{config.nodes[0].http}"
        announce = partial(say, f"Ready at {url}. Press Ctrl-C to stop.")
        tenants = TenantWatch(wishes.file, config, say)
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


async def _open_data(wishes: Wishes, config: ClusterConfig, say: Say) -> None:
    if wishes.restore:
        say(await restore_backup(config, wishes.restore))
    async with open_ledgers(config) as ledgers:
        usage = ServedWith.read(await until_answered(partial(read_evidence, ledgers[0])))
        _refuse_standins(usage, config)
        for pool in dict.fromkeys(each.pool for each in carrying.real_models_of(config)):
            if usage.real_pools.get(pool) is False:
                say(
                    f"Warning: until now STAND-INS served {pool}. Sessions that began on them keep "
                    "their made-up replies, and the real model will read those. To start clean, "
                    "pass a new --data."
                )
        await start_afresh(config, *ledgers)


def _refuse_standins(usage: ServedWith, config: ClusterConfig) -> None:
    for each in config.instances:
        if each.engine == STANDIN_ENGINE and usage.may_be_real(each.pool):
            used = "used" if each.pool in usage.real_pools else "may have used"
            raise ConfigError(
                f"these sessions {used} a real model for {each.pool}, and stand-ins would give "
                f"them made-up replies. Add --model {each.pool}=URL, or for new sessions on "
                "stand-ins, pass a new --data"
            )


@contextlib.asynccontextmanager
async def _configured(wishes: Wishes, say: Say, embedded: bool) -> AsyncIterator[ClusterConfig]:
    """The folder is locked, and stand-ins serve, for the length of the block."""
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(folder.locked(wishes.data))
        stack.enter_context(noting_release(wishes.app, wishes.data))
        pools = pools_of(wishes.app)  # What is slow comes before the file is read.
        backup = summarise(wishes.restore) if wishes.restore else None
        with editing(wishes.file):
            document = _document(wishes.file)
            has_file = document is not None
            earlier = parse_config(wishes.file) if has_file else ClusterConfig(app="")
        hosts_before = sum(node.role == "host" for node in earlier.nodes) if earlier.ledgers else 0
        stated = earlier.shards if document and "shards" in document else None
        ledgers, cells = [], wishes.cells or (backup.header.ledgers if backup else None)
        if earlier.ledgers or not embedded:
            ledgers = folder.ledgers(wishes.data, earlier.ledgers, None if embedded else cells)
        cells = 1 if embedded else len(ledgers)
        hosts = 1 if embedded else wishes.hosts or hosts_before or _HOSTS * cells
        base = replace(
            earlier,
            app=absolute_app(wishes.app, Path.cwd()),
            data=str(wishes.data.resolve()),
            policy=wishes.policy or earlier.policy,
            shards=folder.shards(
                wishes.data, shards_for(hosts), stated, backup.header.shards if backup else None
            ),
            ledgers=[] if embedded else ledgers,
        )
        lent = backup.usage.lend_settings(base) if backup else {}
        if lent and not folder.has_ledger(wishes.data):
            base = replace(base, **lent)
            say(f"The backup's {' and '.join(lent)} are kept. They are now in {wishes.file}.")
        if not embedded:
            stack.enter_context(folder.own_ledger(base))
        models = await stack.enter_async_context(_models(wishes, pools, earlier, cells, say))
        config = _lay_out(wishes, base, models, hosts)
        with naming(wishes.file) if has_file else contextlib.nullcontext():
            validate(config, embedded)
            check_policy(config)
        if backup:
            _refuse_standins(backup.usage, config)
        with editing(wishes.file):
            if _document(wishes.file) != document:
                raise ConfigError(f"{wishes.file} was changed during this start: start again")
            if has_file:
                _announce_differences(wishes.file, earlier, config, say)
            write_config(config, wishes.file)
        yield config


def _document(path: Path) -> dict[str, object] | None:
    with naming(path):
        return read_toml(path) if path.exists() else None


def _announce_differences(
    path: Path, earlier: ClusterConfig, config: ClusterConfig, say: Say
) -> None:
    kept = shutil.copyfile(path, path.with_suffix(".previous.toml"))
    if found := list(carrying.differences(earlier, config)):
        say("\n  ".join([f"This start changes {path}. The earlier file is {kept}.", *found]))


def _lay_out(
    wishes: Wishes, base: ClusterConfig, models: list[InstanceConfig], hosts: int
) -> ClusterConfig:
    sandboxes = carrying.sandboxes_of(base)
    taken = {each.name for each in sandboxes}
    names = (name for n in count() if (name := f"sandbox-{n}") not in taken)
    cells = len(base.cells)
    wanted = wishes.sandboxes or len(sandboxes) or _SANDBOXES * cells
    sandboxes += [InstanceConfig(name=name, slots=SANDBOX_SLOTS) for name in islice(names, wanted)]
    del sandboxes[wanted:]
    if base.ledgers:
        groups = [*(deal(models, cells) if models else []), *([each] for each in sandboxes)]
        config = plan(base, groups, hosts=hosts, globals=_GLOBALS * cells, ledgers=0)
    else:
        config = plan(base, [[*models, *sandboxes]], hosts=1, globals=1, ledgers=0)
        for node in config.nodes[1:]:
            node.http = ""
    config.nodes = carrying.carry_nodes(base.nodes, config.nodes)
    if wishes.port:
        _serve_clients_on(wishes.port, config.nodes[0])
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
    wishes: Wishes, pools: list[str], earlier: ClusterConfig, cells: int, say: Say
) -> AsyncIterator[list[InstanceConfig]]:
    """The model servers. Stand-ins serve for the length of the block."""
    models = wishes.models or [m for m in carrying.real_models_of(earlier) if m.pool in pools]
    if models or not pools:
        await _check_models(models, pools)
        if models and not wishes.models:
            urls = ", ".join(f"{each.pool}={each.url}" for each in models)
            say(f"No --model was given, so the servers in {wishes.file} are used: {urls}")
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
    fleet = FleetSpec([Served(each.name, carrying.port_if_free(each.url)) for each in standins])
    async with serving(fleet) as served:
        yield [replace(each, url=served[each.name]) for each in standins]


async def _check_models(models: Sequence[InstanceConfig], pools: list[str]) -> None:
    for model in models:
        if model.pool not in pools:
            known = ", ".join(pools) or "none"
            raise ConfigError(f"--model names {model.pool!r}, but the app's pools are: {known}")
        await open_engine(model).close()
    for pool in pools:
        if not any(model.pool == pool for model in models):
            raise ConfigError(f"the app's pool {pool!r} has no server: add --model {pool}=URL")
