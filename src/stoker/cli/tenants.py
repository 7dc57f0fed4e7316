"""`stoker usage` and `stoker tenant`."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import click

from stoker.cli.connection import connected
from stoker.cli.text import echo, echo_json, echo_table
from stoker.config import SANDBOX_POOL
from stoker.errors import NotFound

if TYPE_CHECKING:
    from stoker.client import Client
    from stoker.protocol.operations import TenantView, Used

_NONE = "none"


@click.command()
@click.option("--since", metavar="YYYY-MM-DD", help="The first day, in UTC.  [default: the 1st]")
@click.option("--until", metavar="YYYY-MM-DD", help="The last day.  [default: today]")
@click.option("--by-day", is_flag=True, help="Give each day its own rows.")
@connected
def usage(client: Client, as_json: bool, **period: Any) -> None:
    """Show the tokens and the sandbox time that each tenant has used."""
    report = client.usage(**period)
    if as_json:
        return echo_json(report)
    echo(f"{'Usage' if report.rows else 'No usage'} from {report.since} to {report.until}, in UTC")
    headings = ["tenant", "pool", "steps", "prompt tokens", "cached", "output tokens", "seconds"]
    if report.rows:
        echo_table(["day"] * period["by_day"] + headings, [*map(_cells, report.rows)])


def _cells(row: Used) -> list[str]:
    counts = row.prompt_tokens, row.cached_tokens, row.output_tokens
    tokens = ["-" if row.pool == SANDBOX_POOL else f"{count:,}" for count in counts]
    day = [str(row.day)] if row.day else []
    return [*day, row.tenant, row.pool, f"{row.steps:,}", *tokens, f"{row.seconds:,.1f}"]


@click.group()
def tenant() -> None:
    """Add, change and remove a running cluster's tenants."""


def _show(tenants: Sequence[TenantView], as_json: bool) -> None:
    for each in tenants if as_json else ():
        echo_json(each)
    rows = [
        [
            each.name,
            "disabled" if each.token_disabled else "yes" if each.has_token else "no",
            *("yes" if it else "no" for it in (each.operator, each.private_cache)),
            f"{each.weight:g}",
            *("-" if n is None else f"{n:,}" for n in (each.tokens_per_day, each.tokens_per_month)),
        ]
        for each in tenants
    ]
    if not as_json:
        headings = "tenant, token, operator, private cache, weight, tokens a day, a month"
        echo_table(headings.split(", "), rows)


def _require(client: Client, name: str) -> None:
    """A misspelt name must not look like a revoked token."""
    if name not in (each.name for each in client.tenants()):
        raise NotFound(f"there is no tenant {name!r}")


def _budget(_: object, __: object, value: str | None) -> int | str | None:
    try:
        return value if value in (None, _NONE) else int(value or "")
    except ValueError:
        raise click.BadParameter(f"give a whole number, as in 5_000_000, or {_NONE}") from None


@tenant.command("list")
@connected
def list_tenants(client: Client, as_json: bool) -> None:
    """List the tenants and their settings."""
    _show(client.tenants(), as_json)


@tenant.command("set")
@click.argument("name")
@click.option("--weight", type=float, help="Its claim on a full pool. A new tenant has 1.")
@click.option("--tokens-per-day", metavar="N|none", callback=_budget, help="A budget.")
@click.option("--tokens-per-month", metavar="N|none", callback=_budget, help="A budget.")
@click.option("--private-cache/--no-private-cache", default=None, help="Never share its prompts.")
@click.option("--operator/--no-operator", default=None, help="It may see and change everything.")
@connected
def set_tenant(client: Client, as_json: bool, name: str, **settings: Any) -> None:
    """Add the tenant NAME, or change the settings that are given."""
    given = {key: value for key, value in settings.items() if value is not None}
    given |= {key: None for key, value in given.items() if value == _NONE}
    _show([client.set_tenant(name, **given)], as_json)


@tenant.command()
@click.argument("name")
@connected
def token(client: Client, as_json: bool, name: str) -> None:
    """Print a new bearer token for NAME, which ends its old one. It adds NAME if need be."""
    from stoker.client import TokenInDoubt

    def show(issued: str) -> None:
        echo_json({"name": name, "token": issued}) if as_json else echo(issued)

    try:
        show(client.issue_token(name))
    except TokenInDoubt as error:
        show(error.token)
        raise


@tenant.command()
@click.argument("name")
@connected
def revoke(client: Client, as_json: bool, name: str) -> None:
    """End NAME's token. Its sessions carry on."""
    _require(client, name)
    _show([client.set_tenant(name, token_sha256="")], as_json)


@tenant.command()
@click.argument("names", nargs=-1, metavar="[NAME]...")
@click.option("--all", "every", is_flag=True, help="Enable every tenant's.")
@connected
def enable(client: Client, as_json: bool, names: tuple[str, ...], every: bool) -> None:
    """Accept again the tokens that a restore has disabled.

    First revoke or replace each token that had ended since the backup.
    """
    if every == bool(names):
        raise click.UsageError("Give either the tenants' names or --all.")
    for name in names or [None]:
        client.enable_tokens(name)
    _show([each for each in client.tenants() if every or each.name in names], as_json)


@tenant.command()
@click.argument("name")
@connected
def remove(client: Client, as_json: bool, name: str) -> None:
    """Forget NAME's token and settings. Its sessions and its usage stay."""
    _require(client, name)
    client.remove_tenant(name)
    echo_json({"name": name, "removed": True}) if as_json else echo(f"{name} is removed")


COMMANDS: list[click.Command] = [usage, tenant]
