"""A bound on requests in progress. Each holds a socket, and a host with none left cannot reach
its ledger or its fleet."""

from collections import Counter

from stoker.api.access import Caller
from stoker.errors import Unavailable

FILES_SHARE = 0.8
CONNECTIONS_A_REQUEST = 9 / 8
"""The limit on connections is this much higher, so at that limit some are always idle."""
REQUESTS_MAX = 200_000
TENANT_SHARE = 0.75


class Occupancy:
    def __init__(self, open_files_max: int, shared: bool = True) -> None:
        """Unless it is `shared`, all requests come from one caller."""
        self._shared = shared
        unlimited = open_files_max < 0
        self._max = REQUESTS_MAX if unlimited else min(FILES_SHARE * open_files_max, REQUESTS_MAX)
        self.connections_max = CONNECTIONS_A_REQUEST * self._max + 2
        self._by_tenant = Counter[str]()
        self.total = 0

    def enter(self, caller: Caller) -> None:
        if self.total >= self._max:
            raise Unavailable(
                f"this host has {self.total:,} requests in progress, which is its limit:"
                " add hosts, or raise its limit on open files"
            )
        if self._shared and self._by_tenant[caller.tenant] >= TENANT_SHARE * self._max:
            raise Unavailable("this tenant has as many requests in progress as one may on a host")
        self._by_tenant[caller.tenant] += 1
        self.total += 1

    def leave(self, caller: Caller) -> None:
        self._by_tenant[caller.tenant] -= 1
        self.total -= 1
