"""Such a snapshot is a table of names. One with a colon is a variable outside the object."""

from __future__ import annotations

import os
import sys
import typing
from types import ModuleType
from typing import Any, ClassVar, Final, NamedTuple

import msgspec

from stoker.errors import ConfigError
from stoker.protocol import stored
from stoker.workflow.encoding.values import Codec, codec_for
from stoker.workflow.objects.format2 import fixups, plain
from stoker.workflow.objects.graph.names import look_up
from stoker.workflow.rules import current_rules, following

BY_INIT = "set up by __init__"
"""Among the settings: `__init__` loaded variables into the environment, or set a signal handler."""

_TYPED, _MENDS, _UNSET, _HIDDEN = "typed", "~mends-1", "~unset-1", "~secrets-1"
_SETTINGS, _IMPORTS, _INIT, _DICE = ":settings-1", ":imports-1", ":init-1", "~random-1"
_ONLY_IN_FORMAT_2 = _UNSET, _HIDDEN, _SETTINGS, _IMPORTS, _INIT
_NOTES = _MENDS, *_ONLY_IN_FORMAT_2


class Old(NamedTuple):
    table: dict[str, Any]

    @property
    def secrets(self) -> list[str]:
        return str(self.table.get(_HIDDEN, "")).split()

    @property
    def imports(self) -> list[str]:
        return str(self.table.get(_IMPORTS, "")).split()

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
    return "." in key.partition(":")[2]


def read(old: Old, cls: type) -> tuple[dict[str, Any], dict[str, Any]]:
    """The object's attributes, and what it had changed outside itself."""
    table = old.table
    for name in old.secrets:
        mark, secret = f"\0${name}\0", os.environ.get(name, "")
        table = {k: _replace(v, mark, secret) if ":" in k else v for k, v in table.items()}
    values = {key: _value(key, packed, cls) for key, packed in table.items() if key not in _NOTES}
    if _MENDS in table:
        whole = {k for k in values if not _is_typed(table[k]) or _codec(k, cls)}
        fixups.apply(values, {k: v for k, v in table[_MENDS][2].items() if k in whole})
    attributes = {key: values.pop(key) for key in list(values) if not _is_outside(key)}
    if current_rules() == 1 and table.keys().isdisjoint(_ONLY_IN_FORMAT_2):
        return attributes, values  # In format 1 these are attributes, so they keep their names.
    deleted = dict.fromkeys(filter(_is_outside, table.get(_UNSET, "").split()))
    outside = {
        key.replace(":.", ".").replace(":", ".").lstrip("."): (
            value.get(_DICE, value) if type(value) is dict else value
        )
        for key, value in (values | deleted).items()
    }
    settings = plain.unpack(table.get(_SETTINGS, ["dict"]))
    if _INIT in table:
        settings[BY_INIT] = []
    return attributes, outside | {f"<{name}>": value for name, value in settings.items()}


def _codec(key: str, cls: type) -> Codec | None:
    owner, name = cls, key
    if _is_outside(key):
        module, _, variable = key.partition(":")
        path, _, name = variable.rpartition(".")
        owner = look_up(sys.modules.get(module or cls.__module__), path)
    with following(2):
        return annotated(owner, name) if isinstance(owner, type | ModuleType) else None


def annotated(owner: Any, name: str) -> Codec | None:
    kind = typing.get_type_hints(owner, include_extras=True).get(name)
    if typing.get_origin(kind) in (ClassVar, Final):
        kind = typing.get_args(kind)[0]
    return None if kind in (None, ClassVar, Final) else codec_for(kind)


def _is_typed(packed: Any) -> bool:
    return type(packed) is list and packed[0] == _TYPED


def _value(key: str, packed: Any, cls: type) -> Any:
    """A value whose annotation has since been removed comes back as JSON."""
    if not _is_typed(packed):
        return plain.unpack(packed)
    if (codec := _codec(key, cls)) is None:
        return msgspec.json.decode(packed[1])
    with following(2):
        return codec.decode(packed[1], f"the saved `{key}`")


def _replace(packed: Any, old: str, new: str) -> Any:
    if type(packed) is list:  # It starts with the name of a type.
        return [packed[0], *(_replace(part, old, new) for part in packed[1:])]
    if type(packed) is bytes:
        return packed.replace(old.encode(), os.fsencode(new))
    return packed.replace(old, new) if type(packed) is str else packed
