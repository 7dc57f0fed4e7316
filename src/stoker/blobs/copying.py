"""Copying what a member lacks from all its peers at once, newest first.

Each peer is asked for the next blobs that no other is sending, so a fast one sends more.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator

from stoker.blobs.calls import ask, batches, in_batches
from stoker.blobs.messages import BlobServerLink, Get
from stoker.blobs.names import body_of

_LINKS_AT_ONCE = 256
_OTHERS_S = 0.5
"""How long another peer has to finish what it was asked for, before this one is asked too."""


class Copier:
    def __init__(
        self,
        lacking: Callable[[Iterable[str]], list[str]],
        link: Callable[[list[str]], Awaitable[None]],
        write: Callable[[dict[str, bytes]], Awaitable[None]],
    ) -> None:
        self._lacking = lacking
        self._link = link
        self._write = write
        self._claimed: set[str] = set()

    async def copy(self, peer: BlobServerLink, wanted: list[str]) -> None:
        """Return once each blob is here, or this peer has turned out not to have it."""
        passed = await self._fetch(peer, wanted, self._claimed)
        if self._lacking(passed):
            await asyncio.sleep(_OTHERS_S)
            await self._link_all(await self._fetch(peer, passed, set()))

    async def _link_all(self, names: list[str]) -> None:
        names = self._lacking(filter(body_of, names))
        for start in range(0, len(names), _LINKS_AT_ONCE):
            await self._link(names[start : start + _LINKS_AT_ONCE])

    async def _fetch(self, peer: BlobServerLink, wanted: list[str], claimed: set[str]) -> list[str]:
        """Ask for one name of each body that is not here or claimed. Returns those passed over."""
        passed, ours = list[str](), list[str]()

        def unclaimed() -> Iterator[str]:
            for name in wanted:
                if (body := body_of(name) or name) in claimed:
                    passed.append(name)
                elif self._lacking([name]):
                    claimed.add(body)
                    ours.append(body)
                    yield name

        async def fetch(batch: list[str]) -> None:
            await self._write((await ask(peer, Get(batch, background=True))).blobs)

        await self._link_all(wanted)
        try:
            await in_batches(batches(unclaimed()), fetch)
        finally:
            claimed.difference_update(ours)
        return passed
