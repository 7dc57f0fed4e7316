"""The turns that wait because their host is short of CPU or memory.

A turn in the line has its message and runs its agents, but starts no step. So the turns that are
running stay prompt, and end. See journal/host-budget.md.
"""

from collections import Counter, OrderedDict
from math import inf

from stoker.host.core.state import HostState, SessionState

MODEST_EXTRA = 1.25
"""Modest tenants pass the line until so many times the limit run. There may be thousands."""
EXTRA_EVERY_S = 5.0


def is_modest(own: int, tenants: int, count: int) -> bool:
    """Whether a tenant has under half of an equal share, so that no crowd may keep it out."""
    return 2 * own * tenants < count


class Line:
    """Tenants take turns at its head, and each one's sessions go in the order that they came."""

    def __init__(self, state: HostState) -> None:
        self._state = state
        self._most, self._extra_s = inf, -inf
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
        must_wait = others >= self._most and not (is_running or _is_exempt(session))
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

    def limit(self, most: float, is_strict: bool) -> None:
        """If it `is_strict`, it also stops running turns, and each tenant's oldest go on."""
        self._most = most
        if is_strict:
            self._keep_oldest()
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
        if (tree := session.tree) is None or tree.in_line:
            return
        self._waiting.setdefault(session.tenant, OrderedDict())[session] = None
        self._state.counters["turns_held_by_host"] += not tree.let_in_s
        tree.in_line = True
        self._state.turns_in_line += 1
        self._count_running(session.tenant, -1)

    def _count_running(self, tenant: str, change: int) -> None:
        self._running[tenant] += change
        if not self._running[tenant]:
            del self._running[tenant]

    def _fill(self) -> None:
        while self._waiting and self._count < self._most:
            tenant, queue = next(iter(self._waiting.items()))
            self._waiting.move_to_end(tenant)
            self.let_in(next(iter(queue)))

    def _keep_oldest(self) -> None:
        """Now and then one more goes on for a moment, since the oldest may be waiting for it."""
        seen, ranks = Counter[str](), dict[SessionState, int]()
        for session in self._state.working.values():
            if not _is_exempt(session):
                ranks[session] = seen[session.tenant]
                seen[session.tenant] += 1
        order = sorted(ranks, key=ranks.__getitem__)
        oldest, rest = order[: int(self._most)], order[int(self._most) :]
        if rest and self._state.now >= self._extra_s:
            self._extra_s = self._state.now + EXTRA_EVERY_S
            oldest.append(rest.pop(self._state.rng.randrange(len(rest))))
        for session in oldest:
            self.let_in(session)
        for session in rest:
            self._hold(session)


def _is_exempt(session: SessionState) -> bool:
    """A clean-up frees what its session holds, and a gateway's client holds a connection."""
    return bool(session.clean_up_limit) or session.is_gateway
