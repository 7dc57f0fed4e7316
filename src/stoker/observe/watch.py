"""Gathers the overview on demand. Nothing runs while nobody looks, and viewers share one."""

import asyncio
from collections.abc import Sequence

from stoker.config import NodeConfig
from stoker.errors import Unavailable
from stoker.ledger.interface import Health, Ledger
from stoker.observe.overview import Overview, Window, summarise
from stoker.protocol.requests import ClusterStats, ReadStats, Sessions

FRESH_S = 1.0
FIRST_WINDOW_S = 0.5


class Watch:
    def __init__(
        self, sessions: Sessions, ledgers: Sequence[Ledger], nodes: Sequence[NodeConfig]
    ) -> None:
        self._sessions = sessions
        self._ledgers = ledgers
        self._nodes = nodes
        self._window = Window()
        self._gathering = asyncio.Lock()
        self._last: tuple[float, Overview] | None = None

    async def overview(self) -> Overview:
        clock = asyncio.get_running_loop().time
        async with self._gathering:
            if self._last is None or clock() - self._last[0] > FRESH_S:
                stats = await self._sample()
                if not self._window.length_s:  # A rate takes two samples.
                    await asyncio.sleep(FIRST_WINDOW_S)
                    stats = await self._sample()
                ledgers, stores = await asyncio.gather(
                    asyncio.gather(*map(_health, self._ledgers)),
                    asyncio.gather(*(ledger.blobs.members() for ledger in self._ledgers)),
                )
                blobs = {name: state for store in stores for name, state in store.items()}
                self._last = clock(), summarise(stats, ledgers, self._window, self._nodes, blobs)
            return self._last[1]

    async def _sample(self) -> ClusterStats:
        stats = await self._sessions.ask(ReadStats())
        assert isinstance(stats, ClusterStats)
        self._window.add(stats, asyncio.get_running_loop().time())
        return stats


async def _health(ledger: Ledger) -> Health:
    try:
        return await ledger.health()
    except Unavailable:
        return Health([], 0)
