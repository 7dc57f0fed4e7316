"""Folders that last only as long as the process that made them, even if that is killed.

Each is locked while it is in use, and every sandbox removes those that it finds unlocked.
"""

import errno
import fcntl
import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256

from stoker.workspace.disk import FOLDER, Cursor, names_in

_NAME = re.compile(r"stoker-[0-9a-f]{20}")
_LINEAGE = "lineage"
"""A link in each folder of a restored cluster. It holds text because it is made in one step."""


def path_for(base: str, key: str = "") -> str:
    """Return a path that is the same for one key on every machine. With no key, a new one."""
    digest = sha256(key.encode()).hexdigest() if key else secrets.token_hex()
    return os.path.join(base, f"stoker-{digest[:20]}")


class OwnedFolder:
    def __init__(self, path: str, lineage: str = "") -> None:
        """Makes it, empty. What was there is set aside for a sweep: that may be the folder of a
        paused sandbox on this machine, whose programs have died with its lease. But a cluster of
        another lineage, such as a restored copy, holds its own lease, and must be waited for."""
        self.path, self._lineage = path, lineage
        os.makedirs(os.path.dirname(path), exist_ok=True)
        while True:
            self._clear_the_way(path)
            with suppress(FileExistsError, FileNotFoundError, BlockingIOError):
                os.mkdir(path, 0o700)
                with _locked(path) as self.descriptor:  # A sweep may have been first.
                    if self.is_in_place:
                        if lineage:
                            os.symlink(lineage, _LINEAGE, dir_fd=self.descriptor)
                        self.descriptor = os.dup(self.descriptor)
                        return

    def _clear_the_way(self, path: str) -> None:
        if _lineage_using(path) not in (None, self._lineage):
            raise OSError(errno.EBUSY, "Another copy of this cluster is using it", path)
        with suppress(FileNotFoundError):
            os.rename(path, path_for(os.path.dirname(path)))

    def move_to(self, path: str) -> None:
        if not self.is_in_place:
            raise OSError(errno.EBUSY, "Something else has taken its place", self.path)
        self._clear_the_way(path)
        os.rename(self.path, path)
        self.path = path

    @property
    def is_in_place(self) -> bool:
        try:
            return os.path.samestat(os.lstat(self.path), os.fstat(self.descriptor))
        except OSError:
            return False

    def remove(self) -> None:
        """What it cannot remove is left to a sweep."""
        with suppress(OSError):
            _empty(self.descriptor)
            if self.is_in_place:
                os.rmdir(self.path)
        os.close(self.descriptor)
        self.descriptor = -1


def sweep(base: str) -> None:
    """Remove this user's folders whose processes have ended."""
    with suppress(OSError):
        for name in filter(_NAME.fullmatch, os.listdir(base)):
            with suppress(OSError), _locked(path := os.path.join(base, name)) as folder:
                _empty(folder)
                if os.path.samestat(os.lstat(path), os.fstat(folder)):
                    os.rmdir(path)


def _lineage_using(path: str) -> str | None:
    """None if no living process holds this folder."""
    try:
        with _locked(path):
            return None
    except BlockingIOError:
        with suppress(OSError):
            return os.readlink(os.path.join(path, _LINEAGE))
        return ""
    except OSError:
        return None


@contextmanager
def _locked(path: str) -> Iterator[int]:
    folder = os.open(path, FOLDER | os.O_NOFOLLOW)
    try:
        if os.fstat(folder).st_uid != os.geteuid():
            raise PermissionError(errno.EPERM, "It belongs to another user", path)
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield folder
    finally:
        os.close(folder)


def _empty(folder: int) -> None:
    with Cursor(folder, writes=True) as cursor:
        for name in names_in(folder):
            cursor.remove(name)
