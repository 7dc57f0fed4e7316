"""Writing to a terminal. What users and models wrote is shown, never obeyed as escape codes."""

import re
import sys
from collections.abc import Sequence

import click
import msgspec

_CONTROL = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")
_FIGURE = re.compile(r"[\d,./% ]+( ?(ms|s|min|h|MB))?|-")


def printable(text: str) -> str:
    return _CONTROL.sub(lambda match: f"\\u{ord(match[0]):04x}", text)


def echo(text: str = "", *, err: bool = False, nl: bool = True, fg: str | None = None) -> None:
    text = printable(text)
    click.echo(click.style(text, fg=fg) if fg else text, err=err, nl=nl)


def echo_json(value: object) -> None:
    """Print a value on one line, so that a stream of values is JSON Lines."""
    echo(msgspec.json.encode(value).decode())


def echo_value(value: object) -> None:
    """A string as it is, and anything else as JSON. A file or a pipe gets its exact UTF-8."""
    if not isinstance(value, str):
        echo_json(value)
    elif sys.stdout.isatty():
        echo(value)
    else:
        click.echo(value.encode())


def echo_table(headings: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    """Columns of figures are aligned to the right."""
    columns = []
    for heading, *cells in zip(headings, *rows, strict=True):
        width = max(map(len, [heading, *cells]))
        align = str.rjust if all(map(_FIGURE.fullmatch, cells)) else str.ljust
        columns.append([align(cell, width) for cell in (heading.upper(), *cells)])
    echo("\n".join("  ".join(cells).rstrip() for cells in zip(*columns, strict=True)))
