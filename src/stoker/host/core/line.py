"""The turns that wait because their host is short of CPU.

A turn in the line has its message and runs its agents, but starts no step. So the turns that are
running stay prompt, and end. See journal/host-budget.md.
"""

from collections import Counter, OrderedDict
from math import inf

from stoker.host.core.state import HostState, SessionState

MODEST_EXTRA = 1.25
"""Modest tenants pass the line until so many times the limit run. There may be thousands."""
STILL_S_MAX = 2.0
"""The line moves by one at least this often, since the running turns may last for hours."""


def is_modest(own: int, tenants: int, count: int) -> bool:
    """Whether a tenant has under half of an equal share, so that no crowd may keep it out."""
    return 2 * own * tenants < count


class Line:
    """Tenants take turns at its head, and each one's sessions go in the order that they came."""

    def __init__(self, state: HostState) -> None:
        self._state = state
        self._most, self._moved_s = inf, -inf
        self._waiting = OrderedDict[str, OrderedDict[SessionState, None]]()
        self._running = Counter[str]()

    @property
    def _count(self) -> int:
        return len(self._state.working) - self._state.turns_in_line

    def on_began(self, session: SessionState) -> None:
        """A turn that comes from another host with a step under way is already running."""
        others, tenant, running = self._count - 1, session.tenant, self._running
        heard = session.tree and session.tree.heard
        is_running = bool(heard and (heard.holders or heard.results))
        must_wait = others >= self._most and not (is_running or session.is_gateway)
        if must_wait and others < MODEST_EXTRA * self._most:
            must_wait = not is_modest(running[tenant], len(running), others)
        running[tenant] += 1
        if must_wait:
            self._hold(session)

    def on_ended(self, session: SessionState) -> None:
        self.let_in(session)
        self._count_running(session.tenant, -1)
        if self._waiting:
            self._fill()

    def limit(self, most: float) -> None:
        """It must be told again and again while any turn waits."""
        self._most = most
        self._fill()

    def let_in(self, session: SessionState) -> None:
        if (tree := session.tree) is None or not tree.in_line:
            return
        state, queue = self._state, self._waiting[session.tenant]
        del queue[session]
        if not queue:
            del self._waiting[session.tenant]
        tree.in_line, tree.let_in_s = False, state.now
        state.turns_in_line -= 1
        self._count_running(session.tenant, 1)
        state.stirred[session] = None

    def _hold(self, session: SessionState) -> None:
        if (tree := session.tree) is None:
            return
        if not self._waiting:
            self._moved_s = self._state.now
        self._waiting.setdefault(session.tenant, OrderedDict())[session] = None
        self._state.counters["turns_held_by_host"] += 1
        tree.in_line = True
        self._state.turns_in_line += 1
        self._count_running(session.tenant, -1)

    def _count_running(self, tenant: str, change: int) -> None:
        self._running[tenant] += change
        if not self._running[tenant]:
            del self._running[tenant]

    def _fill(self) -> None:
        now = self._state.now
        while self._waiting and (self._count < self._most or now > self._moved_s + STILL_S_MAX):
            self._moved_s = now
            tenant, queue = next(iter(self._waiting.items()))
            self._waiting.move_to_end(tenant)
            self.let_in(next(iter(queue)))
