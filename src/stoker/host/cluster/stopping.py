"""What a host waits for after it has been asked to stop."""

import asyncio
from collections.abc import Callable
from math import inf

from stoker.host.cluster.peers import Peers
from stoker.system.stopping import STOP_S, wait_while

LEDGER_PATIENCE_S = 3.0
"""Without the ledger it can hand nothing over. This outlasts an election."""
LAST_CALL_S = 2.0
"""This long before its end it gives up all its shards, whether or not their heirs are ready."""


class Stopping:
    def __init__(self, incarnation: str, peers: Peers) -> None:
        self.has_begun = False
        self._ends_s = inf
        self._incarnation, self._peers = incarnation, peers
        self._now = asyncio.get_running_loop().time

    def must_leave(self) -> bool:
        return self._now() > self._ends_s - LAST_CALL_S

    async def drain(self, held: Callable[[], int]) -> None:
        """`held` counts the shards and the gateway's requests that the host still has."""
        self.has_begun = True
        began_s = self._now()
        self._ends_s = began_s + STOP_S
        confirmed_s = began_s if self._peers.confirmed else -inf

        def is_needed() -> bool:
            nonlocal confirmed_s
            now = self._now()
            confirmed_s = now if self._peers.confirmed else confirmed_s
            return now < confirmed_s + LEDGER_PATIENCE_S and self._has_heir() and held() > 0

        await wait_while(is_needed, self._ends_s)

    def _has_heir(self) -> bool:
        """In a rollback, the others count only once its own heartbeat shows that it drains."""
        own, weights = self._peers.hosts.get(self._incarnation), self._peers.candidates()
        if own and not own.draining and self._peers.others():
            return True
        return any(weight for name, weight in weights.items() if name != self._incarnation)
