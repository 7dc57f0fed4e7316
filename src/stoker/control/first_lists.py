"""Keeps in the ledger what a server first listed, so that no restart lets it change its model.

That matters only for a server that answers to any name. See journal/the-pool-s-model.md.
"""

import asyncio
from contextlib import suppress

from stoker.context import NodeContext
from stoker.control.executors import ListingEngine
from stoker.ledger.interface import TXN_OPS_MAX, LedgerUnavailable
from stoker.membership import POLL_S, Membership
from stoker.protocol import stored
from stoker.settings import FIRST_LIST


class FirstLists:
    def __init__(self, ctx: NodeContext, membership: Membership) -> None:
        self._ctx = ctx
        self._membership = membership
        self._unsettled: list[ListingEngine] = []
        """The servers for which the ledger had nothing when it was last read."""
        self._writing = asyncio.Lock()

    def on_membership(self) -> None:
        """A node reads the settings before it enrols, and so before it gets any work."""
        for engine in self._unsettled[:]:
            entry = self._membership.settings.entries.get(FIRST_LIST + engine.identity)
            if entry and entry.value:
                self._unsettled.remove(engine)
                engine.hold_to(stored.decode(entry.value, list[str]))

    async def keep(self, engine: ListingEngine) -> None:
        """Returns once the ledger has the server's list. Most servers never need that."""
        self._unsettled.append(engine)
        try:
            self.on_membership()
            while engine in self._unsettled:
                if self._membership.version and engine.first_list and not self._writing.locked():
                    async with self._writing:
                        await self._write_all()
                        await asyncio.sleep(POLL_S)
                else:
                    await asyncio.sleep(POLL_S)
        finally:
            with suppress(ValueError):
                self._unsettled.remove(engine)

    async def _write_all(self) -> None:
        """Every node reads the settings again after each change, so one covers all its servers."""
        listed = [each for each in self._unsettled if each.first_list][: TXN_OPS_MAX - 2]
        values = {FIRST_LIST + each.identity: stored.encode(each.first_list) for each in listed}
        unchanged = self._membership.settings_guard()
        with suppress(LedgerUnavailable):
            await self._membership.change_settings(values, self._ctx.wall(), unchanged)
