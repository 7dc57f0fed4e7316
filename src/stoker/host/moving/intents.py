"""What a host writes before it seals a shard, so that a change of plan never misses a move.

An intent lands only while the plan that it follows is the ledger's. So a command that has stored a
new plan, and then finds no live intent, knows that no shard will move by an earlier one.
"""

from collections.abc import Iterator, Mapping

from stoker.host.moving.plan import PLAN_KEY, CellPlan
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Head
from stoker.ledger.interface import TXN_OPS_MAX, Guard, Items, Ledger, Put, Range, read_key
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry

INTENTS = b"moving/intent/"
"""Then `SHARD.EPOCH.PLAN`. The value is the shard, its epoch and the cell that it is to go to."""


def live_intents(found: Items, heads: Mapping[int, Head]) -> Iterator[tuple[int, int]]:
    """Each shard that may yet be sealed, and for which cell. A deposed owner can seal nothing."""
    for _, value in found:
        shard, epoch, cell = stored.decode(value, tuple[int, int, int])
        if (head := heads.get(shard)) and (head.state, head.epoch) == ("open", epoch):
            yield shard, cell


class Intents:
    """One host's. Its calls raise `LedgerUnavailable`."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._written: dict[bytes, tuple[Shard, int]] = {}

    async def declare(self, shards: list[Shard], cell: int) -> list[Shard]:
        """Return the shards that the plan still sends to this cell, and that may now be sealed."""
        if (value := await read_key(self._ledger, PLAN_KEY)) is None:
            return []
        plan = stored.decode((entry := stored.decode(value, TableEntry)).value, CellPlan)
        shards, puts = [shard for shard in shards if plan.cells[shard.number] == cell], []
        for shard in shards:
            key = b"%b%d.%d.%d" % (INTENTS, shard.number, shard.epoch, entry.at_us)
            self._written[key] = shard, cell
            puts.append(Put(key, stored.encode((shard.number, shard.epoch, cell))))
        return shards if (await self._ledger.txn([Guard(PLAN_KEY, value)], puts)).ok else []

    async def withdraw(self, plan: CellPlan | None) -> None:
        """Between batches, delete those that are spent or unwanted. A seal on its way keeps its."""
        keys = [
            key
            for key, (shard, cell) in self._written.items()
            if shard.log.gone or (shard.owned and plan and plan.cells[shard.number] != cell)
        ][:TXN_OPS_MAX]
        if keys:
            await self._ledger.txn([], [*map(Range.key, keys)])
        for key in keys:
            del self._written[key]
