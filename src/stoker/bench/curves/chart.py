"""Slowdown, short steps and throughput against live sessions."""

from collections.abc import Sequence
from itertools import cycle
from math import ceil
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import EngFormatter, LogLocator, NullFormatter, StrMethodFormatter

from stoker.bench.curves.contest import at_their_best
from stoker.bench.curves.rows import SHORT_STEPS_MAX, Point, RunRow
from stoker.errors import ConfigError

_TITLES = {
    "slowdown_p99": "Turn time over its floor, p99",
    "short_p99_warm": "Short steps over their warm time, p99",
    "short_p99": "Short steps over their service time, p99",
    "turns_per_hour": "Turns an hour",
}


def draw(rows: Sequence[RunRow], path: Path, only: str | None = None, best: bool = False) -> None:
    """A line goes through the medians of the seeds, and a bar spans them. Unsound runs are left
    out. Each setup of a scenario has a row of panels, or one panel if `only` names a figure.
    With `best`, a policy or a peer has one line, through its best cap and options at each load."""
    setups: dict[str, dict[str, list[RunRow]]] = {}
    for row in at_their_best(rows) if best else rows:
        if row.sound:
            lines = setups.setdefault(_setup_name(row.point), {})
            lines.setdefault(_line_name(row.point, best), []).append(row)
    if not setups:
        raise ConfigError("there is no valid run to draw")
    panels = [
        (setup, lines, *shown)
        for setup, lines in setups.items()
        for name, shown in _figures(next(iter(lines.values()))[0]).items()
        if only in (None, name)
    ]
    across = min(2, len(panels)) if only else 3
    down = ceil(len(panels) / across)
    figure = Figure(figsize=(5 * across + 2, 4 * down), layout="constrained")
    policies = list(dict.fromkeys(row.point.policy for row in rows))
    caps = dict(zip(dict.fromkeys(row.point.label for row in rows if row.point.cap), cycle("s^Dv")))
    legend: dict[str, Line2D] = {}
    for number, (setup, lines, key, limit) in enumerate(panels, 1):
        axes = figure.add_subplot(down, across, number)
        for name, line in lines.items():
            point = line[0].point
            usual = "o-" if point.mode == "real" else "o:"
            style = f"{caps[point.label]}--" if point.cap and not best else usual
            legend[name] = _plot(axes, line, key, f"C{policies.index(point.policy)}", style)
        _dress(axes, setup, _TITLES[key], limit)
    figure.legend(legend.values(), legend, loc="outside right upper", frameon=False)
    points = (row.point for lines in setups.values() for line in lines.values() for row in line)
    sizes = sorted({f"scale {point.scale:g} at speed {point.speed:g}" for point in points})
    figure.supxlabel(f"Live sessions, before scaling. Run as {'; '.join(sizes)}", size="medium")
    try:
        figure.savefig(path, dpi=100)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot write {path}: {error}") from None


def _figures(row: RunRow) -> dict[str, tuple[str, float | None]]:
    """The figures by which this row's scenario is judged, each with its limit."""
    short = "short_p99_warm" if row.engine == "lane" else "short_p99"
    return {
        "slowdown": ("slowdown_p99", row.slowdown_limit),
        "short-steps": (short, SHORT_STEPS_MAX),
        "throughput": ("turns_per_hour", None),
    }


def _setup_name(point: Point) -> str:
    """Runs of different lengths share a panel."""
    return "\n".join([point.scenario, *(s for s in point.setup if not s.startswith("run."))])


def _line_name(point: Point, best: bool) -> str:
    mode = {"sim": ["simulated"], "rig": ["rig"]}.get(point.mode, [])
    notes = [*(() if best else point.options), *mode]
    return (point.policy if best else point.label) + (f" ({', '.join(notes)})" if notes else "")


def _plot(axes: Axes, rows: Sequence[RunRow], key: str, colour: str, style: str) -> Line2D:
    by_load: dict[int, list[float]] = {}
    for row in sorted(rows, key=lambda row: row.point.sessions):
        if (value := getattr(row, key)) is not None:
            by_load.setdefault(row.point.sessions, []).append(value)
    loads, values = list(by_load), by_load.values()
    width = 2.6 if rows[0].point.policy == "aware" else 1.4
    axes.vlines(loads, list(map(min, values)), list(map(max, values)), colors=colour, lw=1)
    return axes.plot(loads, list(map(median, values)), style, c=colour, lw=width, ms=4)[0]


def _dress(axes: Axes, title: str, label: str, limit: float | None) -> None:
    axes.set(title=title, ylabel=label)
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
