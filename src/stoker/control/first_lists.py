"""Keeps in the ledger what a server first listed, so that no restart lets it change its model.

That matters only for a server that answers to any name. See journal/the-pool-s-model.md.
"""

import asyncio
from contextlib import suppress

from stoker.context import NodeContext
from stoker.control.executors import ListingEngine
from stoker.ledger.interface import LedgerUnavailable
from stoker.membership import POLL_S, Membership
from stoker.protocol import stored
from stoker.settings import FIRST_LIST


class FirstLists:
    def __init__(self, ctx: NodeContext, membership: Membership) -> None:
        self._ctx = ctx
        self._membership = membership
        self._unsettled: list[ListingEngine] = []
        """The servers for which the ledger had nothing when it was last read."""

    def on_membership(self) -> None:
        """A node reads the settings before it enrols, and so before it gets any work."""
        for engine in self._unsettled[:]:
            entry = self._membership.settings.entries.get(FIRST_LIST + engine.identity)
            if entry and entry.value:
                self._unsettled.remove(engine)
                engine.hold_to(stored.decode(entry.value, list[str]))

    async def keep(self, engine: ListingEngine) -> None:
        """Returns once the ledger has the server's list. Most servers never need that."""
        membership, name = self._membership, FIRST_LIST + engine.identity
        self._unsettled.append(engine)
        try:
            self.on_membership()
            while engine in self._unsettled:
                if membership.version and (names := engine.first_list):
                    value, unchanged = {name: stored.encode(names)}, membership.settings_guard()
                    with suppress(LedgerUnavailable):
                        await membership.change_settings(value, self._ctx.wall(), unchanged)
                await asyncio.sleep(POLL_S)
        finally:
            with suppress(ValueError):
                self._unsettled.remove(engine)
