"""Moves a stream of live text to its session's own host, which spares the cluster a hop.

The stream goes on where it began until that host has answered, so one that is out of reach delays
nothing. See journal/short-path-of-text.md.
"""

import asyncio
from math import inf

from stoker.client.hosts import KnownHost
from stoker.client.links import HttpLink
from stoker.protocol.entrances import Entrance

REACH_S = 5.0
SHUN_S = 60.0
"""An owner that could not be reached, or that failed a stream, is not tried again for this long."""


class Detours:
    def __init__(self, given: list[KnownHost]) -> None:
        self._given = given
        self.guests: dict[str, KnownHost] = {}
        """The hosts that this client was not given, by URL. They serve only streams."""
        self._visits: dict[Entrance, asyncio.Task[KnownHost | None]] = {}
        self._shunned_until_s: dict[str, float] = {}

    def reach(self, via: KnownHost, owner: Entrance) -> "asyncio.Task[KnownHost | None] | None":
        """`via` has named the owner. The task's result is None if that is out of reach."""
        if not isinstance(link := via.link, HttpLink) or not (url := link.url_of(owner)):
            return None
        if asyncio.get_running_loop().time() < self._shunned_until_s.get(url, -inf):
            return None
        if (visit := self._visits.get(owner)) is None:
            host = next((it for it in self._given if it.link.name == url), self.guests.get(url))
            if host is None:
                host = self.guests[url] = KnownHost(link.sibling(url)).share_signs()
            visit = self._visits[owner] = asyncio.create_task(self._visit(host, owner))
        return visit

    def shun(self, host: KnownHost) -> None:
        self._shunned_until_s[host.link.name] = asyncio.get_running_loop().time() + SHUN_S

    def tasks(self) -> list[asyncio.Task[KnownHost | None]]:
        return list(self._visits.values())

    async def _visit(self, host: KnownHost, owner: Entrance) -> KnownHost | None:
        assert isinstance(host.link, HttpLink)
        try:
            if await host.link.leads_to(owner, REACH_S):
                host.usable, host.lost = True, False
                return host
            self.shun(host)
            return None
        finally:
            del self._visits[owner]
