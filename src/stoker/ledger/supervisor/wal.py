"""Reads how far a stopped member's write-ahead log goes."""

from collections.abc import Iterator
from pathlib import Path

from google.protobuf.message import DecodeError

from stoker.ledger.supervisor.admission import Log
from stoker.ledger.wire import etcd_pb2 as pb

_LENGTH_MASK = (1 << 56) - 1


def read_log(data_dir: Path) -> Log | None:
    """None if there is no log. A torn tail was never confirmed, and is left out."""
    records: list[pb.WalRecord] = []
    for segment in sorted((data_dir / "member" / "wal").glob("*.wal"), reverse=True):
        records[:0] = _records(segment.read_bytes())
        if any(record.type == pb.WalRecord.ENTRY for record in records):
            break
    identity, term, index, commit = None, 0, 0, 0
    try:
        for record in records:
            if record.type == pb.WalRecord.METADATA:
                identity = pb.WalMetadata.FromString(record.data)
            elif record.type == pb.WalRecord.ENTRY:  # A later entry overrules a longer log.
                entry = pb.WalEntry.FromString(record.data)
                term, index = entry.term, entry.index
            elif record.type == pb.WalRecord.STATE:
                commit = pb.WalState.FromString(record.data).commit
            elif record.type == pb.WalRecord.SNAPSHOT:
                snapshot = pb.WalSnapshot.FromString(record.data)
                if snapshot.index > index:
                    term, index = snapshot.term, snapshot.index
    except DecodeError:
        pass
    if identity is None:
        return None
    return Log(identity.cluster_id, identity.member_id, term, index, min(commit, index))


def _records(data: bytes) -> Iterator[pb.WalRecord]:
    """Each is framed by eight bytes: its length, and in the top byte that of its padding."""
    offset = 0
    while frame := int.from_bytes(data[offset : offset + 8], "little"):
        start = offset + 8
        end = start + (frame & _LENGTH_MASK)
        if end > len(data):
            return
        try:
            yield pb.WalRecord.FromString(data[start:end])
        except DecodeError:
            return
        offset = end + (frame >> 56 & 7)
