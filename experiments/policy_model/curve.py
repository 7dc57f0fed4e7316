"""Draw the load curve of `peak`: real runs of Stoker and its peers, and the quick model's lines.

python experiments/policy_model/curve.py docs/images/curve.png
"""

import sys
from pathlib import Path

from msgspec.structs import replace

from stoker.bench.curves.chart import draw
from stoker.bench.curves.rows import read_rows

RESULTS = Path(__file__).parents[2] / "benchmarks" / "results"
FILES = ["policy.jsonl", "policy-model-curve.jsonl", "peers.jsonl"]
BEST_CAP = 7000
BUSY_SPEED = 5
"""The two light loads were run at this speed, on a machine that was doing other work."""


def shown(row):
    point = row.point
    capped = point.cap == BEST_CAP and point.policy in ("sticky", "sglang")
    whole = all("drain" in each for each in point.sets)
    return point.scenario == "peak" and whole and (point.cap is None or capped)


def plain(row):
    """Runs that differ only in how long they drained go on one line."""
    mode = "real" if row.point.mode == "real" else "sim"
    busy = mode == "real" and row.point.policy == "aware" and row.point.speed == BUSY_SPEED
    sets = ("on a busy machine",) if busy else ()
    return replace(row, point=replace(row.point, sets=sets, mode=mode))


if __name__ == "__main__":
    rows = read_rows(RESULTS / name for name in FILES)
    draw([plain(row) for row in rows if shown(row)], Path(sys.argv[1]))
