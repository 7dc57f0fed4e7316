"""The keys by which the ledger says which frames count. See journal/log-in-frames.md.

frames/open/HOST         the one log that a host process may add to
frames/sources/SHARD     the frames that hold a shard's log
frames/tip/LOG           the number of a log's last committed frame
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import ClassVar, NamedTuple

from msgspec import Struct

from stoker.frames import runs
from stoker.frames.needs import Needs
from stoker.frames.runs import Runs
from stoker.ledger.interface import Guard, Items, Ledger, Put, Range, Write
from stoker.protocol import stored

FRAME_KEYS = Range.prefix(b"frames/")
OPEN_LOGS, SOURCES, TIPS = b"frames/open/", b"frames/sources/", b"frames/tip/"


class Span(NamedTuple):
    log: str
    first: int
    last: int
    """`ENDLESS` if it runs to the log's tip."""
    seq: int = 0
    """None of its pieces has a lower sequence number, so a cut before it can spare earlier keys."""


class Sources(Struct, array_like=True, frozen=True):
    stored_format: ClassVar[int] = 6
    spans: tuple[Span, ...] = ()
    """Oldest first."""
    trimmed: int = 0
    """The shard's log has nothing up to this sequence number, whatever keys are left."""


def sources_key(shard: int) -> bytes:
    return b"%s%04d" % (SOURCES, shard)


def open_put(log: str) -> Put:
    """A log's name is its host's incarnation, a full stop and a number."""
    return Put(OPEN_LOGS + log.rpartition(".")[0].encode(), stored.encode(log))


def tip_put(log: str, number: int) -> Put:
    return Put(TIPS + log.encode(), stored.encode(number))


def closings(owners: Iterable[str]) -> list[Range]:
    """The writes that must go with any change that is made to these hosts' heads for them."""
    return [Range.key(OPEN_LOGS + owner.encode()) for owner in sorted(set(owners)) if owner]


def tips_in(items: Items) -> dict[str, int]:
    found = ((key, value) for key, value in items if key.startswith(TIPS))
    return {key[len(TIPS) :].decode(): stored.decode(value, int) for key, value in found}


def sources_in(items: Items) -> dict[int, Sources]:
    found = ((key, value) for key, value in items if key.startswith(SOURCES))
    return {int(key[len(SOURCES) :]): stored.decode(value, Sources) for key, value in found}


def runs_by_log(spans: Iterable[Span]) -> dict[str, Runs]:
    named = defaultdict[str, Runs](list)
    for span in spans:
        named[span.log].append((span.first, span.last))
    return {log: runs.union(its) for log, its in named.items()}


def needs_in(items: Items, history: bytes, revision: int) -> Needs:
    """`items` are all of `FRAME_KEYS`, as they were at one revision."""
    named = runs_by_log(span for each in sources_in(items).values() for span in each.spans)
    open_logs = (stored.decode(value, str) for key, value in items if key.startswith(OPEN_LOGS))
    return Needs(history, revision, tips_in(items), named, frozenset(open_logs))


async def forget_log(ledger: Ledger, log: str, seen: Needs) -> None:
    """A shard joins a log only as its tip moves. So if that is as it was seen, none has since."""
    puts = [tip_put(log, seen.tips[log]), *([open_put(log)] if log in seen.open_logs else ())]
    deletes: list[Write] = [Range.key(put.key) for put in puts]
    await ledger.txn([Guard(*put) for put in puts], deletes)


async def any_log_exists(ledger: Ledger) -> bool:
    """Without one no frame is needed, and the members' frame servers may never have started."""
    return bool((await ledger.read([Range.prefix(TIPS)]))[0])
