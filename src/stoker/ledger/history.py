"""Notices a ledger that has gone back in time, even once its revision has caught up again.

Supervisors mark each of Raft's terms with a random value, and do so before clients may use a member
that has just started. In one history a mark never changes, and that of a later term has a later
revision than anything seen in an earlier term.
"""

import secrets
from collections.abc import Awaitable, Callable

from stoker.ledger.interface import Guard, Ledger, Put, Range
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored

Read = Callable[[pb.RangeRequest], Awaitable[pb.RangeResponse]]

_MARKS = Range.prefix(b"ledger/term/")
_TERMS_KEPT = 10_000
FOUNDING_KEY = b"ledger/founding"
"""What sets this ledger apart from any other, and from itself before a start alone."""
DOUBT_KEY = b"ledger/doubt"
"""While a ledger has it, it may have gone back, and has not been compared with the other cells."""


def new_doubt() -> Put:
    return Put(DOUBT_KEY, stored.encode(secrets.token_bytes(8)))


async def mark_term(ledger: Ledger, term: int) -> None:
    key, expired = _key(term), Range(_MARKS.start, _key(max(0, term - _TERMS_KEPT)))
    await ledger.txn([Guard(key, None)], [expired, Put(key, stored.encode(secrets.token_bytes(8)))])


class RollbackDetector:
    """What one client has seen."""

    def __init__(self) -> None:
        self.revision = 0
        self.term = 0
        self._mark = pb.KeyValue()
        self._marked_term = 0

    @property
    def marked(self) -> bool:
        return self._marked_term >= self.term

    def note(self, header: pb.Header) -> None:
        """Note a transaction that went through the log, so that its term is its revision's."""
        self.revision = max(self.revision, header.revision)
        self.term = max(self.term, header.raft_term)

    async def learn_mark(self, read: Read) -> None:
        term = self.term
        for mark in (await read(pb.RangeRequest(key=_key(term), serializable=True))).kvs:
            self._mark, self._marked_term = mark, term

    async def is_contradicted(self, read: Read) -> bool:
        """Whether one member's copy, which may lag, contradicts what this client has seen."""
        if not (revision := self.revision):
            return False
        mark, marked_term, start = self._mark, self._marked_term, _key(self.term + 1)
        later = pb.RangeRequest(key=start, range_end=_MARKS.end, limit=1, serializable=True)
        if any(each.mod_revision <= revision for each in (await read(later)).kvs):
            return True
        if not marked_term:
            return False
        reply = await read(pb.RangeRequest(key=mark.key, serializable=True))
        kept = reply.header.raft_term <= marked_term + _TERMS_KEPT
        due = kept and reply.header.revision >= mark.mod_revision
        return due and [each.value for each in reply.kvs] != [mark.value]


def _key(term: int) -> bytes:
    return _MARKS.start + b"%020d" % term
