"""Backups of the ledger and its blobs. They restore to any version of etcd, or to SQLite."""

import hashlib
import secrets
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator, Sequence, Set
from contextlib import suppress
from functools import partial
from itertools import chain
from math import ceil
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple, cast

from msgspec import DecodeError
from msgspec.structs import replace

from stoker.blobs.sharing import distinct_bytes
from stoker.cluster.data import backup_blobs
from stoker.cluster.data.backup_blobs import BlobsGone
from stoker.cluster.data.backup_file import (
    End,
    Header,
    Page,
    SavedBlobs,
    creating,
    read_records,
    writing_records,
)
from stoker.cluster.data.backup_frames import with_logs_as_keys
from stoker.cluster.data.identity import RUNNING_NODES, ClusterIdentity
from stoker.cluster.data.inference import infer_served_with
from stoker.cluster.data.resharding import reshard
from stoker.cluster.data.rights import holding_tokens
from stoker.cluster.data.served_with import EVIDENCE, SERVED_WITH_KEY, ServedWith
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.host.cluster.atlas import Atlas, retired_in
from stoker.host.cluster.standing import id_setting
from stoker.host.moving.turns import TURN_KEY, hold_moves
from stoker.host.storage.merging import FramesMissing
from stoker.host.storage.reader import blobs_named, blobs_needed
from stoker.host.storage.records import HEADS, Head, chunk_prefix, log_prefix, row_prefix
from stoker.host.storage.uptime import UPTIME_KEY
from stoker.ledger import large_values
from stoker.ledger.batching import in_batches
from stoker.ledger.channel import EtcdError
from stoker.ledger.checksums import Damaged, is_set_aside
from stoker.ledger.interface import (
    TXN_BYTES_MAX,
    TXN_OPS_MAX,
    Guard,
    Items,
    Ledger,
    Put,
    Range,
    Write,
    read_key,
)
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.retry import with_retries
from stoker.ledger.snapshot import DATA, snapshot
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import DRAINING, LINEAGE, SETTINGS, TICKET_KEY, VERSION
from stoker.protocol import stored
from stoker.protocol.bindings import (
    BINDINGS,
    PARTINGS,
    REVOCATIONS,
    Binding,
    Parting,
    decode_bindings,
)
from stoker.protocol.cells import TableEntry
from stoker.protocol.sharding import born_in

_TRIES = 3
"""A backup starts again if its moment's data is gone: it stalled, or space ran out."""
_INCOMPLETE = ".incomplete"
_SHARD_RANGES_MAX = 64
"""Short ranges spare the ledger, but each takes round trips of its own."""
_SESSIONS = (Range.key(UPTIME_KEY), *map(Range.prefix, (HEADS, b"log/", b"row/")))
_STAMPS = (Range.key(SHAPE_KEY), Range.key(IDENTITY_KEY), Range.key(TURN_KEY))
_WRITTEN = (*_STAMPS, *large_values.ranges(SERVED_WITH_KEY), Range.key(LINEAGE))
_NOT_RESTORED = (*_WRITTEN, *RUNNING_NODES, Range.prefix(DRAINING))
"""The restored cluster has nodes of its own, and the restore writes the rest anew."""


class BackupSummary(NamedTuple):
    header: Header
    served: ServedWith


async def back_up(
    ledgers: Sequence[Ledger], shards: int, path: Path, token_digests: list[str] | None = None
) -> int:
    """Save each ledger as it was at one moment, while it runs. Returns the number of keys."""
    attempt = partial(_back_up, ledgers, shards, token_digests)
    gone, lost, damaged, setbacks = set[str](), set[str](), set[bytes](), 0
    while True:
        target = path.with_name(f"{path.name}{_INCOMPLETE}") if lost or damaged else path
        try:
            keys = await attempt(target, lost, damaged)
            break
        except EtcdError as error:
            if "compacted" not in str(error) or (setbacks := setbacks + 1) == _TRIES:
                raise
        except Damaged as error:
            if error.key in damaged:  # The backup itself must read this one.
                raise
            damaged.add(error.key)
        except FramesMissing:
            if (setbacks := setbacks + 1) == _TRIES:
                raise
        except BlobsGone as error:
            again = gone & error.names  # A later moment names them too, so they were not deleted.
            if not again and gone and (setbacks := setbacks + 1) == _TRIES:
                raise
            gone, lost = error.names, lost | again
    if lost or damaged:
        causes = [f"{BlobsGone(lost)}, so their sessions cannot be read"] if lost else []
        causes += [f"{Damaged(min(damaged))}, and {len(damaged)} such in all"] if damaged else []
        raise ConfigError(
            f"{'. Also, '.join(causes)}. Everything else is "
            f"saved in {target}. Keep your earlier backups, which may have those sessions"
        )
    return keys


async def _back_up(
    ledgers: Sequence[Ledger],
    shards: int,
    digests: list[str] | None,
    path: Path,
    lost: Set[str],
    damaged: set[bytes],
) -> int:
    """It raises `Damaged` if it meets such a value and knew of none, and otherwise adds to them."""
    shapes = await _shapes(ledgers, shards)
    keys, names = 0, [dict[str, None]() for _ in ledgers]
    async with backup_blobs.pinned(ledgers):
        with creating(path) as file:
            with writing_records(file) as write:
                write(Header(shards, len(ledgers), time.time(), digests, shapes))
                async with hold_moves(ledgers, f"backup.{secrets.token_hex(6)}"):
                    async for page in _pages(ledgers, shapes):
                        for key in (key for key, value in page.items if is_set_aside(value)):
                            if not damaged:
                                raise Damaged(key)
                            damaged.add(key)
                        write(page)
                        keys += len(page.items)
                        needed = await blobs_needed(ledgers[page.position], page.items)
                        names[page.position] |= dict.fromkeys(it for it in needed if it not in lost)
                write(End(list(chain(*names)), list(map(len, names)), shares=True))
            await backup_blobs.save_blobs(ledgers, list(map(list, names)), file)
    return keys


async def _shapes(ledgers: Sequence[Ledger], shards: int) -> list[Shape]:
    identity, shapes = await _read_stamp(ledgers[0], IDENTITY_KEY), []
    for position, ledger in enumerate(ledgers):
        if await _read_stamp(ledger, IDENTITY_KEY) not in (identity, None):
            raise ConfigError(f"ledgers[{position}] belongs to another cluster than ledgers[0]")
        if (stamp := await _read_stamp(ledger)) is None:
            raise ConfigError("no node has used this ledger, so there is nothing to back up")
        shapes.append(shape := stored.decode(stamp, Shape))
        shape.require(shards, shape.position)
    return shapes


async def _require_every_cell(ledgers: Sequence[Ledger], shapes: list[Shape]) -> None:
    """A cell with no shards still has usage, until it is retired."""
    for atlas in (atlases := [Atlas(ledger) for ledger in ledgers]):
        await with_retries(atlas.refresh)
    known = {cell for atlas in atlases for cell in atlas.cards}
    retired = retired_in(atlas.table.entries for atlas in atlases)
    for cell in sorted(known - retired - {shape.position for shape in shapes}):
        raise ConfigError(
            f"the file lacks cell {cell}, so nothing was saved. Use a file that has every cell"
        )


async def _pages(ledgers: Sequence[Ledger], shapes: list[Shape]) -> AsyncIterator[Page]:
    """Raises at the end, unless every shard is in them."""
    shards, saved = shapes[0].shards, set[int]()
    firsts = range(0, shards, ceil(shards / _SHARD_RANGES_MAX))
    cuts = [cut for n in firsts for cut in (log_prefix(n), row_prefix(n), _chunks_start(n))]
    for position, (ledger, shape) in enumerate(zip(ledgers, shapes, strict=True)):
        here = dict.fromkeys(born_in(shape.position, shape.ledgers, shards), True)
        async for items in _with_live_partings(with_logs_as_keys(ledger, snapshot(ledger, cuts))):
            here |= {int(k[len(HEADS) :]): _is_open(v) for k, v in items if k.startswith(HEADS)}
            yield Page(position, [each for each in items if not _in(_STAMPS, each)])
        saved.update(shard for shard in here if here[shard])
    if missing := shards - len(saved):
        raise ConfigError(
            f"{missing} of {shards} shards are in none of the cells that the file names, so "
            "nothing was saved. Use a file that has every cell"
        )
    await _require_every_cell(ledgers, shapes)


async def _with_live_partings(pages: AsyncIterator[Items]) -> AsyncIterator[Items]:
    """Leave out the partings whose bindings are over, since their blobs may be gone."""
    partings, held = list[tuple[bytes, bytes]](), set[Binding]()
    async for items in pages:
        held.update(
            decode_bindings(it for it in items if it[0].startswith((BINDINGS, REVOCATIONS)))
        )
        partings += (each for each in items if each[0].startswith(PARTINGS))
        yield [each for each in items if not each[0].startswith(PARTINGS)]
    for item in partings:
        with suppress(DecodeError):
            if stored.decode(item[1], Parting).binding in held:
                yield [item]


def _is_open(head: bytes) -> bool:
    """Whether a head's shard is in this cell. A damaged head counts, and is saved as it is."""
    try:
        return stored.decode(head, Head).state == "open"
    except (DecodeError, ConfigError):
        return True


def _in(spans: Sequence[Range], item: tuple[bytes, bytes]) -> bool:
    return any(start <= item[0] < end for start, end in spans)


def _chunks_start(shard: int) -> bytes:
    return chunk_prefix(shard, "")[:-1]


def summarise(path: Path) -> BackupSummary:
    """Reads the whole file, so that a damaged one is refused before anything is done with it."""
    header = next(read_records(path))
    assert isinstance(header, Header)
    _check_blobs(path)
    evidence = _items_in(EVIDENCE, path)
    served = ServedWith.read(evidence)
    if SERVED_WITH_KEY not in dict(evidence) and not served.real_pools:
        served = replace(served, pools_unknown=True)
    if not served.limits_s:
        served = infer_served_with(
            served, header.shards, _items_in(_SESSIONS, path), header.taken_at
        )
    if header.token_digests is not None:
        served = served.keeping_tokens(header.token_digests)
    return BackupSummary(header, served)


def _check_blobs(path: Path) -> None:
    (saved := SavedBlobs(path)).check()
    items = (item for page in _pages_in(path) for item in page.items)
    lacking = {name for item in items for name in blobs_named(*item) or ()}.difference(saved)
    if lacking and not path.name.endswith(_INCOMPLETE):
        raise ConfigError(
            f"{path} lacks {len(lacking):,} blobs that its sessions need, as when an earlier "
            f"release's command takes a backup. Use another, or to restore it without those "
            f"sessions, rename it to {path.name}{_INCOMPLETE}"
        )


def _pages_in(path: Path) -> Iterator[Page]:
    return (record for record in read_records(path) if isinstance(record, Page))


def load(path: Path) -> tuple[Header, MemoryLedger]:
    """Read all of a backup's ledgers into one. No two of them hold the same shard."""
    records, ledger = read_records(path), MemoryLedger()
    header = next(records)
    assert isinstance(header, Header)
    for record in records:
        if isinstance(record, Page):
            ledger.items.update(record.items)
    ledger.blobs.items = cast("dict[str, bytes]", SavedBlobs(path))
    return header, ledger


def _items_in(spans: Sequence[Range], path: Path) -> Items:
    return [each for page in _pages_in(path) for each in page.items if _in(spans, each)]


async def is_backup_of(ledger: Ledger, path: Path) -> bool:
    """The secret for tickets tells, since it stays with the data through restarts and restores."""
    saved = dict(_items_in([Range.key(TICKET_KEY)], path))
    return saved.get(TICKET_KEY) == await _read_stamp(ledger, TICKET_KEY)


async def restore(
    ledgers: Sequence[Ledger], config: ClusterConfig, path: Path, token_digest: str = ""
) -> BackupSummary:
    """Fill ledgers that no node has used, as a new cluster. Nodes refuse them until it is done.
    Its tokens are disabled, and that of `token_digest` is an operator's."""
    header, served = summary = summarise(path)
    shapes = header.shapes
    if (cells := [it.position for it in shapes]) != config.cells or config.shards % header.shards:
        raise ConfigError(
            f"the backup has {header.shards} shards in the cells {cells}, and the configuration "
            f"has {config.shards} in {config.cells}. Set `shards = {header.shards}` in it, or a "
            "multiple of that, with a [[ledgers]] table for each of the backup's cells"
        )
    served.check_keeps_as_long(config)
    if config.shards > header.shards:
        with TemporaryDirectory() as folder:
            reshard(path, split := Path(folder, path.name), config.shards)
            return await restore(ledgers, config, split, token_digest)
    stamps = [await _read_stamp(ledger) for ledger in ledgers]
    # The first ledger is marked first and finished last.
    unfinished = stamps[0] is not None and stored.decode(stamps[0], Shape).restoring
    # The membership's version names the backup until the first node enrols, and so replaces it.
    receipt = Put(VERSION, stored.encode(_digest(path)))
    running = [await with_retries(partial(ledger.read, RUNNING_NODES)) for ledger in ledgers]
    found = {item for spans in running for item in chain(*spans)}
    if (any(stamps) and not unfinished) or any(key != VERSION for key, _ in found):
        if all(stamps) and found == {(receipt.key, receipt.value)}:
            hold = await holding_tokens(config, ledgers[0], token_digest)  # The first may be lost.
            for ledger, stamp in zip(ledgers, stamps, strict=True):
                await _write(ledger, stamp, hold, stamp or b"")
            return summary
        raise ConfigError(
            "the ledger is in use, and a restore never overwrites. Stop every node and member, "
            "move the members' data away, start the members alone, and restore again"
        )
    await _check_room(ledgers, path)
    await backup_blobs.check_room(ledgers, _blob_bytes(path, blobs := SavedBlobs(path)))
    marks = [stored.encode(replace(shape, restoring=secrets.token_hex(8))) for shape in shapes]
    for ledger, stamp, mark in zip(ledgers, stamps, marks, strict=True):
        # The clearing changes its own guard, so a late repeat cannot delete what is restored.
        await _write(ledger, stamp, [*_all_data_but(SHAPE_KEY), Put(SHAPE_KEY, mark)], mark)
    await backup_blobs.restore_blobs(ledgers, blobs)
    for record in chain(_retired_founders(shapes), read_records(path)):
        if isinstance(record, Page):
            mark = marks[record.position]
            items = [each for each in record.items if not _in(_NOT_RESTORED, each)]
            for batch in in_batches(items, TXN_OPS_MAX - 1, TXN_BYTES_MAX):
                await _write(ledgers[record.position], mark, batch, mark)
    lineage = Put(LINEAGE, stored.encode(secrets.token_hex(4)))
    *parts, facts = large_values.transactions(SERVED_WITH_KEY, stored.encode(served))
    facts += (lineage, receipt, *await holding_tokens(config, ledgers[0], token_digest))
    identity = Put(IDENTITY_KEY, stored.encode(ClusterIdentity.draw(config)))
    for ledger, mark, shape in reversed(list(zip(ledgers, marks, shapes, strict=True))):
        for part in parts:
            await _write(ledger, mark, part, mark)
        stamp = stored.encode(shape)
        await _write(ledger, mark, [Put(SHAPE_KEY, stamp), identity, *facts], stamp)
    return summary


def _retired_founders(shapes: list[Shape]) -> Iterator[Page]:
    """Free the numbers of the founding cells that a backup lacks, or they would seem to be lost."""
    retired = set(range(max(it.ledgers for it in shapes))) - {it.position for it in shapes}
    unused = stored.encode(TableEntry(0, b""))
    for position in range(len(shapes)):
        yield Page(position, [(SETTINGS + id_setting(cell).encode(), unused) for cell in retired])


def _blob_bytes(path: Path, saved: SavedBlobs) -> Counter[int]:
    """By ledger. Hosts move the histories of a backup from before blobs into blobs."""
    sizes = Counter[int]()
    for position, names in enumerate(saved.by_ledger):
        sizes[position] = distinct_bytes(names)
    for page in () if saved.by_ledger else _pages_in(path):
        histories = (value for key, value in page.items if key.startswith((b"chunk/", b"log/")))
        sizes[page.position] += sum(map(len, histories))
    return sizes


def _digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


async def _check_room(ledgers: Sequence[Ledger], path: Path) -> None:
    sizes = [0] * len(ledgers)
    for record in read_records(path):
        if isinstance(record, Page):
            sizes[record.position] += sum(len(key) + len(value) for key, value in record.items)
    for position, (ledger, size) in enumerate(zip(ledgers, sizes, strict=True)):
        quota = (await with_retries(ledger.health)).quota_bytes
        if quota and size > quota:
            raise ConfigError(
                f"the backup holds {size:,} bytes for ledgers[{position}], whose `quota_bytes` is "
                f"{quota:,}. Raise it to {2 * size:_} or more, restart the members, and try again"
            )


async def _read_stamp(ledger: Ledger, key: bytes = SHAPE_KEY) -> bytes | None:
    return await with_retries(partial(read_key, ledger, key))


async def _write(
    ledger: Ledger, before: bytes | None, writes: Sequence[Write], after: bytes
) -> None:
    """The guard makes a repeat that lands after the restore harmless."""
    guard, check = Guard(SHAPE_KEY, before), Range.key(SHAPE_KEY)
    done = await with_retries(partial(ledger.txn, [guard], writes, [check]))
    if done.reads != [[(SHAPE_KEY, after)]]:
        raise ConfigError("a node or another restore is using this ledger: stop it, and try again")


def _all_data_but(key: bytes) -> list[Write]:
    below = [Range(start, min(end, key)) for start, end in DATA]
    above = [Range(max(start, key + b"\0"), end) for start, end in DATA]
    return [span for span in below + above if span.start < span.end]
