"""The deletions that one member has missed, as it does all of them while its etcd lags.

A blob that may be deleted may also be deleted at any later time, so they are simply sent again.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import islice

from stoker.blobs.interface import Names
from stoker.errors import Unavailable

NAMES_MAX = 100_000
"""A sweep finds any more."""
DELETES_AT_ONCE = 10_000
_GAP_S = 10.0


class MissedDeletions:
    def __init__(self, delete: Callable[[Names], Awaitable[object]]) -> None:
        self.task: asyncio.Task[None] | None = None
        self._delete = delete
        self._names: dict[str, None] = {}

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
