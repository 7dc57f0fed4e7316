"""How long this process's event loop is kept from running."""

import asyncio
from collections import deque

PERIOD_S = 0.05
RECENT_S = 60


class Pauses:
    """A pause is the lateness of a timer, so one is understated by at most `PERIOD_S`."""

    def __init__(self) -> None:
        self.longest_s = 0.0
        self._by_second: deque[float] = deque([0.0], maxlen=RECENT_S)

    @property
    def longest_recent_s(self) -> float:
        return max(self._by_second)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            for _ in range(round(1 / PERIOD_S)):
                due = loop.time() + PERIOD_S
                await asyncio.sleep(PERIOD_S)
                self._by_second[-1] = max(self._by_second[-1], loop.time() - due)
                self.longest_s = max(self.longest_s, self._by_second[-1])
            self._by_second.append(0.0)
