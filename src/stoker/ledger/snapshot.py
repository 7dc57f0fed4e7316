"""Reads a whole ledger as it was at one moment."""

from collections.abc import AsyncIterator
from functools import partial

from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Items, Ledger, Put, Range
from stoker.ledger.retry import patiently
from stoker.protocol import stored

OWN_PREFIX = b"ledger/"
"""Keys about the etcd cluster itself."""
HOLD_KEY = OWN_PREFIX + b"hold"
"""While this key keeps being rewritten, old revisions are not compacted."""
DATA = (Range(b"\0", OWN_PREFIX), Range(Range.prefix(OWN_PREFIX).end, b"\xff"))
"""All the other keys."""


async def snapshot(ledger: Ledger) -> AsyncIterator[Items]:
    """Pages of keys and values."""
    if not isinstance(ledger, EtcdLedger):  # With one copy, every read is a snapshot.
        for items in await ledger.read(DATA):
            yield items
        return
    hold = partial(ledger.txn, [], [Put(HOLD_KEY, stored.encode(True))])
    revision = (await patiently(hold)).revision
    async for _, items in ledger.pages(DATA, revision, attempts=30):
        yield items
        await patiently(hold)
    await patiently(partial(ledger.txn, [], [Range.key(HOLD_KEY)]))
