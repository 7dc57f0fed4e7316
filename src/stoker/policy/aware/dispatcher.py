"""The host's side of `aware`: it follows each turn, and asks the gate, the door and the router."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Sequence

from stoker.policy.aware.admission import Admission
from stoker.policy.aware.gate import Stop
from stoker.policy.aware.progress import (
    NAMES_MAX,
    AgentNotes,
    Families,
    SessionNotes,
    TurnNotes,
    floor_s,
    remember,
)
from stoker.policy.aware.routing import Router
from stoker.policy.aware.tuning import SHORT_S, Tuning
from stoker.policy.aware.waits import Habit, Ranks
from stoker.policy.baselines import StickyDispatcher
from stoker.policy.interface import Advising, AgentInfo, Setting, StepInfo, TurnInfo
from stoker.protocol.outcomes import Result, Status
from stoker.protocol.signals import Advice, Directive, Hint, Load, Summary

IDLE_SESSIONS_MAX = 65_536
SMALL_TURN_S = 60.0
LONG_S = 2 * SHORT_S
HELD_RANKS: Ranks = ((0.0, 0.004),)


class AwareDispatcher(StickyDispatcher):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._speed = setting.speed
        self._tuning = Tuning.read(setting.options)
        self._admission = Admission(setting.node, self.fleet, self._tuning)
        self._gate = self._admission.gate
        self._router = Router(self.fleet, self._tuning)
        self._families = Families()
        self._idle: OrderedDict[str, SessionNotes] = OrderedDict()
        self._idle_by_chat: OrderedDict[str, str] = OrderedDict()

    def on_load(self, load: Load, now: float) -> None:
        if member := self.fleet.report(load):
            member.added = 0
            member.lane_free_s = now * self._speed + load.backlog_s

    def on_directive(self, directive: Directive, now: float) -> None:
        self._admission.on_directive(directive, now * self._speed)

    def summary(self, share: float, sessions: int, now: float) -> Summary:
        self._router.review(now * self._speed)
        return self._admission.tick(share, now * self._speed)

    def admit(self, tenant: str, waited_s: float, now: float) -> float:
        speed = self._speed
        return self._admission.door.admit(tenant, waited_s * speed, now * speed) / speed

    def turn_began(self, turn: TurnInfo, now: float) -> None:
        session = self._idle.pop(turn.session, None)
        if session is not None:
            session.family.person.ended(turn.idle_s * self._speed)
        turn.notes = TurnNotes(turn.began_s * self._speed, session)
        self._admission.turn_began(turn.first)

    def turn_ended(self, turn: TurnInfo, finished: bool, now: float) -> None:
        notes: TurnNotes = turn.notes
        self._admission.turn_ended(notes, finished)
        if finished and notes.session and notes.chat:
            took_s = max(now * self._speed - notes.began_s - notes.delay_s, 0.0)
            notes.session.family.turns.ended(took_s, notes.session.turns)
            notes.session.step_s = notes.service_s / max(notes.steps, 1)
            remember(self._idle, turn.session, notes.session, IDLE_SESSIONS_MAX)
            remember(self._idle_by_chat, notes.chat, turn.session, IDLE_SESSIONS_MAX)
            notes.session.family.person.began()
            turns = notes.session.family.turns
            next_s = turns.typical_s * turns.factor(notes.session.turns) or SMALL_TURN_S
            worth = max(0.3, min((SMALL_TURN_S / next_s) ** self._tuning.small_w, 3.0))
            ranks = tuple([(age, rank * worth) for age, rank in notes.session.family.person.ranks])
            self._advise(notes.home, notes.chat, ranks)

    def agent_began(self, agent: AgentInfo, now: float) -> None:
        turn: TurnNotes = agent.turn.notes
        parent: AgentNotes | None = agent.parent.notes if agent.parent else None
        agent.notes = AgentNotes(turn, parent.delay_s if parent else 0.0)
        turn.agents += 1
        turn.live += 1
        if parent and turn.session and parent.children_since_s is None and not parent.active:
            parent.children_since_s = now * self._speed
            turn.session.family.children.began()
            self._advise(parent.home, parent.chat, turn.session.family.children.ranks)

    def agent_ended(self, agent: AgentInfo, finished: bool, now: float) -> None:
        notes: AgentNotes = agent.notes
        notes.turn.live -= 1
        self._gate.agent_ended(notes.turn)
        if finished and notes.role:
            notes.role.ended(agent.steps_done)
        if agent.parent is None:
            notes.turn.chat, notes.turn.home = notes.chat, notes.home
            notes.turn.delay_s = notes.delay_s

    def chat_ended(self, chat: str, home: str, now: float) -> None:
        super().chat_ended(chat, home, now)
        self._idle.pop(self._idle_by_chat.pop(chat, ""), None)

    def step_ready(self, step: StepInfo, now: float) -> bool:
        agent: AgentNotes = step.agent.notes
        turn, time = agent.turn, now * self._speed
        if turn.session is None:
            turn.session = SessionNotes(self._families.of_new_session(step))
        family, stop = turn.session.family, None
        if agent.role is None:
            agent.role = family.role(step.agent.name)
            stop = Stop.AGENT_START if turn.steps or turn.running else Stop.TURN_START
        if agent.children_since_s is not None:
            family.children.ended(time - agent.children_since_s)
            agent.children_since_s = None
        hint = step.notes = Hint()
        if step.transcript is None:
            waits = family.tool(step.name)
            waits.began()
            hint.expected_s = waits.typical_s * waits.factor(turn.session.habits.get(step.name))
            if hint.expected_s > LONG_S:
                agent.long_tools += 1
                if stop is not Stop.TURN_START:
                    stop = Stop.FIRST_LONG_TOOL if agent.long_tools == 1 else Stop.LONG_TOOL
        if step.instance is not None:
            super().step_ready(step, now)
        elif stop and self._gate.holds(step, stop, self._slack_s(agent, time), time):
            self._advise(agent.home, agent.chat, HELD_RANKS)
            return False
        self._gate.passed(agent)
        return True

    def place(self, step: StepInfo, now: float) -> str | None:
        if not self._tuning.routing:
            return super().place(step, now)
        if step.transcript is not None:
            member = self._router.model(step, now * self._speed)
            if member and step.chat and step.home and step.home != member.instance.name:
                super().chat_ended(step.chat, step.home, now)
        elif step.stateful:
            member = self._router.workspace(step, max(step.agent.turn.notes.live - 1, 1))
        else:
            member = self._router.tool(step)
        return member.instance.name if member else None

    def hint(self, step: StepInfo, now: float) -> Hint:
        self._count_sent(step)
        agent: AgentNotes = step.agent.notes
        hint: Hint = step.notes
        if step.transcript is None and agent.turn.session:
            waits = agent.turn.session.family.tool(step.name)
            if hint.expected_s > SHORT_S:
                waited_s = (now - step.ready_s) * self._speed
                hint.priority = self._slack_s(agent, now * self._speed) - waited_s
            if waits.mean_s > SHORT_S and hint.expected_s:
                factor = hint.expected_s / waits.typical_s * self._slowness(step)
                ranks = tuple([(age * factor, rank / factor) for age, rank in waits.ranks])
                self._advise(agent.home, agent.chat, ranks)
        return hint

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        self._count_gone(step)
        self._gate.step_ended(step)
        if result is None or result.status is not Status.OK:
            return
        agent: AgentNotes = step.agent.notes
        turn, timing = agent.turn, result.timing
        assert turn.session and agent.role
        ideal_s = max(timing.service_s - timing.recompute_s, 0.0) / self._slowness(step)
        ideal_s *= self._speed
        agent.delay_s += (now - step.ready_s) * self._speed - ideal_s
        agent.role.step_s.add(ideal_s)
        turn.steps += 1
        if turn.steps == 2:
            self._gate.fan_out.add(turn.agents - 1)
        if ideal_s <= SHORT_S:
            self._admission.short_steps.add(1)
        turn.service_s += ideal_s
        if step.transcript is not None:
            agent.chat, agent.home = step.chat, timing.instance or step.instance or ""
            return
        habits = turn.session.habits
        if step.name not in habits and len(habits) < NAMES_MAX:
            habits[step.name] = Habit()
        turn.session.family.tool(step.name).ended(ideal_s, habits.get(step.name))

    def released(self, now: float) -> Sequence[StepInfo]:
        return self._gate.release(now * self._speed) if self._gate.held else ()

    def _slack_s(self, agent: AgentNotes, time: float) -> float:
        return self._tuning.allowance * floor_s(agent, time, self._tuning.steps_q) - agent.delay_s

    def _slowness(self, step: StepInfo) -> float:
        member = self.fleet.members.get(step.instance or "")
        return member.slowness if member else 1.0

    def _advise(self, home: str, chat: str | None, ranks: Ranks) -> None:
        if chat and ranks and home in self.fleet.members:
            self._advice.append(Advising(home, chat, Advice(ranks=ranks)))
