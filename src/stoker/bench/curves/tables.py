"""Contests as Markdown, for people."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from statistics import geometric_mean

from stoker.bench.curves.contest import Contest, Contestant, ContestResult

_LEGEND = (
    "Cells are slowdown.p99 / slowdown.p999 / short_steps.p99 / turns an hour, as medians of the "
    "seeds. A factor is the best peer's slowdown.p99 over the policy's."
)


def tabulate(contests: Sequence[Contest], notes: Mapping[str, str] | None = None) -> str:
    """A line for each contest, and then each policy's record. `notes` describe scenarios."""
    names = list(dict.fromkeys(entry.name for each in contests for entry in each.entries))
    records: dict[str, list[ContestResult]] = {}
    for verdict in (verdict for each in contests for verdict in each.verdicts):
        records.setdefault(verdict.policy.name, []).append(verdict)
    against = (f"{name} against the best peer" for name in records)
    lines = [["scenario", "sessions", "mode", "seeds", *names, *against]]
    for contest in contests:
        where, entries = contest.where, {entry.name: entry for entry in contest.entries}
        verdicts = {verdict.policy.name: verdict for verdict in contest.verdicts}
        seeds = sorted({len(entry.seeds) for entry in contest.entries})
        about = [where.scenario, (notes or {}).get(where.scenario), *where.sets]
        lines.append(
            [
                ", ".join(filter(None, about)),
                f"{where.sessions:,}",
                f"{where.mode}, scale {where.scale:g}, speed {where.speed:g}",
                " or ".join(map(str, seeds)),
                *(_figures(entries[name]) if name in entries else "" for name in names),
                *(_verdict(verdicts[name]) if name in verdicts else "" for name in records),
            ]
        )
    totals = (_record(name, verdicts) for name, verdicts in records.items())
    return "\n".join([*_aligned(lines), "", _LEGEND, *totals])


def _figures(entry: Contestant) -> str:
    ratios = (entry.slowdown_p99, entry.slowdown_p999, entry.short_p99)
    short = (f"{ratio:.0f}" if ratio >= 100 else f"{ratio:.3g}" for ratio in ratios)
    return " / ".join([*short, f"{entry.turns_per_hour:,.0f}"])


def _verdict(verdict: ContestResult) -> str:
    text = f"{verdict.outcome}: {verdict.factor:.2f} on {verdict.best.name}"
    if verdict.unmet:
        text += f"; short of {', '.join(verdict.unmet)}"
    prompt = verdict.best_prompt
    if prompt is None:
        return f"{text}; no peer keeps short steps"
    if prompt != verdict.best:
        factor = prompt.slowdown_p99 / verdict.policy.slowdown_p99
        text += f"; {factor:.2f} on {prompt.name}, the best that keeps short steps"
    return text


def _record(name: str, verdicts: Sequence[ContestResult]) -> str:
    counts, factors = Counter(each.outcome for each in verdicts), [v.factor for v in verdicts]
    return (
        f"{name} beats the best peer in {counts['beats']} of {len(verdicts)}, ties in "
        f"{counts['ties']}, misses a condition in {counts['misses']} and loses in "
        f"{counts['loses']}. The geometric mean of its factors is {geometric_mean(factors):.2f}, "
        f"and the worst is {min(factors):.2f}."
    )


def _aligned(lines: Sequence[Sequence[str]]) -> Iterator[str]:
    head, *body = ([cell.replace("|", r"\|") for cell in line] for line in lines)
    widths = [max(map(len, column)) for column in zip(head, *body, strict=True)]
    for line in (head, ["-" * width for width in widths], *body):
        yield f"| {' | '.join(map(str.ljust, line, widths))} |"
