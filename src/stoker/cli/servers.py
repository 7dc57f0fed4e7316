"""`stoker server`."""

from __future__ import annotations

import time
from typing import TYPE_CHECKING, Any

import click

from stoker.cli.connection import connected
from stoker.cli.text import echo, echo_json, echo_table

if TYPE_CHECKING:
    from stoker.client import Client

_POLL_S = 0.25


@click.group()
def server() -> None:
    """Add and remove a running cluster's model servers."""


@server.command("list")
@connected
def list_servers(client: Client, as_json: bool) -> None:
    """List the added servers and their instances. `status --instances` has the file's too."""
    rows = []
    for each in client.servers():
        if as_json:
            echo_json(each)
        config, idle = each.config, "removing" if each.removing else "none yet"
        instances = [[it.name, it.node, it.state] for it in each.instances] or [["-", "-", idle]]
        rows += [[config.name, config.pool, config.url, *instance] for instance in instances]
    if not as_json:
        echo_table(["server", "pool", "url", "instance", "node", "state"], rows)


@server.command()
@click.argument("name")
@click.argument("pool")
@click.argument("at", metavar="URL")
@click.option("--engine", help="vllm, sglang, llamacpp, or openai for any other server.")
@click.option("--model-name", "model", help="What it calls the model, if not the pool's name.")
@click.option("--api-key-env", help="The nodes' variable that holds its API key.")
@click.option("--slots", default=32, show_default=True, help="Requests that it takes at once.")
@click.option("--cache-tokens", type=int, help="The size of its cache, if it does not say.")
@click.option("--stream", type=click.Choice(["checked", "trusted"]), help="As for `stoker up`.")
@click.option("--shared-cache", is_flag=True, help="Tenants may share its cache.")
@connected
def add(client: Client, as_json: bool, name: str, pool: str, at: str, **settings: Any) -> None:
    """Add the server at URL to POOL, or replace the one of that NAME.

    It gets work as soon as it answers. A URL like dns+http://vllm:8000 stands for a server at each
    address that the name has, now and later.
    """
    given = {key: value for key, value in settings.items() if value is not None}
    added = client.add_server(name, pool, at, **given)
    echo_json(added) if as_json else echo(f"{name} is added; `stoker server list` shows its state")


@server.command()
@click.argument("name")
@click.option("--wait/--no-wait", default=True, help="Wait until it has finished its requests.")
@connected
def remove(client: Client, as_json: bool, name: str, wait: bool) -> None:
    """Give NAME no more work, and forget it once it has finished what it has."""
    client.remove_server(name)
    while wait and any(each.config.name == name and each.removing for each in client.servers()):
        time.sleep(_POLL_S)
    said = f"{name} is removed, and can be stopped" if wait else f"{name} is being removed"
    echo_json({"name": name, "removed": wait}) if as_json else echo(said)
