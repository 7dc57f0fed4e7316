"""How much of the fleet a run used, and how much the same steps needed."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from stoker.bench.analysis.demand import Prefix, prefix_demand
from stoker.bench.analysis.evidence import Array, SessionRecords, first_of
from stoker.bench.analysis.expectations import Expectations
from stoker.bench.analysis.timings import Clock
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import Scenario


@dataclass(slots=True)
class Utilisation:
    """Of some sessions. The arrays have the columns of a `Demand`. What was still running at the
    run's end counts in none of these."""

    used_s: Array
    """In the window."""
    needed_in_window: Array
    needed_in_run: Array
    prefilled_tokens: int
    loaded_tokens: int
    prefixes: dict[Prefix, float]
    """When each shared prefix was first needed. The arrays of what was needed leave them out,
    since sessions that are analysed apart share them."""

    def __add__(self, other: Self) -> "Utilisation":
        prefixes = dict(self.prefixes)
        for prefix, at_s in other.prefixes.items():
            prefixes[prefix] = min(at_s, prefixes.get(prefix, at_s))
        return Utilisation(
            self.used_s + other.used_s,
            self.needed_in_window + other.needed_in_window,
            self.needed_in_run + other.needed_in_run,
            self.prefilled_tokens + other.prefilled_tokens,
            self.loaded_tokens + other.loaded_tokens,
            prefixes,
        )

    def with_prefixes(self, scenario: Scenario) -> tuple[Array, Array]:
        """What was needed in the window and in the run, with each shared prefix prefilled once."""
        in_window, in_run = self.needed_in_window.copy(), self.needed_in_run.copy()
        spec, run = scenario.models.spec(), scenario.run
        for prefix, at_s in self.prefixes.items():
            demand = prefix_demand(prefix, spec)
            in_run += demand
            if run.warmup_s <= at_s < run.window_end_s:
                in_window += demand
        return in_window, in_run


def utilisation(
    evidence: SessionRecords, expected: Expectations, clock: Clock, plan: WorkPlan
) -> Utilisation:
    ended_at = clock.course.ended_at
    work, ends = (rows[rows["at"] <= ended_at] for rows in (evidence.work, evidence.ends))
    ends = ends[np.isin(ends["step"], expected.steps)]

    tools = ends[expected.name[np.searchsorted(expected.steps, ends["step"])] != 0]
    of_work = _in_window(work, clock) / np.array(plan.model_factors())[work["instance"]]
    of_tools = _in_window(tools, clock) / np.array(plan.sandbox_factors())[tools["instance"]]
    used_s = [of_work @ work["busy_s"], of_work @ work["slot_s"], of_tools @ tools["service_s"]]

    finishes = ends[ends["finished"] == 1]
    steps, firsts = np.unique(finishes["step"], return_index=True)
    demand = expected.demand[np.searchsorted(expected.steps, steps)]

    prefixes: dict[Prefix, float] = {}
    opened_s = clock.at_s(first_of(finishes, "at", np.array(list(expected.prefixes), "i8"), np.inf))
    for shared, at_s in zip(expected.prefixes.values(), opened_s.tolist(), strict=True):
        for prefix in shared:
            if at_s < prefixes.get(prefix, np.inf):
                prefixes[prefix] = at_s
    return Utilisation(
        np.array(used_s) * clock.speed,
        _in_window(finishes[firsts], clock) @ demand,
        demand.sum(axis=0, dtype="f8"),
        int(work["prefilled_tokens"].sum(dtype="i8")),
        int(work["loaded_tokens"].sum(dtype="i8")),
        prefixes,
    )


def _in_window(rows: Array, clock: Clock) -> Array:
    """The share of each attempt that fell inside the window."""
    window, began, ended = clock.course.window, rows["started_at"], rows["at"]
    inside = np.clip(ended, *window) - np.clip(began, *window)
    at_once = ((ended >= window[0]) & (ended < window[1])).astype("f8")
    share: Array = np.divide(inside, ended - began, out=at_once, where=ended > began)
    return share
