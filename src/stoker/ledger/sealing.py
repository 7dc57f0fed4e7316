"""Gives the values of formats 1 and 2 their checksums, in one pass beside the load.

Callers see the same values throughout. Only hosts do it, since no earlier release runs beside them.
"""

import asyncio
import logging
import sqlite3
from collections import Counter
from collections.abc import Sequence

from stoker.ledger.channel import EtcdError
from stoker.ledger.checksums import is_bare, seal
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import (
    TXN_BYTES_MAX,
    TXN_OPS_MAX,
    Ledger,
    LedgerUnavailable,
    read_key,
)
from stoker.ledger.sqlite import SqliteLedger
from stoker.ledger.supervisor.maintenance import is_tight
from stoker.ledger.wire import etcd_pb2 as pb

log = logging.getLogger(__name__)

CURSOR_KEY = b"ledger/sealed"
"""Holds the key that the pass has come to."""
_FIRST, _END = b"\0", b"\xff"
_PASS_S = 600
"""For a ledger at its quota. The old copies take room until they are compacted."""
_UNCOMPACTED_SHARE = 1 / 128
"""Of the quota: how much of a tight ledger they may take, since tenants are paused for it."""
_PAUSE_S = 0.01
_RETRY_S = 2.0
_TIMEOUT_S = 10.0

_Copy = tuple[bytes, int, bytes]
"""A key, the revision that wrote it, and its value."""


async def seal_old_values(ledger: Ledger) -> None:
    """Returns once all have one. It outlasts any outage, and can be broken off anywhere."""
    while True:
        try:
            if isinstance(ledger, EtcdLedger):
                await _seal_replicas(ledger)
            elif isinstance(ledger, SqliteLedger):
                await ledger.seal_old_values()
            return
        except LedgerUnavailable as error:
            log.debug("cannot add checksums yet", extra={"cause": str(error)})
            await asyncio.sleep(_RETRY_S)
        except sqlite3.DatabaseError as error:  # The sessions on its other pages can go on.
            log.error("the ledger's file is damaged: %s", error)
            return


async def _seal_replicas(ledger: EtcdLedger) -> None:
    expected, limit, quota_bytes, room = None, 1, 0, 0.0
    while True:
        if (cursor := await read_key(ledger, CURSOR_KEY)) == _END:
            return
        if cursor != expected:  # Another host may be at it, and is left to it while it gets on.
            expected, room = cursor, 0
            await asyncio.sleep(_RETRY_S)
            continue
        if room <= 0:
            quota_bytes = await _await_room(ledger)
            room = _UNCOMPACTED_SHARE * quota_bytes
            continue
        pages = await _pages(ledger, cursor or _FIRST, limit)
        copies, reached = _agreed(pages, len(ledger.channels) // 2 + 1)
        request = _rewrite(copies, cursor, reached)
        reply = await ledger.channel.call("KV/Txn", request, pb.TxnResponse, _TIMEOUT_S)
        expected = reached if reply.succeeded else cursor
        room -= request.ByteSize()
        size = max(page.ByteSize() for page in pages)
        limit = max(1, min(TXN_BYTES_MAX * limit // size, 2 * limit, TXN_OPS_MAX))
        await asyncio.sleep(_PAUSE_S + _PASS_S * request.ByteSize() / quota_bytes)


async def _await_room(ledger: EtcdLedger) -> int:
    """Wait until the ledger is not tight, or the old copies have gone. Returns its quota."""
    past = pb.RangeRequest(key=CURSOR_KEY, revision=ledger.revision - 1, serializable=True)
    while True:
        health = await ledger.health()
        used_bytes = sum(each.used_bytes for each in health.members if each.leader)
        if not is_tight(used_bytes, health.quota_bytes):
            return health.quota_bytes
        try:
            await ledger.channel.call("KV/Range", past, pb.RangeResponse, _TIMEOUT_S)
        except EtcdError as error:
            if error.compacted:
                return health.quota_bytes
            raise
        await asyncio.sleep(_RETRY_S)


async def _pages(ledger: EtcdLedger, start: bytes, limit: int) -> list[pb.RangeResponse]:
    """The copy of each member that answers."""
    request = pb.RangeRequest(key=start, range_end=_END, limit=limit, serializable=True)
    calls = (it.call("KV/Range", request, pb.RangeResponse, _TIMEOUT_S) for it in ledger.channels)
    replies = await asyncio.gather(*calls, return_exceptions=True)
    return [each for each in replies if isinstance(each, pb.RangeResponse)]


def _agreed(pages: Sequence[pb.RangeResponse], majority: int) -> tuple[list[_Copy], bytes]:
    """The bare values as a majority holds them, so that no member's damage gets a checksum.
    They fit one transaction. Also returns the key that they end before."""
    if len(pages) < majority:
        raise LedgerUnavailable("too few members answer")
    end = min((page.kvs[-1].key + b"\0" for page in pages if page.more), default=_END)
    held = [
        {it.key: (it.key, it.mod_revision, it.value) for it in page.kvs if it.key < end}
        for page in pages
    ]
    bare = [{key: it for key, it in each.items() if is_bare(key, it[2])} for each in held]
    copies, size = list[_Copy](), 0
    for key in sorted(set[bytes]().union(*bare)):
        ((copy, votes),) = Counter(each.get(key) for each in bare).most_common(1)
        if votes < majority:
            raise LedgerUnavailable(f"no majority holds one value for {key!r}")
        if copy:
            size += len(key) + len(copy[2])
            if copies and (size > TXN_BYTES_MAX or len(copies) == TXN_OPS_MAX):
                return copies, key
            copies.append(copy)
    return copies, end


def _rewrite(copies: Sequence[_Copy], cursor: bytes | None, reached: bytes) -> pb.TxnRequest:
    """A guard on the value would double the request, and fail on a damaged member alone."""
    request = pb.TxnRequest()
    if cursor is None:
        request.compare.add(key=CURSOR_KEY, version=0)
    else:
        request.compare.add(key=CURSOR_KEY, target=pb.Compare.VALUE, value=cursor)
    request.success.add(put=pb.PutRequest(key=CURSOR_KEY, value=reached))
    for key, revision, value in copies:
        request.compare.add(key=key, target=pb.Compare.MOD, mod_revision=revision)
        request.success.add(put=pb.PutRequest(key=key, value=seal(key, value)))
    return request
