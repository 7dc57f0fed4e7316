"""A report, for people."""

from collections.abc import Iterator, Mapping
from typing import Any

FLOOR_MIN_S = 0.001
_WASTE_MIN = 0.05
_SHARING = {"all": "shared by all tenants", True: "shared in a tenant", False: "one for each call"}
_RATIOS = ("slowdown", "short steps", " ")
_MODES = {"real": "real processes", "sim": "simulated", "rig": "simulated in the rig"}


def passed(report: Mapping[str, Any]) -> bool:
    return bool(report["valid"]) and not any(report["violations"].values())


def _number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def _row(figures: Mapping[str, Any], *keys: str) -> str:
    return "  ".join(f"{key} {_number(figures[key])}" for key in keys)


def _has_floor(report: Mapping[str, Any]) -> bool:
    """A slowdown means nothing for turns whose work takes no time."""
    return (report["floor_s"]["p50"] or 0) >= FLOOR_MIN_S


def _verdict(report: Mapping[str, Any]) -> Iterator[str]:
    if not (passed(report) and report["turns"]["finished"]):
        return
    verdict = f"All {report['turns']['finished']:,} answers were right."
    if report["mode"] == "rig":
        verdict = "The rig checks no answer or promise."
    if _has_floor(report):
        verdict += (
            f" 99 turns in 100 took at most {_number(report['slowdown']['p99'])} times as long as"
            " they would with no waiting."
        )
    yield verdict


def _roofline(report: Mapping[str, Any]) -> Iterator[str]:
    roofline, shares = report["roofline"], report["resources"]
    if not (binding := roofline["resource"]):
        return
    yield (
        f"The resource that binds is {binding}. The work needed {roofline['share']:.0%} of it, so "
        f"the roofline is {_number(1 / roofline['share'])} times this run's throughput."
    )
    busiest = max(shares, key=lambda name: shares[name]["used"])
    used, needed = shares[busiest]["used"], shares[busiest]["needed"]
    if used - needed >= _WASTE_MIN:
        yield f"The run used {used:.0%} of {busiest}, where its work needed {needed:.0%}."


def stretch_row(stretch: Mapping[str, Any]) -> str:
    names = "slowdown", "first_token_s", "short_steps", "overhead_ms", "token_lag_ms"
    return "  ".join(f"{name} {_row(stretch[name], 'p50', 'p99')}" for name in names)


def summarise(report: Mapping[str, Any]) -> str:
    short, cost = report["short_steps"], report["cost"]
    rows = {
        "turns": _row(report["turns"], "finished", "unfinished", "wrong", "refusals"),
        "slowdown": _row(report["slowdown"], "p50", "p99", "p999", "max"),
        **{
            f"  kind {kind}": f"{_row(of, 'p50', 'p99', 'p999', 'max')}  "
            f"short steps {_row(short['by_kind'][kind], 'p99')}"
            for kind, of in report["slowdown"]["by_kind"].items()
            if len(report["by_kind"]) > 1
        },
        "turn time, s": _row(report["turn_s"], "p50", "p99", "max"),
        "short steps": _row(short, "count", "p99", "p99_warm"),
        **{
            f"  {name}": _row(of, "count", "p99", "p99_warm")
            for name, of in short["by_step"].items()
        },
        "throughput": _row(report, "turns_per_hour", "steps_per_s", "cache_hit_rate"),
        "prefill": _row(report, "prefill_ratio", "host_loaded_tokens"),
        **{
            f"share of {name}": _row(share, "used", "needed")
            for name, share in report["resources"].items()
        },
        "size": _row(report, "live_sessions", "pending_futures"),
        "overhead, ms": _row(report["overhead_ms"], "p50", "p99", "max"),
        "progress": _row(report, "longest_stall_s", "repeated_runs"),
    }
    if not _has_floor(report):
        rows = {label: row for label, row in rows.items() if not label.startswith(_RATIOS)}
    if report["live_text"]["replies"]:
        rows["live text"] = _row(report["live_text"], "replies", "not_live", "tokens_per_s")
        rows["first token, s"] = _row(report["first_token_s"], "p50", "p99")
        rows["token lag, ms"] = _row(report["token_lag_ms"], "p50", "p99", "max")
    if pauses := report.get("loop_pause_under_load_ms"):
        worst = max(pauses, key=pauses.get)
        rows["longest pause, ms"] = _row(pauses, worst)
    if report["mode"] == "real" and not report["peer"]:
        rows["tools' workers"] = _SHARING[report["tools_shared"]]
    if cost:
        totals = _row(cost, "cores", "memory_mb", "anon_mb", "harness_cores")
        rows["cost"] = f"{_row(report, 'steps_per_cpu_s')}  {totals}"
        cores = {role: used["cores"] for role, used in cost["by_role"].items()}
        rows["  cores"] = _row(cores, *cores)
    if calm := report.get("before_faults"):
        rows["before the faults"] = stretch_row(calm)
    for fault in report["faults"]:
        rows[f"{fault['at_s']:.0f} s: {fault['do']} {fault['target'] or ''}"] = (
            f"short steps {_row(fault['short_steps'], 'p99')}  "
            f"overhead_ms {_row(fault['overhead_ms'], 'max')}  {_row(fault, 'longest_stall_s')}"
            f"  {_row(fault, 'longest_wait_s', 'recovered_s')}"
        )
    broken = [name for name, count in report["violations"].items() if count]
    if report["violations"]:
        rows["violations"] = _row(report["violations"], *broken) or "none"
    if slowest := report.get("slowest_turns"):
        rows["slowest 1%"] = _row(slowest, "count", "floor_s_p50")
        shares = {cause: share for cause, share in slowest["lost"].items() if abs(share) >= 0.01}
        rows["  lost their time to"] = "  ".join(f"{c} {share:.0%}" for c, share in shares.items())
    width = max(map(len, rows))
    mode = _MODES[report["mode"]]
    if report["embedded"]:
        mode += " (embedded, one replica)"
    return "\n".join(
        [
            f"{report['name']}, {report['policy']}, {mode}: {_row(report, 'scale', 'speed')}"
            f"  seed {report['seed']}",
            *(f"  {label:<{width}}  {row}" for label, row in rows.items()),
            *_verdict(report),
            *(_roofline(report) if _has_floor(report) else ()),
            *(f"error: {error}" for error in report["errors"]),
            *(f"INVALID RUN: {reason}" for reason in report["invalid"]),
        ]
    )
