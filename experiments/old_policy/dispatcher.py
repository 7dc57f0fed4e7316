"""The host's side of `aware`: it follows each turn, and asks the gate, the door and the router."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence

from experiments.old_policy import SHORT_S
from experiments.old_policy.admission import Admission
from experiments.old_policy.fleet import Fleet
from experiments.old_policy.gate import Stop
from experiments.old_policy.progress import AgentNotes, Sessions, TurnNotes
from experiments.old_policy.records import Records
from experiments.old_policy.room import kind_of
from experiments.old_policy.routing import Router
from experiments.old_policy.signals import Advice, Directive, Hint, Load, Summary
from experiments.old_policy.switches import Switches
from experiments.old_policy.waits import Ranks, Waits
from stoker.policy.baselines import StickyDispatcher
from stoker.policy.interface import Advising, AgentInfo, Setting, StepInfo, TurnInfo
from stoker.protocol.outcomes import OutcomeStatus, Result

LONG_S = 2 * SHORT_S
LAST_AGENTS, HEAD_START_S = 2, 30.0
"""While a turn's last agents wait for a model, the whole turn stands still."""
PROMPT_CALLS, YIELD_S = 32, 0.25
"""Beyond so many at once, each further call of a turn lets other sessions' calls pass for this
much longer. Otherwise one fan-out would be at the head of every queue until it was done."""
_OK = OutcomeStatus.OK
QUEUED_MIN_S = 0.1
"""In real seconds. A shorter wait for a slot says nothing of the load."""
HELD_RANKS: Ranks = ((0.0, 0.004),)


class AwareDispatcher(StickyDispatcher):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.fleet = Fleet(setting.rng)
        self._speed = setting.speed
        self._switches = Switches.read(setting.options)
        self._admission = Admission(setting, self.fleet)
        self._gate = self._admission.gate
        self._window = self._admission.window
        self._room = self._window.room
        self._passes = self._window.passes
        self._router = Router(self.fleet, self._switches.sharing)
        self._sessions = Sessions()
        self._records = Records()

    def instance_down(self, name: str, now: float) -> None:
        self._admission.instance_down(name, now * self._speed)
        super().instance_down(name, now)

    def on_load(self, load: Load, now: float) -> None:
        if member := self.fleet.report(load):
            member.added = 0
            member.lane_free_s = now * self._speed + load.backlog_s

    def on_directive(self, directive: Directive, now: float) -> None:
        self._admission.on_directive(directive, now)

    def summary(self, share: float, sessions: int, now: float) -> Summary:
        self._router.review(share, now * self._speed)
        return self._admission.tick(share, sessions, now)

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        speed, pools = self._speed, self._sessions.all_pools(tenant)
        return self._admission.admit(tenant, pools, waited_s * speed, now * speed) / speed

    def turn_began(self, turn: TurnInfo, now: float) -> None:
        session = self._sessions.wake(turn.session, turn.idle_s * self._speed)
        turn.notes = TurnNotes(turn.began_s * self._speed, session, inherited=turn.began_s < now)
        turn.notes.pools = self._sessions.pools(turn.tenant, turn.root)
        self._admission.turn_began(turn.first, turn.idle_s * self._speed)

    def turn_ended(self, turn: TurnInfo, finished: bool, now: float) -> None:
        notes: TurnNotes = turn.notes
        self._admission.turn_ended(turn, finished, now * self._speed)
        if finished and notes.session and notes.steps:
            notes.session.family.turn_steps.add(notes.steps)
            self._records.turn_ended(turn.session, notes.steps)
        if finished and notes.session and notes.chat:
            self._sessions.rest(turn.session, notes, now * self._speed)
            self._advise(notes.home, notes.chat, notes.session.family.person.ranks)

    def agent_began(self, agent: AgentInfo, now: float) -> None:
        turn: TurnNotes = agent.turn.notes
        parent: AgentNotes | None = agent.parent.notes if agent.parent else None
        agent.notes = AgentNotes(turn, parent.delay_s if parent else 0.0)
        if not turn.inherited:
            agent.notes.earlier_steps = agent.steps_done
        turn.agents += 1
        turn.live += 1
        if parent and turn.session and parent.children_since_s is None and not parent.active:
            parent.children_since_s = now * self._speed
            turn.session.family.children.began()
            self._advise(parent.home, parent.chat, turn.session.family.children.ranks)

    def agent_ended(self, agent: AgentInfo, finished: bool, now: float) -> None:
        notes: AgentNotes = agent.notes
        turn = notes.turn
        turn.live -= 1
        if finished and notes.role:
            notes.role.ended(agent.steps_done - notes.earlier_steps)
        if agent.parent is None:
            turn.chat, turn.home, turn.delay_s = notes.chat, notes.home, notes.delay_s

    def chat_ended(self, chat: str, home: str, now: float) -> None:
        super().chat_ended(chat, home, now)
        self._sessions.chat_ended(chat)

    def step_ready(self, step: StepInfo, now: float) -> bool:
        """A step's notes are its `Hint`, or for a run that is not watched, its tool's `Waits`."""
        agent: AgentNotes = step.agent.notes
        turn, stop, opening, crowded = agent.turn, None, False, False
        if turn.session is None:
            turn.session = self._sessions.meet(step.agent.turn.root, step.transcript)
        family = turn.session.family
        turn.pools.add(step.pool)
        self._room.calls[step.pool] += 1
        if agent.role is None:
            agent.role = family.role(step.agent.name)
            if step.instance is None and not (turn.inherited and step.agent.steps_done):
                opening = not (turn.steps or turn.running)
                stop = _turn_stop(turn) if opening else Stop.NEW_AGENT
            if not turn.opened:
                crowded = opening
                self._admission.turn_opened(step.agent.turn, not opening)
        resuming = opening
        if agent.children_since_s is not None:
            family.children.ended(now * self._speed - agent.children_since_s)
            agent.children_since_s, resuming = None, True
        if step.transcript is not None:
            step.notes = Hint(resuming=resuming)
        elif (waits := family.tools.get(step.name) or family.tool(step.name)).unwatched:
            waits.unwatched -= 1
            step.notes = waits
        else:
            waits.began()
            expected_s = waits.typical_s * waits.factor(turn.session.habits.get(step.name))
            step.notes = Hint(expected_s, resuming=resuming)
            if expected_s > LONG_S:
                stop = stop or Stop.LONG_TOOL
        if step.instance is not None:
            self._count_sent(step)
        elif opening and step.agent.turn not in self._window.held and self._may_pass(step, now):
            stop = None
        elif (crowded or step.agent.turn in self._window.held) and self._window_holds(step, now):
            return False
        self._room.steps[kind_of(step)] += 1
        if stop and step.instance is None and self._gate_holds(step, stop, now * self._speed):
            self._advise(agent.home, agent.chat, HELD_RANKS)
            return False
        self._gate.passed(step, opening)
        return True

    def place(self, step: StepInfo, now: float) -> str | None:
        if not self._switches.routing:
            return super().place(step, now)
        if step.transcript is not None:
            member = self._router.model(step, step.transcript, now * self._speed)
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
        beyond = agent.active + agent.turn.running - PROMPT_CALLS
        yields_s = beyond * YIELD_S if beyond > 0 else 0.0
        hint: Hint = Hint(step.notes.typical_s) if type(step.notes) is Waits else step.notes
        if self._switches.priority:
            hint.tenant, hint.record = step.agent.turn.tenant, self._records.of(step)
        hint.priority = yields_s
        if step.transcript is not None:
            if (running := agent.turn.running) <= LAST_AGENTS:
                hint.priority -= HEAD_START_S / max(running, 1)
        elif hint is step.notes and hint.expected_s and agent.turn.session:
            if hint.expected_s > SHORT_S:
                waited_s = (now - step.ready_s) * self._speed
                hint.priority += agent.slack_s(now * self._speed) - waited_s
            waits = agent.turn.session.family.tool(step.name)
            if waits.mean_s > SHORT_S and agent.chat:
                factor = hint.expected_s / waits.typical_s * self._slowness(step)
                ranks = tuple([(age * factor, rank / factor) for age, rank in waits.ranks])
                self._advise(agent.home, agent.chat, ranks)
        return hint

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        if member := self._sent.pop(step, None):
            member.outstanding -= 1
        elif self._window.held and self._window.withdrew(step):
            return
        self._room.steps[kind_of(step)] -= 1
        self._gate.step_ended(step)
        if result is None or result.status is not _OK:
            return
        agent: AgentNotes = step.agent.notes
        timing, speed = result.timing, self._speed
        ideal_s = (timing.service_s - timing.recompute_s) * speed
        if ideal_s < 0:
            ideal_s = 0.0
        elif member:
            ideal_s /= member.slowness
        self._records.ran(step, ideal_s)
        agent.stepped(ideal_s, (now - step.ready_s) * speed)
        if step.transcript is not None:
            agent.chat, agent.home = step.chat, timing.instance or step.instance or ""
        elif type(step.notes) is Hint and agent.turn.session:
            agent.turn.session.ran(step.name, ideal_s)
        if ideal_s <= SHORT_S:
            self._admission.short_steps.add(1)
            self._passes.took_short_step(step, now * speed)
            waited_s = timing.queued_s + (timing.gated_s if agent.turn.steps > 1 else 0.0)
            if waited_s > timing.service_s + QUEUED_MIN_S:
                self._passes.slowed_s = now * speed
            if timing.gated_s * speed > SHORT_S:
                self._admission.gated_short_steps.add(1)
            elif timing.queued_s > 2 * timing.service_s + QUEUED_MIN_S:
                self._window.small.late_s = now * speed

    def released(self, now: float) -> Sequence[StepInfo]:
        time = now * self._speed
        steps = self._gate.release(time)
        while light := self._passes.next_light(time):
            steps += self._gate.let_pass(light, time)
            steps += self._leave_window(self._window.let_pass(light.agent.turn), False, time)
        while self._window.held and (turn_steps := self._window.release(time)):
            steps += self._leave_window(turn_steps, len(turn_steps) == 1, time)
        return steps

    def _leave_window(
        self, steps: Iterable[StepInfo], to_gate: bool, time: float
    ) -> Iterator[StepInfo]:
        for step in steps:
            agent: AgentNotes = step.agent.notes
            gated = to_gate and not self._is_welcome(step)
            self._room.steps[kind_of(step)] += 1
            if not (gated and self._gate_holds(step, _turn_stop(agent.turn), time)):
                self._gate.passed(step, True)
                yield step

    def _may_pass(self, step: StepInfo, now: float) -> bool:
        return self._is_welcome(step) or (
            self._records.is_light(step) and self._passes.takes_light(step, now * self._speed)
        )

    def _is_welcome(self, step: StepInfo) -> bool:
        turn: TurnNotes = step.agent.turn.notes
        return (not turn.patient or turn.pools <= self._room.spare) and self._room.has(
            kind_of(step)
        )

    def _gate_holds(self, step: StepInfo, stop: Stop, time: float) -> bool:
        turn: TurnNotes = step.agent.turn.notes
        return not turn.pools <= self._room.spare and self._gate.holds(step, stop, time)

    def _window_holds(self, step: StepInfo, now: float) -> bool:
        return self._switches.gate and self._window.holds(step, now * self._speed)

    def _slowness(self, step: StepInfo) -> float:
        member = self.fleet.members.get(step.instance or "")
        return member.slowness if member else 1.0

    def _advise(self, home: str, chat: str | None, ranks: Ranks) -> None:
        if chat and ranks and home in self.fleet.members:
            self._advice.append(Advising(home, chat, Advice(ranks=ranks)))


def _turn_stop(turn: TurnNotes) -> Stop:
    return Stop.LONG_TURN if turn.patient else Stop.SHORT_TURN
