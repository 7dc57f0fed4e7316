"""Keeps the secrets of a node's environment out of snapshots, which go to the ledger.

Where a variable outside the object holds one, the snapshot has its name in its place.
"""

from __future__ import annotations

import os
import re
from collections.abc import Mapping
from typing import Any

from stoker.errors import BadRequest
from stoker.protocol import stored

_NAME = re.compile(r"key|token|secret|passw|pass\b|credential|auth(?!or)|dsn\b", re.IGNORECASE)
_URL_WITH_A_PASSWORD = re.compile(r"://[^/@]*:[^/@]+@")
_ORDINARY = re.compile(r".{,7}|[A-Za-z]{,15}|[0-9.]{,15}|/.*", re.DOTALL)
"""Words, numbers and paths turn up in other text by chance, which a new secret would then alter."""
_HIDDEN = "~secrets-1"
"""In a snapshot: the names that stand in it."""


def is_a_secrets_name(name: str) -> bool:
    return bool(_NAME.search(name))


def is_a_secret(name: str, value: str) -> bool:
    return is_a_secrets_name(name) or bool(_URL_WITH_A_PASSWORD.search(value))


class Secrets:
    """Those that the environment has when this is made, as a new process will too."""

    def __init__(self) -> None:
        self._environment = dict(os.environ)
        found = [
            (name, value)
            for name, value in self._environment.items()
            if is_a_secret(name, value) and value.isascii() and not _ORDINARY.fullmatch(value)
        ]
        self._values = dict(sorted(found, key=lambda pair: (-len(pair[1]), pair[0])))

    def is_hidden(self, text: str) -> bool:
        return any(value in text for value in self._values.values())

    def hide(self, snapshot: bytes) -> bytes:
        held = {name: value for name, value in self._values.items() if value.encode() in snapshot}
        if not held:
            return snapshot
        saved, names = stored.decode(snapshot, dict[str, Any]), []
        for name, value in held.items():
            if (hidden := _replace_outside(saved, value, _mark(name))) != saved:
                saved = hidden
                names.append(name)
        return stored.encode(saved | {_HIDDEN: " ".join(names)}) if names else snapshot

    def reveal(self, snapshot: bytes) -> bytes:
        if _HIDDEN.encode() not in snapshot:
            return snapshot
        saved = stored.decode(snapshot, dict[str, Any])
        for name in saved.pop(_HIDDEN, "").split():
            if name not in self._environment:
                raise BadRequest(f"the object holds the secret {name}, which this node lacks")
            saved = _replace_outside(saved, _mark(name), self._environment[name])
        return stored.encode(saved)


def _mark(name: str) -> str:
    return f"\0${name}\0"


def _replace_outside(saved: Mapping[str, Any], old: str, new: str) -> dict[str, Any]:
    """What the object itself holds stays as it is."""
    return {key: _replace(each, old, new) if ":" in key else each for key, each in saved.items()}


def _replace(packed: Any, old: str, new: str) -> Any:
    if type(packed) is list:  # It starts with the name of a type.
        return [packed[0], *(_replace(part, old, new) for part in packed[1:])]
    if type(packed) is bytes:
        return packed.replace(old.encode(), os.fsencode(new))
    return packed.replace(old, new) if type(packed) is str else packed
