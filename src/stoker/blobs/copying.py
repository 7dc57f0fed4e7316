"""Copying what a member lacks from all its peers at once, newest first.

Each peer is asked for the next blobs that no other is sending, so a fast one sends more.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator

from stoker.blobs.calls import ask, batches, in_batches
from stoker.blobs.messages import BlobServerLink, Get

_OTHERS_S = 0.5
"""How long another peer has to finish what it was asked for, before this one is asked too."""


class Copier:
    def __init__(
        self,
        lacking: Callable[[Iterable[str]], list[str]],
        write: Callable[[dict[str, bytes]], Awaitable[None]],
    ) -> None:
        self._lacking = lacking
        self._write = write
        self._claimed: set[str] = set()

    async def copy(self, peer: BlobServerLink, wanted: list[str]) -> None:
        """Return once each blob is here, or this peer has turned out not to have it."""
        passed: list[str] = []

        def unclaimed() -> Iterator[str]:
            for name in wanted:
                if name in self._claimed:
                    passed.append(name)
                elif self._lacking([name]):
                    yield name

        async def fetch(batch: list[str]) -> None:
            self._claimed.update(batch := self._lacking(batch))
            try:
                if batch:
                    await self._write((await ask(peer, Get(batch, background=True))).blobs)
            finally:
                self._claimed.difference_update(batch)

        await in_batches(batches(unclaimed()), fetch)
        if self._lacking(passed):
            await asyncio.sleep(_OTHERS_S)
            await in_batches(batches(self._lacking(passed)), fetch)
