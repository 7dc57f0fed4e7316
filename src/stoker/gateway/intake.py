"""When a gateway session holds new requests back.

Its agent can shed its history only while no call is under way, and in a busy session there is no
such moment unless one is made. It goes on reading meanwhile, since a message may abort a call.
"""

import asyncio

from stoker.limits import SESSION_BYTES_MAX

OVERDUE = 4
"""At this many times the usual history, new requests first wait for the calls under way."""
STORED_BYTES_MAX = SESSION_BYTES_MAX * 3 // 4
"""From here on they wait however long that takes. The rest is for those calls' replies."""
CALLS_MAX = 8192
"""The most calls under way at once. With their notices they must fit `PENDING_CALLS_MAX`."""


class Intake:
    def __init__(self, pause_s: float) -> None:
        self.pause: asyncio.Task[None] | None = None
        """The calls under way have this long to end. If one does not, the session goes on."""
        self.open = True
        self._pause_s = pause_s
        self._pause_at: float = OVERDUE

    def review(self, weight: float, stored_bytes: int, calls: int) -> None:
        if self.pause and self.pause.done():
            self.pause, self._pause_at = None, 2 * weight
        elif not self.pause and weight >= self._pause_at:
            self.pause = asyncio.create_task(asyncio.sleep(self._pause_s))
        full = weight >= OVERDUE and stored_bytes >= STORED_BYTES_MAX
        self.open = not (self.pause or full or calls >= CALLS_MAX)
