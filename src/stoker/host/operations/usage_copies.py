"""A cell's copy of the tokens that tenants with budgets have used in the other cells.

It stands in for a cell that does not answer. See journal/bugs/a-lost-cell-takes-its-spending.md.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from datetime import date

from msgspec import Struct

from stoker.ledger.interface import Guard, Ledger, Put, read_key
from stoker.protocol import stored
from stoker.protocol.operations import UsageReport, Used
from stoker.settings import Tenants

COPIES = b"spent/"
"""Then a tenant's name. The value has its tokens of this month, by cell and by day."""
TENANTS_A_ROUND = 10


class _Part(Struct, array_like=True):
    """What one cell last reported. A retirement turns its own total into a parcel."""

    tokens: dict[str, dict[date, int]]
    """By parcel, with its own total under no name."""
    known: set[str]
    """The parcels that were in any cell then."""


_Copy = dict[int, _Part]


def tokens_by_day(rows: Iterable[Used]) -> Counter[date]:
    by_day = Counter[date]()
    for row in rows:
        assert row.day is not None
        by_day[row.day] += row.prompt_tokens + row.output_tokens
    return by_day


def _by_parcel(rows: Collection[Used]) -> dict[str, dict[date, int]]:
    names = sorted({row.parcel for row in rows})
    return {name: dict(tokens_by_day(it for it in rows if it.parcel == name)) for name in names}


def _parcels_in(answers: Iterable[object]) -> set[str]:
    return {row.parcel for it in answers if type(it) is UsageReport for row in it.rows} - {""}


def _origin(parcel: str) -> int:
    """Return the cell that counted it. `totals` has the form of its name."""
    return int(parcel.rpartition("/")[2].partition(".")[0])


class UsageCopies:
    """Its calls raise `Unavailable`."""

    def __init__(
        self,
        ledger: Ledger,
        tenants: Tenants,
        ask_cells: Callable[[str], Awaitable[Mapping[int, object]]],
        read_own: Callable[[str], Awaitable[object]],
    ) -> None:
        """`ask_cells` gives each other cell's report of a tenant's month, or what went wrong.
        `read_own` gives this cell's."""
        self._ledger = ledger
        self._tenants = tenants
        self._ask_cells = ask_cells
        self._read_own = read_own
        self._waiting: list[str] = []

    async def rows(
        self, tenant: str, cells: Collection[int], answers: Iterable[object]
    ) -> list[Used]:
        """Return what a tenant had used in these cells when they last answered, leaving out what
        has since moved to the cells that gave these `answers`."""
        value = await read_key(self._ledger, COPIES + tenant.encode()) if cells else None
        copy = stored.decode(value, _Copy) if value else {}
        parts, counted = {n: copy[n] for n in cells if n in copy}, _parcels_in(answers)
        parcels = {name: days for it in parts.values() for name, days in it.tokens.items() if name}
        totals = [days for name, days in parcels.items() if name not in counted]
        for cell, part in parts.items():
            if cell not in map(_origin, (counted | parcels.keys()) - part.known):
                totals.append(part.tokens.get("", {}))
        return [Used(tenant, "", 0, n, 0, 0, 0.0, day) for it in totals for day, n in it.items()]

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
        answers = await self._ask_cells(tenant)
        held = {n: _by_parcel(it.rows) for n, it in answers.items() if type(it) is UsageReport}
        if news := {n: it for n, it in held.items() if it != (copy[n].tokens if n in copy else {})}:
            known = _parcels_in([*answers.values(), await self._read_own(tenant)])
            known.update(name for it in copy.values() for name in it.tokens if name)
            copy |= {cell: _Part(tokens, known) for cell, tokens in news.items()}
            await self._ledger.txn([Guard(key, before)], [Put(key, stored.encode(copy))])
