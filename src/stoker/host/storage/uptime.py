"""How long hosts have served a ledger's shards. Sessions expire by this, and by no date.

It is one stored number, so an idle shard need not write to grow older. A host adds only time that
both of its clocks have seen pass since it first saw the value that it replaces. So downtime adds
nothing, nor does a clock's jump, and several hosts add no more than one.
"""

import asyncio
from collections.abc import Callable

from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range
from stoker.protocol import stored

UPTIME_KEY = b"uptime"
STEP_S = 1.0
STEP_MAX_S = 2.0
"""The most that one write adds."""


async def read_uptime(ledger: Ledger) -> float:
    (found,) = await ledger.read([Range.key(UPTIME_KEY)])
    return stored.decode(found[0][1], float) if found else 0.0


class Uptime:
    def __init__(self, ledger: Ledger, wall: Callable[[], float]) -> None:
        self.known = asyncio.Event()
        self.at_least_s = 0.0
        self._ledger = ledger
        self._wall = wall
        self._now = asyncio.get_running_loop().time
        self._value: bytes | None = None
        self._asked_s = self._now()

    def at_most_s(self) -> float:
        """What is dated by this, and aged by `at_least_s`, never seems older than it is."""
        return self.at_least_s + self._now() - self._asked_s + STEP_MAX_S

    async def run(self, serving: Callable[[], bool]) -> None:
        step_s = 0.0
        while True:
            answered = await self._advance(step_s)
            now, wall = self._now(), self._wall()
            await asyncio.sleep(STEP_S)
            passed_s = min(self._now() - now, self._wall() - wall, STEP_MAX_S)
            step_s = passed_s if answered and serving() else 0.0

    async def _advance(self, step_s: float) -> bool:
        asked_s, guard = self._now(), Guard(UPTIME_KEY, self._value)
        writes = [Put(UPTIME_KEY, stored.encode(self.at_least_s + step_s))] if step_s > 0 else []
        try:
            (found,) = (await self._ledger.txn([guard], writes, [Range.key(UPTIME_KEY)])).reads
        except LedgerUnavailable:
            return False
        self._asked_s, self._value = asked_s, dict(found).get(UPTIME_KEY)
        self.at_least_s = stored.decode(self._value, float) if self._value else 0.0
        self.known.set()
        return True
