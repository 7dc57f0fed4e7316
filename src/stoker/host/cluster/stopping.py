"""What a host waits for after it has been asked to stop."""

import asyncio
from collections.abc import Callable
from math import inf

from stoker.host.cluster.peers import Peers
from stoker.limits import SILENCE_S
from stoker.membership import Membership
from stoker.protocol.steps import Report
from stoker.system.stopping import NOTICE_S, STOP_S, wait_while

LEDGER_PATIENCE_S = 3.0
"""Without the ledger it can hand nothing over. This outlasts an election."""


class Stopping:
    def __init__(self, incarnation: str, peers: Peers, membership: Membership) -> None:
        self.has_begun = False
        self._incarnation, self._peers, self._membership = incarnation, peers, membership
        self._now = asyncio.get_running_loop().time
        self._with_files_s: dict[str, float] = {}
        """When each node that has directories last said so, by name."""

    def on_report(self, report: Report) -> None:
        if report.has_files:
            self._with_files_s[report.node] = self._now()
        else:
            self._with_files_s.pop(report.node, None)

    async def drain(self, held: Callable[[], int]) -> None:
        """`held` counts the shards and the gateway's requests that the host still has."""
        self.has_begun = True
        began_s = self._now()
        confirmed_s = began_s if self._peers.confirmed else -inf

        def is_needed() -> bool:
            nonlocal confirmed_s
            now = self._now()
            confirmed_s = now if self._peers.confirmed else confirmed_s
            if now > confirmed_s + LEDGER_PATIENCE_S:
                return False
            if self._has_heir():  # It may have been asked to stop at the same moment.
                return bool(held()) or now < began_s + NOTICE_S
            return self._awaits_saves(is_early=now < began_s + 2 * NOTICE_S)

        await wait_while(is_needed, began_s + STOP_S)

    def _has_heir(self) -> bool:
        weights = self._peers.candidates()
        return any(weight for name, weight in weights.items() if name != self._incarnation)

    def _awaits_saves(self, is_early: bool) -> bool:
        """When a whole cluster stops, some host must stay to commit the sandboxes' last saves.
        At first it cannot know which of them have been asked to stop too."""
        since_s, members = self._now() - 2 * SILENCE_S, self._membership.members
        names = (name for name, at_s in self._with_files_s.items() if at_s > since_s)
        return any(is_early or (name in members and members[name].stopping) for name in names)
