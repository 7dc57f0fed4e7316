"""The curves against load on GPU-like engines, as journal/earlier-figures.md shows them.

    python benchmarks/gpu_curves.py OUT [--again sim] [--again real] [--jobs N]

It prints the tables of the stored runs, and draws their charts in OUT. `--again` first plays the
stored runs of that mode again on this checkout, and uses its own results in their place.
`gpu-trace` then needs traces/public.jsonl, which scenarios/trace.toml says how to make.
"""

import argparse
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from pathlib import Path
from statistics import median
from typing import TypeVar

from msgspec.structs import replace

from stoker.bench.curves.chart import draw
from stoker.bench.curves.contest import PEERS
from stoker.bench.curves.rows import SHORT_STEPS_MAX, Point, RunRow, read_rows
from stoker.bench.curves.sweep import Sweep

ROOT = Path(__file__).parents[1]
STORED = ROOT / "benchmarks" / "results" / "gpu-curves.jsonl"
FIGURES = ("slowdown_p99", "short_p99", "turns_per_hour")
NO_TIER = "models.host_cache_tokens=0"
SEEDS = 3
UNFINISHED_MAX = 0.01
"""With more of the turns unfinished than this, a p99 is only a lower bound."""

Key = TypeVar("Key", bound=Hashable)


def grouped(rows: Iterable[RunRow], key: Callable[[Point], Key]) -> dict[Key, list[RunRow]]:
    groups: dict[Key, list[RunRow]] = {}
    for row in rows:
        groups.setdefault(key(row.point), []).append(row)
    return groups


def load(point: Point) -> str:
    tier = "no" if NO_TIER in point.sets else "yes"
    return f"`{point.scenario}` | {tier} | {point.sessions:,}"


def middle(runs: Sequence[RunRow], figure: str) -> float:
    value: float = median(getattr(row, figure) for row in runs)
    return value


def cell(runs: Sequence[RunRow]) -> str:
    slowdown, short, turns = (middle(runs, figure) for figure in FIGURES)
    plus = "+" * (median(row.unfinished / (row.turns or 1) for row in runs) > UNFINISHED_MAX)
    slow, quick = (f"{ratio:.{int(ratio < 9.95)}f}" for ratio in (slowdown, short))
    return f"{slow}{plus} / {quick} / {turns / 1000:.0f}" + "*" * (len(runs) < SEEDS)


def named(runs: Sequence[RunRow]) -> str:
    point = runs[0].point
    options = (option.rpartition("_options.")[2] for option in point.options)
    name = " ".join([point.policy + (f"@{point.cap}" if point.cap else ""), *options])
    return f"{cell(runs)} `{name}`"


def curves(rows: Sequence[RunRow]) -> Iterator[str]:
    yield "| scenario | tier | sessions | `aware` | `pooled` | the best peer | within 3x |"
    yield "|---" * 7 + "|"
    for where, here in grouped(rows, load).items():
        choices = grouped(here, lambda point: replace(point, seed=0))
        own = {p.policy: runs for p, runs in choices.items() if p.mode == "sim" and not p.cap}
        peers = [runs for point, runs in choices.items() if point.policy in PEERS]
        peers.sort(key=lambda runs: (-len(runs), middle(runs, "slowdown_p99")))
        prompt = [runs for runs in peers if middle(runs, "short_p99") <= SHORT_STEPS_MAX]
        within = "none" if not prompt else "the same" if prompt[0] is peers[0] else named(prompt[0])
        simulated = (cell(own[name]) if name in own else "" for name in ("aware", "pooled"))
        cells = [where, *simulated, named(peers[0]) if peers else "", within]
        yield f"| {' | '.join(cells)} |"


def twins(rows: Sequence[RunRow]) -> Iterator[str]:
    """Runs on real processes at speed 1, beside the simulated runs of the same points."""
    yield "| scenario | tier | sessions | policy | real processes | `--sim` differs by, % |"
    yield "|---" * 6 + "|"
    known = {row.point: row for row in rows}
    paired = (r for r in rows if r.point.mode == "real" and replace(r.point, mode="sim") in known)
    for point, real in grouped(paired, lambda point: replace(point, seed=0)).items():
        sim = [known[replace(row.point, mode="sim")] for row in real]
        gaps = (100 * middle(sim, each) / middle(real, each) - 100 for each in FIGURES)
        shown = " / ".join(
            f"**{gap:+.1f}**" if abs(gap) > 10 else f"{round(gap):+}" for gap in gaps
        )
        yield f"| {load(point)} | `{point.policy}` | {cell(real)} | {shown} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--again", action="append", choices=["sim", "real"], default=[])
    parser.add_argument("--jobs", type=int, default=1)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    stored = [row for row in read_rows([STORED]) if row.sound]
    names = {row.point.scenario for row in stored}
    files = {name: str(ROOT / "scenarios" / f"{name}.toml") for name in names}
    sweep = Sweep(files, args.out / "results.jsonl", args.out, args.jobs, print)
    again = sweep.run([row.point for row in stored if row.point.mode in args.again])
    fresh = {row.point: row for row in again}
    latest = (fresh.get(r.point) if r.point.mode in args.again else r for r in stored)
    rows = [row for row in latest if row and row.sound]
    print(*curves(rows), "", *twins(rows), sep="\n")
    for figure in ("slowdown", "short-steps", "throughput"):
        draw(rows, args.out / f"gpu-{figure}.png", only=figure, best=True)
    raise SystemExit(int(sweep.failed))


if __name__ == "__main__":
    main()
