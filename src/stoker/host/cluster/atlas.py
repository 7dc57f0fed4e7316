"""Which cells there are, how to reach each, and which shards each is thought to have.

It is only a hint, since a shard's head says where it is. Each cell writes its own card, and every
ledger has a copy of them all, so a cell needs no other to find the rest.
"""

import secrets
from collections import Counter
from collections.abc import Iterable, Mapping

from stoker.ledger.interface import Ledger, Put, Range
from stoker.ledger.replica import Replica
from stoker.protocol import stored
from stoker.protocol.cells import Card, TableEntry
from stoker.protocol.sharding import decode_owned

ATLAS = Range.prefix(b"atlas/")
_CARDS, _VERSION = b"atlas/cell/", b"atlas/version"
_RETIRED = "retired/"


def retired_entry(cell: int) -> str:
    """It is an entry of its own, so that no card which the cell has yet to write undoes it."""
    return f"{_RETIRED}{cell}"


def retired_in(tables: Iterable[Mapping[str, TableEntry]]) -> set[int]:
    """Return the cells that are retired, by the latest entries of several atlases."""
    latest = dict(sorted(it for table in tables for it in table.items()))
    return {
        int(n[len(_RETIRED) :]) for n, it in latest.items() if n.startswith(_RETIRED) and it.value
    }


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
        self.removed = retired_in([entries])
        for cell in self.removed:
            self.cards.pop(cell, None)
        named = {n: it for n, it in entries.items() if n.isdigit() and int(n) not in self.removed}
        for name in sorted(named, key=named.__getitem__):
            if named[name] != self._seen.get(name):
                self._note(int(name), stored.decode(named[name].value, Card))
        self._version, self._seen = version, named

    async def set_card(self, cell: int, card: Card, at: float | None = None) -> None:
        await self.table.change(str(cell), stored.encode(card), at)
        await self.refresh()

    def _note(self, cell: int, card: Card) -> None:
        self.cards[cell], (_, shards) = card, decode_owned(card.shards)
        self.hints |= dict.fromkeys(shards, cell)
        self.shard_counts[cell] = len(shards)
