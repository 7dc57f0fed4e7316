"""The numbered files of a member's journal. The simulator has its own."""

import os
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol


class Segments(Protocol):
    """Calls block, and raise `OSError`."""

    def numbers(self) -> list[int]: ...

    def append(self, number: int, data: bytes) -> None:
        """Add to the newest file, or begin a newer one."""

    def sync(self, number: int) -> None:
        """Make a file and its name outlast a power cut."""

    def read(self, number: int) -> bytes: ...

    def read_parts(self, number: int, parts: Iterable[tuple[int, int]]) -> list[bytes]:
        """Each part is an offset and a size."""

    def remove(self, number: int) -> None: ...

    def free_bytes(self) -> int: ...


class DiskSegments:
    """Only their owner can read them. One thread at a time appends and syncs the newest."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._newest = self._descriptor = -1
        self._is_named = False
        """The newest file's name has been synced."""

    def numbers(self) -> list[int]:
        return sorted(int(path.stem) for path in self._folder.glob(f"{'[0-9]' * 12}.frames"))

    def append(self, number: int, data: bytes) -> None:
        if number != self._newest:
            self._folder.mkdir(0o700, exist_ok=True)
            descriptor = os.open(self._path(number), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            self._close()
            self._newest, self._descriptor, self._is_named = number, descriptor, False
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(self._descriptor, rest) :]

    def sync(self, number: int) -> None:
        if number == self._newest and self._is_named:
            return os.fdatasync(self._descriptor)
        paths = [self._folder, self._folder.parent]
        if number == self._newest:  # A later descriptor may not be told of a write that failed.
            os.fsync(self._descriptor)
        else:
            paths.insert(0, self._path(number))
        for path in paths:
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        if number == self._newest:
            self._is_named = True

    def read(self, number: int) -> bytes:
        return self._path(number).read_bytes()

    def read_parts(self, number: int, parts: Iterable[tuple[int, int]]) -> list[bytes]:
        with self._path(number).open("rb", buffering=0) as file:
            return [os.pread(file.fileno(), size, offset) for offset, size in parts]

    def remove(self, number: int) -> None:
        self._path(number).unlink(missing_ok=True)

    def free_bytes(self) -> int:
        return shutil.disk_usage(
            self._folder if self._folder.exists() else self._folder.parent
        ).free

    def _close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def _path(self, number: int) -> Path:
        return self._folder / f"{number:012d}.frames"
