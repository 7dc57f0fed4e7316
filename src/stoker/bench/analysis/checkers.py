"""One checker for each violation. Each returns the offending steps, one for each violation.

They read only what clients, workflow code and stand-ins recorded, and the plan.
"""

from collections.abc import Callable

import numpy as np

from stoker.bench.analysis.evidence import (
    Array,
    SessionRecords,
    count_of,
    first_of,
    repeats,
    with_agent,
)
from stoker.bench.analysis.expectations import Expectations
from stoker.bench.records import GOES_ON, SESSION_SHIFT, Seen

_BLIND_S = 30.0


def lost_value(evidence: SessionRecords, expected: Expectations) -> Array:
    """A client misses what was confirmed to it, or an agent had to wait for a step to run again
    after that step's value had been delivered.

    Only waiting shows a loss: a cut-off instance may run a settled step late, to no effect.
    """
    deliveries, finishes = evidence.deliveries, evidence.finishes
    reruns = finishes[
        finishes["started_at"] - evidence.skew_s > evidence.resolved_at(finishes["step"])
    ]
    by_agent = deliveries[np.lexsort((deliveries["at"], deliveries["incarnation"]))]
    previous, then = by_agent[:-1], by_agent[1:]
    same = previous["incarnation"] == then["incarnation"]
    since = np.concatenate([[np.inf], np.where(same, previous["at"], np.inf)])[: len(by_agent)]
    suspect = np.isin(by_agent["step"], reruns["step"])
    lost = set()
    for delivery, waited_from in zip(by_agent[suspect], since[suspect], strict=True):
        runs = reruns[slice(*np.searchsorted(reruns["step"], delivery["step"] + np.arange(2)))]
        if ((runs["started_at"] >= waited_from) & (runs["at"] <= delivery["at"])).any():
            lost.add(delivery["step"])
    return np.concatenate([np.array(sorted(lost), "i8"), evidence.seen(Seen.LOST)["step"]])


def two_values(evidence: SessionRecords, expected: Expectations) -> Array:
    """Two consumers, or two readings of one answer, saw different values."""
    answers = evidence.visits[np.isin(evidence.visits["event"], [Seen.ANSWERED, Seen.REREAD])]
    return np.concatenate(
        [
            np.unique(rows["step"][rows["value"] != first_of(rows, "value", rows["step"], 0)])
            for rows in (evidence.deliveries, answers[answers["value"] != 0])
        ]
    )


def double_delivery(evidence: SessionRecords, expected: Expectations) -> Array:
    """One incarnation of an agent, or a client, was given a value twice."""
    twice = repeats(evidence.deliveries, "step", "incarnation")
    return np.concatenate([twice["step"], evidence.seen(Seen.REPEATED)["step"]])


def early_start(evidence: SessionRecords, expected: Expectations) -> Array:
    """A step's body began before one of its dependencies had been delivered."""
    started_at = first_of(evidence.starts, "at", expected.consumers, np.inf)
    early = started_at + evidence.skew_s < evidence.resolved_at(expected.dependencies)
    for lost_at in evidence.lost_at:  # The delivery may be among the records that were lost.
        early &= (started_at < lost_at - evidence.skew_s) | (started_at > lost_at + _BLIND_S)
    return np.unique(expected.consumers[early])


def two_holders(evidence: SessionRecords, expected: Expectations) -> Array:
    """A stateful call began or took effect on one sandbox after a later holder's first start.

    Holders follow each other by fence, and under one fence by their first start.
    """
    starts, effects = (rows[rows["holder"] > 0] for rows in (evidence.starts, evidence.finishes))
    session = starts["step"] >> SESSION_SHIFT
    order = np.lexsort((starts["at"], starts["instance"], starts["holder"], session))
    keys = np.stack([session, starts["holder"], starts["instance"]], axis=1)[order]
    firsts = starts[order][np.diff(keys, axis=0, prepend=-1).any(axis=1)]
    of_firsts = firsts["step"] >> SESSION_SHIFT
    found = [np.empty(0, "i8")]
    for moved in np.unique(of_firsts[1:][of_firsts[1:] == of_firsts[:-1]]):
        bounds = (moved + np.arange(2)) << SESSION_SHIFT
        holders = np.sort(firsts[of_firsts == moved], order=["holder", "at"])
        for rows in (r[slice(*np.searchsorted(r["step"], bounds))] for r in (starts, effects)):
            for rank, holder in enumerate(holders):
                later = holders[rank + 1 :]
                ousted_at = later["at"][later["instance"] != holder["instance"]].min(initial=np.inf)
                own = (rows["holder"] == holder["holder"]) & (
                    rows["instance"] == holder["instance"]
                )
                found.append(rows["step"][own & (rows["at"] > ousted_at + evidence.skew_s)])
    return np.concatenate(found)


def wrong_answer(evidence: SessionRecords, expected: Expectations) -> Array:
    """A turn's answer differs from the sequential run's. An error is a wrong answer too."""
    answers = evidence.seen(Seen.ANSWERED)
    right = first_of(expected.turns, "expected", answers["step"], -1)
    wrong: Array = answers["step"][answers["value"] != right]
    return wrong


def refused_admitted(evidence: SessionRecords, expected: Expectations) -> Array:
    """A request of a session that had been admitted was refused."""
    return evidence.seen(Seen.REFUSED_ADMITTED)["step"]


def wrong_text(evidence: SessionRecords, expected: Expectations) -> Array:
    """What a viewer was left with of a reply is not one that its agent was given."""
    shown = evidence.shown[evidence.shown["ended"] == 1]
    wrong: Array = shown["step"][~np.isin(with_agent(shown), with_agent(evidence.deliveries))]
    return wrong


CHECKERS: dict[str, Callable[[SessionRecords, Expectations], Array]] = {
    checker.__name__: checker
    for checker in (
        lost_value,
        two_values,
        double_delivery,
        early_start,
        two_holders,
        wrong_answer,
        refused_admitted,
        wrong_text,
    )
}


def repeated_runs(evidence: SessionRecords, ended_at: float) -> int:
    """Steps whose body started more than once in the run. Faults may cause them; nothing else
    should. After its end every node is stopped at once, which may too."""
    starts = evidence.starts[evidence.starts["holder"] != GOES_ON]
    starts = starts[starts["at"] <= ended_at]
    return int((count_of(starts, np.unique(starts["step"])) > 1).sum())
