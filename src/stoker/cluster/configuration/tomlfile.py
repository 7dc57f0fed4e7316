"""Reads a TOML file that a person wrote into typed tables, with errors that say what to change."""

import contextlib
import difflib
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from stoker.cluster.configuration.inputs import read_limited
from stoker.errors import ConfigError

T = TypeVar("T")


@contextlib.contextmanager
def naming(path: Path) -> Iterator[None]:
    """Put the file's name before each `ConfigError`."""
    try:
        yield
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(read_limited(path).decode("utf-8-sig"))
    except OSError as error:
        raise ConfigError(f"cannot read it: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError("it is not UTF-8 text: save it as UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise ConfigError(f"it is not valid TOML: {error}") from None


def convert(document: dict[str, Any], kind: type[T], strict: bool = True) -> T:
    try:
        return msgspec.convert(document, kind, strict=strict)
    except msgspec.ValidationError as error:
        raise ConfigError(_explain(str(error), inspect.type_info(kind))) from None


def _explain(message: str, root: inspect.Type) -> str:
    problem, _, place = message.partition(" - at `$.")
    place = place.removesuffix("`")
    here = [root]
    for key in re.sub(r"\[.*?\]", "", place).split(".") if place else ():
        here = [part for name, kind in _fields(here) if name == key for part in _parts(kind)]
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
        problem = f"unknown key `{unknown[1]}`. {_hint(unknown[1], here, root)}"
    elif problem.startswith("Invalid enum value"):
        choices = (str(v) for k in here if isinstance(k, inspect.LiteralType) for v in k.values)
        problem += f". Use one of {', '.join(choices)}"
    problem = problem.replace("Object missing required field", "missing key")
    return f"in {place}: {problem}" if place else problem


def _hint(key: str, here: list[inspect.Type], root: inspect.Type) -> str:
    if key in dict(_fields([root])):
        return "It belongs at the top of the file, before any [table]"
    keys = list(dict(_fields(here)))
    near = difflib.get_close_matches(key.lower(), keys, 1)
    return f"Did you mean `{near[0]}`?" if near else f"The keys are {', '.join(keys)}"


def _fields(kinds: list[inspect.Type]) -> list[tuple[str, inspect.Type]]:
    tables = (kind for kind in kinds if isinstance(kind, inspect.StructType))
    return [(field.encode_name, field.type) for table in tables for field in table.fields]


def _parts(kind: inspect.Type) -> list[inspect.Type]:
    """What a value may be, or its items if it has some."""
    if isinstance(kind, inspect.UnionType):
        return [part for each in kind.types for part in _parts(each)]
    if isinstance(kind, inspect.CollectionType):
        return _parts(kind.item_type)
    return _parts(kind.value_type) if isinstance(kind, inspect.DictType) else [kind]
