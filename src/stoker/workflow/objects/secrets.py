"""Keeps the secrets of a node's environment out of snapshots, which go to the ledger.

Where the app has copied one into a variable outside the object, the snapshot has its name.
"""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.objects.databases import HEADER
from stoker.workflow.objects.graph.layouts import SCALARS
from stoker.workflow.objects.graph.paths import present_parts
from stoker.workflow.objects.graph.stored import Graph
from stoker.workflow.objects.graph.writer import Unsavable
from stoker.workflow.objects.image import Image
from stoker.workflow.rules import current_rules

_NAME = re.compile(r"key|token|secret|passw|pass\b|credential|auth(?!or)|dsn\b", re.IGNORECASE)
_URL_WITH_A_PASSWORD = re.compile(r"://[^/@]*:[^/@]+@")
_ORDINARY = re.compile(r".{,7}|[A-Za-z]{,15}|[0-9.]{,15}|/.*", re.DOTALL)
"""Words, numbers and paths turn up in other text by chance, which a new secret would then alter."""

_WORD = re.compile(r".{,5}|[^\W\d][^\W\dA-Z]{,24}(['\u2019/][^\W\d]{,24})?|[A-Z]{,15}")
_SETTING = re.compile(rf"\w\s*=|({_NAME.pattern})\w*\W?\s*:", re.IGNORECASE)


def is_a_secrets_name(name: str) -> bool:
    return bool(_NAME.search(name))


def is_ordinary(value: str) -> bool:
    return bool(_ORDINARY.fullmatch(value))


def is_a_secret(name: str, value: str) -> bool:
    if is_ordinary(value):
        return False
    return is_a_secrets_name(name) or bool(_URL_WITH_A_PASSWORD.search(value))


def is_prose(text: str) -> bool:
    """Whether it is several words, with no setting among them and nothing that could be a code."""
    words = re.findall(r"[^\s.,;:!?()\"{}*-]+", text)
    is_plain = all(_WORD.fullmatch(word) for word in words) and len(text.split()) >= 3
    return is_plain and not (_SETTING.search(text) or _URL_WITH_A_PASSWORD.search(text))


def texts_in(value: Any) -> Iterator[str | bytes]:
    met, waiting = set(), [value]
    for item in waiting:
        if type(item) is str or type(item) is bytes:
            yield item
        elif type(item) not in SCALARS and id(item) not in met:
            met.add(id(item))
            waiting += present_parts(item)


def _holds(text: Any, secret: str) -> bool:
    return secret in text if type(text) is str else os.fsencode(secret) in text


class Secrets:
    def __init__(self, image: Image) -> None:
        self._image = image
        self._values = {k: v for k, v in os.environ.items() if is_a_secret(k, v)}
        """Those that a new process will have too."""
        self._the_nodes = frozenset(self._values)
        self._passing: dict[str, str] = {}
        """Those that it will not."""
        self._read: dict[str, bool] = {}
        self._hidden: dict[str | bytes, list[Any]] = {}
        self._plain: set[str | bytes] = set()
        """Text that has a secret in it, but did not get that from the environment."""
        self._public: set[str] = set()
        self.arguments: list[Any] = []
        """Those of the calls since the last snapshot."""
        self.in_use: Any = None
        """The object, while a method runs."""

    def listen(self) -> None:
        """It takes the place of the last one that listened."""
        _listeners()[:] = [self.note_read]

    def note_read(self, name: str) -> None:
        self._read[name] = True

    def note_loaded(self, name: str, value: str, lasting: bool) -> None:
        """With `lasting`, a restore loads it again."""
        if is_a_secret(name, value):
            (self._values if lasting else self._passing).setdefault(name, value)

    def note_unloaded(self, name: str) -> None:
        """A restore will not load it again after all."""
        if name in self._values and name not in self._the_nodes:
            self._passing[name] = self._values.pop(name)
            self._hidden = {k: v for k, v in self._hidden.items() if name not in v[1::2]}

    def are_in(self, graph: Graph) -> bool:
        secrets = (self._passing | self._values).values()
        data = msgspec.msgpack.encode(graph) if secrets else b""
        return any(_holds(data, secret) for secret in secrets)

    def note_restored(self, graph: Graph) -> None:
        parts = [(node.items, node.attributes) for node in graph.nodes]
        for text in texts_in([parts, [edit.assigned for edit in graph.edits]]):
            if any(_holds(text, secret) for secret in self._values.values()):
                self._plain.add(text)

    def is_known(self, text: str) -> bool:
        """Whether the ledger has it already, or would have only a name for it."""
        if any(each in text and self.was_copied(name, each) for name, each in self._values.items()):
            return True
        return any(_holds(each, text) for each in texts_in([self.arguments, self.in_use]))

    def hide(self, text: Any, title: str, outside: bool) -> list[Any] | None:
        held = {n: v for n, v in (self._passing | self._values).items() if _holds(text, v)}
        if not held:
            return None
        if not outside:
            self._public.update(held)
            return None
        if text not in self._hidden and text not in self._plain:
            held = {name: secret for name, secret in held.items() if self.was_copied(name, secret)}
            if (passing := held.keys() - self._values.keys()) and current_rules() >= 3:
                raise Unsavable(
                    title,
                    None,
                    f"it holds the secret {min(passing)}, which a new process would not have. "
                    "Load that when the app is imported",
                )
            if held and type(text) is bytes and text.startswith(HEADER):
                raise Unsavable(title, None, f"it holds the secret {min(held)}")
            if held := {name: secret for name, secret in held.items() if name in self._values}:
                self._hidden[text] = _split(text, held)
            else:
                self._plain.add(text)
        return self._hidden.get(text)

    def was_copied(self, name: str, secret: str) -> bool:
        """Not if a client could have given it, since the text would then change with the secret."""
        if name in self._public or any(_holds(each, secret) for each in texts_in(self.arguments)):
            return False
        if any(_holds(each, secret) for each in self._plain):
            return False
        if name not in self._read:  # The import may have read it.
            self._read[name] = self._image.holds(
                lambda value: type(value) in (str, bytes) and _holds(value, secret)
            )
        return self._read[name]

    def reveal(self, pieces: list[Any]) -> Any:
        whole = pieces[0]
        for name, rest in zip(pieces[1::2], pieces[2::2], strict=True):
            if (secret := self._values.get(name, os.environ.get(name))) is None:
                raise BadRequest(f"the object holds the secret {name}, which this node lacks")
            self._values[name], self._read[name] = secret, True
            whole += (secret if type(whole) is str else os.fsencode(secret)) + rest
        self._hidden[whole] = pieces
        return whole


def _split(text: Any, held: dict[str, str]) -> list[Any]:
    names = {secret: name for name, secret in sorted(held.items(), reverse=True)}
    pattern = "|".join(map(re.escape, sorted(names, key=len, reverse=True)))
    pieces: list[Any] = re.split(f"({pattern})", os.fsdecode(text))
    if type(text) is bytes:
        pieces[::2] = map(os.fsencode, pieces[::2])
    pieces[1::2] = map(names.__getitem__, pieces[1::2])
    return pieces


@cache
def _listeners() -> list[Callable[[str], None]]:
    """Each is told of the variables of the environment that code reads, other than Stoker's."""
    listeners: list[Callable[[str], None]] = []
    environment: Any = type(os.environ)
    plain = environment.__getitem__

    def noted(self: Any, name: Any) -> Any:
        value, frame = plain(self, name), sys._getframe().f_back
        while frame and frame.f_globals.get("__name__") in PLUMBING:
            frame = frame.f_back
        reader = frame.f_globals.get("__name__", "") if frame else ""
        if reader.partition(".")[0] not in ("stoker", "subprocess"):
            for listener in listeners:
                listener(os.fsdecode(name))
        return value

    environment.__getitem__ = noted
    return listeners


PLUMBING = ("os", "collections.abc", "_collections_abc")
"""The modules through which code reaches the environment."""
