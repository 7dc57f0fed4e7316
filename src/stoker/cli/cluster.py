"""Commands that start a cluster or look after one."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from stoker.config import DEFAULT_PORT, InstanceConfig

if TYPE_CHECKING:
    from stoker.cluster.onebox import Wishes

_config_argument = click.argument("config", type=click.Path(dir_okay=False, path_type=Path))


def _pools(_: object, __: object, values: tuple[str, ...]) -> dict[str, list[str]]:
    pools: dict[str, list[str]] = {}
    for value in values:
        pool, _, urls = value.partition("=")
        if not pool or not urls or "://" in pool:
            raise click.BadParameter("write it as POOL=URL, as in coder=http://127.0.0.1:8000")
        pools.setdefault(pool, []).extend(url.strip() for url in urls.split(","))
    return pools


def _one_machine_options(command: Callable[..., None]) -> Callable[..., None]:
    def option(name: str, default: object, text: str, **more: Any) -> Any:
        return click.option(name, default=default, show_default=bool(default), help=text, **more)

    folder = click.Path(file_okay=False, path_type=Path)
    for decorator in reversed([
        click.argument("app"),
        option("--data", "stoker-data", "Sessions are kept here.", type=folder),
        option("--port", DEFAULT_PORT, "For clients; 0 picks one.", type=click.IntRange(0, 65535)),
        option(
            "--model",
            (),
            "The servers of a pool. With none, stand-ins make replies up.",
            metavar="POOL=URL[,URL]",
            multiple=True,
            callback=_pools,
        ),
        option("--engine", "openai", "openai, vllm, sglang or llamacpp."),
        option("--model-name", "", "What the servers call the model, if not the pool's name."),
        option("--api-key-env", "", "The variable that holds the servers' API key."),
        option("--slots", 32, "Requests that a server takes at once.", type=click.IntRange(1)),
        option("--sandboxes", 2, "How many sandboxes run tools.", type=click.IntRange(1, 64)),
        option("--policy", "aware", "aware, sticky, blind, or MODULE:NAME."),
    ]):  # fmt: skip
        command = decorator(command)
    return command


def _wishes(
    model: dict[str, list[str]],
    engine: str,
    model_name: str,
    api_key_env: str,
    slots: int,
    **rest: Any,
) -> "Wishes":
    from stoker.cluster.onebox import Wishes

    template = InstanceConfig(
        name="", engine=engine, model=model_name, api_key_env=api_key_env, slots=slots
    )
    return Wishes(models=model, template=template, **rest)


@click.command()
@_one_machine_options
@click.option(
    "--hosts",
    default=2,
    show_default=True,
    type=click.IntRange(1, 64),
    help="Processes that run agents.",
)
def up(hosts: int, **options: Any) -> None:
    """Run APP on a replicated cluster on this machine.

    APP is FILE.py or MODULE, with :NAME if it holds several apps. Each node is its own process.
    Run again on the same data folder, it carries on every session.
    """
    from stoker.cluster import onebox, runtime

    runtime.run(onebox.up(_wishes(**options), hosts, click.echo))


@click.command()
@_one_machine_options
def dev(**options: Any) -> None:
    """Run APP in one process, on one SQLite replica.

    APP is FILE.py or MODULE, with :NAME if it holds several apps.
    """
    from stoker.cluster import onebox, runtime
    from stoker.observe import logs

    logs.configure("dev")
    runtime.run(onebox.dev(_wishes(**options), click.echo))


@click.command()
@_config_argument
@click.argument("name")
def node(config: Path, name: str) -> None:
    """Run the node or ledger member NAME of a cluster."""
    from stoker.cluster.launch import run_named

    run_named(config, name)


COMMANDS: list[click.Command] = [dev, up, node]
