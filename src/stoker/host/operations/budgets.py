"""Whether a tenant has used up a budget of tokens. It is asked only as new work arrives."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import date
from math import inf

from stoker.errors import Unavailable
from stoker.host.operations.usage_copies import tokens_by_day
from stoker.protocol.operations import Used
from stoker.settings import Tenants

FRESH_S = 2.0
WAIT_S, CELLS_WAIT_S = 1.0, 0.8
"""The wait for a newer reading, and for other cells' parts of it. A lost cell refuses nobody."""


@dataclass(slots=True)
class _Reading:
    by_day: Counter[date] = field(default_factory=Counter)
    read_s: float = -inf
    failed: bool = False
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


class Budgets:
    def __init__(
        self,
        tenants: Tenants,
        read_month: Callable[[str], Awaitable[list[Used]]],
        today: Callable[[], date],
        has_ledger: Callable[[], bool] = lambda: True,
    ) -> None:
        """`read_month` gives a tenant's usage by day."""
        self._tenants = tenants
        self._read_month = read_month
        self._today = today
        self._has_ledger = has_ledger
        self._readings: dict[str, _Reading] = {}

    async def refusal(self, name: str) -> str:
        """Empty unless the tenant has used up a budget."""
        tenant = self._tenants.get(name)
        if tenant is None or not tenant.has_budget:
            return ""
        by_day, today = await self._tokens_by_day(name), self._today()
        for period, since, budget in (
            ("month", today.replace(day=1), tenant.tokens_per_month),
            ("day", today, tenant.tokens_per_day),
        ):
            used = sum(tokens for day, tokens in by_day.items() if day >= since)
            if budget is not None and used >= budget:
                return (
                    f"the tenant {name!r} has used {used:,} tokens of its budget of {budget:,} a "
                    f"{period}. It can start nothing new until the next {period} begins in UTC, or "
                    "an operator raises the budget"
                )
        return ""

    async def _tokens_by_day(self, name: str) -> dict[date, int]:
        if (reading := self._readings.get(name)) is None:
            reading = self._readings[name] = _Reading()
        now = asyncio.get_running_loop().time
        # A failed read is repeated at once, unless that would only hold every request up.
        asked_s, fresh_s = now(), 0.0 if reading.failed and self._has_ledger() else FRESH_S
        if asked_s < reading.read_s + fresh_s * (1 + reading.turn.locked()):
            return reading.by_day  # A busy tenant's other requests do not wait for the next one.
        last_s = reading.read_s
        async with reading.turn:
            if reading.read_s == last_s:
                failed = True
                with suppress(Unavailable, TimeoutError):
                    rows = await asyncio.wait_for(self._read_month(name), WAIT_S)
                    # Usage only grows, so a lower total lacks some cell's part.
                    reading.by_day |= tokens_by_day(rows)
                    failed = False
                reading.read_s, reading.failed = now(), failed
        return reading.by_day
