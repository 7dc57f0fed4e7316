"""A stopped member's write-ahead log, in the format that etcd has kept since 3.0."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import xxhash
from google.protobuf.message import DecodeError

from stoker.ledger.supervisor.admission import UNREADABLE, Log
from stoker.ledger.wire import etcd_pb2 as pb

SEGMENT_BYTES = 64_000_000
"""etcd begins the next segment once it has written this much."""
_HEAD_RECORDS = 3
_HEAD_BYTES_MAX = 512
_LENGTH_MASK = (1 << 56) - 1
_EMPTY_SECTOR = bytes(512)


def read_log(data_dir: Path) -> Log | None:
    """None if there is no log. It ends where etcd would cut it, as at a torn write."""
    if not (paths := segments(data_dir)):
        return None
    records: list[pb.WalRecord] = []
    for segment in reversed(paths):
        records[:0] = (record for record, _ in _whole_records(segment.read_bytes()))
        if any(record.type == pb.WalRecord.ENTRY for record in records):
            break
    identity, term, index, commit = None, 0, 0, 0
    terms: dict[int, int] = {}
    promotions: dict[int, int] = {}
    with contextlib.suppress(DecodeError):
        for record in records:
            if record.type == pb.WalRecord.METADATA:
                identity = pb.WalMetadata.FromString(record.data)
            elif record.type == pb.WalRecord.ENTRY:  # A later entry overrules a longer log.
                entry = pb.WalEntry.FromString(record.data)
                term, index = entry.term, entry.index
                promotions[index] = _promotes(entry)
            elif record.type == pb.WalRecord.STATE:
                commit = pb.WalState.FromString(record.data).commit
            elif record.type == pb.WalRecord.SNAPSHOT:
                snapshot = pb.WalSnapshot.FromString(record.data)
                if snapshot.index > index:
                    term, index = snapshot.term, snapshot.index
            terms[index] = term
    if identity is None:
        return UNREADABLE
    commit, me = min(commit, index), identity.member_id
    promoted = any(at <= commit and member == me for at, member in promotions.items())
    commit_term = terms.get(commit, 0)
    return Log(identity.cluster_id, me, term, index, commit, "", commit_term, promoted=promoted)


def _promotes(entry: pb.WalEntry) -> int:
    """The member that the entry gives a vote to, or 0."""
    change = pb.MemberChange.FromString(entry.data if entry.changes_members else b"")
    return change.member_id if change.type == pb.MemberChange.ADD_VOTER else 0


def commit_whole_log(data_dir: Path) -> None:
    """Mark every entry as committed, before the member is made to stand alone.

    etcd then drops all that is not so marked. The mark trails the log and is not synced, so that
    would lose confirmed writes which this disk holds.
    """
    log, segment = read_log(data_dir), segments(data_dir)[-1]
    assert log is not None
    records = _whole_records(segment.read_bytes())
    states = [record.data for record, _ in records if record.type == pb.WalRecord.STATE]
    state = pb.WalState.FromString(states[-1] if states else b"")
    state.term, state.commit = max(state.term, log.term), log.index
    last, end = records[-1]
    data = state.SerializeToString()
    record = pb.WalRecord(type=pb.WalRecord.STATE, crc=_crc32c(last.crc, data), data=data)
    body = record.SerializeToString()
    padding = -len(body) % 8
    frame = len(body) | (0x80 | padding if padding else 0) << 56
    with segment.open("r+b") as file:
        file.seek(end)
        file.write(frame.to_bytes(8, "little") + body + bytes(padding))
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def segments_written(data_dir: Path) -> int:
    """How many segments of 64 MB have been filled. This one is safe while the member runs."""
    return max((int(path.name.partition("-")[0], 16) for path in segments(data_dir)), default=0)


def segments(data_dir: Path) -> list[Path]:
    return sorted((data_dir / "member" / "wal").glob("*.wal"))


def digest(segment: Path, data: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(data, xxhash.xxh3_64_intdigest(segment.name.encode()))


def is_past_head(segment: Path) -> bool:
    """Whether anything follows the records that a segment is created with."""
    with segment.open("rb") as file:
        data = file.read(_HEAD_BYTES_MAX)
    ends = [end for _, end in _records(data)][_HEAD_RECORDS - 1 :]
    return bool(ends) and any(data[ends[0] :])


def ends_at(data: bytes, position: int) -> bool:
    """Whether a segment has every record that was written up to there, and no other.

    A writer that was killed may have stopped within a record, which it then never confirmed.
    """
    end = max((end for _, end in _whole_records(data)), default=0)
    _, torn = next(_records(data[end:]), (None, 0))
    return end == position or end < position < end + torn


def _whole_records(data: bytes) -> list[tuple[pb.WalRecord, int]]:
    """Up to the first that fails its checksum, of those that matter. Python is too slow for all.

    etcd cuts the log at a damaged record that has a sector of zeros, and refuses to start on any
    other. So those are checked, and so are the ones that a `Log` is made from: all but entries and
    states, and the last write. A write ends with a state.
    """
    records = list(_records(data))
    kinds = [record.type for record, _ in records]
    states = [n for n, kind in enumerate(kinds[:-1]) if kind == pb.WalRecord.STATE]
    entries = [n for n, kind in enumerate(kinds) if kind == pb.WalRecord.ENTRY]
    recent = min(max(states, default=0), max(entries, default=0))
    for n in range(1, len(records)):
        previous, record = records[n - 1][0], records[n][0]
        bulk = record.type in (pb.WalRecord.ENTRY, pb.WalRecord.STATE)
        matters = n >= recent or not bulk or _EMPTY_SECTOR in record.data
        if matters and record.crc != _crc32c(previous.crc, record.data):
            return records[:n]
    return records


def _records(data: bytes) -> Iterator[tuple[pb.WalRecord, int]]:
    """Each record and where it ends. Eight bytes before it give its length and its padding's."""
    offset = 0
    while frame := int.from_bytes(data[offset : offset + 8], "little"):
        start = offset + 8
        end = start + (frame & _LENGTH_MASK)
        offset = end + (frame >> 56 & 7)
        if offset > len(data):
            return
        try:
            yield pb.WalRecord.FromString(data[start:end]), offset
        except DecodeError:
            return


def _crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


_CRC_TABLE = [*map(_crc_of_byte, range(256))]


def _crc32c(previous: int, data: bytes) -> int:
    crc = previous ^ 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ _CRC_TABLE[crc & 0xFF ^ byte]
    return crc ^ 0xFFFFFFFF
