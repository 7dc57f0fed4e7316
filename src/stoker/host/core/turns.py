"""A session's turns and their agents, as the policy is told of them."""

from collections import OrderedDict

from stoker.host.core.effects import Outbox, TurnEnded
from stoker.host.core.line import Line
from stoker.host.core.rations import Rations
from stoker.host.core.state import AgentState, HostState, SessionState
from stoker.host.core.timelines import Timelines
from stoker.policy.interface import AgentInfo, TurnInfo

UNLOADED_MAX = 65_536
"""The chats of sessions that left memory before so many others have left the caches too."""


class Turns:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self.timelines = Timelines(state, outbox)
        self.line, self.rations = Line(state), Rations(state)
        self._state = state
        self._outbox = outbox
        self._unloaded: OrderedDict[str, dict[str, str]] = OrderedDict()
        """The home of each chat, by session. A session that is closed is not replayed first."""

    def begin(self, session: SessionState, since: float | None = None) -> TurnInfo:
        """`since` is the wall time at which it began, if that was before now."""
        state, history = self._state, session.history
        now, wall = state.now, session.wall(state.now, state.wall)
        session.turn_began_s = now - max(wall - history.turn_times[-1], 0)
        if session.turn is None:
            began_s = now if since is None else now - max(wall - since, 0)
            first = history.turns == 1 and history.turn_at == history.opened.at
            session.turn = TurnInfo(
                session.uid, session.tenant, history.opened.agent, began_s, first,
                idle_s=0.0 if first else max(wall - session.quiet_since, 0),
                sandbox=history.binding.instance if history.binding else None,
                recovered=since is not None and history.updated_at > history.turn_at
                and not (session.tree and session.tree.first),
            )  # fmt: skip
            state.working[session.uid] = session
            self.line.on_began(session)
            self.rations.on_began(session)
            state.policy.turn_began(session.turn, now)
        return session.turn

    def end(self, session: SessionState, finished: bool) -> None:
        state = self._state
        if session.history.finished is not None:
            for chat, home in self._unloaded.pop(session.uid, {}).items():
                state.policy.chat_ended(chat, home, state.now)
        if (turn := session.turn) is None:
            return
        for agent in reversed(session.tree.live.values()) if session.tree else ():
            self.leave(agent, finished)
        state.policy.turn_ended(turn, finished, state.now)
        state.counters["turns"] += finished
        if turn.slowdown:
            state.slowdowns.add(turn.slowdown)
        del state.working[session.uid]
        self.line.on_ended(session)
        self.rations.on_ended(session)
        session.turn, session.quiet_since = None, session.history.updated_at
        quiet_s = session.wall(state.now, state.wall) - session.quiet_since
        if finished or session.finishing or not session.turn_s:  # or it has only been replayed
            session.turn_s = max(session.quiet_since - session.history.turn_times[-1], 0)
        length_s = max(state.now - turn.began_s - quiet_s, 0)
        self._outbox.append(TurnEnded(session, session.spans, length_s, finished))
        if not session.finishing:
            self.timelines.store_soon(session)
        session.spans = []

    def prolong(self, session: SessionState) -> None:
        """A long sleep, or an event after one, has ended. The policy need not know of that."""
        session.turn_s = session.history.updated_at - session.history.turn_times[-1]
        self.timelines.store_soon(session)

    def join(self, agent: AgentState) -> AgentInfo:
        """Make the agent part of the turn, and begin one if there is none."""
        if agent.info is None:
            parent = self.join(agent.caller.owner) if agent.caller is not None else None
            turn = self.begin(agent.session)
            agent.info = AgentInfo(turn, parent, agent.start.name, agent.steps_done)
            self._state.policy.agent_began(agent.info, self._state.now)
        return agent.info

    def leave(self, agent: AgentState, finished: bool) -> None:
        if agent.info is not None:
            self._state.policy.agent_ended(agent.info, finished, self._state.now)
            agent.info = None

    def drop_chat(self, session: SessionState, chat: str, home: str, for_good: bool) -> None:
        """Its server keeps a chat warm until it hears that the chat has ended."""
        if for_good:
            self._state.policy.chat_ended(chat, home, self._state.now)
        else:
            self._unloaded.setdefault(session.uid, {})[chat] = home
            self._unloaded.move_to_end(session.uid)
            if len(self._unloaded) > UNLOADED_MAX:
                self._unloaded.popitem(last=False)
