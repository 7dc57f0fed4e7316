"""Reads a whole ledger as it was at one moment."""

from collections.abc import AsyncIterator, Iterable
from functools import partial
from itertools import pairwise

from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Put, Range
from stoker.ledger.retry import patiently
from stoker.protocol import stored

OWN_PREFIX = b"ledger/"
"""Keys about the etcd cluster itself."""
HOLD_KEY = OWN_PREFIX + b"hold"
"""While this key keeps being rewritten, old revisions are not compacted. All backups share
it, so none deletes it: it lapses by itself."""
DATA = (Range(b"\0", OWN_PREFIX), Range(Range.prefix(OWN_PREFIX).end, b"\xff"))
"""All the other keys."""


async def snapshot(ledger: Ledger, cuts: Iterable[bytes] = ()) -> AsyncIterator[Items]:
    """Pages of keys and values.

    For each page etcd counts all the keys that are left in the range, and applies no write
    meanwhile. So name the keys that cut a large ledger into short ranges.
    """
    if not isinstance(ledger, EtcdLedger):  # With one copy, every read is a snapshot.
        for items in await ledger.read(DATA):
            yield items
        return
    hold = partial(_hold, ledger)
    revision = await patiently(hold)
    for span in _pieces(set(cuts)):
        async for _, items in ledger.pages([span], revision, attempts=30):
            yield items
            await patiently(hold)


async def _hold(ledger: Ledger) -> int:
    """Returns the newest revision. A full ledger takes no hold, but makes few revisions either."""
    try:
        return (await ledger.txn([], [Put(HOLD_KEY, stored.encode(True))])).revision
    except LedgerUnavailable as error:
        if not error.full:
            raise
        return (await ledger.txn([], [])).revision


def _pieces(cuts: set[bytes]) -> list[Range]:
    return [
        Range(*piece)
        for start, end in DATA
        for piece in pairwise([start, *sorted(cut for cut in cuts if start < cut < end), end])
    ]
