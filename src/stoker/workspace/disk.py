"""Access to the files below one open folder, which never follows a link.

The node does this for its workers, and can read folders that are hidden from them. Their programs
may swap any part of a path at any moment, so each part is opened from the one above it.
"""

import errno
import fcntl
import os
import stat
import sys
from contextlib import suppress
from typing import Self

FOLDER = os.O_RDONLY | os.O_DIRECTORY
FILE = os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY
"""It may have become a pipe."""
_REPLACED = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENXIO)
_GET_FLAGS, _SET_FLAGS, _TOP_OF_TREES = 0x80086601, 0x40086602, 0x20000


class PathChanged(FileNotFoundError):
    """The path no longer leads to what it did."""


def split(path: bytes) -> tuple[bytes, bytes]:
    folder, _, name = path.rpartition(b"/")
    return folder, name


def _chmod(parent: int, name: bytes, mode: int) -> None:
    with suppress(NotImplementedError, ValueError):  # It has become a link.
        os.chmod(name, stat.S_IMODE(mode), dir_fd=parent, follow_symlinks=False)


def make_top_folder(parent: int, name: bytes, mode: int = 0o777) -> None:
    """Have ext4 put it in a fresh part of the disk, which it chooses by the first name. Without a
    journal, each new file there would otherwise pass over all the inodes that were freed lately."""
    with suppress(OSError):
        flags = int.from_bytes(fcntl.ioctl(parent, _GET_FLAGS, bytes(8))[:4], sys.byteorder)
        fcntl.ioctl(
            parent, _SET_FLAGS, (flags | _TOP_OF_TREES).to_bytes(4, sys.byteorder) + bytes(4)
        )
    os.mkdir(first := os.urandom(8).hex(), mode, dir_fd=parent)
    os.rename(first, name, src_dir_fd=parent, dst_dir_fd=parent)


def open_in(parent: int, name: bytes, flags: int) -> int:
    """Even if its mode keeps its owner out. Raises `PathChanged`."""
    try:
        with suppress(PermissionError):
            return os.open(name, flags | os.O_NOFOLLOW, dir_fd=parent)
        mode = os.lstat(name, dir_fd=parent).st_mode
        _chmod(parent, name, mode | stat.S_IRUSR)
        try:
            return os.open(name, flags | os.O_NOFOLLOW, dir_fd=parent)
        finally:
            _chmod(parent, name, mode)
    except OSError as error:
        if error.errno in _REPLACED:
            raise PathChanged(error.errno, error.strerror, name) from None
        raise


class Cursor:
    """Holds the folders of the last path open, so paths are cheapest in sorted order."""

    def __init__(self, top: int, writes: bool = False) -> None:
        self._needs = stat.S_IRUSR | stat.S_IXUSR | stat.S_IWUSR * writes
        self._path: bytes | None = b""
        self._open = [(b"", top, self._needs)]
        """Each folder's name, descriptor and own mode. It has the rights we need meanwhile."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.enter(b"")

    def enter(self, folder: bytes) -> int:
        """Its descriptor, until the next call. Raises `PathChanged`."""
        if folder != self._path:
            self._path, names = None, (b"/" + folder if folder else b"").split(b"/")
            while [each[0] for each in self._open] != names[: len(self._open)]:
                _, opened, mode = self._open.pop()
                if self._needs & ~mode:
                    os.fchmod(opened, mode)
                os.close(opened)
            for name in names[len(self._open) :]:
                opened = open_in(self._open[-1][1], name, FOLDER)
                self._open.append((name, opened, mode := stat.S_IMODE(os.fstat(opened).st_mode)))
                if self._needs & ~mode:
                    os.fchmod(opened, mode | self._needs)
            self._path = folder
        return self._open[-1][1]

    def at(self, path: bytes) -> tuple[int, bytes]:
        """The descriptor of its folder, and its name."""
        folder, name = split(path)
        return self.enter(folder), name

    def remove(self, path: bytes) -> None:
        """With all that it holds, however deep. It need not exist."""
        folders, paths = [], [path]
        while paths:
            with suppress(FileNotFoundError):
                parent, name = self.at(path := paths.pop())
                if stat.S_ISDIR(os.lstat(name, dir_fd=parent).st_mode):
                    folders.append(path)
                    paths += (path + b"/" + name for name in names_in(self.enter(path)))
                else:
                    os.unlink(name, dir_fd=parent)
        for folder in reversed(folders):
            with suppress(FileNotFoundError):
                parent, name = self.at(folder)
                os.rmdir(name, dir_fd=parent)


def names_in(folder: int) -> list[bytes]:
    return list(map(os.fsencode, os.listdir(folder)))
