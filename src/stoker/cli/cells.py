"""Commands that grow and shrink a running cluster by whole cells."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from stoker.cli.cluster import config_argument, model_options
from stoker.cli.text import echo_table
from stoker.config import InstanceConfig

if TYPE_CHECKING:
    from stoker.cluster.growth import CellAdmin

_number = click.argument("number", type=click.IntRange(0))
_wait = click.option("--wait/--no-wait", default=True, help="Until the shards have moved.")


def _growing(command: Callable[..., Coroutine[None, None, None]]) -> Callable[..., None]:
    """Runs it with the cluster's `CellAdmin` in place of CONFIG."""

    @config_argument
    @wraps(command)
    def run(config: Path, **rest: Any) -> None:
        from stoker.cluster.configuration.configfile import read_config
        from stoker.cluster.growth import CellAdmin

        async def main() -> None:
            async with CellAdmin.of(read_config(config)) as growth:
                await command(growth, **rest)

        asyncio.run(main())

    return run


def _capacity(text: str) -> float | None:
    if text != "auto" and not 0 <= float(text) <= 1e100:
        raise ValueError("a capacity is a number from 0 to 1e100, or auto")
    return None if text == "auto" else float(text)


def _change(text: str) -> tuple[int, float | None]:
    number, equals, capacity = text.partition("=")
    if not equals:
        raise ValueError("write it as CELL=CAPACITY, as in 1=400")
    return int(number), _capacity(capacity)


async def _show(growth: "CellAdmin", wait: bool = False) -> None:
    cells, silent, retired, plan = await (growth.wait(click.echo) if wait else growth.survey())
    rows = {number: ["retired", "", "", ""] for number in retired}
    rows |= {number: ["no answer", "", "", ""] for number in silent}
    for number, each in cells.items():
        capacity = (plan.capacities if plan else {}).get(number, growth.capacity(number))
        planned = plan.cells.count(number) if plan else len(each.shards)
        state = "settled" if planned == len(each.shards) else "moving"
        rows[number] = [state, f"{capacity:g}", f"{len(each.shards):,}", f"{planned:,}"]
    titles = ["cell", "state", "capacity", "shards", "planned"]
    echo_table(titles, [[str(number), *rows[number]] for number in sorted(rows)])
    for trouble in sorted(set[str]().union(*(each.troubles for each in cells.values()))):
        click.echo(trouble)


@click.group()
def cell() -> None:
    """Add cells to a running cluster, and retire them."""


@cell.command()
@config_argument
@click.argument("machines", nargs=-1, required=True)
@model_options
def init(config: Path, machines: tuple[str, ...], models: list[InstanceConfig]) -> None:
    """Add the tables of one more cell, on three or more new MACHINES, to CONFIG."""
    from stoker.cluster import admin

    click.echo(admin.initialise_cell(config, machines, models))


@cell.command()
@_growing
@_number
@click.option("--capacity", default="auto", type=_capacity, help="Default: its model servers.")
@_wait
async def add(growth: "CellAdmin", number: int, capacity: float | None, wait: bool) -> None:
    """Make cell NUMBER of CONFIG part of the cluster, and move its share of the sessions to it.

    Start its ledger's members and its nodes first. No other node needs a restart.
    """
    await growth.add(number, capacity)
    await _show(growth, wait)


@cell.command()
@_growing
@_number
async def retire(growth: "CellAdmin", number: int) -> None:
    """Move every session out of cell NUMBER, and take it out of the cluster.

    If it is interrupted, the sessions go on moving. Run it again to finish, or `add` to undo it.
    """
    from stoker.cluster.machine.folder import is_run_by_up

    await growth.retire(number, click.echo)
    advice = "Stop its nodes, and delete its tables from the file."
    if is_run_by_up(growth.config):
        advice = "Leave its tables in the file, since `stoker up` starts every cell that it made."
    click.echo(f"Cell {number} is retired. {advice}")


@cell.command()
@_growing
@click.argument("changes", nargs=-1, type=_change, metavar="[CELL=CAPACITY]...")
@_wait
async def balance(
    growth: "CellAdmin", changes: tuple[tuple[int, float | None], ...], wait: bool
) -> None:
    """Share the sessions out by the cells' capacities, after those have changed.

    A cell's capacity is its count of model servers in CONFIG. One that you give stands until you
    give `auto`. Only their ratios matter, and 0 empties a cell.
    """
    await growth.replan(dict(changes))
    await _show(growth, wait)


@cell.command("list")
@_growing
async def list_cells(growth: "CellAdmin") -> None:
    """Show how many shards each cell has and should have, and what holds a move up."""
    await _show(growth)
