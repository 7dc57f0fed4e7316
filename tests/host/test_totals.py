"""Two hosts that add the same bills up at once."""

from datetime import date

import pytest

from stoker.host.operations.totals import Adder, read_totals
from stoker.host.storage import packing
from stoker.host.storage.bills import BILLS, UsageCounts, bill_key
from stoker.ledger.interface import Range
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
from stoker.protocol.outcomes import Timing
from tests.host.rig import noise

DAY = date(2027, 1, 15)


def bill():
    (tally := UsageCounts()).count("tenant", "pool", Timing())
    return tally.take()


async def test_a_rival_merges_between_the_reads_of_the_progress_and_of_the_bills():
    class Raced(MemoryLedger):
        async def read(self, ranges):
            if ranges == [Range.prefix(BILLS)] and bill_key(0, 1) in self.items:
                await Adder(self, 0, lambda: DAY)._merge_some(dict(self.items))
                self.items[bill_key(2, 1)] = bill()
            return await super().read(ranges)

    (ledger := Raced()).items.update({bill_key(n, 1): bill() for n in range(2)})
    for _ in range(2):
        await Adder(ledger, 0, lambda: DAY).add_up()
    assert [row.steps for row in await read_totals(ledger, None, DAY, DAY, False)] == [3]


@pytest.mark.parametrize(("names", "size"), [(10, 20_000), (2000, 100), (1, 0)])
async def test_earlier_bills_for_models_that_never_existed_are_added_up(names, size):
    ledger = MemoryLedger()
    for shard in range(12):
        pools = (noise(f"{shard}.{n}", size) or "a\nforged row" for n in range(names))
        lines = sorted((("tenant", pool), [1, 0, 0, 0, 0]) for pool in pools)
        lines.append((("tenant", "real"), [1, 5, 0, 5, 1000]))
        ledger.items[bill_key(shard, 1)] = stored.encode(packing.pack(lines))
    await Adder(ledger, 0, lambda: DAY).add_up()
    rows = await read_totals(ledger, None, DAY, DAY, False)
    assert {row.pool: row.steps for row in rows} == {"(unknown)": 12 * names, "real": 12}
