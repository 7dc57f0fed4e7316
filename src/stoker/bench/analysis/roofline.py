"""The most that a scenario's fleet could serve, from its distributions and with no run."""

from dataclasses import dataclass
from itertools import count
from math import fsum, inf
from random import Random
from statistics import fmean

from msgspec import structs

from stoker.bench.analysis.demand import COLUMNS, NEEDED_TOKENS, demands, resources
from stoker.bench.analysis.summary import FLOOR_MIN_S
from stoker.bench.planning.distributions import sampler
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import Scenario

SAMPLE_STEPS = 1_000_000
"""Of each kind. The means of the bundled scenarios are then within about 2%."""

_THINKS = 20_000
_SEED = 0


@dataclass(frozen=True, slots=True)
class MeanTurn:
    """It depends on the engine and the workload, and not on the fleet's size or the load."""

    steps: float
    floor_s: float
    think_s: float
    demand: tuple[float, ...]
    """The columns of a `Demand`. Shared prefixes are warm, as they are in the long run."""


@dataclass(frozen=True, slots=True)
class Roofline:
    turn: MeanTurn
    limits: dict[str, float]
    """For each resource, the turns a second that would use all of it."""

    @property
    def resource(self) -> str:
        return min(self.limits, key=self.limits.__getitem__)

    @property
    def turns_per_s(self) -> float:
        return self.limits[self.resource]

    @property
    def working_turns(self) -> float:
        """How many turns work at once at the roofline, if each takes its floor."""
        return self.turns_per_s * self.turn.floor_s

    @property
    def sessions(self) -> float:
        """The load that asks for the roofline's throughput, if each turn takes its floor."""
        return self.turns_per_s * (self.turn.floor_s + self.turn.think_s)


def roofline(scenario: Scenario, turn: MeanTurn | None = None) -> Roofline:
    turn = turn or mean_turn(scenario)
    limits = {
        name: capacity / turn.demand[column] if turn.demand[column] else inf
        for name, (column, capacity) in resources(WorkPlan(scenario)).items()
    }
    return Roofline(turn, limits)


def mean_turn(scenario: Scenario, sample_steps: int = SAMPLE_STEPS) -> MeanTurn:
    """Each kind is sampled apart and weighted by its share, so a rare, heavy one is not missed."""
    parts = [(1.0, scenario)]
    if scenario.load.trace is None:
        kinds = [kind for kind in scenario.kinds if kind.share]
        parts = [(kind.share, structs.replace(scenario, kinds=[kind])) for kind in kinds]
    shares = [share for share, _ in parts]
    means = [_sample(part, sample_steps) for _, part in parts]
    steps, floor_s, think_s, *demand = (fmean(each, shares) for each in zip(*means, strict=True))
    if scenario.load.trace is None:
        think, rng = sampler(scenario.load.think_s or 0.0), Random(_SEED)
        think_s = fmean(think(rng) for _ in range(_THINKS))
    return MeanTurn(steps, floor_s, think_s, tuple(demand))


def _sample(scenario: Scenario, sample_steps: int) -> list[float]:
    """The means of a turn's steps, floor, think time and demand, over whole sessions."""
    # With one seat, every session but the first is a new one, which plays from its first turn.
    load = structs.replace(scenario.load, sessions=1)
    plan, spec = WorkPlan(structs.replace(scenario, seed=_SEED, load=load)), scenario.models.spec()
    rows, taken, numbers = [], 0, count(1)
    while taken < sample_steps:
        for turn in plan.session(next(numbers))[1]:
            steps = list(demands(turn, spec))
            taken += len(steps)
            demand = (fsum(step[column] for step in steps) for column in COLUMNS)
            rows.append((len(steps), turn.floor_s, turn.think_s, *demand))
            if taken >= 2 * sample_steps:
                break
    return [fmean(column) for column in zip(*rows, strict=True)]


def describe(scenario: Scenario) -> str:
    found, sessions = roofline(scenario), scenario.load.sessions
    turn = found.turn
    lines = [
        f"A mean turn has {turn.steps:,.0f} steps and a floor of {turn.floor_s:,.1f} s, and needs "
        f"{turn.demand[NEEDED_TOKENS]:,.0f} tokens prefilled. Its user then thinks for "
        f"{turn.think_s:,.1f} s."
    ]
    if turn.floor_s < FLOOR_MIN_S:
        return f"{lines[0]}\nThe work takes no time, so there is no roofline."
    lines += [
        f"  {name}: enough for {3600 * limit:,.0f} turns an hour"
        for name, limit in found.limits.items()
        if limit < inf
    ]
    lines.append(
        f"The resource that binds is {found.resource}. If each turn took its floor, "
        f"{found.sessions:,.0f} sessions would reach the roofline, with {found.working_turns:,.0f} "
        f"turns at work. The scenario has {sessions:,}, or {sessions / found.sessions:.2f} of that."
    )
    return "\n".join(lines)
