"""Commands that start a cluster or look after one."""

import asyncio
import os
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any, Literal

import click
from click.core import ParameterSource

from stoker.cli.options import FILE, FOLDER, Command, stacked
from stoker.config import DEFAULT_PORT, InstanceConfig

config_argument = click.argument("config", type=FILE)


def _pools(_: object, __: object, values: tuple[str, ...]) -> dict[str, list[str]]:
    pools: dict[str, list[str]] = {}
    for value in values:
        pool, _, urls = value.partition("=")
        if not pool or not urls or "://" in pool:
            raise click.BadParameter("write it as POOL=URL, as in coder=http://127.0.0.1:8000")
        pools.setdefault(pool, []).extend(url.strip() for url in urls.split(","))
    return pools


def _option(name: str, default: object, text: str, **more: Any) -> Callable[[Command], Command]:
    return click.option(name, default=default, show_default=bool(default), help=text, **more)


def model_options(command: Command) -> Command:
    """Passes the command `models`, a list of instances."""

    @_option(
        "--model",
        (),
        "The servers of a pool.",
        metavar="POOL=URL[,URL]",
        multiple=True,
        callback=_pools,
    )
    @_option("--engine", "", "vllm, sglang, llamacpp, or openai for any other server.")
    @_option("--model-name", "", "What the servers call the model, if not the pool's name.")
    @_option("--api-key-env", "", "The variable that holds the servers' API key.")
    @_option("--slots", 32, "Requests that a server takes at once.", type=click.IntRange(1))
    @_option(
        "--stream",
        "checked",
        "With trusted, streams are used even if nothing shows that they are whole.",
        type=click.Choice(["checked", "trusted"]),
    )
    @_option("--shared-cache", False, "Tenants may share the servers' caches.", is_flag=True)
    @wraps(command)
    def run(
        model: dict[str, list[str]],
        engine: str,
        model_name: str,
        api_key_env: str,
        slots: int,
        stream: Literal["checked", "trusted"],
        shared_cache: bool,
        **rest: Any,
    ) -> None:
        from stoker.cluster.configuration import starter

        source = click.get_current_context().get_parameter_source
        names = "engine", "model_name", "api_key_env", "slots", "stream", "shared_cache"
        for name in () if model else names:
            if source(name) is not ParameterSource.DEFAULT:
                click.echo(f"--{name.replace('_', '-')} does nothing without --model.", err=True)
        models = [
            InstanceConfig(
                name=starter.model_name(pool, index),
                pool=pool,
                url=url,
                engine=engine,
                model=model_name,
                api_key_env=api_key_env,
                slots=slots,
                stream=stream,
                shared_cache=shared_cache,
            )
            for pool, urls in model.items()
            for index, url in enumerate(urls)
        ]
        command(models=models, **rest)

    return run


_one_machine_options = stacked(
    click.argument("app"),
    _option("--data", "stoker-data", "Sessions are kept here.", type=FOLDER),
    _option("--port", DEFAULT_PORT, "For clients; 0 picks one.", type=click.IntRange(0, 65535)),
    model_options,
    _option(
        "--sandboxes",
        None,
        "How many run tools; 2 for each cell in a new folder.",
        type=click.IntRange(1, 64),
    ),
    _option("--policy", None, "aware (in a new folder), sticky, blind, or MODULE:NAME."),
    _option("--restore", None, "Fill a new data folder from this backup.", type=FILE),
)


@click.command()
@_one_machine_options
@click.option(
    "--hosts",
    type=click.IntRange(1, 64),
    help="Processes that run agents; 2 for each cell in a new folder.",
)
@_option("--cells", None, "Parts with their own ledger and nodes.", type=click.IntRange(1, 16))
def up(**options: Any) -> None:
    """Run APP on a replicated cluster on this machine.

    APP is FILE.py or MODULE, with :NAME if it holds several apps. Each node is its own process.
    Run again on the same data folder, it carries on every session, with the settings in the
    folder's cluster.toml. If neither that nor --model names a server, stand-ins make replies up.
    """
    from stoker.cluster.machine import onebox

    onebox.run(onebox.up, onebox.StartOptions(**options), click.echo)


@click.command()
@_one_machine_options
def dev(**options: Any) -> None:
    """Run APP in one process, on one SQLite replica.

    APP is FILE.py or MODULE, with :NAME if it holds several apps. If neither --model nor the
    folder's cluster.toml names a server, stand-ins make replies up.
    """
    from stoker.cluster.machine import onebox
    from stoker.cluster.nodes import runtime
    from stoker.observe import logs

    runtime.settle_interpreter()
    os.environ.setdefault("STOKER_LOG_LEVEL", "warning")
    logs.configure("dev")
    onebox.run(onebox.dev, onebox.StartOptions(**options), click.echo)


@click.command()
@config_argument
@click.argument("name")
@click.option("--embedded", is_flag=True, hidden=True)
@click.option(
    "--join",
    "kind",
    type=click.Choice(["host", "sandbox", "models"]),
    help="Add a node that CONFIG does not list. It leaves the cluster when it stops.",
)
@_option("--address", "", "Where other nodes reach it.", metavar="HOST:PORT")
@_option("--http", "", "For its probes and metrics, and a host's clients.", metavar="HOST:PORT")
@_option("--cell", None, "The cell that it joins, if there are several.", type=click.IntRange(0))
@_option("--slots", 32, "Calls that a sandbox runs at once.", type=click.IntRange(1))
@_option("--memory-bytes", 0, "A host's budget.", type=click.IntRange(0, 2**53))
@click.option("--replace", is_flag=True, help="Take over from its running process, with no pause.")
@click.option("--detach", is_flag=True, help="With --replace: return once it has taken over.")
def node(
    config: Path, name: str, embedded: bool, replace: bool, detach: bool, **joining: Any
) -> None:
    """Run the node or ledger member NAME of a cluster.

    With --join and --address, NAME is new, and the other options describe it. A `models` node feeds
    the servers of `stoker server add`.
    """
    if detach and not replace:
        raise click.UsageError("--detach needs --replace")
    from stoker.cluster.nodes import runtime

    kind, source = joining["kind"], click.get_current_context().get_parameter_source
    only_for = {"slots": "sandbox", "memory_bytes": "host"}
    for key in (key for key in joining if source(key) is not ParameterSource.DEFAULT):
        if not kind or only_for.get(key, kind) != kind:
            needed = f"--join {only_for.get(key, '')}".strip()
            raise click.UsageError(f"--{key.replace('_', '-')} goes only with {needed}.")
    if kind and not joining["address"]:
        raise click.UsageError("--join needs --address, at which the other nodes reach this one.")
    runtime.settle_interpreter()
    from stoker.cluster.configuration.newcomer import Newcomer
    from stoker.cluster.nodes.launch import run_named

    newcomer = Newcomer(**joining) if kind else None
    run_named(config, name, embedded, newcomer, replaces=replace, detaches=detach)


@click.command()
@click.argument("app")
@click.argument("machines", nargs=-1, required=True)
@model_options
@_option("--out", "stoker-cluster/cluster.toml", "In a folder with no code.", type=FILE)
@_option("--cells", 1, "Parts with their own ledger and nodes.", type=click.IntRange(1))
def init(
    app: str, machines: tuple[str, ...], models: list[InstanceConfig], out: Path, cells: int
) -> None:
    """Write a configuration that spreads APP over three or more MACHINES.

    Name each by its IP address or host name. Certificates and an operator's token are made too.
    Each cell gets three or more of the machines, in the order given.
    """
    from stoker.cluster import admin

    click.echo(admin.initialise(out, app, machines, models, cells))


@click.command()
@config_argument
def check(config: Path) -> None:
    """Check a configuration, and list what runs on each machine."""
    from stoker.cluster import admin

    click.echo(admin.check(config))


@click.command()
@config_argument
def certs(config: Path) -> None:
    """Make or renew the certificates for mutual TLS.

    They cover every address in CONFIG, and go where its [tls] table says; one is added if it has
    none. The authority is kept, so machines can take the new files one at a time.
    """
    from stoker.cluster import admin

    click.echo(admin.certify(config))


@click.command()
@config_argument
@click.argument("tenant")
@click.option("--operator", is_flag=True, help="It may see every tenant, and drain nodes.")
def token(config: Path, tenant: str, operator: bool) -> None:
    """Add TENANT to CONFIG, and print its bearer token.

    Only the token's hash is kept. Nodes read it when they next start. A running `up` or `dev`
    restarts its nodes by itself.
    """
    from stoker.cluster import admin

    click.echo(admin.add_tenant(config, tenant, operator))


@click.command()
@config_argument
@click.argument("file", type=FILE)
def backup(config: Path, file: Path) -> None:
    """Save a running cluster's data, from every cell, to FILE."""
    from stoker.cluster import admin
    from stoker.cluster.configuration.configfile import parse_config

    if file.resolve() == config.resolve():
        raise click.UsageError(f"{file} is the cluster's own file, which a backup would replace.")
    click.echo(asyncio.run(admin.take_backup(parse_config(config), file)))


@click.command()
@config_argument
@click.argument("file", type=FILE)
def restore(config: Path, file: Path) -> None:
    """Fill a new ledger from the backup in FILE.

    Start the ledger's members on empty folders first, and the other nodes only afterwards. What
    happened after the backup is forgotten, and its steps run again.
    """
    from stoker.cluster import admin
    from stoker.cluster.configuration.configfile import parse_config

    click.echo(asyncio.run(admin.restore_backup(parse_config(config), file)))


@click.group()
def ledger() -> None:
    """Look after the ledger's members."""


@ledger.command()
@config_argument
def members(config: Path) -> None:
    """Show each member's state, and why it waits. This works with no majority."""
    from stoker.cluster import members
    from stoker.cluster.configuration.configfile import read_config

    click.echo(asyncio.run(members.describe(read_config(config))))


@ledger.command()
@config_argument
@click.argument("name")
def replace(config: Path, name: str) -> None:
    """Give NAME the seat of the member that is no longer in CONFIG.

    Edit the file first. A member that keeps its address needs no command: start it on an empty
    disk. Either way it catches up before it votes.
    """
    from stoker.cluster import members
    from stoker.cluster.configuration.configfile import read_config

    click.echo(asyncio.run(members.replace(read_config(config), name)))


@ledger.command()
@config_argument
@click.argument("name")
@click.option("--alone", is_flag=True, help="Make it the only member. The others rejoin it.")
@click.confirmation_option(prompt="Confirmed writes may be lost. Go on?")
def force_start(config: Path, name: str, alone: bool) -> None:
    """Start NAME once, although it cannot be shown to be safe.

    Run it on NAME's machine, and only if members are lost for good. If a majority of the disks
    survives, run it for each of them that waits. If not, run it with --alone for the one with the
    highest log in `stoker ledger members`, with the other members stopped.
    """
    from stoker.cluster import members
    from stoker.cluster.configuration.configfile import read_config

    click.echo(members.force_start(read_config(config), name, alone))


@ledger.command()
@config_argument
@click.option("--cell", default=0, show_default=True, help="The cell whose ledger was forced.")
@click.confirmation_option(prompt="Confirmed writes will be lost. Go on?")
def give_up_frames(config: Path, cell: int) -> None:
    """Let sessions go on without the frames that no running member has.

    Run it only if hosts report missing frames after a forced start, and the other members' disks
    are lost for good. Stop the cell's nodes first. Each session goes back to before the first
    frame that may have held one of its records.
    """
    from stoker.cluster.configuration.configfile import read_config
    from stoker.cluster.data.lost_frames import give_up_lost_frames

    click.echo(asyncio.run(give_up_lost_frames(read_config(config), cell)))


COMMANDS: list[click.Command] = [dev, up, node, init, check, certs, token, backup, restore, ledger]
