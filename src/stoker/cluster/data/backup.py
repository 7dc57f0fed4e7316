"""Backups of the ledger's keys and values. They restore to any version of etcd, or to SQLite.

A file is one checksummed Zstandard stream of length-prefixed records: a header, pages and an end.
"""

import contextlib
import hashlib
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO, ClassVar, NamedTuple

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from stoker.cluster.data.identity import RUNNING_NODES, Identity
from stoker.cluster.data.inference import infer_usage
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.cluster.data.usage import EVIDENCE, USAGE_KEY, Usage
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.host.storage.records import HEADS, chunk_prefix, log_prefix, row_prefix
from stoker.ledger import checksums
from stoker.ledger.channel import EtcdError
from stoker.ledger.interface import (
    TXN_BYTES_MAX,
    TXN_OPS_MAX,
    Guard,
    Items,
    Ledger,
    Put,
    Range,
    Write,
)
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.retry import patiently
from stoker.ledger.snapshot import DATA, snapshot
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import DRAINING, LINEAGE, VERSION
from stoker.protocol import stored
from stoker.system.durable import durable_file

_TRIES = 3
"""A backup starts again if its moment is compacted away: it stalled, or the ledger filled."""
_SESSIONS = (Range.prefix(HEADS), Range.prefix(b"log/"), Range.prefix(b"row/"))
_MAGIC = b"stoker-backup\n"
_READ_BYTES = 4096
"""Few enough that what they inflate to fits in memory."""
_STAMPS = (Range.key(SHAPE_KEY), Range.key(IDENTITY_KEY))
_WRITTEN = (*_STAMPS, Range.key(USAGE_KEY), Range.key(LINEAGE))
_NOT_RESTORED = (*_WRITTEN, *RUNNING_NODES, Range.prefix(DRAINING))
"""The restored cluster has nodes of its own, and the restore writes the rest anew."""


class Header(Struct, tag=True):
    stored_format: ClassVar[int] = stored.FORMAT
    """So an earlier release refuses the file before it writes any of it."""
    shards: int
    ledgers: int
    taken_at: float
    token_digests: list[str] | None = None
    """Those in the cluster's file. The ledger learns of a revocation only when a host starts."""


class Page(Struct, tag=True):
    position: int
    items: Items


class End(Struct, tag=True):
    pass


_RECORD: Any = Header | Page | End


class Summary(NamedTuple):
    header: Header
    usage: Usage


async def back_up(
    ledgers: Sequence[Ledger], shards: int, path: Path, token_digests: list[str] | None = None
) -> int:
    """Save each ledger as it was at one moment, while it runs. Returns the number of keys."""
    attempt = partial(_back_up, ledgers, shards, path, token_digests)
    for _ in range(_TRIES - 1):
        try:
            return await attempt()
        except EtcdError as error:
            if "compacted" not in str(error):
                raise
    return await attempt()


async def _back_up(
    ledgers: Sequence[Ledger], shards: int, path: Path, digests: list[str] | None
) -> int:
    keys = 0
    cuts = [cut for n in range(shards) for cut in (log_prefix(n), row_prefix(n), _chunks_start(n))]
    with _writing(path) as write:
        write(Header(shards, len(ledgers), time.time(), digests))
        identity = await _read_stamp(ledgers[0], IDENTITY_KEY)
        for position, ledger in enumerate(ledgers):
            if await _read_stamp(ledger, IDENTITY_KEY) not in (identity, None):
                raise ConfigError(f"ledgers[{position}] belongs to another cluster than ledgers[0]")
            if (stamp := await _read_stamp(ledger)) is None:
                raise ConfigError("no node has used this ledger, so there is nothing to back up")
            stored.decode(stamp, Shape).require(Shape(shards, len(ledgers), position))
            async for items in snapshot(ledger, cuts):
                write(page := Page(position, [each for each in items if not _in(_STAMPS, each)]))
                keys += len(page.items)
        write(End())
    return keys


def _in(spans: Sequence[Range], item: tuple[bytes, bytes]) -> bool:
    return any(start <= item[0] < end for start, end in spans)


def _chunks_start(shard: int) -> bytes:
    return chunk_prefix(shard, "")[:-1]


def summarise(path: Path) -> Summary:
    """Reads the whole file, so that a damaged one is refused before anything is done with it."""
    header = next(_reading(path))
    assert isinstance(header, Header)
    evidence = _items_in(EVIDENCE, path)
    usage = Usage.read(evidence)
    if USAGE_KEY not in dict(evidence) and not usage.real_pools:
        usage = replace(usage, pools_unknown=True)
    if not usage.limits_s:
        usage = infer_usage(usage, header.shards, _items_in(_SESSIONS, path), header.taken_at)
    if header.token_digests is not None:
        usage = usage.keeping_tokens(header.token_digests)
    return Summary(header, usage)


def load(path: Path) -> tuple[Header, MemoryLedger]:
    """The keys of all its ledgers in one. No two of them hold the same shard."""
    records, ledger = _reading(path), MemoryLedger()
    header = next(records)
    assert isinstance(header, Header)
    for record in records:
        if isinstance(record, Page):
            ledger.items.update(record.items)
    return header, ledger


def _items_in(spans: Sequence[Range], path: Path) -> Items:
    pages = (record for record in _reading(path) if isinstance(record, Page))
    return [each for page in pages for each in page.items if _in(spans, each)]


async def restore(ledgers: Sequence[Ledger], config: ClusterConfig, path: Path) -> Summary:
    """Fill ledgers that no node has used, as a new cluster. Nodes refuse them until it is done."""
    header, usage = summary = summarise(path)
    shards = config.shards
    if (header.shards, header.ledgers) != (shards, len(ledgers)):
        raise ConfigError(
            f"the backup has {header.shards} shards on {header.ledgers} ledger(s), and the "
            f"configuration has {shards} on {len(ledgers)}. Set `shards = {header.shards}` in it, "
            f"with {header.ledgers} [[ledgers]]"
        )
    usage.check_keeps_as_long(config)
    shapes = [Shape(shards, len(ledgers), position) for position in range(len(ledgers))]
    stamps = [await _read_stamp(ledger) for ledger in ledgers]
    # Nodes check the first ledger first, and it is finished last: its mark speaks for them all.
    unfinished = stamps[0] is not None and stored.decode(stamps[0], Shape).restoring
    # The membership's version names the backup until the first node enrols, and so replaces it.
    receipt = Put(VERSION, stored.encode(_digest(path)))
    if any(stamps) and not unfinished:
        found = await patiently(partial(ledgers[0].read, RUNNING_NODES))
        if all(stamps) and list(chain(*found)) == [(receipt.key, receipt.value)]:
            return summary
        raise ConfigError(
            "the ledger is in use, and a restore never overwrites. Stop every node and member, "
            "move the members' data away, start the members alone, and restore again"
        )
    await _check_room(ledgers, path)
    marks = [stored.encode(replace(shape, restoring=secrets.token_hex(8))) for shape in shapes]
    for ledger, stamp, mark in zip(ledgers, stamps, marks, strict=True):
        # The clearing changes its own guard, so a late repeat cannot delete what is restored.
        await _write(ledger, stamp, [*_all_data_but(SHAPE_KEY), Put(SHAPE_KEY, mark)], mark)
    for record in _reading(path):
        if isinstance(record, Page):
            mark = marks[record.position]
            for batch in _batches([each for each in record.items if not _in(_NOT_RESTORED, each)]):
                await _write(ledgers[record.position], mark, batch, mark)
    lineage = Put(LINEAGE, stored.encode(secrets.token_hex(4)))
    facts: list[Write] = [Put(USAGE_KEY, stored.encode(usage)), lineage, receipt]
    await _write(ledgers[0], marks[0], facts, marks[0])
    identity = Put(IDENTITY_KEY, stored.encode(Identity.draw(config)))
    for ledger, mark, shape in reversed(list(zip(ledgers, marks, shapes, strict=True))):
        stamp = stored.encode(shape)
        await _write(ledger, mark, [Put(SHAPE_KEY, stamp), identity], stamp)
    return summary


def _digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


async def _check_room(ledgers: Sequence[Ledger], path: Path) -> None:
    sizes = [0] * len(ledgers)
    for record in _reading(path):
        if isinstance(record, Page):
            sizes[record.position] += sum(len(key) + len(value) for key, value in record.items)
    for position, (ledger, size) in enumerate(zip(ledgers, sizes, strict=True)):
        quota = (await patiently(ledger.health)).quota_bytes
        if quota and size > quota:
            raise ConfigError(
                f"the backup holds {size:,} bytes for ledgers[{position}], whose `quota_bytes` is "
                f"{quota:,}. Raise it to {2 * size:_} or more, restart the members, and try again"
            )


async def _read_stamp(ledger: Ledger, key: bytes = SHAPE_KEY) -> bytes | None:
    (found,) = await patiently(partial(ledger.read, [Range.key(key)]))
    return dict(found).get(key)


async def _write(ledger: Ledger, before: bytes | None, writes: list[Write], after: bytes) -> None:
    """The guard makes a repeat that lands after the restore harmless."""
    guard, check = Guard(SHAPE_KEY, before), Range.key(SHAPE_KEY)
    done = await patiently(partial(ledger.txn, [guard], writes, [check]))
    if done.reads != [[(SHAPE_KEY, after)]]:
        raise ConfigError("a node or another restore is using this ledger: stop it, and try again")


def _all_data_but(key: bytes) -> list[Write]:
    below = [Range(start, min(end, key)) for start, end in DATA]
    above = [Range(max(start, key + b"\0"), end) for start, end in DATA]
    return [span for span in below + above if span.start < span.end]


def _batches(items: Items) -> Iterator[list[Write]]:
    batch: list[Write] = []
    size = 0
    for key, value in items:
        size += len(key) + len(value)
        if size > TXN_BYTES_MAX or len(batch) == TXN_OPS_MAX - 1:
            yield batch
            batch, size = [], len(key) + len(value)
        batch.append(Put(key, value))
    if batch:
        yield batch


@contextlib.contextmanager
def _writing(path: Path) -> Iterator[Callable[[Struct], None]]:
    def write(record: Struct) -> None:
        data = stored.encode(record)
        stream.write(len(data).to_bytes(8))
        stream.write(data)

    try:
        with durable_file(path) as file:
            file.write(_MAGIC)
            compressor = zstandard.ZstdCompressor(write_checksum=True)
            with compressor.stream_writer(file, closefd=False) as stream:
                yield write
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from None


def _decode(data: bytes) -> Struct:
    """An earlier release's command saves each value with its checksum."""
    record: Struct = stored.decode(data, _RECORD)
    if isinstance(record, Page):
        record.items = [(key, checksums.strip(key, value)) for key, value in record.items]
    return record


def _records(file: BinaryIO) -> Iterator[bytes]:
    """The checksum comes last, and a `stream_reader` would not tell if it were missing."""
    frame, held = zstandard.ZstdDecompressor().decompressobj(), bytearray()
    while piece := file.read(_READ_BYTES):
        held += frame.decompress(piece)
        while len(held) >= (end := 8 + int.from_bytes(held[:8])):
            yield bytes(held[8:end])
            del held[:end]
    if not frame.eof or frame.unused_data or held:
        raise EOFError


def _reading(path: Path) -> Iterator[Struct]:
    """Raises `ConfigError`, at the latest after the last record, unless the file is whole."""
    record = None
    try:
        with path.open("rb") as file:
            if file.read(len(_MAGIC)) != _MAGIC:
                raise ConfigError(f"{path} is not a Stoker backup")
            for data in _records(file):
                yield (record := _decode(data))
    except checksums.Damaged as error:
        raise ConfigError(f"{path} is damaged: {error}") from None
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    except (zstandard.ZstdError, msgspec.DecodeError, IndexError, EOFError):
        record = None
    if not isinstance(record, End):
        raise ConfigError(f"{path} is damaged or cut short")
