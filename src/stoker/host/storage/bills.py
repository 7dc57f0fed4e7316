"""Usage on its way to the totals. See journal/usage.md.

bill/SHARD/SEQ        what a shard's log held after its last bill, up to this sequence number

A bill lands in one transaction with the head's `billed`, and no later than any trim of the log or
deletion of a session. A new owner counts the log after `billed`. So each step is billed once.
"""

from collections.abc import Iterable
from operator import add

from stoker.host.storage import packing
from stoker.limits import NAME_CHARS_MAX
from stoker.protocol import stored
from stoker.protocol.outcomes import Timing

BILLS = b"bill/"
STEPS, PROMPT_TOKENS, CACHED_TOKENS, OUTPUT_TOKENS, MICROSECONDS = range(5)
NAMED_BYTES_MAX = 100_000
UNKNOWN_POOL = "(unknown)"

Line = tuple[tuple[str, str], list[int]]


class UsageCounts(dict[tuple[str, str], list[int]]):
    """The five counts above, by tenant and pool. In a tenant's totals, by day and pool."""

    def count(self, tenant: str, pool: str, timing: Timing) -> None:
        if (counts := self.get((tenant, pool))) is None:
            counts = self[tenant, pool] = [0] * 5
        counts[STEPS] += 1
        counts[MICROSECONDS] += round(timing.service_s * 1e6)
        if timing.prompt_tokens > 0:
            counts[PROMPT_TOKENS] += timing.prompt_tokens
        if timing.cached_tokens > 0:
            counts[CACHED_TOKENS] += timing.cached_tokens
        if timing.output_tokens > 0:
            counts[OUTPUT_TOKENS] += timing.output_tokens

    def merge(self, lines: Iterable[Line]) -> None:
        for key, counts in lines:
            self[key] = [*map(add, self[key], counts)] if key in self else counts

    def take(self) -> bytes:
        """Its stored form. It is empty afterwards."""
        value = pack(self.items())
        self.clear()
        return value


def pack(lines: Iterable[Line]) -> bytes:
    """Before format 5, a call to a model that did not exist was billed under whatever name it gave.
    Such lines may be any number, so they lose their names if they take too much room."""
    lines = list(lines)
    if len(value := _encode(lines)) <= NAMED_BYTES_MAX:
        return value
    folded = UsageCounts()
    folded.merge(_unnamed(line) if _is_unserved(line) else line for line in lines)
    return _encode(folded.items())


def unpack(value: bytes) -> list[Line]:
    """Return a bill's lines, in order. A name that no pool would have is never shown."""
    lines = UsageCounts()
    for line in packing.unpack(stored.decode(value, bytes), list[Line]):
        is_odd = len(pool := line[0][1]) > NAME_CHARS_MAX or not pool.isprintable()
        lines.merge([_unnamed(line) if is_odd and _is_unserved(line) else line])
    return list(lines.items())


def _encode(lines: Iterable[Line]) -> bytes:
    """An engine may report any count, and a sum of those must still fit 64 bits."""
    bounded = [(key, [min(each, 1 << 53) for each in counts]) for key, counts in lines]
    return stored.encode(packing.pack(sorted(bounded)))


def _is_unserved(line: Line) -> bool:
    return not any(line[1][PROMPT_TOKENS:])


def _unnamed(line: Line) -> Line:
    return (line[0][0], UNKNOWN_POOL), line[1]


def bill_key(shard: int, seq: int) -> bytes:
    return b"%b%04d/%016x" % (BILLS, shard, seq)
