"""What an operator does to a configuration and its data. Most return the text to show."""

import asyncio
import os
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stoker.api.checks import check_name
from stoker.client.operations import new_token
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.configfile import (
    absolute_app,
    editing,
    parse_config,
    read_config,
    write_config,
)
from stoker.cluster.configuration.starter import lay_out_cell, spread
from stoker.cluster.configuration.tomlfile import naming
from stoker.cluster.configuration.validation import check_listed_once, listeners, validate
from stoker.cluster.data import backup
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.served_with import check_stays_closed
from stoker.cluster.nodes.dryrun import check_engines, check_policy
from stoker.cluster.nodes.preflight import check_certificate
from stoker.cluster.nodes.private import check_apart_from_app
from stoker.cluster.nodes.release import check_same_release
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig
from stoker.errors import ConfigError
from stoker.ledger.retry import with_retries
from stoker.membership import Membership
from stoker.sandbox.tenancy import check_import, check_tenants_may_share_import
from stoker.settings import Tenants
from stoker.workflow.loading import load_app

_TLS = credentials.tls_files(Path("tls"))


async def take_backup(config: ClusterConfig, path: Path) -> str:
    replaces = await asyncio.to_thread(path.is_file)
    digests = [each.token_sha256 for each in config.token_holders.values()]
    async with open_ledgers(config) as ledgers:
        if (
            (whose := _one_of_two_ledgers(config))
            and replaces
            and not await backup.is_backup_of(ledgers[0], path)
        ):
            raise ConfigError(f"{path} is a backup of other sessions, so name a new file.{whose}")
        keys = await backup.back_up(ledgers, config.shards, path, digests)
    return f"Saved {keys:,} keys to {path}.{whose}"


def _one_of_two_ledgers(config: ClusterConfig) -> str:
    """Say which is meant, if the folder has a ledger of `stoker dev` and one of `stoker up`."""
    if not all(Path(config.data, name).exists() for name in ("ledger.sqlite", "ledger-0-0")):
        return ""
    last, other = ("up", "dev") if config.ledgers else ("dev", "up")
    return (
        f"\nThe cluster's file names only the sessions of `stoker {last}`, which ran last. To back "
        f"up those of `stoker {other}`, run that once more first."
    )


async def restore_backup(config: ClusterConfig, path: Path) -> str:
    token, digest = new_token()
    async with open_ledgers(config) as ledgers:
        header, served = await backup.restore(ledgers, config, path, digest)
        await with_retries((membership := Membership(ledgers[0], "")).refresh)
    (tenants := Tenants(config.tenants)).follow(membership.settings)
    taken = datetime.fromtimestamp(header.taken_at, UTC)
    said = f"Restored the ledger as it was at {taken:%Y-%m-%d %H:%M:%S} UTC, as a new cluster."
    if printed := tenants.restore_token:
        names = sorted(tenants.disabled.values())
        said += (
            "\nA token may have been revoked since then, so those of these tenants are disabled: "
            f"{', '.join(names)}. They are enabled once every host has started with the data "
            "folder that it had. Otherwise, revoke again those that had ended, and then run "
            "`stoker tenant enable --all`.\n"
            f"This operator's token works until that of {printed.tenant} is replaced or revoked, "
            f"and is shown only now:\n  export STOKER_TOKEN={token}"
        )
    if served.tenants is None and not config.token_holders:
        said += (
            "\nThe backup names no tenant, and this cluster has none, so it is open to every user "
            "of the machine. `stoker token` adds one."
        )
    if not served.limits_s.get("retention_s") and not config.states("retention_s"):
        said += (
            "\nThe backup does not say how long its results were to be kept. This cluster keeps "
            f"them for {config.retention_s:g} s, unless you set `retention_s`."
        )
    try:
        check_stays_closed(served.tenants or {}, config)
    except ConfigError as error:
        said += f"\nHosts will not start yet: {error}."
    return said


def initialise(
    path: Path, app: str, machines: Sequence[str], models: Sequence[InstanceConfig], cells: int = 1
) -> str:
    if path.exists():
        raise ConfigError(f"{path} exists already: move it away, or pass another --out")
    credentials.require_unused(credentials.tls_files(path.parent / "tls"))
    if absolute_app(app, Path.cwd()) != app:
        app = os.path.relpath(app, path.parent)
    config = spread(app, machines, models, cells)
    token, digest = new_token()
    config.data, config.tls = "data", _TLS
    config.tenants["operator"] = TenantConfig(token_sha256=digest, operator=True)
    validate(config)
    check_listed_once(config)
    asyncio.run(check_engines(config))
    anchored = absolute_app(app, path.resolve().parent)
    check_apart_from_app(replace(config, app=anchored, data=str(path.parent), tls=None), path)
    write_config(config, path, editable=True)
    return (
        f"Wrote {path}.\n{certify(path)}\n\n"
        f"On each machine, run `stoker node {path} NAME` for each of its names:\n"
        f"{_describe(config)}\n\n"
        f"The operator's token is shown only now:\n  export STOKER_TOKEN={token}"
    )


def initialise_cell(path: Path, machines: Sequence[str], models: Sequence[InstanceConfig]) -> str:
    config = read_config(path)
    if len(set(machines)) < max(3, len(machines)):
        raise ConfigError("name at least 3 machines, each once")
    cell, numbers = config.cells[-1] + 1, (node.name.rpartition("-")[2] for node in config.nodes)
    first = 1 + max((int(each) for each in numbers if each.isdecimal()), default=-1)
    renamed = [replace(each, name=f"{each.name}.{cell}") for each in models]
    ledger, nodes = lay_out_cell(cell, machines, renamed, first)
    grown = replace(config, ledgers=[*config.ledgers, ledger], nodes=config.nodes + nodes)
    validate(grown)
    check_listed_once(grown.of_cell(cell))
    asyncio.run(check_engines(grown.of_cell(cell)))
    _append(path, {"ledgers": [ledger], "nodes": nodes})
    copying = certify(path) if config.tls else f"Copy {path.name} to every machine."
    return (
        f"Added cell {cell} to {path}.\n{copying}\n\n"
        f"On each new machine, run `stoker node {path} NAME` for each of its names:\n"
        f"{_describe(grown.of_cell(cell))}\n\nThen run `stoker cell add {path} {cell}`."
    )


def check(path: Path) -> str:
    config = read_config(path)
    with naming(path):
        check_policy(config)
        check_listed_once(config)
        asyncio.run(check_engines(config))
    check_apart_from_app(config, path)
    check_import(config)
    for host in dict.fromkeys(each.host for each in listeners(config) if each.key != "http"):
        if config.tls:
            check_certificate(config.tls, host)
    return "\n".join([f"{path} is valid. On each machine:", _describe(config), *_doubts(config)])


def _doubts(config: ClusterConfig) -> Iterator[str]:
    try:
        pools = pools_of(config.app)
    except ConfigError as error:
        file = config.app.partition(":")[0]
        absent = file.endswith(".py") and not Path(file).exists()
        if not absent and not isinstance(error.__cause__, ModuleNotFoundError):
            raise
        pools = []  # The nodes' machines may have what this one lacks.
        yield f"Warning: on this machine, {error}."
    carriers: dict[str, set[str]] = {pool: set() for pool in pools}
    for node in config.nodes:
        for instance in node.instances:
            if instance.api_key_env and not os.environ.get(instance.api_key_env, "").strip():
                yield (
                    f"Warning: {node.name} needs the variable {instance.api_key_env}, which is not "
                    "set here."
                )
            carriers.setdefault(instance.pool, set()).add(node.name)
    for pool, nodes in carriers.items():
        if not nodes:
            yield f"Warning: the app's pool {pool} has no server."
        elif len(nodes) == 1:
            yield f"Warning: the pool {pool} stops whenever the node {min(nodes)} does."


def pools_of(app: str) -> list[str]:
    """Return the model pools of every version of the app."""
    versions = load_app(app).versions().values()
    return list(dict.fromkeys(pool for version in versions for pool in version.pools))


def _describe(config: ClusterConfig) -> str:
    machines: dict[str, list[str]] = {}
    for listener in listeners(config):
        if listener.key in ("address", "peer"):
            machines.setdefault(listener.host, []).append(listener.owner)
    return "\n".join(f"  {host}: {' '.join(names)}" for host, names in machines.items())


def certify(path: Path) -> str:
    config = parse_config(path)
    hosts = [listener.host for listener in listeners(config)]
    tls = config.tls or credentials.tls_files(path.parent / "tls")
    if config.tls is None:
        credentials.require_unused(tls)
    credentials.issue_certificates(tls, hosts)
    if config.tls is None:
        _append(path, {"tls": _TLS})
    return (
        f"The certificate is good for {credentials.CERTIFICATE_DAYS} days. Copy {path.name} and "
        f"these to every machine:\n  {tls.ca}\n  {tls.cert}\n  {tls.key}\n"
        f"Clients need only the first. Keep {credentials.authority_key_path(tls)} elsewhere: "
        "it makes new certificates."
    )


def add_tenant(path: Path, name: str, operator: bool) -> str:
    """Returns the token."""
    config = parse_config(path)
    if check_name("tenant", name) in config.tenants:
        raise ConfigError(
            f"{path} has the tenant {name!r}. For a new token, delete its table first"
        )
    check_same_release(path.parent)
    if len(config.tenants) == 1:
        check_tenants_may_share_import(config)
    token, digest = new_token()
    tenant = TenantConfig(token_sha256=digest, operator=operator, token_made_at=time.time())
    _append(path, {"tenants": {name: tenant}})
    return token


def _append(path: Path, tables: dict[str, object]) -> None:
    """Keeps the file's comments and layout."""
    with editing(path):
        before = path.read_bytes()
        with path.open("ab") as file:  # A running `stoker up` never sees half a file.
            file.write(b"\n" + msgspec.toml.encode(tables))
        try:
            parse_config(path)
        except ConfigError:
            path.write_bytes(before)
            advice = "write its inline tables as [tables]"
            raise ConfigError(f"cannot add to {path}: {advice}") from None
