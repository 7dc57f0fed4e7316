"""Writes `report.json` and `turns.jsonl`, and judges whether the run was valid."""

from math import isfinite
from pathlib import Path

import msgspec

from stoker.bench.analysis.evidence import Array
from stoker.bench.analysis.figures import Figures, figures, measured, rounded, spread
from stoker.bench.analysis.findings import RunFindings
from stoker.bench.analysis.losses import by_cause, slowest_turns
from stoker.bench.analysis.phases import where_time_goes
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import place_of
from stoker.bench.runs import UNREAD, Course

LAG_MAX_S = 0.5
"""In scenario seconds, at the 99th percentile."""

TEXT_LAG_MAX_MS = 250.0
"""At the 99th percentile. Late tokens travel together, so saturation makes each look cheap."""
_NOT_LIVE_SHARE_MAX = 0.01

_EXAMPLES = 5


def write_report(
    course: Course, findings: RunFindings, out: Path, lost: Array | None = None
) -> Figures:
    """`lost` has the losses of the measured turns, if they were recorded."""
    job = course.job
    lags_s = {
        "load generator": course.generator_lag_s,
        "stand-ins": spread(findings.standin_lags_s, "p99")["p99"] or 0.0,
    }
    invalid = course.invalid + [
        f"the {who} fell behind the clock, by {lag_s * job.speed:.2f} scenario seconds at p99"
        for who, lag_s in lags_s.items()
        if lag_s * job.speed > LAG_MAX_S
    ]
    invalid += [UNREAD] if UNREAD in course.errors else []
    found = figures(course, findings)
    invalid += _late_text(found, bool(course.struck))
    report: Figures = {
        "name": job.scenario.name,
        "mode": job.mode,
        "policy": job.peer or job.policy,
        "peer": job.peer,
        "scale": job.scale,
        "speed": job.speed,
        "seed": job.scenario.seed,
        "embedded": not (job.scenario.cluster.ledgers or job.sim or job.peer),
        "engine": job.scenario.models.engine,
        "tools_shared": job.scenario.sandboxes.shared,
        "slowdown_limit": job.scenario.run.slowdown_limit,
        "cap": job.cap,
        "asked": job.asked,
        "valid": not invalid,
        "invalid": invalid,
        **found,
        "time": where_time_goes(course, findings),
        "violation_examples": {
            name: [place_of(step)._asdict() for step in steps[:_EXAMPLES].tolist()]
            for name, steps in findings.violations.items()
            if len(steps)
        },
        "errors": course.errors,
        "lag_ms": {who: rounded(lag_s * 1000) for who, lag_s in lags_s.items()},
        "clock_skew_ms": rounded(course.skew_s * 1000),
        "machines_lost_with_records": len(course.records_lost_at),
        **course.extras,
    }
    lines = _lines(course, findings)
    if lost is not None:
        report["slowest_turns"] = slowest_turns(measured(course, findings), lost)
        for line, row in zip(lines, lost, strict=True):
            line["lost_s"] = by_cause(row)
    if job.rig:  # It has no answers, so it must not say that none was wrong.
        for served in (report, *report["by_kind"].values()):
            served["turns"]["wrong"] = None
        for line in lines:
            line.update(answer=None, expected=None)
    (out / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    (out / "turns.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    return report


def _late_text(found: Figures, has_faults: bool) -> list[str]:
    """Faults excuse text that is late, but not text that never comes."""
    reasons, live = [], found["live_text"]
    if (lag_ms := found["token_lag_ms"]["p99"] or 0) > TEXT_LAG_MAX_MS and not has_faults:
        reasons.append(f"live text was {lag_ms:,.0f} ms late at p99")
    if live["not_live"] > _NOT_LIVE_SHARE_MAX * live["replies"]:
        reasons.append(f"{live['not_live']:,} of {live['replies']:,} replies were not shown live")
    return reasons


def _lines(course: Course, findings: RunFindings) -> list[Figures]:
    kinds, fields = WorkPlan(course.job.scenario).kinds(), findings.turns.dtype.names or ()
    turns, lines = measured(course, findings), []
    for turn in (dict(zip(fields, row, strict=True)) for row in turns.tolist()):
        place, done = place_of(turn["step"]), isfinite(turn["done_s"])
        lines.append(
            {
                "session": place.session,
                "turn": place.turn,
                "kind": kinds[turn["kind"]],
                "tenant": turn["tenant"],
                "asked_s": turn["asked_s"],
                "done_s": turn["done_s"] if done else None,
                "floor_s": turn["floor_s"],
                "refusals": turn["refusals"],
                "answer": f"{turn['answer']:016x}" if done else None,
                "expected": f"{turn['expected']:016x}",
            }
        )
    return lines
