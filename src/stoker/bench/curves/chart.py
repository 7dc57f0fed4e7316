"""Slowdown, short steps and throughput against live sessions."""

from collections.abc import Sequence
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, LogLocator, NullFormatter, StrMethodFormatter

from stoker.bench.curves.rows import SHORT_STEPS_MAX, Point, Row
from stoker.errors import ConfigError

_TITLES = {
    "slowdown_p99": "Turn time over its floor, p99",
    "short_p99_warm": "Short steps over their warm time, p99",
    "short_p99": "Short steps over their service time, p99",
    "turns_per_hour": "Turns an hour",
}


def draw(rows: Sequence[Row], path: Path) -> None:
    """A line goes through the medians of the seeds, and a bar spans them. Unsound runs are left
    out. Each scenario has a row of panels."""
    scenarios: dict[str, dict[str, list[Row]]] = {}
    for row in rows:
        if row.sound:
            lines = scenarios.setdefault(row.point.scenario, {})
            lines.setdefault(_line_name(row.point), []).append(row)
    if not scenarios:
        raise ConfigError("there is no valid run to draw")
    policies = list(dict.fromkeys(row.point.policy for row in rows))
    figure = Figure(figsize=(15, 4.4 * len(scenarios)), layout="constrained")
    grid = figure.subplots(len(scenarios), 3, squeeze=False)
    for panels, (scenario, lines) in zip(grid, scenarios.items(), strict=True):
        limits = _limits(next(iter(lines.values()))[0])
        for axes, (key, limit) in zip(panels, limits.items(), strict=True):
            for name, line in lines.items():
                _plot(axes, name, line, key, f"C{policies.index(line[0].point.policy)}")
            _dress(axes, f"{scenario}: {_TITLES[key]}", limit)
        points = (row.point for line in lines.values() for row in line)
        sizes = sorted({f"scale {point.scale:g} at speed {point.speed:g}" for point in points})
        panels[1].set_xlabel(f"Live sessions, before scaling\nRun as {'; '.join(sizes)}")
        panels[-1].legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    try:
        figure.savefig(path, dpi=100)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot write {path}: {error}") from None


def _limits(row: Row) -> dict[str, float | None]:
    """The figures by which this row's scenario is judged."""
    short = "short_p99_warm" if row.engine == "lane" else "short_p99"
    return {"slowdown_p99": row.slowdown_limit, short: SHORT_STEPS_MAX, "turns_per_hour": None}


def _line_name(point: Point) -> str:
    notes = [*point.sets, *(["simulated"] if point.mode == "sim" else [])]
    return point.label + (f" ({', '.join(notes)})" if notes else "")


def _plot(axes: Axes, name: str, rows: Sequence[Row], key: str, colour: str) -> None:
    by_load: dict[int, list[float]] = {}
    for row in sorted(rows, key=lambda row: row.point.sessions):
        if (value := getattr(row, key)) is not None:
            by_load.setdefault(row.point.sessions, []).append(value)
    loads, values, point = list(by_load), by_load.values(), rows[0].point
    style = "--" if point.cap else ":" if point.mode == "sim" else "-"
    width = 2.6 if point.policy == "aware" else 1.4
    axes.plot(loads, list(map(median, values)), f"o{style}", c=colour, lw=width, ms=4, label=name)
    axes.vlines(loads, list(map(min, values)), list(map(max, values)), colors=colour, lw=1)


def _dress(axes: Axes, title: str, limit: float | None) -> None:
    axes.set(title=title, xlabel="Live sessions")
    axes.xaxis.set_major_formatter(EngFormatter(sep=""))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    if limit is None:
        axes.set_ylim(bottom=0)
        axes.yaxis.set_major_formatter(EngFormatter(sep=""))
        return
    axes.axhline(limit, c="grey", lw=1)
    axes.set_yscale("log")
    axes.set_ylim(bottom=0.95)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
