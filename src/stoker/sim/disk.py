"""A disk that keeps, through a power cut, only what was synced, and by chance some of the rest."""

import errno
from collections.abc import Iterable, Iterator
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


@dataclass(slots=True)
class _SimSegment:
    data: bytearray = field(default_factory=bytearray)
    synced: int = -1
    """How many bytes outlast a power cut. Below 0, even its name may not."""


class SimSegments:
    """`Segments` in memory. A sync takes effect only once its caller's wait is over."""

    def __init__(self) -> None:
        self.full = False
        self.syncing: list[tuple[_SimSegment, int]] = []
        self._files: dict[int, _SimSegment] = {}
        self._removed: dict[int, _SimSegment] = {}
        """Those that a power cut may bring back."""

    def numbers(self) -> list[int]:
        return sorted(self._files)

    def append(self, number: int, data: bytes) -> None:
        file = self._files.setdefault(number, _SimSegment())
        file.data += data[: len(data) // 2] if self.full else data
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")

    def sync(self, number: int) -> None:
        self.syncing.append((file := self._file(number), len(file.data)))

    def read(self, number: int) -> bytes:
        return bytes(self._file(number).data)

    def read_parts(self, number: int, parts: Iterable[tuple[int, int]]) -> list[bytes]:
        return [bytes(self._file(number).data[at : at + size]) for at, size in parts]

    def remove(self, number: int) -> None:
        if file := self._files.pop(number, None):
            self._removed = {number: file}

    def free_bytes(self) -> int:
        return 0 if self.full else 1 << 40

    def _file(self, number: int) -> _SimSegment:
        if number not in self._files:
            raise FileNotFoundError(errno.ENOENT, "No such file")
        return self._files[number]

    def keeps(self, data: bytes) -> bool:
        """Whether some file is sure to hold these bytes after a power cut."""
        return any(it.data.find(data, 0, max(it.synced, 0)) >= 0 for it in self._files.values())

    def cut_power(self, rng: Random) -> None:
        """What was not synced is lost, cut short, or left as zeros in part."""
        back = {number: file for number, file in self._removed.items() if rng.random() < 0.5}
        files, self._files, self._removed = back | self._files, {}, {}
        for number, file in files.items():
            if file.synced >= 0 or rng.random() < 0.5:
                start, end = sorted(rng.randint(max(file.synced, 0), len(file.data)) for _ in "ab")
                file.data[start:] = bytes(end - start) + file.data[end:] * rng.randrange(2)
                self._files[number] = _SimSegment(file.data, len(file.data))

    def corrupt(self, rng: Random) -> None:
        """Flip a bit in about half of the files."""
        for file in self._files.values():
            if file.data and rng.random() < 0.5:
                file.data[rng.randrange(len(file.data))] ^= 1


class SimDisk:
    """`Files` in memory, beside the member's frames. A deep copy is an image of it."""

    def __init__(self) -> None:
        self.segments = SimSegments()
        self._folders: dict[str, _Folder] = {}

    @property
    def full(self) -> bool:
        return self.segments.full

    @full.setter
    def full(self, full: bool) -> None:
        self.segments.full = full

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

    def read_spans(self, path: str, spans: Iterable[tuple[int, int]]) -> list[bytes]:
        return [self.read(path)[start:end] for start, end in spans]

    def link(self, path: str, to: str) -> None:
        self._folder(to).files[to] = self._file(path)

    def identity(self, path: str) -> int:
        return id(self._file(path))

    def uncache(self, path: str) -> None:
        self._file(path)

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
        raise FileNotFoundError(errno.ENOENT, "No such folder", path)

    def _file(self, path: str) -> _SimFile:
        if file := self._folder(path).files.get(path):
            return file
        raise FileNotFoundError(errno.ENOENT, "No such file", path)

    def after_any_power_cut(self, path: str) -> bytes | None:
        """What the file is sure to hold."""
        folder = self._folders.get(path.partition("/")[0])
        if not (folder and folder.synced):
            return None
        now, before = folder.files.get(path), folder.synced_files.get(path)
        return before.data if now and before and now.synced and before.synced else None

    def cut_power(self, rng: Random) -> None:
        self.segments.cut_power(rng)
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
        self.segments.corrupt(rng)
        for file in map(self._file, self.scan()):
            if file.data and rng.random() < 0.5:
                data = bytearray(file.data)
                data[rng.randrange(len(data))] ^= 1
                file.data = bytes(data)
