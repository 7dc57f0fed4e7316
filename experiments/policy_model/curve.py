"""Draw the load curve of `peak`: real runs of Stoker and its peers, and the quick model's lines.

python experiments/policy_model/curve.py docs/images/curve.png
"""

import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

from msgspec.structs import replace

from stoker.bench.curves.chart import draw
from stoker.bench.curves.rows import read_rows

RESULTS = Path(__file__).parents[2] / "benchmarks" / "results"
FILES = ["headline.jsonl", "policy-model-curve.jsonl", "peers.jsonl"]
BEST_CAPS = {"sglang": 7100, "sticky": 7000}
"""The highest that were seen to keep short steps near 3x."""


def shown(row):
    point = row.point
    return (
        point.scenario == "peak" and row.sound and point.cap in (None, BEST_CAPS.get(point.policy))
    )


def at_their_best(rows):
    """At each load, a line keeps the runs of whichever settings gave it the promptest steps."""
    loads = defaultdict(lambda: defaultdict(list))
    for row in rows:
        p = row.point
        loads[p.policy, p.mode, p.cap, p.sessions][p.scale, p.speed, p.sets].append(row)
    for settings in loads.values():
        yield from min(settings.values(), key=lambda runs: median(r.short_p99_warm for r in runs))


def plain(row):
    mode = "real" if row.point.mode == "real" else "sim"
    return replace(row, point=replace(row.point, sets=(), mode=mode))


if __name__ == "__main__":
    rows = filter(shown, read_rows(RESULTS / name for name in FILES))
    draw([plain(row) for row in at_their_best(rows)], Path(sys.argv[1]))
