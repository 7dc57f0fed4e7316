"""How far each working session may grow while its host is short of memory.

One that has passed its ration starts no step until it gets more. The oldest get more first, so
that they end and make room, and a turn that does not grow never waits. See journal/host-budget.md.
"""

from collections import Counter
from math import inf

from stoker.host.core.state import AgentTree, HostState, SessionState

FIRST_SHARE = 1 / 4
"""So much of the room is shared equally."""
MORE_BYTES, MORE_SHARE = 128_000, 1 / 4
"""A session gets the first and this share of its size, so a large one seldom has to ask."""
OVERDRAW_EVERY_S = 30.0
"""With no room at all, the oldest still gets more this often, or none might ever end. It does at
once if all are waiting."""


class Rations:
    def __init__(self, state: HostState) -> None:
        self._state = state
        self._are_in_force = False
        self._first_bytes, self._given_s = 0, -inf

    def on_began(self, session: SessionState) -> None:
        if session.tree is not None:
            is_rationed = self._are_in_force and not session.is_gateway
            session.tree.size_max = (session.history.size + self._first_bytes) * is_rationed

    def on_ended(self, session: SessionState) -> None:
        """After a long sleep, only a step begins the next turn, so that one must not be held."""
        if session.tree is not None:
            session.tree.size_max = 0

    def review(self, room: float, is_short: bool) -> None:
        """The sessions' histories may grow by `room` in all. Rations last until the host is no
        longer short and none waits for more, since those might otherwise all grow at once."""
        state = self._state
        self._first_bytes = int(FIRST_SHARE * max(room, 0) / (len(state.working) or 1))
        if is_short != self._are_in_force and not state.turns_rationed:
            self._are_in_force = is_short
            for session in state.working.values():
                self.on_began(session)
                self._let_go_on(session)
        seen, waiting = Counter[str](), list[tuple[int, SessionState, AgentTree]]()
        for session in state.working.values() if self._are_in_force else ():
            if (tree := session.tree) is not None and tree.size_max:
                room -= max(tree.size_max - session.history.size, 0)
                if tree.held and tree.is_over_ration:
                    waiting.append((seen[session.tenant], session, tree))
                    seen[session.tenant] += 1
        state.turns_rationed = len(waiting)
        for _, session, tree in sorted(waiting, key=lambda each: each[0]):
            more = MORE_BYTES + int(MORE_SHARE * session.history.size)
            is_stuck = state.turns_rationed == len(state.working)
            is_due = is_stuck or state.now >= self._given_s + OVERDRAW_EVERY_S
            if (room := room - more) < 0 and not is_due:
                return
            tree.size_max, self._given_s = session.history.size + more, state.now
            state.counters["rations_given"] += 1
            state.turns_rationed -= 1
            self._let_go_on(session)

    def _let_go_on(self, session: SessionState) -> None:
        if session.tree is not None and session.tree.held:
            session.tree.let_in_s = self._state.now
            self._state.stirred[session] = None
