"""Whether a request's token still has its rights, by the ledger and not by this host's copy."""

import asyncio
from dataclasses import dataclass, field

from stoker.errors import Unavailable
from stoker.host.cluster.cells import Cells
from stoker.host.cluster.heartbeat import HeartbeatMonitor
from stoker.membership import Membership
from stoker.protocol.requests import CREDENTIAL
from stoker.settings import Tenants


@dataclass(slots=True)
class _SharedRead:
    over: asyncio.Event = field(default_factory=asyncio.Event)
    trouble: str = "this host is stopping"


class Authority:
    """All the requests that arrive during one read of the ledger share the next."""

    def __init__(
        self, tenants: Tenants, membership: Membership, monitor: HeartbeatMonitor, cells: Cells
    ) -> None:
        self._tenants = tenants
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
                try:
                    await self._read()
                    read.trouble = ""
                except Unavailable:
                    read.trouble = self._monitor.trouble
                read.over.set()
        finally:
            read.over.set()
            self._next.over.set()

    async def _read(self) -> None:
        await self._membership.refresh()
        if (lapses := self._monitor.lapses) != self._lapses:
            await self._cells.spread()  # The whole cell may have been away, and missed a change.
            self._lapses = lapses
