"""Asks Linux which names have changed, so that a scan of a large tree need not visit the rest."""

import ctypes
import errno
import fcntl
import mmap
import os
import re
import stat
import struct
import termios
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

from stoker.workspace.disk import split

FILES_LEAST = 500
"""A smaller tree is scanned whole, in a few milliseconds."""
SHARE = 4
"""A node takes at most one in so many of its user's watches, which development servers need too."""

_WRITTEN, _GONE, _NEW = 0x2 | 0x4 | 0x8, 0x40 | 0x200, 0x80 | 0x100
_OVERFLOW, _IGNORED, _DONT_FOLLOW = 0x4000, 0x8000, 0x2000000
WATCHED = _WRITTEN | _GONE | _NEW | _DONT_FOLLOW
_EVENT = struct.Struct("iIII")
_libc = ctypes.CDLL(None, use_errno=True)
_lock = threading.RLock()
_open: dict["Watcher", None] = {}
"""The least recently used is first."""


@cache
def _most(what: str) -> int:
    with suppress(OSError):
        return int(Path(f"/proc/sys/fs/inotify/max_user_{what}").read_text()) // SHARE
    return 0


class Watcher:
    """It only saves time. Whenever it is unsure, it says that anything may have changed."""

    def __init__(self) -> None:
        self._events = -1
        self._paths: dict[int, bytes] = {}

    def take(self, files: int) -> dict[bytes, dict[bytes, bool]] | None:
        """By folder, the names that have changed, each with whether it is new.
        After None, the caller must `watch` each path before it looks at that."""
        with _lock:
            if self in _open:
                _open[self] = _open.pop(self)
                if (news := self._read()) is not None:
                    return news
            self.close()
            if files >= FILES_LEAST and files < _most("watches") and _most("instances"):
                self._start(files)
        return None

    def watch(self, folder: int, name: bytes, path: bytes) -> None:
        """A file has a watch of its own, since its folder hears nothing of a write through a hard
        link that is elsewhere."""
        with _lock:
            if self in _open:
                way = b"/proc/self/fd/%d/%b" % (folder, name)
                if (number := _libc.inotify_add_watch(self._events, way, WATCHED)) >= 0:
                    self._paths[number] = path
                has_failed = number < 0 and ctypes.get_errno() != errno.ENOENT
                if has_failed or len(self._paths) > _most("watches"):
                    self.close()

    @contextmanager
    def lent(self, files: int) -> Iterator[int]:
        """For whatever makes a new tree: a descriptor to add its watches to, or else -1."""
        with _lock:
            self.take(files)
            events = os.dup(self._events) if self in _open else -1
        try:
            yield events
        finally:
            if events >= 0:
                os.close(events)

    def adopt(self, paths: dict[int, bytes] | None) -> None:
        """The watches that were added while it was `lent`. None if some path has none."""
        with _lock:
            if paths is None:
                self.close()
            elif self in _open:
                self._paths = paths

    def close(self) -> None:
        with _lock:
            if self in _open:
                del _open[self]
                # Closing it takes some milliseconds, in which the kernel only waits.
                threading.Thread(target=os.close, args=[self._events]).start()
                self._paths = {}

    def _start(self, files: int) -> None:
        room = _most("watches") - files
        while len(_open) >= _most("instances") or sum(len(it._paths) for it in _open) > room:
            next(iter(_open)).close()
        self._events = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        if self._events >= 0:
            _open[self] = None

    def _read(self) -> dict[bytes, dict[bytes, bool]] | None:
        """Only what is queued now, or a busy writer could keep it reading."""
        news: dict[bytes, dict[bytes, bool]] = {}
        (queued,) = struct.unpack("i", fcntl.ioctl(self._events, termios.FIONREAD, bytes(4)))
        data, at = os.read(self._events, queued) if queued else b"", 0
        while at < len(data):
            number, mask, _, length = _EVENT.unpack_from(data, at)
            at += _EVENT.size + length
            if mask & _OVERFLOW:
                return None
            if mask & _IGNORED:
                self._paths.pop(number, None)
            elif (path := self._paths.get(number)) is not None:
                name = data[at - length : at].rstrip(b"\0")
                folder, name = (path, name) if name else split(path)
                names = news.setdefault(folder, {})
                names[name] = names.get(name, False) or bool(mask & _NEW)
        return news


def mapped_inodes(pids: Iterable[int]) -> set[int]:
    """Find the files that these processes can write through memory. Nothing else shows a second
    write to such a page, not even the file's times. A confined process knows them by other paths,
    and some file systems show other devices here, so only the inode's number is used."""
    found: set[int] = set()
    for pid in pids:
        with suppress(OSError):
            maps = Path(f"/proc/{pid}/maps").read_bytes()
            found.update(map(int, re.findall(rb"s \w+ \w+:\w+ (\d+) ", maps)))
    return found


def open_inodes(pids: Iterable[int]) -> set[int]:
    """Find the files that these processes have open for writing. A write through a brief mapping,
    or by asynchronous I/O, gives no event until the file is closed."""
    found: set[int] = set()
    for pid in pids:
        with suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    if link.lstat().st_mode & stat.S_IWUSR:
                        file = link.stat()
                        if stat.S_ISREG(file.st_mode) and file.st_nlink:
                            found.add(file.st_ino)
    return found


def times_show_writes(folder: int) -> bool:
    """Whether this file system dates a file that is written through a mapping. tmpfs does not."""
    file = os.open(name := "probe", os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=folder)
    try:
        os.unlink(name, dir_fd=folder)
        os.write(file, b"0")
        with mmap.mmap(file, 1) as memory:
            os.utime(file, ns=(0, 0))
            memory[0] += 1
        return os.fstat(file).st_mtime_ns != 0
    finally:
        os.close(file)
