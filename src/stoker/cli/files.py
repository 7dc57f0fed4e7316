"""The commands for the files that a session keeps."""

from __future__ import annotations

import sys
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING

import click

from stoker.cli.connection import connected
from stoker.cli.text import echo, echo_json, echo_table

if TYPE_CHECKING:
    from stoker.client import Client

_SESSION = click.argument("session_id", metavar="ID")


@click.group()
def files() -> None:
    """List, read, upload and drop a session's files, without waking it."""


def _moment(at: float) -> str:
    try:
        return f"{datetime.fromtimestamp(at).astimezone():%Y-%m-%d %H:%M:%S}"
    except (OverflowError, ValueError):
        return "-"


@files.command("list")
@_SESSION
@click.argument("name", required=False)
@click.argument("path", default="")
@click.option("--deep", is_flag=True, help="Also list what its folders hold.")
@connected
def list_files(
    client: Client, as_json: bool, session_id: str, name: str | None, path: str, deep: bool
) -> None:
    """List its checkpoints, uploads and workspaces, or a folder of the one called NAME."""
    session = client.session(session_id)
    if name is None:
        names = session.checkpoints()
        headings, rows = ["name", "updated"], [[it.name, _moment(it.updated_at)] for it in names]
    else:
        paths, headings = session.files(name).list(path, deep=deep), ["bytes", "modified", "path"]
        endings = {"folder": "/", "link": " -> ", "pipe": "|", "file": ""}
        rows = [
            [f"{it.size:,}", _moment(it.modified_at), it.path + endings[it.kind] + it.target]
            for it in paths
        ]
    if not as_json:
        return echo_table(headings, rows)
    for each in names if name is None else paths:
        echo_json(each)


@files.command()
@_SESSION
@click.argument("name")
@click.argument("path")
@click.option("--output", "-o", type=click.Path(dir_okay=False, path_type=Path), help="Save it.")
@connected
def get(
    client: Client, as_json: bool, session_id: str, name: str, path: str, output: Path | None
) -> None:
    """Print one file. A file or a pipe gets its exact bytes."""
    kept = client.session(session_id).files(name)
    if output is not None:
        kept.download(path, output)
    elif sys.stdout.isatty():
        echo(kept.read(path).decode(errors="backslashreplace"), nl=False)
    else:
        click.echo(kept.read(path), nl=False)


@files.command()
@_SESSION
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--name", help="Keep it under this name, in place of what that had.  [default: new]")
@click.option("--path", default="", help="Its path there.  [default: the file's own name]")
@connected
def put(
    client: Client, as_json: bool, session_id: str, file: Path, name: str | None, path: str
) -> None:
    """Upload FILE, and print the name that it is kept under."""
    kept = client.session(session_id).upload(file, path=path, name=name)
    echo_json(kept) if as_json else echo(kept.name)


@files.command()
@_SESSION
@click.argument("name")
@click.argument("from_id")
@click.argument("from_name")
@connected
def keep(
    client: Client, as_json: bool, session_id: str, name: str, from_id: str, from_name: str
) -> None:
    """Keep another checkpoint of the same tenant under NAME. Nothing is copied."""
    from stoker.workflow.checkpoints import Checkpoint

    kept = client.session(session_id).keep(name, Checkpoint(from_id, from_name))
    echo_json(kept) if as_json else echo(kept.name)


@files.command()
@_SESSION
@click.argument("name")
@connected
def drop(client: Client, as_json: bool, session_id: str, name: str) -> None:
    """Give up a name. Forks keep their files."""
    client.session(session_id).files(name).drop()
