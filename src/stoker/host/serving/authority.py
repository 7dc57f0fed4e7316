"""Whether a request's token still has its rights, by the ledger and not by this host's copy."""

import asyncio
from dataclasses import dataclass, field
from math import inf

from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.cluster.cells import Cells
from stoker.host.cluster.heartbeat import HeartbeatMonitor
from stoker.limits import RIGHTS_LEASE_S
from stoker.membership import Membership
from stoker.protocol.requests import CREDENTIAL


@dataclass(slots=True)
class _SharedRead:
    over: asyncio.Event = field(default_factory=asyncio.Event)
    trouble: str = "this host is stopping"


class Authority:
    """All the requests that arrive during one read of the ledger share the next."""

    def __init__(
        self, ctx: NodeContext, membership: Membership, monitor: HeartbeatMonitor, cells: Cells
    ) -> None:
        self._tenants, self._wall = ctx.tenants, ctx.wall
        self._now = asyncio.get_running_loop().time
        self._asked_s = self._asked_at = -inf
        """When the last read that succeeded began, by two clocks. One stops while a VM sleeps."""
        self._is_reading = False
        self._membership = membership
        self._monitor = monitor
        self._cells = cells
        self._next = _SharedRead()
        self._wanted = asyncio.Event()
        self._lapses = 0
        """The monitor's count when the settings were last compared with the other cells'."""

    async def confirm(self) -> None:
        """Raise unless this task's token has its rights at some moment after now."""
        if (credential := CREDENTIAL.get()) is not None:
            await self.catch_up()
            self._tenants.verify(credential)

    async def hold_lease(self) -> None:
        """Learn of every change to a tenant whose request has returned, or raise `Unavailable`.

        Such a request tells each host, and outwaits this lease if one does not answer. So live text
        needs a few reads a second, and seldom waits for one. See journal/cheap-tokens.md."""
        age_s = max(self._now() - self._asked_s, abs(self._wall() - self._asked_at))
        if age_s >= RIGHTS_LEASE_S:
            await self.catch_up()
        elif age_s >= RIGHTS_LEASE_S / 2 and not self._is_reading:
            self._wanted.set()

    async def catch_up(self) -> None:
        """Learn of every change to a tenant that is stored by now, or raise `Unavailable`."""
        if not self._monitor.confirmed:
            raise Unavailable(self._monitor.trouble)
        read = self._next
        self._wanted.set()
        await read.over.wait()
        if read.trouble:
            raise Unavailable(read.trouble)

    async def run(self) -> None:
        read = self._next
        try:
            while True:
                await self._wanted.wait()
                self._wanted.clear()
                read, self._next = self._next, _SharedRead()
                asked, self._is_reading = (self._now(), self._wall()), True
                try:
                    await self._read()
                    read.trouble, (self._asked_s, self._asked_at) = "", asked
                except Unavailable:
                    read.trouble = self._monitor.trouble
                self._is_reading = False
                read.over.set()
        finally:
            read.over.set()
            self._next.over.set()

    async def _read(self) -> None:
        await self._membership.refresh()
        if (lapses := self._monitor.lapses) != self._lapses:
            await self._cells.spread()  # The whole cell may have been away, and missed a change.
            self._lapses = lapses
