"""The entry point: gathers the commands, and turns Stoker's errors into one-line messages."""

from typing import Any

import click

from stoker.cli import bench, cluster, fleet, sessions
from stoker.cli.text import printable
from stoker.errors import StokerError


class _Stoker(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except StokerError as error:
            raise click.ClickException(printable(str(error))) from error


@click.group(
    cls=_Stoker,
    commands=[*cluster.COMMANDS, *fleet.COMMANDS, *sessions.COMMANDS, *bench.COMMANDS],
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(package_name="stoker", prog_name="stoker")
def main() -> None:
    """A durable runtime for agent workflows that share model servers and tool sandboxes."""
