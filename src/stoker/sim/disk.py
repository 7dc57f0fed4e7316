"""A disk that keeps, through a power cut, only what was synced, and by chance some of the rest."""

import errno
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random


@dataclass(slots=True, eq=False)
class _SimFile:
    data: bytes
    synced: bool = False


@dataclass(slots=True)
class _Folder:
    files: dict[str, _SimFile] = field(default_factory=dict)
    synced_files: dict[str, _SimFile] = field(default_factory=dict)
    synced: bool = False
    """The folder's own entry in its parent has been synced."""


class SimDisk:
    """`Files` in memory. A deep copy is an image of it."""

    def __init__(self) -> None:
        self.full = False
        self._folders: dict[str, _Folder] = {}

    def scan(self) -> Iterator[str]:
        return iter([path for folder in self._folders.values() for path in folder.files])

    def make_folder(self, path: str) -> None:
        self._folders.setdefault(path, _Folder())

    def write(self, path: str, data: bytes) -> None:
        self._folder(path).files[path] = _SimFile(data[: len(data) // 2] if self.full else data)
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")

    def sync(self, path: str) -> None:
        if "/" in path:
            self._file(path).synced = True
        elif path:
            self._folder(path).synced_files = dict(self._folder(path).files)
        else:
            for folder in self._folders.values():
                folder.synced = True

    def rename(self, path: str, to: str) -> None:
        self._folder(to).files[to] = self._file(path)
        self.remove(path)

    def read(self, path: str) -> bytes:
        return self._file(path).data

    def size(self, path: str) -> int:
        return len(self._file(path).data)

    def remove(self, path: str) -> None:
        self._file(path)
        del self._folder(path).files[path]

    def free_bytes(self) -> int:
        return 0 if self.full else 1 << 40

    def _folder(self, path: str) -> _Folder:
        if folder := self._folders.get(path.partition("/")[0]):
            return folder
        raise FileNotFoundError(path)

    def _file(self, path: str) -> _SimFile:
        if file := self._folder(path).files.get(path):
            return file
        raise FileNotFoundError(path)

    def after_any_power_cut(self, path: str) -> bytes | None:
        """What the file is sure to hold."""
        folder = self._folders.get(path.partition("/")[0])
        if not (folder and folder.synced):
            return None
        now, before = folder.files.get(path), folder.synced_files.get(path)
        return before.data if now and before and now.synced and before.synced else None

    def cut_power(self, rng: Random) -> None:
        for name, folder in list(self._folders.items()):
            versions = folder.files, folder.synced_files
            drawn = {path: rng.choice(versions).get(path) for path in versions[0] | versions[1]}
            files = {path: file for path, file in drawn.items() if file}
            for file in files.values():
                if not file.synced:
                    file.data, file.synced = file.data[: rng.randint(0, len(file.data))], True
            self._folders[name] = _Folder(files, dict(files), synced=True)
            if not folder.synced and rng.random() < 0.5:
                del self._folders[name]

    def corrupt(self, rng: Random) -> None:
        """Flip a bit in about half of the files."""
        for file in map(self._file, self.scan()):
            if file.data and rng.random() < 0.5:
                data = bytearray(file.data)
                data[rng.randrange(len(data))] ^= 1
                file.data = bytes(data)
