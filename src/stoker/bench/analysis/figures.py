"""The keys of `report.json`. A figure of nothing, such as a percentile of no steps, is null."""

from typing import Any

import numpy as np

from stoker.bench.analysis.demand import NEEDED_TOKENS, NEW_TOKENS, resources
from stoker.bench.analysis.evidence import Array
from stoker.bench.analysis.expectations import step_names
from stoker.bench.analysis.findings import RunFindings, overlapping
from stoker.bench.analysis.timings import fault_window
from stoker.bench.analysis.utilisation import Utilisation
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import Course, Struck
from stoker.bench.staging.usage import HARNESS_ROLES

Figures = dict[str, Any]

SHORT_S = 2.0
_TINY_S = 1e-9
_SLICES = 12
_PERCENTILES = {"p50": 50, "p90": 90, "p99": 99, "p999": 99.9, "max": 100}


def rounded(value: float) -> float:
    return float(f"{value:.6g}")


def spread(values: Array, *names: str) -> Figures:
    if not len(values):
        return dict.fromkeys(names)
    found = np.percentile(values, [_PERCENTILES[name] for name in names])
    return {name: rounded(value) for name, value in zip(names, found, strict=True)}


def known(values: Array) -> Array:
    numbers: Array = values[~np.isnan(values)]
    return numbers


def within(rows: Array, field: str, begins_s: float, ends_s: float) -> Array:
    chosen: Array = rows[(rows[field] >= begins_s) & (rows[field] < ends_s)]
    return chosen


def measured(course: Course, findings: RunFindings) -> Array:
    """The turns that were outstanding at any moment of the window."""
    run = course.job.scenario.run
    return overlapping(findings.turns, "asked_s", "done_s", [(run.warmup_s, run.window_end_s)])


def figures(course: Course, findings: RunFindings) -> Figures:
    scenario, turns = course.job.scenario, measured(course, findings)
    run, plan = scenario.run, WorkPlan(scenario)
    window = run.warmup_s, run.window_end_s
    issued, resolved = (within(findings.steps, at, *window) for at in ("issued_s", "resolved_s"))
    whole, by_kind = _served(turns, issued, resolved, window), {}
    for n, kind in enumerate(plan.kinds()):
        own = [rows[rows["kind"] == n] for rows in (turns, issued, resolved)]
        by_kind[kind] = _served(own[0], own[1], own[2], window)
    whole["short_steps"]["by_step"] = {
        name: _short(issued[issued["name"] == n]) for n, name in enumerate(step_names(plan))
    }
    for key in ("slowdown", "short_steps"):
        whole[key]["by_kind"] = {kind: served.pop(key) for kind, served in by_kind.items()}
    cost = _cost(course)
    # A peer's agents and tools run inside the load generator, so its cost is the router's alone.
    cpu_s = None if course.job.peer else cost.get("cpu_s")
    edges = np.linspace(*window, _SLICES + 1)
    return {
        **whole,
        "by_kind": by_kind,
        **_resources(findings.utilisation, plan, whole["turns_per_hour"]),
        "live_sessions": course.live_sessions,
        "admitted_sessions": course.admitted_sessions,
        "stored_sessions": course.stored_sessions,
        "pending_futures": int(findings.pending.max()),
        "steps_per_cpu_s": rounded(len(resolved) / cpu_s) if cpu_s else None,
        "overhead_ms": _overhead(issued, course),
        "token_lag_ms": spread(findings.token_lags["lag_ms"], "p50", "p90", "p99", "max"),
        "live_text": _live_text(resolved, run.measure_s / course.job.speed),
        "violations": {name: len(steps) for name, steps in findings.violations.items()},
        "repeated_runs": findings.repeated_runs,
        "cost": cost,
        "before_faults": _before_faults(course, findings),
        "faults": [_during(struck, course, findings) for struck in course.struck],
        "over_time": [_slice(course, findings, *edges[n : n + 2]) for n in range(_SLICES)],
    }


def _served(turns: Array, issued: Array, resolved: Array, window: tuple[float, float]) -> Figures:
    """What users got: all of them, or those of one kind."""
    finished = turns[np.isfinite(turns["done_s"])]
    return {
        "turns": {
            "asked": len(turns),
            "finished": len(finished),
            "unfinished": len(turns) - len(finished),
            "wrong": int((finished["answer"] != finished["expected"]).sum()),
            "refusals": int(turns["refusals"].sum()),
        },
        "turn_s": spread(turns["time_s"], "p50", "p99", "max"),
        "floor_s": spread(turns["floor_s"], "p50", "p99"),
        "slowdown": _slowdown(turns),
        "first_step_s": spread(turns["first_step_s"], "p50", "p99"),
        "first_token_s": spread(known(turns["first_token_s"]), "p50", "p99"),
        "short_steps": _short(issued),
        **_throughput(turns, resolved, *window),
        "longest_stall_s": rounded(turns["stall_s"].max(initial=0)),
    }


def _live_text(resolved: Array, real_s: float) -> Figures:
    """`not_live` counts the replies that no viewer got whole as they were being made."""
    watched = resolved[resolved["watched_tokens"] > 0]
    return {
        "replies": len(watched),
        "not_live": int((~watched["shown_live"]).sum()),
        "tokens_per_s": rounded(watched["watched_tokens"].sum(dtype="f8") / real_s),
    }


def _resources(utilisation: Utilisation, plan: WorkPlan, turns_per_hour: float) -> Figures:
    in_window, in_run = utilisation.with_prefixes(plan.scenario)
    needed_tokens = int(in_run[NEEDED_TOKENS])
    length_s, prefilled = plan.scenario.run.measure_s, utilisation.prefilled_tokens
    shares = {
        name: {
            "used": rounded(utilisation.used_s[column] / capacity / length_s),
            "needed": rounded(in_window[column] / capacity / length_s),
        }
        for name, (column, capacity) in resources(plan).items()
    }
    binding = max(shares, key=lambda name: shares[name]["needed"])
    share = shares[binding]["needed"]
    return {
        "prefill_ratio": rounded(prefilled / needed_tokens) if needed_tokens else None,
        "prefill_tokens": {
            "prefilled": prefilled,
            "needed": needed_tokens,
            "new": int(in_run[NEW_TOKENS]),
        },
        "host_loaded_tokens": utilisation.loaded_tokens,
        "resources": shares,
        "roofline": {
            "resource": binding if share else None,
            "share": share,
            "turns_per_hour": rounded(turns_per_hour / share) if share else None,
        },
    }


def slowdowns(turns: Array) -> Array:
    ratios: Array = turns["time_s"] / np.maximum(turns["floor_s"], _TINY_S)
    return ratios


def _slowdown(turns: Array) -> Figures:
    return spread(slowdowns(turns), "p50", "p99", "p999", "max")


def _short(steps: Array) -> Figures:
    short = steps[(steps["warm_s"] > 0) & (steps["warm_s"] <= SHORT_S)]
    service_s = np.maximum(short["service_s"], _TINY_S)
    with_pauses = (short["time_s"] + short["carried_s"]) / service_s
    return {
        "count": len(short),
        **spread(short["time_s"] / service_s, "p50", "p99"),
        "p99_with_pauses": spread(with_pauses, "p99")["p99"],
        "p99_warm": spread(short["time_s"] / short["warm_s"], "p99")["p99"],
    }


def _overhead(steps: Array, course: Course) -> Figures:
    """`p99_with_waits` does not take the runtime's word for how long steps were queued."""
    served, to_ms = steps[~np.isnan(steps["overhead_s"])], 1000 / course.job.speed
    with_waits = spread((served["time_s"] - served["service_s"]) * to_ms, "p99")["p99"]
    return spread(served["overhead_s"] * to_ms, "p50", "p99", "max") | {
        "p99_with_waits": with_waits
    }


def _throughput(turns: Array, resolved: Array, begins_s: float, ends_s: float) -> Figures:
    seen, cached = (resolved[name].sum(dtype="f8") for name in ("known_tokens", "cached_tokens"))
    done, length_s = len(within(turns, "done_s", begins_s, ends_s)), ends_s - begins_s
    return {
        "turns_per_hour": rounded(done * 3600 / length_s),
        "steps_per_s": rounded(len(resolved) / length_s),
        "cache_hit_rate": rounded(cached / seen) if seen else None,
    }


def _cost(course: Course, *between_s: float) -> Figures:
    """CPU and memory in the window, or between two scenario times."""
    if not course.samples:
        return {}
    begins, ends = map(course.wall_at, between_s) if between_s else course.window
    times = np.array([sample.at for sample in course.samples])
    first, last = np.searchsorted(times, [begins, ends]).tolist()
    near = course.samples[max(0, first - 1) : last + 1]
    roles = {}
    for role in sorted(course.samples[-1].cpu_s):
        totals = [sample.cpu_s.get(role, 0.0) for sample in course.samples]
        cpu_s = float(np.diff(np.interp([begins, ends], times, totals))[0])
        roles[role] = {
            "cores": rounded(cpu_s / (ends - begins)),
            "memory_mb": round(max(sample.memory_mb.get(role, 0) for sample in near)),
            "anon_mb": round(max(sample.anon_mb.get(role, 0) for sample in near)),
        }
    harness_cores = sum(used["cores"] for role, used in roles.items() if role in HARNESS_ROLES)
    own = [used for role, used in roles.items() if role not in HARNESS_ROLES]
    cores = sum(used["cores"] for used in own)
    return {
        "cpu_s": rounded(cores * (ends - begins)),
        "cores": rounded(cores),
        **{key: sum(used[key] for used in own) for key in ("memory_mb", "anon_mb")},
        "harness_cores": rounded(harness_cores),
        "by_role": roles,
    }


def _slice(course: Course, findings: RunFindings, begins_s: float, ends_s: float) -> Figures:
    issued = within(findings.steps, "issued_s", begins_s, ends_s)
    resolved = within(findings.steps, "resolved_s", begins_s, ends_s)
    cost = _cost(course, begins_s, ends_s)
    lags = within(findings.token_lags, "made_s", begins_s, ends_s)
    return {
        "at_s": rounded(begins_s),
        "slowdown_p99": _slowdown(within(findings.turns, "asked_s", begins_s, ends_s))["p99"],
        "short_steps_p99_warm": _short(issued)["p99_warm"],
        "overhead_ms_p99": _overhead(issued, course)["p99"],
        "token_lag_ms_p99": spread(lags["lag_ms"], "p99")["p99"],
        "tokens_per_s": _live_text(resolved, (ends_s - begins_s) / course.job.speed)[
            "tokens_per_s"
        ],
        **_throughput(findings.turns, resolved, begins_s, ends_s),
        **{key: cost.get(key) for key in ("cores", "harness_cores", "memory_mb", "anon_mb")},
    }


def stretch(course: Course, findings: RunFindings, begins_s: float, ends_s: float) -> Figures:
    """The steps and the turns that ended between two times, which nothing later can have hit."""
    steps = within(findings.steps, "resolved_s", begins_s, ends_s)
    turns = within(findings.turns, "done_s", begins_s, ends_s)
    asked = within(findings.turns, "asked_s", begins_s, ends_s)
    return {
        "at_s": rounded(begins_s),
        "for_s": rounded(ends_s - begins_s),
        "slowdown": _slowdown(turns),
        "first_token_s": spread(known(asked["first_token_s"]), "p50", "p99"),
        "short_steps": _short(steps),
        "overhead_ms": _overhead(steps, course),
        "token_lag_ms": _token_lag(findings, begins_s, ends_s),
        **_throughput(turns, steps, begins_s, ends_s),
    }


def _before_faults(course: Course, findings: RunFindings) -> Figures | None:
    run = course.job.scenario.run
    first_s = min((fault_window(course, struck)[0] for struck in course.struck), default=0)
    if first_s <= run.warmup_s:
        return None
    return stretch(course, findings, run.warmup_s, min(first_s, run.window_end_s))


def _token_lag(findings: RunFindings, begins_s: float, ends_s: float) -> Figures:
    lags = within(findings.token_lags, "made_s", begins_s, ends_s)
    return spread(lags["lag_ms"], "p50", "p99", "max")


def _during(struck: Struck, course: Course, findings: RunFindings) -> Figures:
    """The steps that were issued in a fault's window, and the turns that were outstanding in it."""
    window = begins_s, _ = fault_window(course, struck)
    steps = within(findings.steps, "issued_s", *window)
    turns = overlapping(findings.turns, "asked_s", "done_s", [window])
    stalls = overlapping(findings.stalls, "begins_s", "ends_s", [window])
    running = stalls["started_s"] < begins_s
    later = ~running & (stalls["ends_s"] > stalls["started_s"])
    waits_s = turns["first_step_s"][turns["started_s"] >= begins_s]
    outstanding = overlapping(findings.steps, "issued_s", "resolved_s", [window])
    recovered_s = struck.recovered_at and (struck.recovered_at - struck.ended_at) * course.job.speed
    return {
        "do": struck.do,
        "target": struck.target,
        "victims": struck.victims,
        "at_s": rounded(begins_s),
        "for_s": rounded((struck.ended_at - struck.began_at) * course.job.speed),
        "slowdown": _slowdown(turns),
        "short_steps": _short(steps),
        "overhead_ms": _overhead(steps, course),
        "token_lag_ms": _token_lag(findings, *window),
        "longest_stall_s": rounded(stalls["length_s"][running].max(initial=0)),
        "longest_wait_s": _longest_wait_s(outstanding, begins_s),
        "agent_wait_s": _agent_waits(outstanding),
        "recovered_s": recovered_s and rounded(recovered_s),
        "admission_wait_s": spread(waits_s, "p50", "p99", "max"),
        "later_stall_s": rounded(stalls["length_s"][later].max(initial=0)),
    }


def _longest_wait_s(steps: Array, fault_s: float) -> float | None:
    """A step that began again waited from the fault until then. The rest is work that was lost."""
    served = steps[np.isfinite(steps["overhead_s"])]
    until_again_s = served["retried_s"] - np.maximum(served["tried_s"], fault_s)
    again_s = np.maximum(until_again_s - served["queued_s"] - served["engine_s"], 0)
    waits_s = np.where(served["retried_s"] > served["tried_s"], again_s, served["overhead_s"])
    return rounded(waits_s.max()) if len(waits_s) else None


def _agent_waits(steps: Array) -> Figures:
    """A turn has a step in service while any of its agents has, so its stalls hide these."""
    unserved_s = steps["time_s"] - steps["service_s"]
    return spread(steps["overhead_s"][np.isfinite(steps["overhead_s"])], "p99", "max") | {
        "max_with_waits": rounded(unserved_s.max(initial=0))
    }
