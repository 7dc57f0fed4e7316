"""Runs `stoker bench` at many points, several at once, and remembers each result."""

import subprocess
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec import structs
from xxhash import xxh32_hexdigest

from stoker.bench.curves.rows import Point, RunRow, append_rows, read_rows
from stoker.bench.peers import NAMES
from stoker.bench.staging.conductor import Say
from stoker.system.parent_death import dying_with_parent


class Sweep:
    """A point that already has a sound row in `results` is not run again. `files` has each
    scenario's file, by the scenario's name."""

    def __init__(
        self, files: Mapping[str, str], results: Path, out: Path, jobs: int, say: Say
    ) -> None:
        self.failed = False
        """Whether a run was invalid, broke a promise, or wrote no report."""
        self._files = files
        self._results = results
        self._out = out
        self._jobs = jobs
        self._say = say
        kept = read_rows([results] if results.exists() else [])
        self._known = {row.point: row for row in kept if row.sound}

    def run(self, points: Sequence[Point]) -> list[RunRow]:
        """A run that writes no report has no row, and does not stop the others."""
        pool = ThreadPoolExecutor(self._jobs)
        try:
            return [row for row in pool.map(self._row, dict.fromkeys(points)) if row]
        finally:
            pool.shutdown(cancel_futures=True)

    def _row(self, point: Point) -> RunRow | None:
        if point not in self._known:
            digest = xxh32_hexdigest(msgspec.json.encode(point))
            name = f"{point.policy}-{point.sessions}-{digest}"
            folder = self._out / name
            (folder / "report.json").unlink(missing_ok=True)
            done = subprocess.run(
                dying_with_parent(self._command(point, folder)), capture_output=True, text=True
            )
            if not (folder / "report.json").exists():
                self._say(f"the run {name} of {point.scenario} failed:\n{done.stderr[-2000:]}")
                self.failed = True
                return None
            (row,) = read_rows([folder / "report.json"])
            self._known[point] = structs.replace(row, point=point)
            append_rows(self._results, [self._known[point]])
        row = self._known[point]
        if not row.sound:
            self.failed = True
        self._say(
            f"{point.scenario} {point.label:<20} {point.sessions:>7,} sessions, seed {point.seed}: "
            f"slowdown p99 {row.slowdown_p99}, short steps p99 {row.short_p99}"
            + ("" if row.sound else "  INVALID, OR BROKE A PROMISE")
        )
        return row

    def _command(self, point: Point, folder: Path) -> list[str]:
        return [
            *(sys.executable, "-m", "stoker", "bench", f"--out={folder}"),
            *(f"--{key}={getattr(point, key)}" for key in ("scale", "speed", "seed")),
            f"--{'peer' if point.policy in NAMES else 'policy'}={point.policy}",
            *(f"--set={each}" for each in (*point.sets, f"load.sessions={point.sessions}")),
            *([f"--cap={point.cap}"] if point.cap else []),
            *([] if point.mode == "real" else [f"--{point.mode}"]),
            *("--", self._files[point.scenario]),
        ]
