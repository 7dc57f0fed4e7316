"""Which frames a member must keep, by one snapshot of its own copy of the ledger."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

from stoker.frames import runs
from stoker.frames.codec import Birth
from stoker.frames.runs import ENDLESS, Runs


class Needs(NamedTuple):
    """A frame that is not needed never will be, so an old snapshot errs only towards keeping."""

    history: bytes | None
    """As in `Birth`. None before the first snapshot."""
    revision: int
    tips: Mapping[str, int]
    named: Mapping[str, Runs]
    """By log: the frames that some shard's sources name."""
    open_logs: frozenset[str]

    def of(self, log: str, birth: Birth) -> Runs:
        if (tip := self.tips.get(log)) is not None:
            return runs.union([*self.named.get(log, ()), (tip + 1, ENDLESS)])
        if birth.history == self.history:
            return [] if birth.revision <= self.revision else [(1, ENDLESS)]
        return [] if self.history else [(1, ENDLESS)]


EVERYTHING = Needs(None, 0, {}, {}, frozenset())


def joined(parts: Sequence[Needs]) -> Needs:
    """Each part was made from some of the keys of one snapshot."""
    named = defaultdict[str, Runs](list)
    for part in parts:
        for log, its in part.named.items():
            named[log] += its
    return parts[0]._replace(
        tips={log: tip for part in parts for log, tip in part.tips.items()},
        named={log: runs.union(its) for log, its in named.items()},
        open_logs=frozenset().union(*(part.open_logs for part in parts)),
    )


class MemberLedger(Protocol):
    """The ledger as a frame server uses it. Calls raise `Unavailable`."""

    async def needs(self) -> Needs: ...

    async def entries_behind(self) -> int:
        """How far its etcd is behind the others in applying. It is 0 if that is not known."""

    async def forget(self, log: str, seen: Needs) -> None:
        """Delete the tip of a log that no shard named, unless it has moved since."""
