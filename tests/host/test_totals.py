"""Two hosts that add the same bills up at once."""

from datetime import date

from stoker.host.operations.totals import Adder, read_totals
from stoker.host.storage.bills import BILLS, UsageCounts, bill_key
from stoker.ledger.interface import Range
from stoker.ledger.memory import MemoryLedger
from stoker.protocol.outcomes import Timing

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
