"""What was asked of a run, and what happened in it besides the records."""

from collections.abc import Sequence
from typing import Any

from msgspec import Struct

from stoker.bench.planning.scenario import Scenario, read_scenario, scale_scenario, scaled
from stoker.errors import ConfigError

POOLED = "pooled"
"""Not a policy but a yardstick: `blind`, on servers that share every block for ever, at no cost."""
KV_ROUTER = "kv-router"
"""A peer in the rig: `blind`, but for model steps, which go by the cost function of Dynamo."""

UNREAD = "the open sessions could not all be read again"
"""An error that leaves answers unchecked, so the run shows nothing."""


class RunRequest(Struct, kw_only=True):
    """`scenario` and `cap` are already scaled."""

    scenario: Scenario
    scale: float = 1.0
    speed: float = 1.0
    policy: str = "aware"
    peer: str | None = None
    cap: int | None = None
    sim: bool = False
    rig: bool = False
    """A simulation with no hosts, ledger or text. `sim` is true too."""
    asked: dict[str, Any] = {}
    """The sessions and the cap before scaling, and the other overrides."""

    @property
    def mode(self) -> str:
        return "rig" if self.rig else "sim" if self.sim else "real"

    @property
    def has_no_viewers(self) -> bool:
        """A peer's driver and the rig watch nothing, whatever the scenario says."""
        return bool(self.peer or self.rig)

    @property
    def runtime_policy(self) -> str:
        return "blind" if self.policy in (POOLED, KV_ROUTER) else self.policy


def make_job(
    scenario: str,
    sets: Sequence[str] = (),
    scale: float = 1.0,
    speed: float = 1.0,
    seed: int | None = None,
    policy: str | None = None,
    peer: str | None = None,
    cap: int | None = None,
    sim: bool = False,
    rig: bool = False,
) -> RunRequest:
    """From the command's options."""
    if not (scale > 0 and speed > 0):
        raise ConfigError("--scale and --speed must be above 0")
    whole = read_scenario(scenario, sets, seed=seed)
    others = [each for each in sets if not each.startswith("load.sessions")]
    return RunRequest(
        scenario=scale_scenario(whole, scale),
        scale=scale,
        speed=speed,
        policy=policy or "aware",
        peer=peer,
        cap=cap and scaled(cap, scale),
        sim=sim or rig,
        rig=rig,
        asked={"sessions": whole.load.sessions, "cap": cap, "sets": others},
    )


class Struck(Struct):
    """A fault as it happened, in wall time."""

    do: str
    began_at: float
    ended_at: float
    target: str | None = None
    victims: list[str] = []
    models: list[int] = []
    sandboxes: list[int] = []
    """The instances whose running steps it may have ended."""
    recovered_at: float | None = None
    """When its victims served and voted again, if that was seen."""


class Sample(Struct):
    """The processes at one moment, by role."""

    at: float
    cpu_s: dict[str, float]
    memory_mb: dict[str, float]
    anon_mb: dict[str, float] = {}
    """Resident memory less that of mapped files, such as the ledger's database."""
    counters: dict[str, float] = {}
    """Running totals, such as `machine idle_s`, `host system_s`, or `host 4242` for a process."""


class ClockOffset(Struct, array_like=True):
    """When another machine's clock showed `at`, it was `ahead_s` ahead, give or take `error_s`."""

    at: float
    ahead_s: float
    error_s: float


class Course(Struct, kw_only=True):
    """`epoch_at` is the wall time of the scenario's second 0."""

    job: RunRequest
    epoch_at: float = 0.0
    ended_at: float = 0.0
    live_sessions: int = 0
    admitted_sessions: int = 0
    stored_sessions: int = 0
    generator_lag_s: float = 0.0
    """The 99th percentile of how late the slowest load generator woke, in real seconds."""
    clocks: dict[str, list[ClockOffset]] = {}
    """By machine, which is the name of its folder of records."""
    skew_s: float = 0.0
    """The most that two machines' times may differ by, once `clocks` has corrected them."""
    records_lost_at: list[float] = []
    """When machines were last heard from, whose later records are gone."""
    struck: list[Struck] = []
    absences: dict[str, list[tuple[float, float | None]]] = {}
    """On many machines: from when each ledger member was not sound, and until when."""
    samples: list[Sample] = []
    machine_samples: dict[str, list[Sample]] = {}
    """On many machines: each one's own, a few seconds apart, with no counters of processes."""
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
