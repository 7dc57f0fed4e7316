"""The entry point: gathers the commands, and turns Stoker's errors into short messages."""

import io
import os
import re
import sys
from collections import Counter
from typing import Any

import click

from stoker.cli import bench, cells, cluster, files, fleet, servers, sessions, tenants, upgrade
from stoker.cli.text import printable
from stoker.errors import StokerError

_SECTIONS = {
    "Clusters": [*cluster.COMMANDS, cells.cell, upgrade.upgrade, *fleet.COMMANDS, servers.server],
    "Tenants": tenants.COMMANDS,
    "Sessions": [*sessions.COMMANDS, files.files],
    "Benchmarks": bench.COMMANDS,
}


def _refuse_repeats(command: click.Command, parent: click.Context, args: list[str]) -> None:
    """Click would silently keep the last value of an option that is given twice."""
    ctx = click.Context(command, parent, resilient_parsing=True, **command.context_settings)
    _, rest, given = command.make_parser(ctx).parse_args(list(args))
    for it, times in Counter(given).items():
        if times > 1 and isinstance(it, click.Option) and not (it.multiple or it.is_flag):
            raise click.UsageError(
                f"{it.opts[-1]} is given {times} times, and takes one value for the whole command."
            )
    if isinstance(command, click.Group) and rest and (inner := command.get_command(ctx, rest[0])):
        _refuse_repeats(inner, ctx, rest[1:])


class _Stoker(click.Group):
    def resolve_command(self, ctx: click.Context, args: list[str]) -> Any:
        name, command, rest = super().resolve_command(ctx, args)
        if command and not ctx.resilient_parsing:
            _refuse_repeats(command, ctx, rest)
        return name, command, rest

    def invoke(self, ctx: click.Context) -> Any:
        # These are not refused at once, since a file's name need not be UTF-8.
        garbled = [word for word in ctx.args if re.search("[\udc80-\udcff]", word)]
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # Click ends quietly when the output's reader has left.
        except UnicodeEncodeError as error:
            if not garbled:
                raise
            raise click.UsageError(f"{os.fsencode(garbled[0])!r} is not UTF-8.") from error
        except (StokerError, OSError) as error:
            raise click.ClickException(printable(str(error) or repr(error))) from error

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
    if isinstance(sys.stdout, io.TextIOWrapper):  # The terminal may lack some characters.
        sys.stdout.reconfigure(errors="backslashreplace")
