"""Draw `results.jsonl` as `delay.png`."""

import json
from pathlib import Path

from matplotlib.figure import Figure

HERE = Path(__file__).parent


def main():
    rows = [json.loads(line) for line in (HERE / "results.jsonl").read_text().splitlines()]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for design in dict.fromkeys(row["design"] for row in rows):
        points = [(row["pending"], row["delay_ms"][1]) for row in rows if row["design"] == design]
        axes.loglog(*zip(*points, strict=True), marker="o", label=design)
    axes.axhline(100, color="grey", linestyle=":", label="a 50 ms step passes 3x")
    axes.set(xlabel="pending futures", ylabel="control delay of a step at p99, ms")
    axes.set_title("Measured CPU times, simulated queues")
    axes.legend()
    figure.savefig(HERE / "delay.png", dpi=110)


if __name__ == "__main__":
    main()
