"""Reads and writes the cluster's TOML file."""

import contextlib
import fcntl
import os
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stoker.cluster.configuration.tomlfile import convert, naming, read_toml
from stoker.cluster.configuration.validation import validate
from stoker.config import ClusterConfig

_REWRITTEN = (
    b"# `stoker up` and `dev` write this again at each start. They keep settings, not comments.\n"
)


def read_config(path: Path, embedded: bool = False) -> ClusterConfig:
    """Read and validate a file. Paths in it are relative to its folder."""
    config = parse_config(path)
    with naming(path):
        validate(config, embedded)
    return config


def parse_config(path: Path) -> ClusterConfig:
    """As `read_config`, but the file need only have the right keys and types."""
    with naming(path):
        config = convert(read_toml(path), ClusterConfig)
    folder = path.resolve().parent
    config.data = _beside(folder, config.data)
    config.app = absolute_app(config.app, folder)
    if tls := config.tls:
        ca, cert, key = (_beside(folder, file) for file in (tls.ca, tls.cert, tls.key))
        config.tls = replace(tls, ca=ca, cert=cert, key=key)
    return config


@contextlib.contextmanager
def editing(path: Path) -> Iterator[None]:
    """Keep Stoker's other commands from changing the file. The lock is on its folder."""
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield
    finally:
        os.close(folder)


def write_config(config: ClusterConfig, path: Path, editable: bool = False) -> None:
    """Replace the file in one step, since nodes may be reading it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_suffix(".draft")
    note = b"" if editable else _REWRITTEN
    if Path(config.data) == path.resolve().parent:  # A copy of the folder must not use this one.
        config = replace(config, data=".")
    draft.write_bytes(note + msgspec.toml.encode(config))
    draft.replace(path)


def absolute_app(spec: str, folder: Path) -> str:
    """Anchor an app that is named by its file. A module's name is left as it is."""
    return _beside(folder, spec) if re.search(r"\.py(:\w+)?$", spec) else spec


def _beside(folder: Path, path: str) -> str:
    return str(folder / Path(path).expanduser())
