"""Commits the last saves of sandboxes that have stopped, perhaps while no host was running."""

import asyncio
from contextlib import suppress
from itertools import chain
from math import inf

from stoker.host.runtime import Runtime
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Range
from stoker.ledger.retry import with_retries
from stoker.protocol import stored
from stoker.protocol.bindings import (
    PARTINGS,
    Parting,
    binding_key,
    decode_bindings,
    revocation_key,
)
from stoker.protocol.steps import Released

DELIVER_S = 0.1
"""A binding whose holder has gone lasts several seconds more, so no parting comes too late."""
TIDY_S = 30.0


class Partings:
    def __init__(self, ledger: Ledger, runtime: Runtime) -> None:
        self._ledger, self._rt = ledger, runtime
        self._partings: dict[bytes, Parting] = {}
        """By their stored values."""
        self._may_have_changed, self._has_any = asyncio.Event(), asyncio.Event()

    def on_membership(self) -> None:
        """A sandbox changes the membership's version as it writes them."""
        self._may_have_changed.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._read())
            while await self._has_any.wait():
                for parting in self._partings.values():
                    if (held := parting.binding).session in self._rt.state.bound:
                        place = held.instance, held.incarnation
                        self._rt.handle(Released(*place, held.session, held.fence, parting.saved))
                await asyncio.sleep(DELIVER_S)

    async def _read(self) -> None:
        while True:
            self._may_have_changed.clear()
            (items,) = await with_retries(lambda: self._ledger.read([Range.prefix(PARTINGS)]), inf)
            self._partings = {value: stored.decode(value, Parting) for _, value in items}
            (self._has_any.set if items else self._has_any.clear)()
            try:
                async with asyncio.timeout(TIDY_S if items else None):
                    await self._may_have_changed.wait()
            except TimeoutError:
                with suppress(LedgerUnavailable):
                    await self._delete_served()

    async def _delete_served(self) -> None:
        """Those whose bindings are over."""
        for value, parting in self._partings.items():
            if self._may_have_changed.is_set():
                return
            held, key = parting.binding, parting.key
            keys = binding_key(held.session), revocation_key(held)
            found = await self._ledger.read([*map(Range.key, keys)])
            if held not in decode_bindings(chain(*found)):
                await self._ledger.txn([Guard(key, value)], [Range.key(key)])
