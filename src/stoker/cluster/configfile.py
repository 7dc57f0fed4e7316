"""Reads and writes the cluster's TOML file."""

import contextlib
import difflib
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from stoker import config as tables
from stoker.cluster.validation import validate
from stoker.config import ClusterConfig, TlsConfig
from stoker.errors import ConfigError

_FILE_BYTES_MAX = 16 << 20

_TABLES: dict[str, type[msgspec.Struct]] = {
    "": ClusterConfig,
    "ledgers": tables.LedgerConfig,
    "members": tables.LedgerMember,
    "nodes": tables.NodeConfig,
    "instances": tables.InstanceConfig,
    "tls": TlsConfig,
    "tenants": tables.TenantConfig,
}


def read_config(path: Path, embedded: bool = False) -> ClusterConfig:
    """Read and validate a file. Paths in it are relative to its folder."""
    config = parse_config(path)
    with _naming(path):
        validate(config, embedded)
    return config


def parse_config(path: Path) -> ClusterConfig:
    """As `read_config`, but the file need only have the right keys and types."""
    with _naming(path):
        return _parse(path)


@contextlib.contextmanager
def _naming(path: Path) -> Iterator[None]:
    try:
        yield
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None


def _parse(path: Path) -> ClusterConfig:
    try:
        if path.stat().st_size > _FILE_BYTES_MAX:
            raise ConfigError(f"the file is over the limit of {_FILE_BYTES_MAX >> 20} MiB")
        config = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), ClusterConfig)
    except OSError as error:
        raise ConfigError(f"cannot read it: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError("it is not UTF-8 text: save it as UTF-8") from None
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise ConfigError(f"it is not valid TOML: {error}") from None
    except msgspec.ValidationError as error:
        raise ConfigError(_explain(str(error))) from None
    folder = path.resolve().parent
    config.data = _beside(folder, config.data)
    config.app = absolute_app(config.app, folder)
    if config.tls:
        ca, cert, key = (_beside(folder, file) for file in astuple(config.tls))
        config.tls = TlsConfig(ca=ca, cert=cert, key=key)
    return config


def write_config(config: ClusterConfig, path: Path, editable: bool = False) -> None:
    """Replace the file in one step, since nodes may be reading it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_suffix(".draft")
    note = b"" if editable else b"# Written at every start, so edits are lost.\n"
    draft.write_bytes(note + msgspec.toml.encode(config))
    draft.replace(path)


def absolute_app(spec: str, folder: Path) -> str:
    """Anchor an app that is named by its file. A module's name is left as it is."""
    return _beside(folder, spec) if re.search(r"\.py(:\w+)?$", spec) else spec


def _beside(folder: Path, path: str) -> str:
    return str(folder / Path(path).expanduser())


def _explain(message: str) -> str:
    problem, _, place = message.partition(" - at `$.")
    place = place.removesuffix("`")
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
        keys = _TABLES[re.sub(r"\[.*?\]", "", place).rpartition(".")[2]].__struct_fields__
        near = difflib.get_close_matches(unknown[1].lower(), keys, 1)
        if unknown[1] in ClusterConfig.__struct_fields__:
            hint = "It belongs at the top of the file, before any [table]"
        else:
            hint = f"Did you mean `{near[0]}`?" if near else f"The keys are {', '.join(keys)}"
        problem = f"unknown key `{unknown[1]}`. {hint}"
    if problem.startswith("Invalid enum value"):
        problem += ". Use host, global or instances"
    problem = problem.replace("Object missing required field", "missing key")
    return f"in {place}: {problem}" if place else problem
