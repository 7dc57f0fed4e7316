"""A backup's file: one checksummed Zstandard stream of length-prefixed records, and then blobs.

The records are a header, pages of keys, and an end that lists the blobs. Those follow as they are,
since their names give their sizes and checksums, so one can be read without the rest. Names that
share a body share its bytes too.
"""

import contextlib
import os
from collections.abc import Callable, Iterator, Mapping
from itertools import accumulate, islice
from pathlib import Path
from typing import Any, BinaryIO, ClassVar

import msgspec
import zstandard
from msgspec import Struct

from stoker.blobs.names import is_whole, parse_name
from stoker.blobs.sharing import distinct, first_of_each_body
from stoker.cluster.data.shape import Shape
from stoker.errors import ConfigError
from stoker.ledger import checksums
from stoker.ledger.interface import Items
from stoker.protocol import stored
from stoker.system.durable import durable_file

_MAGIC = b"stoker-backup\n"
_READ_BYTES = 4096
"""Few enough that what they inflate to fits in memory."""


class Header(Struct, tag=True):
    stored_format: ClassVar[int] = stored.FORMAT
    """Always the newest, so that an earlier release refuses the file before it restores any."""
    shards: int
    ledgers: int
    taken_at: float
    token_digests: list[str] | None = None
    """The tokens in the cluster's file. The ledger sees a revocation only at a host's start."""
    cells: list[Shape] = []
    """The shape of each ledger, by `Page.position`. An earlier release's backup has none."""

    @property
    def shapes(self) -> list[Shape]:
        return self.cells or [Shape(self.shards, self.ledgers, n) for n in range(self.ledgers)]


class Page(Struct, tag=True):
    position: int
    items: Items


class End(Struct, tag=True):
    blobs: list[str] = []
    counts: list[int] = []
    """How many of them each ledger has, in order."""
    shares: bool = False
    """Only the first name of each body has bytes in the file. Before format 6 every name had."""

    @property
    def written(self) -> list[str]:
        return distinct(self.blobs) if self.shares else self.blobs

    @property
    def blob_sizes(self) -> list[int]:
        return [parse_name(name).size for name in self.written]


_RECORD: Any = Header | Page | End


@contextlib.contextmanager
def creating(path: Path) -> Iterator[BinaryIO]:
    try:
        if path.exists() and not path.is_file():
            raise ConfigError(f"cannot write {path}: a backup needs a regular file")
        with contextlib.suppress(FileNotFoundError), path.open("rb") as earlier:
            if not _MAGIC.startswith(earlier.read(len(_MAGIC))):
                raise ConfigError(f"{path} is not a Stoker backup, so it was not replaced")
        with durable_file(Path(os.path.realpath(path))) as file:
            file.write(_MAGIC)
            yield file
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from None


@contextlib.contextmanager
def writing_records(file: BinaryIO) -> Iterator[Callable[[Struct], None]]:
    def write(record: Struct) -> None:
        data = stored.encode(record)
        stream.write(len(data).to_bytes(8))
        stream.write(data)

    with zstandard.ZstdCompressor(write_checksum=True).stream_writer(file, closefd=False) as stream:
        yield write


def read_records(path: Path) -> Iterator[Struct]:
    """Raises `ConfigError`, at the latest after the last record, unless they are whole and the file
    has the right length."""
    record, whole = None, False
    try:
        with path.open("rb") as file:
            if file.read(len(_MAGIC)) != _MAGIC:
                raise ConfigError(f"{path} is not a Stoker backup")
            for data in _inflate(file):
                yield (record := _decode(data))
            left_bytes = path.stat().st_size - file.tell()
            whole = isinstance(record, End) and left_bytes == sum(record.blob_sizes)
    except checksums.Damaged as error:
        raise ConfigError(f"{path} is damaged: {error}") from None
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    except (zstandard.ZstdError, msgspec.DecodeError, IndexError, EOFError, ValueError):
        pass
    if not whole:
        raise ConfigError(f"{path} is damaged or cut short")


def _decode(data: bytes) -> Struct:
    """An earlier release's command saves each value with its checksum."""
    record: Struct = stored.decode(data, _RECORD)
    if isinstance(record, Page):
        record.items = [(key, checksums.strip(key, value)) for key, value in record.items]
    return record


def _inflate(file: BinaryIO) -> Iterator[bytes]:
    """Leaves the file at the stream's end. The checksum comes last, and a `stream_reader` would
    not tell if it were missing."""
    frame, held = zstandard.ZstdDecompressor().decompressobj(), bytearray()
    while not frame.eof and (piece := file.read(_READ_BYTES)):
        held += frame.decompress(piece)
        while len(held) >= (end := 8 + int.from_bytes(held[:8])):
            yield bytes(held[8:end])
            del held[:end]
    if not frame.eof or held:
        raise EOFError
    file.seek(file.tell() - len(frame.unused_data))


class SavedBlobs(Mapping[str, bytes]):
    """A file's blobs, each read when it is asked for. A damaged one raises `ConfigError`."""

    def __init__(self, path: Path) -> None:
        (end,) = (record for record in read_records(path) if isinstance(record, End))
        sizes = end.blob_sizes
        starts = accumulate(sizes, initial=path.stat().st_size - sum(sizes))
        names = iter(end.blobs)
        self.by_ledger = [list(islice(names, count)) for count in end.counts]
        self._path = path
        self._written = dict(zip(end.written, starts, strict=False))
        firsts = first_of_each_body(end.blobs)
        self._starts = {name: self._written[first] for name, first in firsts.items()}

    def __getitem__(self, name: str) -> bytes:
        try:
            with self._path.open("rb") as file:
                file.seek(self._starts[name])
                data = file.read(parse_name(name).size)
        except OSError as error:
            raise ConfigError(f"cannot read {self._path}: {error.strerror}") from None
        if not is_whole(name, data):
            raise ConfigError(f"{self._path} is damaged: the blob {name} fails its checksum")
        return data

    def __iter__(self) -> Iterator[str]:
        return iter(self._starts)

    def __len__(self) -> int:
        return len(self._starts)

    def check(self) -> None:
        for name in self._written:
            self[name]
