"""Checks a record against the promises. A check yields a sentence for each breach."""

from collections import Counter

from audit.checks import clients, futures, holders, progress, races
from audit.checks.index import Record

__all__ = ["CHECKS", "Record", "findings", "report"]

CHECKS = [*futures.CHECKS, *holders.CHECKS, *clients.CHECKS, *races.CHECKS, *progress.CHECKS]
SHOWN = 4


def findings(record):
    found = {check.__name__: list(dict.fromkeys(check(record))) for check in CHECKS}
    return {name: breaches for name, breaches in found.items() if breaches}


def report(record):
    """Returns the text, and whether any promise broke."""
    found = findings(record)
    faults = Counter(fault["do"] for fault in record.of("fault"))
    attempts = len(record.of("begin", "asked"))
    refusals = sum(reply["status"] == 429 for reply in record.of("reply", "chat", "race"))
    lines = [
        f"{len(record.by('reply', 'session'))} sessions, {len(record.outcomes)} futures, "
        f"{attempts} attempts, {len(record.of('reply', 'chat', 'race'))} replies, "
        f"{sum(saw['replaying'] for saw in record.of('saw'))} outcomes replayed, "
        f"{holders.moves(record)} moves of a holder, "
        f"{holders.overtaken(record)} paused holders overtaken, "
        f"{holders.overtaken(record, cut=True)} cut off holders overtaken, "
        f"{sum(end - start for start, end in record.no_majority):.0f} s with no majority",
        f"{sum(saw['in_worker'] for saw in record.of('saw'))} of {len(record.of('saw'))} "
        "outcomes seen in a host's worker, "
        f"{len(record.by('leftover', 'value'))} leftovers, "
        f"{sum(each['status'] != 200 for each in record.of('closing'))} closes in doubt",
        f"{refusals} refusals; faults: {dict(faults)}",
    ]
    for name, weights in record.by("weight", "name").items():
        lines.append(f"{name} went down to 1/{max(each['part'] for each in weights)} of a share")
    for phase, steps in progress.short_steps(record).items():
        lines.append(f"{phase}: {progress.describe(steps)}")
    for name, breaches in found.items():
        lines += [f"BROKEN {name}: {len(breaches)}", *(f"  {b[:600]}" for b in breaches[:SHOWN])]
    return "\n".join(lines if found else [*lines, f"all {len(CHECKS)} checks hold"]), bool(found)
