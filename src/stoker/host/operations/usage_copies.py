"""A cell's copy of the tokens that tenants with budgets have used in the other cells.

It stands in for a cell that does not answer. See journal/bugs/a-lost-cell-takes-its-spending.md.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from datetime import date

from stoker.ledger.interface import Guard, Ledger, Put, read_key
from stoker.protocol import stored
from stoker.protocol.operations import UsageReport, Used
from stoker.settings import Tenants

COPIES = b"spent/"
"""Then a tenant's name. The value has its tokens of this month, by cell and by day."""
TENANTS_A_ROUND = 10

_Copy = dict[int, dict[date, int]]


def tokens_by_day(rows: Iterable[Used]) -> Counter[date]:
    by_day = Counter[date]()
    for row in rows:
        assert row.day is not None
        by_day[row.day] += row.prompt_tokens + row.output_tokens
    return by_day


class UsageCopies:
    """Its calls raise `Unavailable`."""

    def __init__(
        self,
        ledger: Ledger,
        tenants: Tenants,
        ask_cells: Callable[[str], Awaitable[Mapping[int, object]]],
    ) -> None:
        """`ask_cells` gives each other cell's report of a tenant's month, or what went wrong."""
        self._ledger = ledger
        self._tenants = tenants
        self._ask_cells = ask_cells
        self._waiting: list[str] = []

    async def rows(self, tenant: str, cells: Collection[int]) -> list[Used]:
        """Return what a tenant had used in these cells when they last answered."""
        value = await read_key(self._ledger, COPIES + tenant.encode()) if cells else None
        copy = stored.decode(value, _Copy) if value else {}
        days = (it for cell in cells for it in copy.get(cell, {}).items())
        return [Used(tenant, "", 0, tokens, 0, 0, 0.0, day) for day, tokens in days]

    async def renew_next(self) -> None:
        """Take the tenants in turn, so that the work does not grow with their number."""
        self._waiting = self._waiting or [n for n, it in self._tenants.items() if it.has_budget]
        batch, self._waiting = self._waiting[:TENANTS_A_ROUND], self._waiting[TENANTS_A_ROUND:]
        await asyncio.gather(*map(self.renew, batch))

    async def renew(self, tenant: str) -> None:
        if tenant not in self._tenants or not self._tenants[tenant].has_budget:
            return
        before = await read_key(self._ledger, key := COPIES + tenant.encode())
        copy = stored.decode(before, _Copy) if before else {}
        answers = (await self._ask_cells(tenant)).items()
        news = {n: dict(tokens_by_day(it.rows)) for n, it in answers if type(it) is UsageReport}
        if any(days != copy.get(cell, {}) for cell, days in news.items()):
            await self._ledger.txn([Guard(key, before)], [Put(key, stored.encode(copy | news))])
