"""Keeps one node enrolled in the directory, and its copy of the membership fresh."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from stoker.context import NodeContext
from stoker.ledger.directory import Directory, Member
from stoker.ledger.interface import LedgerUnavailable

POLL_S = 0.5


class Roll:
    """Runs in a task of its own, so that a ledger that is down delays nothing else."""

    def __init__(self, ctx: NodeContext, on_change: Callable[[], None]) -> None:
        self.directory = Directory(ctx.ledgers[0], ctx.incarnation)
        self._on_change = on_change

    async def keep(self, describe: Callable[[], Member]) -> None:
        """The entry is compared on each poll, since an older write of it may land late."""
        while True:
            with suppress(LedgerUnavailable):
                await self._refresh()
                member = describe()
                if self.directory.members.get(member.name) != member:
                    await self.directory.enrol(member)
                    await self._refresh()
            await asyncio.sleep(POLL_S)

    async def _refresh(self) -> None:
        if await self.directory.refresh():
            self._on_change()
