"""What a host's sessions take of its memory."""

import asyncio
from collections.abc import Callable, Iterable
from typing import NamedTuple

from stoker.host.core.state import SessionState, ShardState

SESSION_BYTES, AGENT_BYTES, ROW_BYTES = 10_000, 30_000, 1500
"""Besides their values. Only the proportions matter on a real host, which measures the whole."""
GROWTH = 1.01
SLICE_SESSIONS, SLICE_GAP_S = 300, 0.002


def can_rest(session: SessionState) -> bool:
    """Whether it has nothing under way, and so may leave memory."""
    is_writing = session.unsettled or session.tracing or session.keeping
    return not (session.state == "working" or is_writing)


class Weights(NamedTuple):
    """Each is about a number of bytes."""

    working: int = 0
    """What must stay in memory."""
    resting: int = 0
    copies: int = 0
    """Of other hosts' sessions, as their standby."""


def _weight_of(session: SessionState) -> int:
    agents, history = len(session.tree.live) if session.tree else 0, session.history
    replies = sum(len(it.value) for it in history.last_replies.values())
    return SESSION_BYTES + AGENT_BYTES * agents + history.loaded_size + replies


async def weigh(shards: list[ShardState], copies: Callable[[], Iterable[SessionState]]) -> Weights:
    """All at once, the sessions of a busy host would hold its loop for 30 ms."""
    sizes, count = [0, 0], 0
    for shard in shards:
        sizes[0] += ROW_BYTES * len(shard.rows)
        for session in [*shard.sessions.values()]:
            sizes[can_rest(session)] += _weight_of(session)
            if not (count := count + 1) % SLICE_SESSIONS:
                await asyncio.sleep(SLICE_GAP_S)
    return Weights(sizes[0], sizes[1], sum(map(_weight_of, copies())))


class InUse:
    """A process keeps the memory of the sessions that have left, and uses it again. So its size
    says how much it has needed, and not how much it needs. But a process that grows has none to
    spare, and that shows how many bytes it takes for each that its sessions are weighed at."""

    def __init__(self, resident: int) -> None:
        self.base = self._resident = resident
        """Its size with no session."""
        self._room_for = 0.0
        """The weight of the sessions that would fit at its present size."""

    def bytes_for_each(self, resident: int, weight: int) -> float:
        self.base = min(self.base, resident)
        if resident > GROWTH * self._resident:
            self._resident, self._room_for = resident, weight
        elif resident < self._resident:
            self._room_for *= (resident - self.base) / (self._resident - self.base)
            self._resident = resident
        self._room_for = max(self._room_for, weight)
        return (resident - self.base) / self._room_for if self._room_for else 0.0
