"""What an owner tells a standby, and the ordered stream that carries it. No I/O, no clock."""

from collections import deque
from collections.abc import Iterator

from msgspec import Struct

from stoker.host.storage import packing
from stoker.host.storage.records import Record, Row
from stoker.protocol.standby import Copying

UPDATE_S = 0.1
"""An owner sends each of its standbys an update this often, so its silence soon shows."""
ANSWER_S = 0.25
"""A standby answers routine updates only this often, since it may have an owner in every host."""
RESEND_S = 0.5
RESENT_MAX = 64
AHEAD_MAX = 1024
"""How many updates a standby keeps while it lacks an earlier one."""


def segments_of(row: Row | None) -> list[str]:
    return row.segment_blobs() if row else []


class Begun(Struct, array_like=True):
    """A session's history, as of `seq`, will follow in parts."""

    serial: int
    shard: int
    id: str
    seq: int
    segments: list[str]
    """The blobs that hold what has been sealed out of that history."""


class Part(Struct, array_like=True):
    serial: int
    data: bytes
    is_last: bool


class Grown(Struct, array_like=True):
    """A session's next committed records."""

    serial: int
    records: list[Record]
    seqs: list[int]
    unrun: dict[str, int]
    """For each agent that is behind its journal on the owner: the first step that it has yet to
    run there, or whose decision has yet to commit."""


class Update(Struct, omit_defaults=True):
    """Its fields take effect in this order."""

    unfollowed: list[int] = []
    through: dict[int, int] = {}
    """Shards to stand by for. With this update, their copies have all records up to these."""
    hurried: list[int] = []
    """All the shards that are about to be handed over."""
    ended: list[int] = []
    begun: Begun | None = None
    part: Part | None = None
    grown: list[Grown] = []


class Outgoing:
    def __init__(self, incarnation: str, stream: int, now: float) -> None:
        self.stream = stream
        self.sent = self.acknowledged = 0
        self.unacknowledged_bytes = 0
        self.moved_s = now
        """When the standby last acknowledged something new."""
        self._incarnation = incarnation
        self._resent_s = now
        self._unacknowledged = deque[Copying]()

    def add(self, update: Update) -> Copying:
        message = Copying(self._incarnation, self.stream, self.sent, packing.encode(update))
        message.is_routine = not (update.hurried or update.begun or update.part)
        self.sent += 1
        self.unacknowledged_bytes += len(message.update)
        self._unacknowledged.append(message)
        return message

    def acknowledge(self, count: int, now: float) -> None:
        while self.acknowledged < count:
            self.acknowledged += 1
            self.unacknowledged_bytes -= len(self._unacknowledged.popleft().update)
            self.moved_s = self._resent_s = now

    def overdue(self, now: float) -> list[Copying]:
        if now < self._resent_s + RESEND_S:
            return []
        self._resent_s = now
        return [*self._unacknowledged][:RESENT_MAX]


class Incoming:
    def __init__(self, stream: int) -> None:
        self.stream = stream
        self.count = 0
        self._ahead: dict[int, bytes] = {}

    def take(self, message: Copying) -> Iterator[Update]:
        """The updates that are next, each once."""
        if self.count <= message.number < self.count + AHEAD_MAX:
            self._ahead[message.number] = message.update
        while (data := self._ahead.pop(self.count, None)) is not None:
            self.count += 1
            yield packing.decode(data, Update)
