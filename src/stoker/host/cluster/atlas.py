"""Which cells there are, how to reach each, and which shards each is thought to have.

It is only a hint, since a shard's head says where it is. Each cell writes its own card, and every
ledger has a copy of them all, so a cell needs no other to find the rest.
"""

import secrets
from collections import Counter

from stoker.ledger.interface import Ledger, Put, Range
from stoker.ledger.replica import Replica
from stoker.protocol import stored
from stoker.protocol.cells import Card, TableEntry
from stoker.protocol.sharding import decode_owned

ATLAS = Range.prefix(b"atlas/")
_CARDS, _VERSION = b"atlas/cell/", b"atlas/version"


def _new_version() -> Put:
    return Put(_VERSION, stored.encode(secrets.token_bytes(12)))


class Atlas:
    """Its calls raise `LedgerUnavailable`."""

    def __init__(self, ledger: Ledger) -> None:
        self.table = Replica(ledger, _CARDS, _new_version)
        self.cards: dict[int, Card] = {}
        self.removed: set[int] = set()
        """The cells that have been retired."""
        self.hints: dict[int, int] = {}
        """A cell for each shard. Of two that claim one, it is the later."""
        self.shard_counts = Counter[int]()
        self._ledger = ledger
        self._version: bytes | None = None
        self._seen: dict[str, TableEntry] = {}

    async def refresh(self) -> None:
        version = dict((await self._ledger.read([Range.key(_VERSION)]))[0]).get(_VERSION)
        if version == self._version:
            return
        await self.table.read()
        entries = self.table.entries
        for name in sorted(entries, key=entries.__getitem__):
            if entries[name] != self._seen.get(name):
                self._note(int(name), entries[name].value)
        self._version, self._seen = version, entries

    async def set_card(self, cell: int, card: Card | None, at: float | None = None) -> None:
        """None removes the cell. It does not come back by itself, even if its hosts still run."""
        await self.table.change(str(cell), stored.encode(card) if card else None, at)
        await self.refresh()

    def _note(self, cell: int, value: bytes) -> None:
        if value:
            card = self.cards[cell] = stored.decode(value, Card)
            _, shards = decode_owned(card.shards)
            self.hints |= dict.fromkeys(shards, cell)
            self.shard_counts[cell] = len(shards)
            self.removed.discard(cell)
        else:
            self.cards.pop(cell, None)
            self.removed.add(cell)
