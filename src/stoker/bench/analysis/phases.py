"""Where a run's time went: the report's `time`."""

from collections.abc import Sequence

import numpy as np

from stoker.bench.analysis.evidence import Array
from stoker.bench.analysis.figures import (
    SHORT_S,
    Figures,
    known,
    rounded,
    slowdowns,
    spread,
    within,
)
from stoker.bench.analysis.findings import RunFindings
from stoker.bench.runs import Course, Sample
from stoker.bench.staging.usage import CPU_STATES

_POINTS = "p50", "p90", "p99", "max"


def where_time_goes(course: Course, findings: RunFindings) -> Figures:
    run = course.job.scenario.run
    asked, done = (
        within(findings.turns, at, run.warmup_s, run.window_end_s) for at in ("asked_s", "done_s")
    )
    steps = within(findings.steps, "issued_s", run.warmup_s, run.window_end_s)
    steps = steps[~np.isnan(steps["overhead_s"])]
    short = steps[(steps["warm_s"] > 0) & (steps["warm_s"] <= SHORT_S)]
    ratios = short["time_s"] / short["warm_s"]
    slowest = short[ratios >= np.percentile(ratios, 99)] if len(short) else short
    opened_at, to_ms = findings.opened_at, 1000 / course.job.speed
    return {
        "preparing_s": {
            "opening": _ends(opened_at, opened_at.min(initial=np.inf)),
            "history": _ends(findings.made_old_at, opened_at.max(initial=0)),
        },
        "turns": {
            "received_s": spread(asked["received_s"], *_POINTS),
            "first_step_s": spread(asked["first_step_s"], *_POINTS),
            "first_token_s": spread(known(asked["first_token_s"]), *_POINTS),
            "finished": len(done),
            **{name: spread(done[name], *_POINTS) for name in ("time_s", "floor_s")},
            "slowdown": spread(slowdowns(done), *_POINTS),
        },
        "step_ms": {name: spread(part * to_ms, *_POINTS) for name, part in _parts(steps).items()},
        "steps_spent": _shares(_parts(steps) | {"warm_service": steps["warm_s"]}),
        "slowest_short_steps_lost": _shares(_parts(slowest)),
        **_processes(course),
        **({"machines": _machines(course)} if course.machine_samples else {}),
    }


def _ends(at: Array, began_at: float) -> Figures:
    return spread(at - began_at, "p50", "p90", "max")


def _parts(steps: Array) -> dict[str, Array]:
    """What each step took beyond its warm time."""
    return {
        "dispatch": steps["overhead_s"] - steps["commit_s"],
        "queued": steps["queued_s"],
        "engine_queue": steps["engine_s"],
        "slow_service": np.maximum(0, steps["service_s"] - steps["warm_s"]),
        "commit": steps["commit_s"],
    }


def _shares(parts: dict[str, Array]) -> Figures:
    sums = {name: float(values.sum(dtype="f8")) for name, values in parts.items()}
    return {name: round(each / (sum(sums.values()) or 1), 4) for name, each in sums.items()}


def _at_window(course: Course, samples: Sequence[Sample]) -> tuple[Sample, Sample]:
    """Those nearest to the window's ends."""
    times = np.array([sample.at for sample in samples])
    first, last = (samples[np.abs(times - at).argmin()] for at in course.window)
    return first, last


def _rates(first: Sample, last: Sample) -> dict[str, dict[str, float]]:
    rates: dict[str, dict[str, float]] = {}
    for name, value in last.counters.items():
        role, _, what = name.partition(" ")
        rate = (value - first.counters.get(name, 0.0)) / (last.at - first.at)
        rates.setdefault(role, {})[what] = rate
    return rates


def _machine(rates: dict[str, float]) -> Figures:
    cores = sum(rates[f"{state}_s"] for state in CPU_STATES)
    return {
        "cores": round(cores),
        **{state: round(rates[f"{state}_s"] / (cores or 1), 4) for state in CPU_STATES},
        "sent_mb_per_s": rounded(rates["sent_bytes"] / 1e6),
        "disk_mb_per_s": rounded(rates["disk_bytes"] / 1e6),
    }


def _machines(course: Course) -> Figures:
    found = {}
    for name, samples in course.machine_samples.items():
        first, last = _at_window(course, samples)
        if last.at > first.at and first.counters:
            found[name] = _machine(_rates(first, last)["machine"]) | {
                "cores_by_role": {
                    role: rounded((cpu_s - first.cpu_s.get(role, 0.0)) / (last.at - first.at))
                    for role, cpu_s in sorted(last.cpu_s.items())
                }
            }
    return found


def _processes(course: Course) -> Figures:
    """The machine's figures count all its users."""
    if not course.samples:
        return {}
    first, last = _at_window(course, course.samples)
    if last.at == first.at or not first.counters:
        return {}
    rates, roles = _rates(first, last), {}
    machine = rates.pop("machine")
    for role, own in sorted(rates.items()):
        system, runnable = own.pop("system_s"), own.pop("runnable_s")
        roles[role] = {
            "processes": len(own),
            "cores_each": spread(np.array(list(own.values())), "p50", "p90", "max"),
            "kernel_cores": rounded(system),
            "waiting_for_a_core": rounded(runnable),
        }
    return {"machine": _machine(machine), "roles": roles}
