"""Such a snapshot is a table of names. One with a colon is a variable outside the object."""

from __future__ import annotations

import os
import sys
import typing
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from random import Random
from typing import Any, ClassVar, Final, NamedTuple

import msgspec

from stoker.errors import BadRequest, ConfigError
from stoker.protocol import stored
from stoker.workflow.encoding.values import Codec, codec_for
from stoker.workflow.objects.format2 import fixups, plain
from stoker.workflow.objects.format2.search import Search
from stoker.workflow.objects.format2.variables import Scope
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.kinds import is_installed
from stoker.workflow.objects.outside import Outside
from stoker.workflow.rules import current_rules, following

_TYPED, _MENDS, _UNSET, _HIDDEN = "typed", "~mends-1", "~unset-1", "~secrets-1"
_SETTINGS, _IMPORTS, _INIT, _DICE = ":settings-1", ":imports-1", ":init-1", "~random-1"
_NOTES = _MENDS, _UNSET, _HIDDEN
_ONLY_IN_FORMAT_2 = _UNSET, _HIDDEN, _SETTINGS, _IMPORTS, _INIT
_LIMITS = ("AS", "CPU", "DATA", "FSIZE", "NOFILE", "NPROC", "STACK")


class Old(NamedTuple):
    table: dict[str, Any]

    @property
    def attributes(self) -> list[str]:
        return [key for key in self.table if not _is_outside(key) and key not in _NOTES]

    @property
    def unset(self) -> list[str] | None:
        """What `__init__` could set, but did not or was since deleted. Format 1 does not say."""
        return self.table[_UNSET].split() if _UNSET in self.table else None

    @property
    def needs_init(self) -> bool:
        """`__init__` loaded variables into the environment, or set a signal handler."""
        return _INIT in self.table

    @property
    def is_marked(self) -> bool:
        return not self.table.keys().isdisjoint((_MENDS, _UNSET, _SETTINGS, _IMPORTS))


def parse(data: bytes) -> Old | None:
    """None if Stoker cannot have written it."""
    try:
        table = stored.decode(data, dict[str, Any]) if data[:1] == b"\x01" else None
        for packed in (table or {}).values():
            if type(packed) is dict:
                return None
            if type(packed) is list and packed[0] not in (_TYPED, "int", "deque"):
                plain.CONTAINERS[packed[0]]
    except (msgspec.DecodeError, ConfigError, LookupError, TypeError):
        return None
    return None if table is None else Old(table)


def _is_outside(key: str) -> bool:
    return key in (_SETTINGS, _IMPORTS, _INIT) or "." in key.partition(":")[2]


def restore(old: Old, cls: type, outside: Outside | None) -> dict[str, Any]:
    """Brings back what is outside the object, and returns its attributes."""
    table, search = dict(old.table), Search(cls, everywhere=outside is not None)
    if outside:
        table = _reveal(table, outside)
        outside.settings.restore(_settings(plain.unpack(table.get(_SETTINGS, ["dict"]))))
        libraries = _libraries([*table, *(old.unset or ())])
        for module in [*table.get(_IMPORTS, "").split(), *libraries]:
            with suppress(ModuleNotFoundError):  # A deploy has removed it.
                import_module(module)
            search.go_on()
    found = table.pop(_MENDS, None)
    values = {key: _value(key, packed, cls, search) for key, packed in table.items()}
    if found:
        fixups.apply(
            values, {k: v for k, v in found[2].items() if _is_whole(k, table, cls, search)}
        )
    own = {*old.attributes, *(key for key in values if _is_of_format_1(key, old, search))}
    attributes = {key: value for key, value in values.items() if key in own}
    for key, value in (values | dict.fromkeys(old.unset or (), ABSENT)).items():
        scope, name = _variable(key, search)
        if scope and outside:
            _write(scope, name, value)
        elif scope and scope.owner is not None and value is not ABSENT:
            attributes[name] = value  # A class attribute becomes the object's.
        elif outside and _is_outside(key) and key not in own:
            _refuse_if_renamed(key, search)
    return attributes


def _is_of_format_1(key: str, old: Old, search: Search) -> bool:
    """That saved only attributes, and one's name may look like a variable's, as a URL does."""
    if current_rules() > 1 or not old.table.keys().isdisjoint(_ONLY_IN_FORMAT_2):
        return False
    return _is_outside(key) and _variable(key, search)[0] is None and not _renamed(key, search)


def _variable(key: str, search: Search) -> tuple[Scope | None, str]:
    scope, _, name = key.rpartition(".")
    return (search.scopes.get(scope), name) if ":" in key else (None, key)


def _renamed(key: str, search: Search) -> str:
    """Another module that has the variable, if its own is gone."""
    module, _, variable = key.partition(":")
    label, _, name = variable.rpartition(".")
    if module and not any(other.startswith(f"{module}:") for other in search.scopes):
        for other, scope in search.scopes.items():
            if scope.label == label and name in scope.first and other[0] != ":":
                return other.partition(":")[0]
    return ""


def _refuse_if_renamed(key: str, search: Search) -> None:
    """A deploy may remove a variable. But this format cannot follow a module that was renamed."""
    if other := _renamed(key, search):
        raise BadRequest(
            f"the object has changed {key.partition(':')[0]}.{key.rpartition('.')[2]}, and its "
            f"class now reaches {other} instead. Keep that module under its old name"
        )


def _codec(key: str, cls: type, search: Search) -> Codec | None:
    scope, name = _variable(key, search)
    owner = cls if scope is None else scope.owner
    return None if owner is None else annotated(owner, name)


def annotated(owner: Any, name: str) -> Codec | None:
    kind = typing.get_type_hints(owner, include_extras=True).get(name)
    if typing.get_origin(kind) in (ClassVar, Final):
        kind = typing.get_args(kind)[0]
    return None if kind in (None, ClassVar, Final) else codec_for(kind)


def _is_typed(packed: Any) -> bool:
    return type(packed) is list and packed[0] == _TYPED


def _is_whole(key: str, table: dict[str, Any], cls: type, search: Search) -> bool:
    return key in table and (not _is_typed(table[key]) or _codec(key, cls, search) is not None)


def _value(key: str, packed: Any, cls: type, search: Search) -> Any:
    """A value whose annotation has since been removed comes back as JSON."""
    if not _is_typed(packed):
        return plain.unpack(packed)
    with following(2):
        codec = _codec(key, cls, search)
        if codec is None:
            return msgspec.json.decode(packed[1])
        return codec.decode(packed[1], f"the saved `{key}`")


def _write(scope: Scope, name: str, value: Any) -> None:
    first = scope.first.get(name)
    if not (type(value) is dict and _DICE in value):
        scope.write(name, value)
    elif type(first) is Random:
        first.setstate(value[_DICE])
    elif generator := getattr(first, "bit_generator", None):
        generator.state = value[_DICE]


def _libraries(keys: list[str]) -> list[str]:
    """Those whose variables it holds. An attribute's name may look like such a key too."""
    found = []
    for module in filter(None, (key.partition(":")[0] for key in keys if _is_outside(key))):
        top = module.partition(".")[0]
        spec = None if top in sys.modules or not top.isidentifier() else find_spec(top)
        is_a_library = top in sys.stdlib_module_names or (spec and is_installed(spec.origin or ""))
        if is_a_library or top in sys.modules:
            found.append(module)
    return found


def _settings(saved: dict[str, Any]) -> dict[str, Any]:
    """In the present form."""
    if folder := saved.pop("working directory", ""):
        saved["working directory"] = folder, True
    if limits := saved.get("resource limit"):
        saved["resource limit"] = {f"RLIMIT_{_LIMITS[n]}": limit for n, limit in limits.items()}
    if added := saved.get("module path"):
        saved["module path"] = added, []
    if b"TZ" in saved.get("environment", ()):
        saved["time zone"] = saved["environment"][b"TZ"]
    return saved


def _reveal(table: dict[str, Any], outside: Outside) -> dict[str, Any]:
    for name in table.pop(_HIDDEN, "").split():
        if name not in os.environ:
            raise BadRequest(f"the object holds the secret {name}, which this node lacks")
        outside.secrets.note_read(name)
        mark, secret = f"\0${name}\0", os.environ[name]
        table = {k: _replace(v, mark, secret) if ":" in k else v for k, v in table.items()}
    return table


def _replace(packed: Any, old: str, new: str) -> Any:
    if type(packed) is list:  # It starts with the name of a type.
        return [packed[0], *(_replace(part, old, new) for part in packed[1:])]
    if type(packed) is bytes:
        return packed.replace(old.encode(), os.fsencode(new))
    return packed.replace(old, new) if type(packed) is str else packed
