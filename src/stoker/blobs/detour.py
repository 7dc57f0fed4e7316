"""A way to the other members for a client that reaches only a minority of them.

etcd passes commits on by itself, so such a node keeps its work. The blob servers do the same.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import BlobAnswer, BlobServerLink, DescribeBlobs, Relay, Request

_PROBE_GAP_S = 1.0


class Route:
    """The way to one member. `routes` are those to all of them, this one included."""

    def __init__(self, direct: BlobServerLink, routes: Sequence["Route"]) -> None:
        self.name, self.direct = direct.name, direct
        self.probe: asyncio.Task[None] | None = None
        self._routes = routes
        self._is_open = True
        """The last direct call was answered."""

    async def call(self, request: Request) -> BlobAnswer:
        """While a majority can be reached nothing is relayed, or each write would go twice to a
        live member for the sake of a dead one."""
        reached = [] if self._is_open else [each for each in self._routes if each._is_open]
        if 0 < len(reached) <= len(self._routes) // 2 and not isinstance(request, Relay):
            if self.probe is None or self.probe.done():
                self.probe = asyncio.create_task(self._try_directly())
            relay = Relay(self.name, replace(request, blobs={}), blobs=request.blobs)
            with suppress(BlobsUnavailable):
                return await reached[0].call(relay)
        return await self._call_directly(request)

    async def _call_directly(self, request: Request) -> BlobAnswer:
        try:
            answer = await self.direct.call(request)
        except BlobsUnavailable:
            # A relayed call may be late because of the member that it is meant for.
            self._is_open &= isinstance(request, Relay)
            raise
        self._is_open = True
        return answer

    async def _try_directly(self) -> None:
        with suppress(BlobsUnavailable):
            await self._call_directly(DescribeBlobs())
        await asyncio.sleep(_PROBE_GAP_S)


def routes_to(members: Sequence[BlobServerLink]) -> list[Route]:
    routes: list[Route] = []
    routes.extend([Route(member, routes) for member in members])
    return routes
