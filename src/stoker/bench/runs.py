"""What was asked of a run, and what happened in it besides the records."""

from typing import Any

from msgspec import Struct

from stoker.bench.scenario import Fault, Scenario


class Job(Struct, kw_only=True):
    """`scenario` and `cap` are already scaled."""

    scenario: Scenario
    scale: float = 1.0
    speed: float = 1.0
    policy: str = "aware"
    peer: str | None = None
    cap: int | None = None
    sim: bool = False


class Struck(Struct):
    """A fault as it happened, in wall time."""

    fault: Fault
    victims: list[str]
    began_at: float
    ended_at: float


class Sample(Struct):
    """The processes at one moment, by role."""

    at: float
    cpu_s: dict[str, float]
    memory_mb: dict[str, float]


class Course(Struct, kw_only=True):
    """`epoch_at` is the wall time of the scenario's second 0."""

    job: Job
    epoch_at: float = 0.0
    ended_at: float = 0.0
    live_sessions: int = 0
    admitted_sessions: int = 0
    generator_lag_s: float = 0.0
    """The 99th percentile of how late the slowest load generator woke, in real seconds."""
    struck: list[Struck] = []
    samples: list[Sample] = []
    errors: list[str] = []
    """What failed in sessions."""
    invalid: list[str] = []
    """Why the run shows nothing, such as a process that died by itself."""
    extras: dict[str, Any] = {}
    """Further keys for the report."""

    def wall_at(self, scenario_s: float) -> float:
        return self.epoch_at + scenario_s / self.job.speed

    @property
    def window(self) -> tuple[float, float]:
        run = self.job.scenario.run
        return self.wall_at(run.warmup_s), self.wall_at(run.window_end_s)
