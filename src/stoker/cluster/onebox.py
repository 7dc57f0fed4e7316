"""`stoker up` and `stoker dev`: a whole cluster for one app, on this machine."""

import asyncio
import contextlib
import fcntl
import os
import re
import socket
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from stoker.cluster.configfile import absolute_app, write_config
from stoker.cluster.layout import LOOPBACK, plan
from stoker.cluster.local import LocalCluster
from stoker.cluster.node import run_nodes
from stoker.cluster.validation import check_nodes
from stoker.config import ClusterConfig, InstanceConfig, LedgerConfig
from stoker.engines import open_engine
from stoker.errors import ConfigError
from stoker.ledger.binary import find_etcd
from stoker.ledger.sqlite import SqliteLedger
from stoker.policy.registry import load_policy
from stoker.standins.server import Fleet, Served, serving
from stoker.workflow.loading import load_app

Say = Callable[[str], None]

SQLITE_FILE = "ledger.sqlite"
_STANDINS_A_POOL = 2
_SANDBOX_SLOTS = 32


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """What the command line asked for."""

    app: str
    data: Path
    port: int
    policy: str
    models: Mapping[str, Sequence[str]]
    """URLs by pool."""
    template: InstanceConfig
    """What every model server has in common."""
    sandboxes: int


async def up(wishes: Wishes, hosts: int, say: Say) -> None:
    """Run each node as its own process, until cancelled."""
    find_etcd()
    with _locked(wishes.data):
        async with _instances(wishes, say) as (models, sandboxes):
            groups = [*([models] if models else []), *([each] for each in sandboxes)]
            config = _configure(wishes, groups, hosts=hosts, globals=2, ledgers=1)
            config.ledgers = _remembered(wishes.data / "ledger-addresses.json", config.ledgers)
            cluster = LocalCluster(config)
            say(f"Starting {len(cluster.members)} ledger replicas and {len(cluster.nodes)} nodes.")
            async with cluster:
                say(f"Logs are in {cluster.data / 'logs'}.")
                say(f"Ready at {cluster.urls[0]}. Press Ctrl-C to stop.")
                await _restart_the_dead(cluster, say)


async def _restart_the_dead(cluster: LocalCluster, say: Say) -> None:
    while True:
        await asyncio.sleep(1)
        for name, child in list(cluster.children.items()):
            if child.exit_code is not None:
                say(f"{name} exited with code {child.exit_code}; restarting it. See {child.log}.")
                cluster.start(name)


async def dev(wishes: Wishes, say: Say) -> None:
    """Run every part in this process until cancelled."""
    with _locked(wishes.data):
        async with _instances(wishes, say) as (models, sandboxes):
            groups = [[*models, *sandboxes]]
            config = _configure(wishes, groups, hosts=1, globals=1, ledgers=0)
            for node in config.nodes[1:]:
                node.http = ""
            write_config(config, wishes.data / "cluster.toml")
            path = wishes.data / SQLITE_FILE
            say(f"The ledger has one replica, in {path}. `stoker up` runs three.")
            ledger = SqliteLedger(path)

            def announce() -> None:
                say(f"Ready at http://{config.nodes[0].http}. Press Ctrl-C to stop.")

            try:
                await run_nodes(config, config.nodes, [ledger], announce)
            finally:
                await ledger.close()


def _configure(
    wishes: Wishes, groups: list[list[InstanceConfig]], hosts: int, globals: int, ledgers: int
) -> ClusterConfig:
    load_policy(wishes.policy)
    base = ClusterConfig(
        app=absolute_app(wishes.app, Path.cwd()),
        data=str(wishes.data.resolve()),
        policy=wishes.policy,
    )
    config = plan(base, groups, hosts=hosts, globals=globals, ledgers=ledgers)
    if wishes.port:
        try:
            socket.create_server((LOOPBACK, wishes.port)).close()
        except OSError as error:
            cause = os.strerror(error.errno or 0)
            raise ConfigError(f"port {wishes.port}: {cause}. Choose another with --port") from None
        config.nodes[0].http = f"{LOOPBACK}:{wishes.port}"
    check_nodes(config.nodes)
    return config


@contextlib.asynccontextmanager
async def _instances(
    wishes: Wishes, say: Say
) -> AsyncIterator[tuple[list[InstanceConfig], list[InstanceConfig]]]:
    """The model servers and the sandboxes. Stand-ins serve for the length of the block."""
    pools = load_app(wishes.app).pools
    sandboxes = [
        InstanceConfig(name=f"sandbox-{n}", slots=_SANDBOX_SLOTS) for n in range(wishes.sandboxes)
    ]
    if wishes.models or not pools:
        yield await _real_models(wishes, pools), sandboxes
        return
    say(
        f"No --model was given, so {', '.join(pools)} will be served by STAND-INS, "
        f"whose replies are made up. For real ones, add --model {pools[0]}=URL."
    )
    named = {_name(pool, n): pool for pool in pools for n in range(_STANDINS_A_POOL)}
    async with serving(Fleet([Served(name) for name in named])) as urls:
        models = [
            InstanceConfig(name=name, pool=pool, url=urls[name], engine="standin", slots=64)
            for name, pool in named.items()
        ]
        yield models, sandboxes


async def _real_models(wishes: Wishes, pools: list[str]) -> list[InstanceConfig]:
    for pool in wishes.models:
        if pool not in pools:
            known = ", ".join(pools) or "none"
            raise ConfigError(f"--model names the pool {pool!r}, but the app's pools are: {known}")
    for pool in pools:
        if pool not in wishes.models:
            raise ConfigError(f"the app's pool {pool!r} has no server: add --model {pool}=URL")
    models = [
        msgspec.structs.replace(wishes.template, name=_name(pool, n), pool=pool, url=url)
        for pool, urls in wishes.models.items()
        for n, url in enumerate(urls)
    ]
    for model in models:
        await open_engine(model).close()
    return models


def _name(pool: str, index: int) -> str:
    return f"model-{re.sub(r'[^A-Za-z0-9_.-]', '_', pool)[:48]}-{index}"


def _remembered(path: Path, fresh: list[LedgerConfig]) -> list[LedgerConfig]:
    """etcd's members know each other by address, so these are chosen only once."""
    if not path.exists():
        path.write_bytes(msgspec.json.encode(fresh))
    return msgspec.json.decode(path.read_bytes(), type=list[LedgerConfig])


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = (folder / "lock").open("w")
    except OSError as error:
        raise ConfigError(f"cannot use {folder} for data: {error.strerror}") from None
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(
                f"another Stoker is running on {folder}: stop it, or pass another --data"
            ) from None
        yield
