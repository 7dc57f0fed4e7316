"""The rounds of `Sync`, in which a host learns which of its steps each node holds."""

import asyncio
from collections.abc import Callable, Sequence

from stoker.host.core.events import Claimed, RoundBegan
from stoker.host.core.fleet import NodeState
from stoker.host.runtime import Runtime
from stoker.host.shards.shard import Shard
from stoker.protocol.steps import BlobShares, Holding, Sync

SYNC_S = 1.0
STEPS_A_SYNC = 5000
SYNCS_A_ROUND_MAX = 3
"""Checking a step takes a microsecond, so a host with thousands asks for lists less often."""
SLICE_KEYS = 300
SLICE_GAP_S = 0.002
CLAIMS_WAIT_S = 2.0
"""How long a new owner waits for a node that is not lost to say which of its steps it holds.
Giving up on a slow one would run those steps twice."""
ASK_AGAIN_S = 0.5
NO_ROUND = 0
"""The number of a `Sync` whose answer proves nothing about the steps that it leaves out."""


class Reconciler:
    def __init__(
        self, runtime: Runtime, has_ended: Callable[[str], bool] = lambda _: False
    ) -> None:
        """`has_ended`: whether nothing listens at a node's address."""
        self._has_ended = has_ended
        self.membership_version: Callable[[], bytes | None] = lambda: None
        self.blob_shares: Callable[[], BlobShares | None] = lambda: None
        self._rt = runtime
        self._unread: dict[NodeState, Holding] = {}
        self._arrived = asyncio.Event()
        self._unheard: dict[int, set[str]] = {}
        """For each takeover, the nodes that have yet to say which of its steps they hold."""

    async def ask(self) -> None:
        rt, state = self._rt, self._rt.state
        while True:
            rt.handle(RoundBegan())
            self._sync(state.round, {n: s.epoch for n, s in state.shards.items()})
            await asyncio.sleep(SYNC_S)
            for _ in range(min(len(state.steps) // STEPS_A_SYNC, SYNCS_A_ROUND_MAX - 1)):
                self._sync(NO_ROUND, {})  # Each side must still know that the other hears it.
                await asyncio.sleep(SYNC_S)

    def announce_membership(self) -> None:
        self._sync(NO_ROUND, {})

    def _sync(self, round: int, epochs: dict[int, int], takeover: int | None = None) -> None:
        version = self.membership_version()
        shares = self.blob_shares() if round != NO_ROUND else None
        for address, node in self._rt.fleet.nodes.items():
            told = shares if node.member.versions else None  # Only those run tools.
            self._rt.send(address, Sync(round, epochs, node.heard, takeover, version, told))

    def on_holding(self, address: str, holding: Holding) -> None:
        if (node := self._rt.fleet.nodes.get(address)) is None:
            return
        node.answered_s = self._rt.now()
        if holding.takeover is not None:
            for instance, shards in holding.keys.items():
                self._rt.handle(Claimed(instance, shards, holding.round))
            self._unheard.get(holding.takeover, set()).discard(address)
        elif holding.round != NO_ROUND:
            self._unread[node] = holding
            self._arrived.set()

    async def read(self) -> None:
        """The nodes all answer at once. Reading their lists in one go would hold up the commits."""
        count = 0
        while await self._arrived.wait():
            self._arrived.clear()
            while self._unread:
                holding = self._unread.pop(node := next(iter(self._unread)))
                for instance, shards in holding.keys.items():
                    self._rt.handle(Claimed(instance, shards, holding.round))
                    if (count := count + sum(map(len, shards.values()))) >= SLICE_KEYS:
                        count = 0
                        await asyncio.sleep(SLICE_GAP_S)
                steps = self._rt.state.steps
                for step in filter(None, map(steps.get, holding.queued)):
                    step.future.span.queued_at = self._rt.wall_of(step.session)
                node.answered_round = max(node.answered_round, holding.round)

    async def await_claims(self, shards: Sequence[Shard]) -> None:
        """Ask about shards that have just been taken over, out of turn."""
        nodes, now = self._rt.fleet.nodes, self._rt.now
        takeover = self._rt.rng.getrandbits(48)  # An earlier process may have had this address.
        unheard = self._unheard[takeover] = set(nodes)
        ask_s = now()
        deadline_s = ask_s + CLAIMS_WAIT_S
        try:
            while now() < deadline_s and any(
                n.heard and not self._has_ended(a) for a, n in nodes.items() if a in unheard
            ):
                if now() >= ask_s:
                    ask_s = now() + ASK_AGAIN_S
                    self._sync(NO_ROUND, {s.number: s.epoch for s in shards if s.owned}, takeover)
                await asyncio.sleep(0.005)
        finally:
            del self._unheard[takeover]
