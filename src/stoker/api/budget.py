"""A bound on the bytes of bodies and replies that a host holds for requests in progress.

A tenant may hold no more than is left free. So one alone gets half of the budget, two get a third
each, and some is always left for the next. The reasons are in journal/noisy-clients.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import count

from stoker.errors import Unavailable
from stoker.limits import MIB

BUDGET_BYTES = 512 * MIB
FREE_BYTES = 64 << 10
"""A request may hold this much without asking, so small ones never wait behind large ones."""
WAITING_UPLOADS_MAX = 256
"""The limit for one tenant. Each upload holds up to 200 KB that the server had already read."""
STALL_S = 30.0
"""A client that takes longer than this over one piece of a body or a reply is dropped."""
CROWDED_STALL_S = 2.0
"""The same, while its tenant's other requests wait for the room that it holds."""
_OVERTAKING_BYTES_PER_S = MIB / 2
"""A small request passes a larger one that has waited for less than a second for each of these."""


class CrowdedOut(TimeoutError):
    """A transfer was too slow for one whose room is wanted."""


@dataclass(slots=True)
class _TenantBudget:
    used: int = 0
    waiting: list[tuple[float, int, int, "Reservation", asyncio.Future[None]]] = field(
        default_factory=list
    )
    """A heap of rank, arrival, size, who waits, and what wakes it."""
    waiting_uploads: int = 0
    transfers: dict[asyncio.Timeout, None] = field(default_factory=dict)
    """The deadlines of those that hold room while they wait for their clients."""


class Budget:
    def __init__(self, warnings: dict[str, str]) -> None:
        self._warnings = warnings
        self.used = 0
        self._tenants = defaultdict[str, _TenantBudget](_TenantBudget)
        self._crowded: dict[str, _TenantBudget] = {}
        self._arrivals = count()

    def room(self, tenant: str) -> "Reservation":
        return Reservation(self, tenant)

    def _fits(self, tenant: _TenantBudget, size: int) -> bool:
        """A margin of its own size keeps some room for the tenant's smaller requests."""
        return not tenant.used or tenant.used + 2 * size <= BUDGET_BYTES - self.used - size

    def _resize(self, room: "Reservation", size: int) -> None:
        change, room.size = size - room.size, size
        self._tenants[room.tenant].used += change
        self.used += change
        if change < 0:
            self._admit()

    def _admit(self) -> None:
        for name, tenant in sorted(self._crowded.items(), key=lambda item: item[1].used):
            while tenant.waiting and self._fits(tenant, tenant.waiting[0][2]):
                _, _, size, room, admitted = heappop(tenant.waiting)
                if not admitted.done():
                    self._resize(room, size)
                    admitted.set_result(None)
            if not tenant.waiting:
                del self._crowded[name]
        if self._crowded:
            self._warnings["crowded"] = (
                f"Large requests of {', '.join(self._crowded)} are waiting, because that tenant's"
                " other uploads and replies fill its share of a host's memory."
            )
        else:
            self._warnings.pop("crowded", None)

    async def _wait(self, room: "Reservation", size: int) -> None:
        loop, tenant = asyncio.get_running_loop(), self._tenants[room.tenant]
        rank, admitted = loop.time() + size / _OVERTAKING_BYTES_PER_S, loop.create_future()
        if not tenant.waiting:
            hurried_s = loop.time() + CROWDED_STALL_S
            for deadline in tenant.transfers:
                if not deadline.expired():
                    deadline.reschedule(min(deadline.when() or hurried_s, hurried_s))
        heappush(tenant.waiting, (rank, next(self._arrivals), size, room, admitted))
        self._crowded[room.tenant] = tenant
        self._admit()
        await admitted


class Reservation:
    """What one request holds of the budget."""

    __slots__ = ("_budget", "size", "tenant")

    def __init__(self, budget: Budget, tenant: str) -> None:
        self._budget = budget
        self.tenant = tenant
        self.size = 0

    def hold(self, size: int) -> None:
        """Count bytes that are in memory already, in place of what was counted before."""
        size = size if size > FREE_BYTES else 0
        if size != self.size:
            self._budget._resize(self, size)

    def try_reserve(self, size: int) -> bool:
        budget = self._budget
        if size > max(self.size, FREE_BYTES):
            tenant = budget._tenants[self.tenant]
            if tenant.waiting or not budget._fits(tenant, size - self.size):
                return False
        self.hold(size)
        return True

    async def reserve(self, size: int) -> None:
        """Gives up what it holds while it waits, so that no two requests wait for each other."""
        if not self.try_reserve(size):
            self.hold(0)
            await self._budget._wait(self, size)

    async def reserve_for_upload(self, size: int) -> None:
        if self.try_reserve(size):
            return
        tenant = self._budget._tenants[self.tenant]
        if tenant.waiting_uploads >= WAITING_UPLOADS_MAX:
            raise Unavailable(
                f"this tenant has {WAITING_UPLOADS_MAX} large uploads waiting for room on this host"
            )
        tenant.waiting_uploads += 1
        try:
            await self.reserve(size)
        finally:
            tenant.waiting_uploads -= 1

    @asynccontextmanager
    async def transferring(self) -> AsyncIterator[None]:
        """Around the sending or receiving of one piece. Raises `TimeoutError` if that stalls."""
        tenant = self._budget._tenants[self.tenant]
        now = asyncio.get_running_loop().time()
        limit_s = now + STALL_S
        hurried = self.size and tenant.waiting
        deadline = asyncio.timeout_at(now + CROWDED_STALL_S if hurried else limit_s)
        try:
            async with deadline:
                if self.size:
                    tenant.transfers[deadline] = None
                yield
        except TimeoutError as stall:
            raise stall if deadline.when() == limit_s else CrowdedOut() from None
        finally:
            tenant.transfers.pop(deadline, None)
