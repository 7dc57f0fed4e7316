"""The few things that the store asks of a file system. The simulator has its own."""

import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from stoker.blobs.interface import Spans

_SPARE_INODES = 1000


class Files(Protocol):
    """Paths are relative, and the root is the empty one. Calls block, and raise `OSError`."""

    def scan(self) -> Iterator[str]:
        """Every `FOLDER/FILE`."""

    def make_folder(self, path: str) -> None: ...

    def write(self, path: str, data: bytes) -> None:
        """The file must then be synced or removed."""

    def sync(self, path: str) -> None:
        """Make a file's bytes, or a folder's names, outlast a power cut."""

    def rename(self, path: str, to: str) -> None: ...

    def link(self, path: str, to: str) -> None:
        """Give a file a second name, which must then be synced or removed."""

    def identity(self, path: str) -> int:
        """The same for two paths only if they are one file."""

    def read(self, path: str) -> bytes: ...

    def read_spans(self, path: str, spans: Spans) -> list[bytes]: ...

    def uncache(self, path: str) -> None:
        """Let the file's pages leave memory."""

    def size(self, path: str) -> int: ...

    def remove(self, path: str) -> None: ...

    def free_bytes(self) -> int: ...


class DiskFiles:
    """Only their owner can read them."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._unsynced: dict[str, int] = {}
        """The descriptors that wrote them. A later one may not be told of a write that failed."""

    def scan(self) -> Iterator[str]:
        for folder in self._root.glob("[0-9]*/"):
            yield from (f"{folder.name}/{name}" for name in os.listdir(folder))

    def make_folder(self, path: str) -> None:
        self._root.mkdir(0o700, exist_ok=True)
        (self._root / path).mkdir(0o700, exist_ok=True)

    def write(self, path: str, data: bytes) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        self._unsynced[path] = descriptor = os.open(f"{self._root}/{path}", flags, 0o600)
        left = memoryview(data)
        while left:  # A buffered file would make three more system calls.
            left = left[os.write(descriptor, left) :]
        _drop_pages(descriptor)  # Starts the disk on it, so that several syncs overlap.

    def sync(self, path: str) -> None:
        if not path:
            self.sync("..")  # The root may be new too.
        if (descriptor := self._unsynced.pop(path, None)) is None:
            descriptor = os.open(f"{self._root}/{path}", os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def rename(self, path: str, to: str) -> None:
        os.replace(f"{self._root}/{path}", f"{self._root}/{to}")

    def link(self, path: str, to: str) -> None:
        os.link(f"{self._root}/{path}", f"{self._root}/{to}")

    def identity(self, path: str) -> int:
        return os.stat(f"{self._root}/{path}").st_ino

    def read(self, path: str) -> bytes:
        with open(f"{self._root}/{path}", "rb", buffering=0) as file:
            return file.readall()

    def read_spans(self, path: str, spans: Spans) -> list[bytes]:
        with open(f"{self._root}/{path}", "rb", buffering=0) as file:
            return [os.pread(file.fileno(), end - start, start) for start, end in spans]

    def uncache(self, path: str) -> None:
        with open(f"{self._root}/{path}", "rb", buffering=0) as file:
            _drop_pages(file.fileno())

    def size(self, path: str) -> int:
        return os.stat(f"{self._root}/{path}").st_size

    def remove(self, path: str) -> None:
        if (descriptor := self._unsynced.pop(path, None)) is not None:
            os.close(descriptor)
        os.unlink(f"{self._root}/{path}")

    def free_bytes(self) -> int:
        disk = os.statvfs(self._root if self._root.exists() else self._root.parent)
        has_inodes = not disk.f_files or disk.f_favail > _SPARE_INODES
        return disk.f_bavail * disk.f_frsize if has_inodes else 0


def _drop_pages(descriptor: int) -> None:
    if sys.platform == "linux":
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
