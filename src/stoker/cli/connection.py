"""The options of every command that talks to a running cluster."""

from __future__ import annotations

import os
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from ipaddress import ip_address
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from stoker.cli.options import stacked
from stoker.config import DEFAULT_PORT, NodeConfig, split_address
from stoker.errors import ConfigError, StokerError, Unauthorized, Unavailable

if TYPE_CHECKING:
    from stoker.client import Client

DEFAULT_URL = f"http://127.0.0.1:{DEFAULT_PORT}"
DEFAULT_CONFIGS = [Path(each, "cluster.toml") for each in ("stoker-data", "stoker-cluster", ".")]
"""Where `dev` and `up`, and where `init`, write theirs, and then the working directory."""
TIMEOUT_S, CONNECT_TIMEOUT_S = 20.0, 5.0
"""A command outlasts the slowest takeover, and soon says so if no cluster runs."""

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_OPTIONS = [
    click.option("--json", "as_json", is_flag=True, help="Print JSON, one value a line."),
    click.option("--url", envvar="STOKER_URL", show_envvar=True, help="Hosts, with commas."),
    click.option(
        "--config",
        type=_FILE,
        envvar="STOKER_CONFIG",
        show_envvar=True,
        help="Take the hosts and the CA from this file.  "
        f"[default: {' or '.join(map(str, DEFAULT_CONFIGS))}]",
    ),
    click.option("--ca", type=_FILE, envvar="STOKER_CA", show_envvar=True, help="Trust this CA."),
    click.option("--tenant", help="For operators: act as this tenant."),
    click.option(
        "--timeout",
        type=click.FloatRange(min=0),
        help="Seconds to keep trying while no host serves.  "
        f"[default: {TIMEOUT_S:g}, or {CONNECT_TIMEOUT_S:g} if none answers]",
    ),
]


def connected(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options, and pass the command a client first. The token comes from the environment
    alone, because other users of a machine can read a process's arguments."""

    @wraps(command)
    def run(
        url: str | None,
        config: Path | None,
        ca: Path | None,
        tenant: str | None,
        timeout: float | None,
        **options: Any,
    ) -> None:
        from stoker.client import Client

        source = click.get_current_context().get_parameter_source
        if (source("config"), source("url")) == (
            ParameterSource.COMMANDLINE,
            ParameterSource.ENVIRONMENT,
        ):
            url = None  # What was typed outranks what the shell remembers.
        if config is None and url is None:
            for name in ("STOKER_URL", "STOKER_CONFIG"):
                if name in os.environ:  # Click takes an empty one for none.
                    raise click.UsageError(f"{name} is empty: name a cluster in it, or unset it")
            config = next(filter(Path.exists, DEFAULT_CONFIGS), None)
        urls, config_ca = _read_hosts(config) if config else (DEFAULT_URL, None)
        token, trusted = os.environ.get("STOKER_TOKEN") or None, _trusting(ca or config_ca)
        timeout_s, connect_s = (TIMEOUT_S, CONNECT_TIMEOUT_S) if timeout is None else [timeout] * 2
        client = Client(
            urls if url is None else url, token=token, tenant=tenant, ssl=trusted,
            timeout_s=timeout_s, connect_timeout_s=connect_s,
        )  # fmt: skip
        with client:
            _run_with_hints(command, client, options)

    return stacked(*_OPTIONS)(run)


def _run_with_hints(command: Callable[..., None], client: Client, options: dict[str, Any]) -> None:
    from stoker.client.errors import SessionFailed, Unreachable

    try:
        command(client, **options)
    except SessionFailed as error:
        if not (error.status.error and error.status.error.traceback):
            raise
        raise StokerError(f"{error}\n`stoker show {error.status.id}` has the traceback.") from None
    except Unauthorized as error:
        raise Unauthorized(f"{error}\nPut the token in STOKER_TOKEN.") from None
    except Unavailable as error:
        hint = "`stoker status` may say why."
        if isinstance(error, Unreachable):
            hint = "If none is running, use `stoker dev APP`. Name another with --url or --config."
        raise Unavailable(f"{error}\n{hint}") from None


def _read_hosts(path: Path) -> tuple[str, Path | None]:
    from stoker.cluster.configuration.configfile import parse_config

    config = parse_config(path)
    scheme = "https" if config.tls else "http"
    hosts = [node for node in config.nodes if node.role == "host" and node.http]
    urls = [f"{scheme}://{_reached_at(node)}" for node in hosts]
    return ",".join(urls), Path(config.tls.ca) if config.tls else None


def _reached_at(node: NodeConfig) -> str:
    """Dialling a wildcard would reach this machine, and perhaps another cluster."""
    host, port = split_address(node.http)
    with suppress(ValueError):
        if ip_address(host).is_unspecified:
            return f"{node.address.rpartition(':')[0]}:{port}"
    return node.http


def _trusting(ca: Path | None) -> ssl.SSLContext | None:
    from stoker.cluster.configuration.inputs import read_limited

    if ca is None:
        return None
    try:
        # A bundle's comments need not be ASCII. An empty text would select the system's CAs.
        return ssl.create_default_context(cadata=read_limited(ca).decode("ascii", "ignore") + "\n")
    except OSError as error:
        raise ConfigError(f"cannot read a certificate from {ca}: {error}") from None
