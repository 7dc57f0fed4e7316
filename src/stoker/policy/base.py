"""A whole, plain policy to subclass: it refuses and holds nothing, and goes by load and arrival."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from stoker.policy.fleet import Fleet, Member
from stoker.policy.interface import (
    Advising,
    AgentInfo,
    CacheOrder,
    Dispatcher,
    Job,
    Planner,
    Scheduler,
    Setting,
    StepInfo,
    TurnInfo,
    Warm,
)
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import Result
from stoker.protocol.signals import Advice, Directive, Hint, Instance, Load, Summary
from stoker.protocol.transcript import Transcript


class BaseDispatcher:
    """Override `place` to route, and `priority` to order each instance's queue."""

    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.fleet = Fleet(setting.rng)
        self._sent: dict[StepInfo, Member] = {}
        self._advice: list[Advising] = []

    def place(self, step: StepInfo, now: float) -> str | None:
        sample = self.fleet.sample(step.pool, avoid=step.instance)
        return min(sample, key=lambda member: member.busy).instance.name if sample else None

    def priority(self, step: StepInfo, now: float) -> float:
        """Lowest goes first; equals go in the order of arrival."""
        return 0.0

    def instance_up(self, instance: Instance, now: float) -> None:
        self.fleet.add(instance)

    def instance_down(self, name: str, now: float) -> None:
        self.fleet.remove(name)

    def on_load(self, load: Load, now: float) -> None:
        self.fleet.report(load)

    def on_directive(self, directive: Directive, now: float) -> None:
        pass

    def summary(self, share: float, sessions: int, now: float) -> Summary:
        return Summary(self.setting.node, running_agents=len(self._sent))

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        return 0.0

    def turn_began(self, turn: TurnInfo, now: float) -> None:
        pass

    def turn_ended(self, turn: TurnInfo, finished: bool, now: float) -> None:
        pass

    def agent_began(self, agent: AgentInfo, now: float) -> None:
        pass

    def agent_ended(self, agent: AgentInfo, finished: bool, now: float) -> None:
        pass

    def chat_ended(self, chat: str, home: str, now: float) -> None:
        self._advice.append(Advising(home, chat, Advice(release=True)))

    def step_ready(self, step: StepInfo, now: float) -> bool:
        if step.instance is not None:
            self._count_sent(step)
        return True

    def hint(self, step: StepInfo, now: float) -> Hint:
        self._count_sent(step)
        return Hint(priority=self.priority(step, now))

    def holds_result(self, step: StepInfo, result: Result, now: float) -> bool:
        return False

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        self._count_gone(step)

    def released(self, now: float) -> Sequence[StepInfo]:
        return ()

    def advice(self, now: float) -> Sequence[Advising]:
        advice, self._advice = self._advice, []
        return advice

    def rebinds(self, now: float) -> Sequence[TurnInfo]:
        return ()

    def _count_sent(self, step: StepInfo) -> None:
        if step in self._sent:
            self._count_gone(step)
        member = self.fleet.members.get(step.instance or "")
        if member is not None:
            member.outstanding += 1
            self._sent[step] = member

    def _count_gone(self, step: StepInfo) -> None:
        member = self._sent.pop(step, None)
        if member is not None:
            member.outstanding -= 1


class BaseScheduler:
    """Fills the slots in the order of `Hint.priority`, and leaves the cache to the engine."""

    def __init__(self, instance: Instance, setting: Setting) -> None:
        self.instance = instance
        self.setting = setting
        self.wake_s: float | None = None
        self.running = 0
        self.queue: KeyedHeap[Job] = KeyedHeap()

    def on_directive(self, directive: Directive, now: float) -> None:
        pass

    def on_advice(
        self, chat: str, advice: Advice, transcript: Transcript | None, now: float
    ) -> None:
        pass

    def enqueue(self, job: Job, now: float) -> None:
        self.queue.put(job, job.hint.priority)

    def remove(self, job: Job, now: float) -> None:
        self.queue.discard(job)

    def next_job(self, now: float) -> Job | None:
        if not self.queue or self.running >= self.instance.slots:
            return None
        self.running += 1
        return self.queue.pop()

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        self.running -= 1

    def orders(self, now: float) -> Sequence[CacheOrder]:
        return ()

    def warmed(self, order: Warm, result: Result, now: float) -> None:
        pass

    def load(self, now: float) -> Load:
        return Load(self.instance.name, self.running, len(self.queue))

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        return ()

    def bequeath(self, now: float) -> bytes:
        return b""

    def inherit(self, knowledge: bytes, now: float) -> None:
        pass

    def accepts(self, job: Job, now: float) -> bool:
        return self.running + len(self.queue) < self.instance.slots


class BasePlanner:
    def __init__(self, setting: Setting) -> None:
        self.setting = setting

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        return Directive()


@dataclass(frozen=True, slots=True)
class Parts:
    """A policy made of three classes. Name only those that you change."""

    dispatcher_class: type[BaseDispatcher] = BaseDispatcher
    scheduler_class: type[BaseScheduler] = BaseScheduler
    planner_class: type[BasePlanner] = BasePlanner

    def dispatcher(self, setting: Setting) -> Dispatcher:
        return self.dispatcher_class(setting)

    def scheduler(self, instance: Instance, setting: Setting) -> Scheduler:
        return self.scheduler_class(instance, setting)

    def planner(self, setting: Setting) -> Planner:
        return self.planner_class(setting)
