"""Keeps a node serving when its policy raises.

A decider that has raised may be half changed, so it is never asked again. A plain one takes over
its work. That can cost time and fairness, but no decision of a policy can change an answer.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from stoker.containment import InternalErrors
from stoker.policy.base import BaseScheduler
from stoker.policy.baselines import StickyDispatcher
from stoker.policy.interface import Dispatcher, Job, Policy, Scheduler, Setting, StepInfo
from stoker.protocol.outcomes import Result
from stoker.protocol.signals import Directive, Instance, Load, Summary


def dispatcher(policy: Policy, setting: Setting, errors: InternalErrors) -> Dispatcher:
    return cast(Dispatcher, _FailsafeDispatcher(policy.dispatcher(setting), setting, errors))


def scheduler(
    policy: Policy, instance: Instance, setting: Setting, errors: InternalErrors
) -> Scheduler:
    spare = BaseScheduler(instance, setting)
    return cast(Scheduler, _FailsafeScheduler(policy.scheduler(instance, setting), spare, errors))


class _Failsafe:
    """Passes each hook on to `part`. Every hook takes the time last."""

    part: Any

    def _replace_part(self, now: float) -> None:
        raise NotImplementedError

    def _retry(self, hook: str, *args: Any) -> Any:
        """The hook has raised."""
        self._replace_part(args[-1])
        return getattr(self.part, hook)(*args)

    def _call(self, hook: str, *args: Any) -> Any:
        """The busiest hooks spell this out, to spare a call."""
        try:
            return getattr(self.part, hook)(*args)
        except Exception:
            return self._retry(hook, *args)

    def __getattr__(self, hook: str) -> Callable[..., Any]:
        setattr(self, hook, call := partial(self._call, hook))
        return call


class _FailsafeDispatcher(_Failsafe):
    def __init__(self, part: Dispatcher, setting: Setting, errors: InternalErrors) -> None:
        self.part = part
        self._setting = setting
        self._errors = errors
        self._instances: dict[str, Instance] = {}
        self._held: dict[StepInfo, None] = {}
        self._replaced = False

    def instance_up(self, instance: Instance, now: float) -> None:
        self._call("instance_up", instance, now)
        self._instances[instance.name] = instance

    def instance_down(self, name: str, now: float) -> None:
        self._call("instance_down", name, now)
        self._instances.pop(name, None)

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        return float(self._call("admit", tenant, root, waited_s, now))

    def step_ready(self, step: StepInfo, now: float) -> bool:
        try:
            go: bool = self.part.step_ready(step, now)
        except Exception:
            go = self._retry("step_ready", step, now)
        if not go:
            self._held[step] = None
        return go

    def holds_result(self, step: StepInfo, result: Result, now: float) -> bool:
        if holds := bool(self._call("holds_result", step, result, now)):
            self._held[step] = None
        return holds

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        self._held.pop(step, None)
        self._call("step_ended", step, result, now)

    def released(self, now: float) -> Sequence[StepInfo]:
        steps: Sequence[StepInfo] = self._call("released", now)
        if self._replaced:
            steps = list(self._held)
        for step in steps:
            self._held.pop(step, None)
        return steps

    def _replace_part(self, now: float) -> None:
        consequence = "it admits every session and holds no step back until it is restarted"
        self._errors.report("the policy's dispatcher", consequence)
        self.part, self._replaced = StickyDispatcher(self._setting), True
        for instance in self._instances.values():
            self.part.instance_up(instance, now)


class _FailsafeScheduler(_Failsafe):
    def __init__(self, part: Scheduler, spare: BaseScheduler, errors: InternalErrors) -> None:
        self.part = part
        self._spare = spare
        self._errors = errors
        self._queued: dict[Job, None] = {}
        self._running = 0

    @property
    def wake_s(self) -> Any:
        return self.part.wake_s

    def enqueue(self, job: Job, now: float) -> None:
        self._call("enqueue", job, now)
        self._queued[job] = None

    def remove(self, job: Job, now: float) -> None:
        self._call("remove", job, now)
        self._queued.pop(job, None)

    def next_job(self, now: float) -> Job | None:
        try:
            job: Job | None = self.part.next_job(now)
        except Exception:
            job = self._retry("next_job", now)
        if job is not None:
            self._queued.pop(job, None)
            self._running += 1
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        self._call("finished", job, result, now)
        self._running -= 1

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        offers: Sequence[tuple[Job, str]] = self._call("offers", peers, now)
        for job, _ in offers:
            self._queued.pop(job, None)
        return offers

    def _replace_part(self, now: float) -> None:
        self.part = spare = self._spare
        consequence = "that only fills its slots in order until the node is restarted"
        self._errors.report(f"the scheduler of {spare.instance.name}", consequence)
        spare.running = self._running
        for job in self._queued:
            spare.enqueue(job, now)


class FailsafePlanner:
    """A planner can start from the last directive, as after an election, so it is made anew."""

    def __init__(self, policy: Policy, setting: Setting, errors: InternalErrors) -> None:
        self._make = partial(policy.planner, setting)
        self._part = self._make()
        self._errors = errors
        self._warning = ""

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        try:
            directive = self._part.plan(summaries, instances, last, now)
        except Exception:
            consequence = "the last directive stood until a new planner had made one"
            self._warning = self._errors.report("the policy's planner", consequence)
            self._part, directive = self._make(), last or Directive()
        return replace(directive, warning=self._warning)
