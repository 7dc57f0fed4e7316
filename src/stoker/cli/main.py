"""The entry point: gathers the commands, and turns Stoker's errors into short messages."""

from typing import Any

import click

from stoker.cli import bench, cells, cluster, fleet, servers, sessions, tenants, upgrade
from stoker.cli.text import printable
from stoker.errors import StokerError

_SECTIONS = {
    "Clusters": [*cluster.COMMANDS, cells.cell, upgrade.upgrade, *fleet.COMMANDS, servers.server],
    "Tenants": tenants.COMMANDS,
    "Sessions": sessions.COMMANDS,
    "Benchmarks": bench.COMMANDS,
}


class _Stoker(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except StokerError as error:
            raise click.ClickException(printable(str(error))) from error

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        width = max(map(len, self.commands))
        for title, commands in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl(
                    [(f"{each.name:{width}}", each.get_short_help_str(200)) for each in commands]
                )


@click.group(
    cls=_Stoker,
    commands=[command for commands in _SECTIONS.values() for command in commands],
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(package_name="stoker", prog_name="stoker")
def main() -> None:
    """A durable runtime for agent workflows that share model servers and tool sandboxes.

    To begin, run `stoker dev APP.py`, and beside it `stoker start AGENT NAME=TEXT --follow`.
    """
