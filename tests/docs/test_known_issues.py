"""The README's counts of open bugs are those of the full list."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def listed():
    _, *sections = re.split(r"(?m)^## ", (ROOT / "docs/known-issues.md").read_text())
    return {each.split("\n")[0]: len(re.findall(r"(?m)^- ", each)) for each in sections}


def test_the_readme_counts_every_open_bug():
    readme, counts = (ROOT / "README.md").read_text(), listed()
    by_kind = re.findall(r"\[([^]]+)\]\(docs/known-issues\.md#[^)]+\) \((\d+)\)", readme)
    assert {kind.capitalize(): int(count) for kind, count in by_kind} == counts
    assert f" {sum(counts.values())} open bugs" in readme
