"""Reads a whole ledger as it was at one moment."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from functools import partial
from itertools import pairwise

from stoker.ledger import checksums
from stoker.ledger.channel import Channel
from stoker.ledger.etcd import EtcdLedger, shows
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored

OWN_PREFIX = b"ledger/"
"""Keys about the etcd cluster itself."""
HOLDS = OWN_PREFIX + b"hold"
"""While a key with this prefix keeps being rewritten, the revision that it names is kept."""
DATA = (Range(b"\0", OWN_PREFIX), Range(Range.prefix(OWN_PREFIX).end, b"\xff"))
"""All the other keys."""
_TIMEOUT_S = 2.0


async def snapshot(ledger: Ledger, cuts: Iterable[bytes] = ()) -> AsyncIterator[Items]:
    """Pages of keys and values. One of which there is no sound copy is as in `Damaged.item`.

    For each page etcd counts all the keys that are left in the range, and applies no write
    meanwhile. So name the keys that cut a large ledger into short ranges.
    """
    if not isinstance(ledger, EtcdLedger):  # With one copy, every read is a snapshot.
        for items in await checksums.read_past_damage(ledger, DATA):
            yield items
        return
    key = HOLDS + secrets.token_hex(8).encode()
    revision, anchor = await with_retries(partial(_moment, ledger, key))
    for span in _pieces(set(cuts)):
        pages = ledger.pages([span], revision, attempts=30, anchor=anchor, past_damage=True)
        async for _, items in pages:
            yield items
            await with_retries(partial(_hold, ledger, key, revision))
    with suppress(LedgerUnavailable):
        await ledger.txn([], [Range.key(key)])


def held_revision(key: bytes, value: bytes) -> int:
    """0, which keeps them all, if it does not say. An earlier release's hold does not."""
    with suppress(checksums.Damaged):
        return checksums.decode(key, value, tuple[int, bytes])[0]
    return 0


async def _moment(ledger: EtcdLedger, key: bytes) -> tuple[int, Put | None]:
    """What `_hold` returns, once a majority agrees. A damaged member counts revisions differently,
    so its number would name another moment on the others."""
    revision, anchor = await _hold(ledger, key, ledger.revision)

    async def agrees(channel: Channel) -> bool:
        header = await channel.commit_nothing(_TIMEOUT_S)
        if anchor is None:
            return header.revision == revision
        request = pb.RangeRequest(key=anchor.key, revision=revision, serializable=True)
        found = await channel.call("KV/Range", request, pb.RangeResponse, _TIMEOUT_S)
        return shows(found, anchor, revision)

    listing = await ledger.channel.call(
        "Cluster/MemberList", pb.Empty(), pb.MemberListResponse, _TIMEOUT_S
    )
    said = await asyncio.gather(*map(agrees, ledger.channels), return_exceptions=True)
    if 2 * said.count(True) > sum(not member.is_learner for member in listing.members):
        return revision, anchor
    if anchor and False in said:
        raise ledger.pass_over()
    raise LedgerUnavailable("too few of the ledger's members confirm its newest revision")


async def _hold(ledger: Ledger, key: bytes, revision: int) -> tuple[int, Put | None]:
    """Returns the newest revision, and the write that made it. A full ledger takes no hold, but
    makes few revisions either."""
    hold = Put(key, stored.encode((revision, secrets.token_bytes(8))))
    try:
        return (await ledger.txn([], [hold])).revision, hold
    except LedgerUnavailable as error:
        if not error.full:
            raise
        return (await ledger.txn([], [])).revision, None


def _pieces(cuts: set[bytes]) -> list[Range]:
    return [
        Range(*piece)
        for start, end in DATA
        for piece in pairwise([start, *sorted(cut for cut in cuts if start < cut < end), end])
    ]
