"""A ledger with one replica, in a file, for `stoker dev`."""

import asyncio
import shutil
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from stoker.blobs.local import FolderBlobs
from stoker.errors import ConfigError
from stoker.frames.client import Frames
from stoker.ledger.checksums import is_bare, seal, unseal
from stoker.ledger.interface import (
    Committed,
    Guard,
    Health,
    Items,
    LedgerUnavailable,
    MemberHealth,
    Put,
    Range,
    Write,
    check_txn,
)

T = TypeVar("T")

_SETUP = """
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS items (key BLOB PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS revision AS SELECT 1 AS revision;
"""
_MEMBER = "sqlite"
_SEALED = 3
"""The file's `user_version` once every value has a checksum."""
_SEALED_AT_ONCE = 16


class SqliteLedger:
    """Every commit is synced. One thread does the work, so calls apply in the order made."""

    def __init__(self, path: str | Path) -> None:
        self._path = Path(path)
        self.frames = Frames()
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._db = sqlite3.connect(self._path, timeout=1.0, check_same_thread=False)
            self._db.executescript(_SETUP)
            self.blobs = FolderBlobs(self._path.with_suffix(".blobs"), _MEMBER)
        except (OSError, sqlite3.Error) as error:
            busy = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY
            cause = "another process is using it" if busy else error
            raise ConfigError(f"cannot open the ledger {path}: {cause}") from None
        self._thread = ThreadPoolExecutor(1, "ledger")

    async def txn(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        check_txn(guards, writes, reads)
        return await self._run(lambda: self._apply(guards, writes, reads))

    async def read(self, ranges: Sequence[Range]) -> list[Items]:
        return await self._run(lambda: [self._scan(span) for span in ranges])

    async def seal_old_values(self) -> None:
        """A few at a time, so that other calls get their turns."""
        after: bytes | None = b""
        while after is not None:
            after = await self._run(partial(self._seal_some, after))

    async def health(self) -> Health:
        return await self._run(self._health)

    async def close(self) -> None:
        await self._run(self._db.close)
        self._thread.shutdown()

    async def _run(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
        except sqlite3.OperationalError as error:
            failure = LedgerUnavailable(f"the ledger {self._path} failed: {error}")
            failure.full = error.sqlite_errorcode == sqlite3.SQLITE_FULL
            raise failure from None

    def _apply(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range]
    ) -> Committed:
        with self._db as db:
            ok = all(dict(self._scan(Range.key(key))).get(key) == value for key, value in guards)
            if ok and writes:
                db.execute("UPDATE revision SET revision = revision + 1")
                for write in writes:
                    if isinstance(write, Put):
                        db.execute("REPLACE INTO items VALUES (?, ?)", (write.key, seal(*write)))
                    else:
                        db.execute("DELETE FROM items WHERE key >= ? AND key < ?", write)
            revision = self._number("SELECT revision FROM revision")
            return Committed(ok, revision, [self._scan(span) for span in reads])

    def _seal_some(self, after: bytes) -> bytes | None:
        """Returns the last key that it came to, or None at the end."""
        if self._number("PRAGMA user_version") >= _SEALED:
            return None
        query = "SELECT key, value FROM items WHERE key > ? ORDER BY key LIMIT ?"
        with self._db as db:
            items: Items = db.execute(query, (after, _SEALED_AT_ONCE)).fetchall()
            sealed = [(seal(key, data), key) for key, data in items if is_bare(key, data)]
            db.executemany("UPDATE items SET value = ? WHERE key = ?", sealed)
            if not items:
                db.execute(f"PRAGMA user_version = {_SEALED}")
        return items[-1][0] if items else None

    def _scan(self, span: Range) -> Items:
        query = "SELECT key, value FROM items WHERE key >= ? AND key < ? ORDER BY key"
        return [(key, unseal(key, data)) for key, data in self._db.execute(query, span)]

    def _number(self, query: str) -> int:
        return int(self._db.execute(query).fetchone()[0])

    def _health(self) -> Health:
        pages = self._number("PRAGMA page_count") - self._number("PRAGMA freelist_count")
        used = pages * self._number("PRAGMA page_size")
        room = shutil.disk_usage(self._path).free
        return Health([MemberHealth(_MEMBER, True, True, False, used)], used + room)
