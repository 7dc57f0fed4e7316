"""A session's tree of running agents: replay, feeding them entries, and acting on their calls."""

from __future__ import annotations

from collections import deque
from math import inf
from typing import TYPE_CHECKING

from stoker.host.sessions import excerpts
from stoker.host.sessions.futures import OVER, Agent, Future, Step
from stoker.host.sessions.timelines import TURN_SPANS_MAX
from stoker.host.storage.records import Delivered, Emitted, Ending, Finished, Restarted
from stoker.policy.interface import AgentInfo
from stoker.protocol.outcomes import CANCEL_INDEX, OK, Entry, Status
from stoker.protocol.requests import Span
from stoker.workflow.calls import Ended, Kind, Program, Start

if TYPE_CHECKING:
    from stoker.host.runtime import Runtime
    from stoker.host.sessions.session import Session

ROOT = "0"
LAUNCHES_MAX = 100
"""A larger fan-out starts in slices, so that other sessions do not wait for it."""
_SLEEP, _STEP_KINDS = Kind.SLEEP, (Kind.MODEL, Kind.TOOL, Kind.METHOD)
_ENDINGS: dict[Status, Ending] = {
    Status.OK: "done",
    Status.FAILED: "failed",
    Status.CANCELLED: "cancelled",
}


class Agents:
    """Every method may raise `Parked`, after which only `abandon` may be called."""

    __slots__ = (
        "_continuing",
        "_program",
        "_rt",
        "_session",
        "_to_launch",
        "live",
        "receivers",
        "steps",
    )

    def __init__(self, runtime: Runtime, session: Session, program: Program) -> None:
        self.live: dict[str, Agent] = {}
        self.receivers: deque[Future] = deque()
        self.steps = 0
        self._continuing = False
        self._rt = runtime
        self._session = session
        self._program = program
        self._to_launch: deque[Agent] = deque()

    def launch_root(self) -> None:
        session, opened = self._session, self._session.history.opened
        start = Start(
            session.id,
            opened.uid,
            opened.tenant,
            ROOT,
            opened.agent,
            opened.args,
            opened.at,
            loop_rules=opened.loop_rules,
        )
        self._add(start, None)
        self._launch_waiting()

    def deliver(self, entry: Entry) -> None:
        """Show a committed entry to its agent."""
        agent = self.live[entry.agent]
        if agent.run is None:
            return  # it is yet to be launched, and will find the entry in its journal
        future = self._feed(agent, entry, replaying=False)
        if future is not None:
            future.span.committed_at = self._session.wall()
        self._act(agent, self._take_calls(agent))
        if self._to_launch and not self._continuing:
            self._launch_waiting()

    def restart(self, record: Restarted) -> None:
        agent = self.live[record.agent]
        self._retire(agent, finished=True)
        self._add(agent.start, agent.caller).cancelled = agent.cancelled
        self._launch_waiting()

    def cancel(self, agent: Agent) -> None:
        finishing = agent.ending and agent.run and agent.run.ended
        if agent.cancelled or (finishing and finishing.status is not Status.RESTARTED):
            return
        agent.cancelled = True
        entry = Entry(
            agent.start.agent, CANCEL_INDEX, 0, Status.CANCELLED, b"", self._session.wall()
        )
        self._session.propose(entry)

    def hand_out_messages(self) -> None:
        session = self._session
        while self.receivers and session.unclaimed_messages:
            future = self.receivers.popleft()
            future.settled = True
            session.unclaimed_messages -= 1
            call, agent = future.call, future.owner.start.agent
            session.propose(Delivered(agent, call.index, call.fingerprint, self._session.wall()))

    def end_turn(self, finished: bool) -> None:
        now = self._rt.now()
        for agent in reversed(self.live.values()):
            if agent.info is not None:
                self._rt.policy.agent_ended(agent.info, finished, now)
                agent.info = None

    def abandon(self, for_good: bool) -> None:
        """Forget every agent. Unless `for_good`, their steps run on for whoever replays them."""
        for agent in reversed(list(self.live.values())):
            for future in agent.futures.values():
                self._release(future, drop=for_good)
            agent.futures.clear()
            self._retire(agent, finished=False, for_good=for_good)
        self.receivers.clear()
        self._to_launch.clear()

    @property
    def busy(self) -> bool:
        return bool(self.steps or self._to_launch)

    def wake_at(self) -> float | None:
        futures = (f for agent in self.live.values() for f in agent.futures.values())
        return min((f.call.at for f in futures if f.call.kind is Kind.SLEEP), default=None)

    # Starting and feeding

    def _add(self, start: Start, caller: Future | None) -> Agent:
        if again := self._session.history.restarts.get(start.agent):
            start = start._replace(args=again.args, at=again.at, first_index=again.first_index)
        name = f"{start.uid}/{start.agent}"
        agent = self.live[start.agent] = Agent(self._session, start, name, caller)
        self._to_launch.append(agent)
        return agent

    def _launch_waiting(self) -> None:
        """Replay each new agent fully before acting on any of its calls. Siblings are all shown
        to the policy before the first of their steps is."""
        self._rt.dispatch.flush(go_on=True)
        room = inf if self._session.recovering else LAUNCHES_MAX
        while self._to_launch and room:
            agents = [
                self._to_launch.popleft() for _ in range(int(min(room, len(self._to_launch))))
            ]
            room -= len(agents)
            for agent in agents:
                self._replay(agent)
            if self._session.turn is not None:
                for agent in agents:
                    self._info(agent)
            for agent in agents:
                self._act(agent, list(agent.futures.values()))
                if agent.caller is not None and agent.caller.unwanted:
                    self.cancel(agent)
        if self._to_launch and not self._continuing:
            self._continuing = True
            self._rt.clock.call_later(0.001, self._session.proceed, self._continue)

    def _continue(self) -> None:
        self._continuing = False
        self._launch_waiting()

    def _replay(self, agent: Agent) -> None:
        journal = self._session.history.journals.get(agent.start.agent, ())
        agent.run = self._program.begin(agent.start)
        agent.run.start(replaying=bool(journal) or self._session.recovering)
        self._take_calls(agent)
        for entry in journal:
            if type(entry.value) is not bytes:
                entry.value = bytes(entry.value)
            self._feed(agent, entry, replaying=True)
            self._take_calls(agent)
        self._rt.counters["entries_replayed"] += len(journal)

    def _feed(self, agent: Agent, entry: Entry, replaying: bool) -> Future | None:
        run = agent.run
        assert run is not None
        if entry.index == CANCEL_INDEX:
            agent.cancelled = True
            if run.ended is None:
                run.feed(entry, replaying)
            return None
        future = agent.futures.pop(entry.index, None)
        if future is None:
            run.feed(entry, replaying)  # which says how the code has strayed from its journal
            return None
        call, span = future.call, future.span
        span.finished_at = span.committed_at = entry.at
        span.status, span.timing = entry.status, entry.timing
        if entry.timing is not None:
            agent.steps_done += 1
            if call.chat is None:
                if len(entry.value) >= excerpts.VALUE_BYTES_MIN and run.chats:
                    agent.results.append(entry)
                    del agent.results[: -excerpts.ENTRIES_MAX]
            elif entry.status is OK:
                call.chat.home = entry.timing.instance
                call.chat.home_count = len(call.chat.transcript.messages) + 1
        self._release(future, drop=True)
        run.feed(entry, replaying)
        item = call.object
        if item is not None and entry.state_version and item.state_version == entry.state_version:
            if (earlier := agent.states.get(item.number)) is not None:
                self._session.history.drop_state(earlier)
            agent.states[item.number] = entry
        return future

    def _take_calls(self, agent: Agent) -> list[Future]:
        """The futures that the agent has just made, or has just stopped wanting."""
        run, spans, changed = agent.run, self._session.spans, []
        assert run is not None
        for call in run.calls:
            ready_at = self._session.history.updated_at if call.kind is _SLEEP else call.at
            span = Span(agent.start.agent, call.index, call.kind, call.name, call.after, ready_at)
            if len(spans) < TURN_SPANS_MAX:
                spans.append(span)
            future = agent.futures[call.index] = Future(agent, call, span)
            changed.append(future)
            if call.chat is not None and agent.results:
                latest = call.chat.transcript.messages[-len(agent.results) - 1 :]
                excerpts.share(agent.results, latest[::-1])
                agent.results.clear()
        run.calls.clear()
        if run.cancels:
            for index in run.cancels:
                if (unwanted := agent.futures.get(index)) is not None:
                    unwanted.unwanted = True
                    changed.append(unwanted)
            run.cancels.clear()
        return changed

    # Acting on calls

    def _act(self, agent: Agent, futures: list[Future]) -> None:
        for future in futures:
            if future.settled:
                continue
            kind = future.call.kind
            if kind in _STEP_KINDS and not future.unwanted:
                future.step = Step(agent.info or self._info(agent), future, self._rt.now())
                self.steps += 1
                self._rt.dispatch.submit(future.step)
            elif kind is Kind.AGENT:
                self._call_agent(future)
            elif kind is Kind.EMIT:
                self._emit(future)
            elif future.unwanted:
                self._withdraw(future)
            elif kind is Kind.SLEEP:
                delay_s = max(future.call.at - self._session.wall(), 0)
                future.timer = self._rt.clock.call_later(delay_s, self._ring, future)
            else:
                self.receivers.append(future)
                self.hand_out_messages()
        assert agent.run is not None
        if agent.run.ended is not None and not agent.ending:
            self._end(agent, agent.run.ended)

    def _call_agent(self, future: Future) -> None:
        parent, call = future.owner.start, future.call
        path = f"{parent.agent}.{call.index}"
        if (child := self.live.get(path)) is not None:
            if child.run is not None:
                self.cancel(child)
        else:
            start = Start(*parent[:3], path, call.name, call.args, call.at, 0, parent.loop_rules)
            self._add(start, future)

    def _emit(self, future: Future) -> None:
        call = future.call
        if not self._session.refuse_if_full(future, len(call.args)):
            future.settled = True
            agent, at = future.owner.start.agent, self._session.wall()
            self._session.propose(Emitted(agent, call.index, call.fingerprint, at, call.args))

    def _withdraw(self, future: Future) -> None:
        if future.step is not None:
            self._rt.dispatch.settle(future.step)
        elif future in self.receivers:
            self.receivers.remove(future)
        self._session.settle(future, Status.CANCELLED, b"")

    def _ring(self, future: Future) -> None:
        if not future.settled:
            self._session.settle(future, Status.OK, b"null", not_before=future.call.at)

    def _end(self, agent: Agent, ended: Ended) -> None:
        agent.ending = True
        session, at = self._session, self._session.wall()
        if ended.status is Status.RESTARTED:
            session.propose(Restarted(agent.start.agent, ended.value, ended.next_index, at))
        elif agent.caller is None:
            session.finish(Finished(_ENDINGS[ended.status], ended.value, at))
        else:
            session.settle(agent.caller, ended.status, ended.value)

    # Letting go

    def _release(self, future: Future, drop: bool) -> None:
        if (step := future.step) is not None:
            future.step = None
            self.steps -= 1
            if step.phase is not OVER:
                self._rt.dispatch.finish(step, drop)
        elif future.timer is not None:
            future.timer.cancel()
            future.timer = None
        elif future.call.kind is Kind.AGENT:
            child = self.live.get(f"{future.owner.start.agent}.{future.call.index}")
            if child is not None:
                self._retire(child, finished=True)

    def _retire(self, agent: Agent, finished: bool, for_good: bool = True) -> None:
        rt, run = self._rt, agent.run
        del self.live[agent.start.agent]
        if run is not None:
            for chat in run.chats:
                key = agent.key("#", chat.number)
                rt.dispatch.chats.pop(key, None)
                if for_good and chat.home is not None:
                    rt.policy.chat_ended(key, chat.home, rt.now())
            if for_good and run.objects:
                self._session.binder.discard([agent.key("@", o.number) for o in run.objects])
            run.close()
        if agent.info is not None:
            rt.policy.agent_ended(agent.info, finished, rt.now())
        agent.run = agent.info = None

    def _info(self, agent: Agent) -> AgentInfo:
        if agent.info is None:
            parent = self._info(agent.caller.owner) if agent.caller is not None else None
            turn = self._session.begin_turn()
            agent.info = AgentInfo(turn, parent, agent.start.name, agent.steps_done)
            self._rt.policy.agent_began(agent.info, self._rt.now())
        return agent.info
