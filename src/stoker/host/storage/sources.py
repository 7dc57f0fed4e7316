"""What a shard's owner knows of the frames that hold its log."""

from typing import NamedTuple

from stoker.frames.runs import ENDLESS
from stoker.ledger.frame_keys import Sources, Span, sources_key
from stoker.ledger.interface import Put, Range, Write
from stoker.protocol import stored


class ShardSources(NamedTuple):
    spans: tuple[Span, ...] = ()
    """Each with its true end."""
    trimmed: int = 0
    joined: str = ""
    """The log of the last span, if the ledger has that span without an end. The shard's head was
    compared as it joined, so its pieces need no guard for as long as that log is open."""
    seq: int = 0
    """That of the last piece that this owner has put in a frame."""

    def with_piece(self, log: str, number: int, seq: int) -> "ShardSources":
        if log == self.joined:
            span = self.spans[-1]
            spans = (*self.spans[:-1], Span(log, span.first, number, span.seq))
        else:
            spans = (*self.spans, Span(log, number, number, seq))
        return ShardSources(spans, self.trimmed, log, seq)

    def without(self, earlier: "ShardSources") -> "ShardSources":
        """What has been added since it was `earlier`. Nothing may have been removed in between."""
        if not (count := len(earlier.spans)):
            return self
        rest = self.spans[count - 1]._replace(first=earlier.spans[-1].last + 1, seq=earlier.seq + 1)
        spans = (rest, *self.spans[count:]) if rest.first <= rest.last else self.spans[count:]
        return self._replace(spans=spans, joined=self.joined if spans else "")

    def write(self, shard: int) -> Write:
        spans = self.spans
        if self.joined:
            spans = (*spans[:-1], spans[-1]._replace(last=ENDLESS))
        if not (spans or self.trimmed):
            return Range.key(sources_key(shard))
        return Put(sources_key(shard), stored.encode(Sources(spans, self.trimmed)))


NO_SOURCES = ShardSources()
