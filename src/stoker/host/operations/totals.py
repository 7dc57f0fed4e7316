"""Adding a ledger's bills to its totals, and reading those. See journal/usage.md.

used/MONTH/TENANT/CELL    a tenant's counts by day and pool
used/MONTH/TENANT/CELL.X  a parcel: such a total from a retired cell, which never changes again
parting/used/...          a parcel that this cell is handing to another
bill/direct/HOST/N        a batch of a host's direct calls
bill/merged/N             several bills as one
billed/HOST               the last such batch that has landed
billed                    how far the bills have been added up
"""

import asyncio
from collections.abc import Callable
from datetime import date
from itertools import groupby

from msgspec import Struct

from stoker.errors import BadRequest, TooLarge
from stoker.host.storage.bills import BILLS, UsageCounts, pack, unpack
from stoker.ledger.interface import (
    TXN_BYTES_MAX,
    TXN_OPS_MAX,
    Guard,
    Ledger,
    Put,
    Range,
    Write,
    read_key,
)
from stoker.protocol import stored
from stoker.protocol.operations import Used

USED, PARTING = b"used/", b"parting/"
PROGRESS = b"billed"
GAP_S = 0.1
"""After each full transaction, so that totals take at most 1,000 of a ledger's writes a second."""
IDLE_S = 2.0
"""After a look that finds no bill."""
MONTHS_MAX = 24
ROWS_MAX = 100_000
SLICE_LINES = 2000

_KEYS_MAX = TXN_OPS_MAX - 2
_BYTES_MAX = TXN_BYTES_MAX // 4


class _Progress(Struct, array_like=True, frozen=True):
    serial: int = 0
    bill: bytes = b""
    """The one that has been added in part, for its first so many tenants."""
    tenants: int = 0


class _Overtaken(Exception):
    """Another host adds the bills up too, or a transaction that had timed out has landed."""


def _prefix(month: str, tenant: str | None) -> bytes:
    return USED + (f"{month}/" if tenant is None else f"{month}/{tenant}/").encode()


def parcel_of(key: bytes) -> str:
    """Return the name of the parcel at a total's key, or nothing if the total may still grow."""
    return key.removeprefix(PARTING).decode() if b"." in key.rpartition(b"/")[2] else ""


class Adder:
    """Each of its transactions changes `PROGRESS`, and is guarded by it. Nothing else deletes a
    bill or writes a total. So any number of hosts may try, and each bill is added once."""

    def __init__(self, ledger: Ledger, cell: int, today: Callable[[], date]) -> None:
        self._ledger = ledger
        self._cell = cell
        self._today = today
        self._guard = Guard(PROGRESS, None)
        self._progress = _Progress()
        self._idle = False

    async def add_up(self) -> None:
        """All the bills that there are now. Raises `LedgerUnavailable`."""
        if self._idle and not (await self._ledger.read([Range.prefix(BILLS)]))[0]:
            return await asyncio.sleep(IDLE_S)
        value = await read_key(self._ledger, PROGRESS)  # All that is read later is at least as new.
        self._guard = Guard(PROGRESS, value)
        self._progress = stored.decode(value, _Progress) if value else _Progress()
        bills = dict((await self._ledger.read([Range.prefix(BILLS)]))[0])
        self._idle = not bills
        try:
            if (begun := self._progress.bill) in bills:
                await self._add(begun, bills.pop(begun))
            while bills:
                if not await self._merge_some(bills):
                    await self._add(first := next(iter(bills)), bills.pop(first))
        except _Overtaken:
            return

    async def _merge_some(self, bills: dict[bytes, bytes]) -> bool:
        """A tenant's total is then written once, however many shards have billed it."""
        keys, tally, size = list[bytes](), UsageCounts(), 0
        for key, value in bills.items():
            if len(keys) == _KEYS_MAX or (size := size + len(value)) > _BYTES_MAX:
                break
            keys.append(key)
        if len(keys) < 2:
            return False
        for key in keys:
            tally.merge(unpack(bills.pop(key)))
            await asyncio.sleep(0)
        merged = Put(b"%bmerged/%d" % (BILLS, self._progress.serial), tally.take())
        if merged.key in keys:  # It landed between the reads of the progress and of the bills.
            raise _Overtaken
        await self._commit([*map(Range.key, keys), merged])
        bills[merged.key] = merged.value
        return True

    async def _add(self, key: bytes, bill: bytes) -> None:
        tenants = [(name, [*lines]) for name, lines in groupby(unpack(bill), lambda it: it[0][0])]
        while True:
            day, done = self._today().isoformat(), self._progress.tenants
            batch = tenants[done : done + _KEYS_MAX]
            keys = [b"%b%d" % (_prefix(day[:7], name), self._cell) for name, _ in batch]
            found = await self._ledger.read([*map(Range.key, keys)])
            writes, size = list[Write](), 0
            for total_key, items, (_, lines) in zip(keys, found, batch, strict=True):
                total = UsageCounts(unpack(items[0][1]) if items else ())
                total.merge(((day, pool), counts) for (_, pool), counts in lines)
                writes.append(Put(total_key, value := pack(total.items())))
                if (size := size + len(value)) > _BYTES_MAX:
                    break
            if done + len(writes) == len(tenants):
                return await self._commit([*writes, Range.key(key)])
            await self._commit(writes, key, done + len(writes))
            await asyncio.sleep(GAP_S)

    async def _commit(self, writes: list[Write], bill: bytes = b"", tenants: int = 0) -> None:
        progress = _Progress(self._progress.serial + 1, bill, tenants)
        put = Put(PROGRESS, stored.encode(progress))
        if not (await self._ledger.txn([self._guard], [*writes, put])).ok:
            raise _Overtaken
        self._guard, self._progress = Guard(*put), progress


async def read_totals(
    ledger: Ledger, tenant: str | None, since: date, until: date, by_day: bool
) -> list[Used]:
    """There may be several rows for one tenant and pool: see `summed`."""
    months = range(since.year * 12 + since.month - 1, until.year * 12 + until.month)
    if since > until or len(months) > MONTHS_MAX:
        raise BadRequest(f"`since` must be no later than `until`, and within {MONTHS_MAX} months")
    rows, work, first, last = list[Used](), 0, since.isoformat(), until.isoformat()
    for month in months:
        prefix = _prefix(f"{month // 12:04d}-{month % 12 + 1:02d}", tenant)
        own, parting = await ledger.read([Range.prefix(prefix), Range.prefix(PARTING + prefix)])
        for key, value in (*own, *parting):
            name, parcel = key.removeprefix(PARTING).split(b"/")[2].decode(), parcel_of(key)
            lines, tally = unpack(value), UsageCounts()
            tally.merge(((d * by_day, pool), it) for (d, pool), it in lines if first <= d <= last)
            for (day, pool), (steps, prompt, cached, output, microseconds) in tally.items():
                dated = date.fromisoformat(day) if by_day else None
                rows.append(
                    Used(
                        name, pool, steps, prompt, cached, output, microseconds / 1e6, dated, parcel
                    )
                )
            if by_day and len(rows) > ROWS_MAX:
                raise TooLarge(f"that is over {ROWS_MAX:,} rows: name a tenant, or fewer days")
            if (work := work + len(lines) + 10) > SLICE_LINES:
                work = 0
                await asyncio.sleep(0)
    return rows


def summed(rows: list[Used]) -> list[Used]:
    """One row for each day, tenant and pool, in that order."""
    sums: dict[tuple[date, str, str], Used] = {}
    parcels = {(row.parcel, row.day, row.pool): row for row in rows if row.parcel}
    for row in [*(row for row in rows if not row.parcel), *parcels.values()]:
        row.parcel = ""
        if (total := sums.setdefault((row.day or date.min, row.tenant, row.pool), row)) is not row:
            total.steps += row.steps
            total.prompt_tokens += row.prompt_tokens
            total.cached_tokens += row.cached_tokens
            total.output_tokens += row.output_tokens
            total.seconds = round(total.seconds + row.seconds, 6)
    return [sums[key] for key in sorted(sums)]
