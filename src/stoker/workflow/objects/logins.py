"""Finds the secrets that a change has from a file or a service. No name could stand for them."""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, cached_property
from itertools import filterfalse
from typing import Any

from stoker.workflow.objects import setups
from stoker.workflow.objects.differences import INSIDE, Change
from stoker.workflow.objects.graph.layouts import attributes
from stoker.workflow.objects.graph.paths import changeable_parts
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import Headers
from stoker.workflow.objects.secrets import Secrets, is_a_secret, is_ordinary, is_prose, texts_in
from stoker.workflow.rules import current_rules

FILES_MAX, FILE_BYTES_MAX = 100, 64 << 10
_SURE_NAME = re.compile(
    r"((api|access|private|secret).?key|token|secret|pass(wd|word)?"
    r"|auth(orization)?|credential|cookie)s?$",
    re.IGNORECASE,
)
"""Unlike `sort_key` or `tokenizer`."""
_SECRETS_FILE = re.compile(r"/secrets/|[/._-](key|token|secret|password|cred(ential)?)s?(\.\w+)?$")


class Logins:
    def __init__(self, image: Image, secrets: Secrets) -> None:
        self._image, self._secrets = image, secrets
        self._files: dict[str, bool] = {}
        """The last that calls have opened, and whether they only read each."""
        self._cleared: set[str] = set()
        """Text that was in none of them when it was first saved."""

    def listen(self) -> None:
        """It takes the place of the last one that listened."""
        if not setups.READS_A_FILE.isdisjoint(self._image.names):
            _noted_in()[:] = [self._files]

    def look_again(self) -> None:
        vars(self).pop("_read_keys", None)

    @cached_property
    def _read_keys(self) -> dict[str, set[str]]:
        return setups.keys_read_from_files(self._image.functions)

    def gained(self, change: Change) -> dict[str, str]:
        """The new entries of a dict or of a client's headers that look like secrets."""
        place, key, value = change
        if type(place) is Headers:
            entries = {key: value}
        elif key is INSIDE and type(value) is dict:
            entries = value
        else:
            return {}
        first = {each for each in place.items if type(each) is str}
        return {k: v for k, v in entries.items() if _looks_secret(k, v) and v not in first}

    def from_a_file(self, change: Change) -> str | None:
        """The key of such an entry, if a line reads a file into it, or a file has a header's text.
        In a dict that would show nothing, since ordinary data has keys such as `eos_token`."""
        may_be = current_rules() >= 3 and (type(change.place) is Headers or self._read_keys)
        for key, text in self.gained(change).items() if may_be else ():
            is_read = key.lower() in self._read_keys.get(change.name, ())
            is_read = is_read or (type(change.place) is Headers and self._was_read(key, text))
            if is_read and not self._secrets.is_known(text):
                return key
        return None

    def _was_read(self, key: str, text: str) -> bool:
        if text not in self._cleared:
            word = _last_word(text)
            for contents in map(self._contents, list(self._files)):
                if word == contents.strip() or (_SURE_NAME.search(key) and word in contents):
                    return not is_ordinary(word)
            self._cleared.add(text)
        return False

    def is_renewed(self, change: Change) -> bool:
        """Whether a setting now holds a secret that no call was given, as after a fresh login."""
        if not _looks_secret(change.key, change.value):
            return False
        return not self._secrets.is_known(_last_word(change.value))

    def are_in(self, change: Change) -> bool:
        """Whether there seems to be one anywhere in what a first-use block has read."""
        files = [self._contents(each) for each in list(self._files) if _SECRETS_FILE.search(each)]
        texts = list(map(os.fsdecode, texts_in(change.value)))
        found = [each for each in texts if is_a_secret("", each)]
        for text, word in zip(texts, map(_last_word, texts), strict=True):
            if not is_ordinary(word) and any(word in contents for contents in files):
                found.append(text)
        for name, part in _named_parts(change):
            if type(name) is str and _SURE_NAME.search(name):
                found += filterfalse(is_ordinary, map(os.fsdecode, texts_in(part)))
            elif _looks_secret(name, part) and _is_a_key(name, part):
                found.append(part)
        return not all(map(self._secrets.is_known, found))

    def _contents(self, path: str) -> str:
        with suppress(OSError):
            if self._files.get(path) and 0 < os.path.getsize(path) <= FILE_BYTES_MAX:
                with open(path, errors="replace") as file:
                    return file.read()
        return ""


def _looks_secret(name: Any, text: Any) -> bool:
    """Plain words can be a passphrase, but not a key."""
    if type(name) is not str or type(text) is not str:
        return False
    if not is_a_secret(name.lower().replace("authorization", "auth"), text):
        return False
    return bool(_SURE_NAME.search(name)) or not is_prose(text)


def _is_a_key(name: str, text: str) -> bool:
    return name.lower().endswith("key") and len(text) >= 12 and any(map(str.isdigit, text))


def _last_word(text: str) -> str:
    """A scheme such as `Bearer` may go before a secret."""
    return text.strip().rpartition(" ")[2]


def _named_parts(change: Change) -> Iterator[tuple[Any, Any]]:
    yield change.key if type(change.place) is Headers else change.name, change.value
    for part in changeable_parts(change.value):
        yield from dict.items(part) if isinstance(part, dict) else attributes(part).items()


@cache
def _noted_in() -> list[dict[str, bool]]:
    """Each gets the files that the process opens, other than the code that it imports."""
    tables: list[dict[str, bool]] = []

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event != "open" or isinstance(arguments[0], int):
            return
        with suppress(OSError, TypeError):  # The working directory may be gone.
            path = os.path.abspath(os.fsdecode(arguments[0]))
            for files in () if path.endswith((".py", ".pyc")) else tables:
                files[path] = files.pop(path, True) and not arguments[2] & os.O_ACCMODE
                for old in list(files)[:-FILES_MAX]:
                    files.pop(old, None)

    sys.addaudithook(hook)
    return tables
