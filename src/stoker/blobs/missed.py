"""The deletions that one member has missed or forgotten.

It misses all of them while its etcd lags, and a restart takes back those of its last `KEEP_S`.
A blob that may be deleted may also be deleted at any later time, so they are simply sent again.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import islice

from stoker.blobs.interface import KEEP_S, Names
from stoker.errors import Unavailable

NAMES_MAX = 100_000
"""A sweep finds any more."""
DELETES_AT_ONCE = 10_000
_GAP_S = 10.0
_ERASED_S = KEEP_S + 15


class MissedDeletions:
    def __init__(self, delete: Callable[[Names], Awaitable[object]]) -> None:
        self.task: asyncio.Task[None] | None = None
        self._delete = delete
        self._names: dict[str, None] = {}
        self._incarnation = ""
        self._unerased = deque[tuple[float, Names]]()
        """What that incarnation has deleted, and when."""
        self._unerased_count = 0

    def on_heard(self, incarnation: str) -> None:
        """The member has just answered."""
        unerased, is_new = self._unerased, incarnation != self._incarnation
        self._incarnation, since = incarnation, asyncio.get_running_loop().time() - _ERASED_S
        while unerased and (is_new or unerased[0][0] < since or self._unerased_count > NAMES_MAX):
            _, names = unerased.popleft()
            self._unerased_count -= len(names)
            if is_new:
                self.add(names)

    def on_deleted(self, names: Names) -> None:
        self._unerased.append((asyncio.get_running_loop().time(), names))
        self._unerased_count += len(names)

    def add(self, names: Names) -> None:
        self._names.update(dict.fromkeys(names[: NAMES_MAX - len(self._names)]))
        if self.task is None or self.task.done():
            self.task = asyncio.create_task(self._repeat())

    async def _repeat(self) -> None:
        while self._names:
            await asyncio.sleep(_GAP_S)
            with suppress(Unavailable):
                await self._delete(names := list(islice(self._names, DELETES_AT_ONCE)))
                for name in names:
                    del self._names[name]
