"""What a host remembers on its own disk, in case its ledger goes back in time or is restored."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from stoker.context import Outbox
from stoker.system.durable import durable_file

log = logging.getLogger(__name__)

K = TypeVar("K")
V = TypeVar("V")


class Note(Generic[K, V]):
    """A table in a file. A node needs no disk, so one that cannot use the file goes on."""

    def __init__(self, path: Path, subject: str, kind: type[dict[K, V]]) -> None:
        """A file about another `subject`, such as another cluster, counts as empty."""
        self.entries: dict[K, V] = {}
        self._path, self._subject = path, subject
        self._changed, self._saving = asyncio.Event(), asyncio.Lock()
        self.was_kept = False
        """Whether the file was there when the node started."""
        with suppress(OSError, msgspec.DecodeError):
            about, entries = msgspec.json.decode(path.read_bytes(), type=tuple[str, msgspec.Raw])
            if about == subject:
                self.entries = msgspec.json.decode(entries, type=kind)
                self.was_kept = True

    def update(self, entries: Mapping[K, V]) -> None:
        if not entries.items() <= self.entries.items():
            self.entries = {**self.entries, **entries}
            self._changed.set()

    async def keep_saving(self) -> None:
        while await self._changed.wait():
            await self.flush()

    async def flush(self) -> None:
        """Return once the entries have been saved."""
        async with self._saving:
            if self._changed.is_set():
                self._changed.clear()
                await asyncio.to_thread(self.save, self.entries)

    def save(self, entries: dict[K, V]) -> None:
        try:
            with durable_file(self._path) as file:
                file.write(msgspec.json.encode((self._subject, entries)))
        except OSError as error:
            log.warning("cannot write %s: %s", self._path, error.strerror)
            self.on_unsaved()

    def on_unsaved(self) -> None:
        pass


class FileOutbox(Outbox):
    def __init__(self, path: Path, subject: str) -> None:
        self._note = Note(path, subject, dict[str, bytes])

    def read(self) -> bytes:
        return self._note.entries.get("value", b"")

    async def write(self, value: bytes) -> None:
        self._note.update({"value": value})
        await self._note.flush()
