"""Shows a policy the workload's time, where a benchmark runs faster than life."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from msgspec.structs import replace

from stoker.policy.interface import Job
from stoker.protocol.outcomes import Result

Part = TypeVar("Part")


def scaled(part: Part, speed: float) -> Part:
    return part if speed == 1 else cast(Part, _Scaled(part, speed))


@dataclass
class _Scaled:
    """Every hook takes the time last. Results hold durations, and `admit` returns one."""

    part: Any
    speed: float

    @property
    def wake_s(self) -> float | None:
        return None if self.part.wake_s is None else self.part.wake_s / self.speed + 1e-9

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        speed = self.speed
        return float(self.part.admit(tenant, root, waited_s * speed, now * speed) / speed)

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        seen = result and self._result(result)
        self.part.finished(job, seen, now * self.speed)
        if result and seen:
            result.timing.recompute_s = seen.timing.recompute_s / self.speed

    def __getattr__(self, name: str) -> Callable[..., Any]:
        hook = getattr(self.part, name)

        def call(*args: Any) -> Any:
            rest = [self._result(each) if type(each) is Result else each for each in args[:-1]]
            return hook(*rest, args[-1] * self.speed)

        setattr(self, name, call)
        return call

    def _result(self, result: Result) -> Result:
        timing = result.timing
        names = (name for name in timing.__struct_fields__ if name.endswith("_s"))
        longer = {name: getattr(timing, name) * self.speed for name in names}
        return replace(result, timing=replace(timing, **longer))
