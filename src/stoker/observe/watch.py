"""Gathers the overview on demand. Nothing runs while nobody looks, and viewers share one."""

import asyncio

import msgspec

from stoker.blobs.interface import MemberState
from stoker.frames.messages import JournalState
from stoker.ledger.interface import Health
from stoker.observe.overview import Overview, Window, summarise
from stoker.protocol.requests import ClusterStats, ReadStats, Sessions

FRESH_S = 1.0
FIRST_WINDOW_S = 0.5

_decode_ledger = msgspec.msgpack.Decoder(
    tuple[Health, dict[str, MemberState | None], dict[str, JournalState | None]]
).decode


class OverviewCache:
    def __init__(self, sessions: Sessions) -> None:
        self._sessions = sessions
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
                found = [_decode_ledger(cell.ledger) for cell in stats.cells if cell.ledger]
                ledgers = [health for health, _, _ in found]
                blobs = {name: it for _, store, _ in found for name, it in store.items()}
                frames = {name: it for _, _, its in found for name, it in its.items()}
                nodes = [node for cell in stats.cells for node in cell.nodes]
                self._last = clock(), summarise(stats, ledgers, self._window, nodes, blobs, frames)
            return self._last[1]

    async def _sample(self) -> ClusterStats:
        stats = await self._sessions.ask(ReadStats(of_ledgers=True))
        assert isinstance(stats, ClusterStats)
        self._window.add(stats, asyncio.get_running_loop().time())
        return stats
