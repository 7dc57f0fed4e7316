"""Copies of shards that a ledger has again because it was forced back to before they left it.

A head counts its shard's moves. Only a seal lets the count rise, and nothing undoes a seal. So an
open or sealed head is stale if a cell that still has the shard's data counts more. See
journal/bugs/a-shard-is-in-two-cells.md.
"""

import logging
from contextlib import suppress

from msgspec import DecodeError

from stoker.errors import ConfigError
from stoker.host.moving.transfer import clear
from stoker.host.shards.heads import decode_head
from stoker.host.storage.records import HEADS, Head, HeadState
from stoker.ledger.interface import Items, Ledger, Range
from stoker.ledger.vetting import IDENTITY_KEY

log = logging.getLogger(__name__)

_SPANS = (Range.key(IDENTITY_KEY), Range.prefix(HEADS))


async def read_holdings(ledger: Ledger) -> list[Items]:
    """Read a ledger's identity and its heads."""
    return await ledger.read(_SPANS)


async def drop_stale_shards(ledger: Ledger, other: list[Items], other_cell: int) -> None:
    """Delete this ledger's copies of the shards that have moved on to another cell, given that
    cell's `read_holdings`. Ours are read later, so a shard that comes back never looks stale.
    Raises `Unavailable`, to be repeated."""
    their_cluster, their_items = other
    our_cluster, our_items = await read_holdings(ledger)
    theirs, values = heads_in(their_items, "open", "sealed"), dict(our_items)
    stale = {
        int(key[len(HEADS) :]): values[key]
        for key, head in heads_in(our_items, "open", "sealed").items()
        if key in theirs and theirs[key].moves > head.moves
    }
    if stale and their_cluster == our_cluster:
        await clear(ledger, stale, other_cell)
        log.warning(
            "this cell's ledger had gone back to before %d shards moved to cell %d, so its old "
            "copies of them are deleted", len(stale), other_cell,
        )  # fmt: skip


def heads_in(items: Items, *states: HeadState) -> dict[bytes, Head]:
    heads = {}
    for key, value in items:
        with suppress(DecodeError, ConfigError):  # A damaged head shows nothing.
            heads[key] = decode_head(value)
    return {key: head for key, head in heads.items() if head.state in states}
