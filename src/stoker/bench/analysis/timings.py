"""Each turn's and each step's times, as the benchmark's contract defines them.

Every time that comes out of here is in scenario seconds, from the start of the run.
"""

import numpy as np

from stoker.bench.analysis.evidence import Array, SessionRecords, count_of, first_of, with_agent
from stoker.bench.analysis.expectations import Expectations
from stoker.bench.planning.scenario import LEDGER_MEMBERS
from stoker.bench.records import GOES_ON, SESSION_SHIFT, TURN_SHIFT, WHOLE, Seen
from stoker.bench.runs import Course, Struck

AFTER_FAULT_S = 30.0

TURN_TIMES = np.dtype(
    [
        *((name, "i8") for name in ("step", "kind", "tenant", "answer", "expected", "refusals")),
        *((name, "f8") for name in ("asked_s", "done_s", "time_s", "floor_s", "first_step_s")),
        *((name, "f8") for name in ("accepted_s", "capped_s", "started_s", "stall_s")),
        *((name, "f8") for name in ("received_s", "first_token_s")),
    ]
)
"""`done_s` is infinite for an unfinished turn. `accepted_s` is when its opening call was issued,
`capped_s` how long `--cap` held it after that, and `started_s` when that call started.
`received_s` and `first_token_s` count from `asked_s`, until its agent had the request and until its
viewer had text. The second is not a number for a turn with no viewer."""

STALLS = np.dtype([(name, "f8") for name in ("begins_s", "ends_s", "length_s", "started_s")])
"""Times when a turn had no step in service. `started_s` is the turn's."""

TOKEN_LAGS = np.dtype([("made_s", "f4"), ("lag_ms", "f4")])
"""The lag is in real time."""

STEP_TIMES = np.dtype(
    [
        *((name, "i2") for name in ("name", "kind")),
        *((name, "f4") for name in ("issued_s", "resolved_s", "time_s", "service_s", "warm_s")),
        *((name, "f4") for name in ("overhead_s", "known_tokens", "cached_tokens")),
        *((name, "f4") for name in ("queued_s", "engine_s", "commit_s", "watched_tokens")),
        *((name, "f4") for name in ("carried_s", "tried_s", "retried_s")),
        ("shown_live", "?"),
    ]
)
"""An unfinished step has an infinite `resolved_s`, its warm time for service, and no overhead.
`queued_s` is its wait in the runtime's queues, and `engine_s` at its model server. `commit_s` is
the part of its overhead that came after its service. `carried_s` is how long the result of its
agent's step before it took to arrive, which includes any pause. `tried_s` and `retried_s` are
when its first and its last attempt started."""


class Clock:
    """Turns wall times into scenario seconds. What had not happened counts at the run's end."""

    def __init__(self, course: Course) -> None:
        self.course = course
        self.speed = course.job.speed
        self.end_s = float(self.at_s(np.array(course.ended_at)))
        edges, live_s = [-1e9], [-1e9]
        for begins_s, ends_s in self.at_s(np.array(_outages(course)).reshape(-1, 2)):
            live_s += [live_s[-1] + begins_s - edges[-1]] * 2
            edges += [begins_s, ends_s]
        self._edges, self._live_s = [*edges, 1e9], [*live_s, live_s[-1] + 1e9 - edges[-1]]

    def at_s(self, wall: Array) -> Array:
        late = np.where(wall > self.course.ended_at, np.inf, wall)
        return (late - self.course.epoch_at) * self.speed

    def live_s(self, at_s: Array) -> Array:
        """A clock that stands still while the ledger has no majority, and at the run's end."""
        reached: Array = np.minimum(at_s, self.end_s)
        return np.interp(reached, self._edges, self._live_s) if len(self._edges) > 2 else reached


def fault_window(course: Course, struck: Struck) -> tuple[float, float]:
    """From a fault's start until a while after it was undone."""
    begins_s, undone_s = (
        (at - course.epoch_at) * course.job.speed for at in (struck.began_at, struck.ended_at)
    )
    return begins_s, undone_s + AFTER_FAULT_S


def _outages(course: Course) -> list[tuple[float, float]]:
    """When faults held a majority of some ledger cluster out of action."""
    faults = [struck for struck in course.struck if struck.began_at < course.ended_at]
    faults = [struck for struck in faults if struck.do not in ("slow-disk", "starve")]
    edges = sorted({min(at, course.ended_at) for f in faults for at in (f.began_at, f.ended_at)})
    found = []
    for begins, ends in zip(edges, edges[1:], strict=False):  # noqa: RUF007
        hit = {name for f in faults if f.began_at <= begins < f.ended_at for name in f.victims}
        clusters = [name.rpartition("-")[0] for name in hit if name.startswith("ledger-")]
        if any(clusters.count(cluster) > LEDGER_MEMBERS // 2 for cluster in clusters):
            found.append((begins, ends))
    return found


def step_times(
    evidence: SessionRecords, expected: Expectations, clock: Clock, turns: Array
) -> Array:
    """A row for each planned step. One that was never issued has an infinite `issued_s`. So has
    one that is unresolved in a finished turn: the turn failed, or the step's records were lost."""
    steps, speed = expected.steps, clock.speed
    issued_at = np.full(len(steps), -np.inf)
    consumers = np.searchsorted(steps, expected.consumers)
    np.maximum.at(issued_at, consumers, evidence.resolved_at(expected.dependencies))
    issued_s, resolved_s = clock.at_s(issued_at), clock.at_s(evidence.resolved_at(steps))
    openings = np.searchsorted(steps, turns["step"])
    issued_s[openings] = turns["accepted_s"]
    issued_s[np.isinf(resolved_s) & np.isfinite(turns["done_s"])[expected.turn_of]] = np.inf
    won = _winners(evidence)
    served = np.isfinite(resolved_s) & (count_of(won, steps) > 0)
    time_s = np.maximum(0, clock.live_s(resolved_s) - clock.live_s(issued_s))
    service_s = np.where(served, first_of(won, "service_s", steps, 0) * speed, expected.warm_s)
    engine_s, queued_s = (
        first_of(rows, "waited_s", steps, 0) * speed for rows in (won, evidence.deliveries)
    )
    overhead_s = time_s - service_s - engine_s - queued_s
    commit_s = clock.live_s(resolved_s) - clock.live_s(clock.at_s(first_of(won, "at", steps, 0)))
    overhead_s[openings] -= turns["capped_s"]
    rows = np.empty(len(steps), STEP_TIMES)
    rows["name"], rows["warm_s"] = expected.name, expected.warm_s
    rows["kind"] = turns["kind"][expected.turn_of]
    rows["issued_s"], rows["resolved_s"] = issued_s, resolved_s
    rows["time_s"], rows["service_s"] = time_s, service_s
    rows["overhead_s"] = np.where(served, np.maximum(0, overhead_s), np.nan)
    rows["queued_s"], rows["engine_s"] = queued_s, engine_s
    rows["commit_s"] = np.minimum(np.maximum(0, commit_s), rows["overhead_s"])
    for name, starts in ("tried_s", evidence.starts), ("retried_s", _last_of_each(evidence.starts)):
        rows[name] = clock.at_s(first_of(starts, "at", steps, np.inf))
    follows = (np.diff(steps) == 1) & served[:-1]
    rows["carried_s"] = 0
    rows["carried_s"][1:][follows] = np.maximum(0, commit_s[:-1][follows])
    rows["watched_tokens"] = 0 if clock.course.job.has_no_viewers else expected.watched_tokens
    deliveries = evidence.deliveries
    shown = deliveries["step"][np.isin(with_agent(deliveries), with_agent(evidence.shown))]
    rows["shown_live"] = np.isin(steps, evidence.made["step"]) & np.isin(steps, shown)
    rows["known_tokens"] = np.where(served, expected.known_tokens, 0)
    rows["cached_tokens"] = np.minimum(
        first_of(won, "cached_tokens", steps, 0), rows["known_tokens"]
    )
    return rows


def token_lags(evidence: SessionRecords, expected: Expectations, clock: Clock) -> Array:
    """Of the marked characters that were made for a viewer in the window. One that never arrived
    counts until the run's end."""
    made, course = evidence.made, clock.course
    made = made[np.isin(made["step"], expected.steps[expected.watched_tokens > 0])]
    made, viewed = (
        _first_of_each_mark(rows) for rows in (made[made["mark"] != 0], evidence.viewed)
    )
    made = made[(made["at"] >= course.window[0]) & (made["at"] < course.window[1])]
    viewed_at = np.full(len(made), course.ended_at)
    _, own, theirs = np.intersect1d(made["mark"], viewed["mark"], True, return_indices=True)
    viewed_at[own] = viewed["at"][theirs]
    rows = np.empty(len(made), TOKEN_LAGS)
    rows["made_s"], rows["lag_ms"] = clock.at_s(made["at"]), (viewed_at - made["at"]).clip(0) * 1000
    return rows


def _first_of_each_mark(rows: Array) -> Array:
    rows = rows[np.argsort(rows["at"])]
    first: Array = rows[np.unique(rows["mark"], return_index=True)[1]]
    return first


def _winners(evidence: SessionRecords) -> Array:
    """For each step, the last attempt to finish before the step was resolved."""
    finishes = evidence.finishes
    in_time = finishes[
        finishes["at"] <= evidence.resolved_at(finishes["step"]) + evidence.skew_s + 1e-4
    ]
    won = _last_of_each(in_time)
    moved = won["step"][won["holder"] == GOES_ON]
    ends = evidence.ends
    earlier = ends[np.isin(ends["step"], moved) & (ends["finished"] == 0)]
    for name in ("service_s", "waited_s"):  # A reply that moved was served by all its requests.
        np.add.at(won[name], np.searchsorted(won["step"], earlier["step"]), earlier[name])
    return won


def _last_of_each(rows: Array) -> Array:
    last: Array = rows[np.diff(rows["step"], append=-1) != 0]
    return last


def turn_times(
    evidence: SessionRecords, expected: Expectations, clock: Clock
) -> tuple[Array, Array]:
    """A row for each turn that was asked, and the stalls of them all."""
    turns, answers = expected.turns, evidence.seen(Seen.ANSWERED)
    steps = turns["step"]
    rows = np.empty(len(turns), TURN_TIMES)
    for name in turns.dtype.names or ():
        rows[name] = turns[name]
    rows["asked_s"] = asked_s = clock.at_s(first_of(evidence.seen(Seen.ASKED), "at", steps, np.inf))
    rows["done_s"] = done_s = clock.at_s(first_of(answers, "at", steps, np.inf))
    rows["time_s"] = np.minimum(done_s, clock.end_s) - asked_s
    rows["answer"] = first_of(answers, "value", steps, 0)
    rows["refusals"] = count_of(evidence.seen(Seen.REFUSED), steps)
    rows["started_s"] = started_s = clock.at_s(first_of(evidence.starts, "at", steps, np.inf))
    rows["first_step_s"] = np.minimum(np.minimum(started_s, done_s), clock.end_s) - asked_s
    rows["accepted_s"] = accepted_s = np.maximum(asked_s, _admitted_s(evidence, steps, clock))
    let_in_s = clock.at_s(first_of(evidence.seen(Seen.LET_IN), "at", steps, -np.inf))
    rows["capped_s"] = np.maximum(0, clock.live_s(let_in_s) - clock.live_s(accepted_s))
    texted_at = first_of(evidence.seen(Seen.FIRST_TEXT), "at", steps, np.inf)
    for name, at in (
        ("received_s", evidence.resolved_at(steps | WHOLE)),
        ("first_token_s", texted_at),
    ):
        rows[name] = np.minimum(np.minimum(clock.at_s(at), done_s), clock.end_s) - asked_s
    watched = np.bincount(expected.turn_of, expected.watched_tokens, len(turns)) > 0
    rows["first_token_s"][~watched | clock.course.job.has_no_viewers] = np.nan
    rows["stall_s"], stalls = _stalls(evidence, expected, clock, rows)
    return rows, stalls


def _admitted_s(evidence: SessionRecords, turns: Array, clock: Clock) -> Array:
    """When each turn's session was admitted. Its agent may know before its client does."""
    firsts = turns >> SESSION_SHIFT << SESSION_SHIFT
    told_at = first_of(evidence.seen(Seen.ADMITTED), "at", firsts, np.inf)
    opened_at = np.minimum(told_at, evidence.resolved_at(firsts | WHOLE))
    refusals = evidence.seen(Seen.REFUSED)
    last = _last_of_each(refusals[refusals["value"] > 0])
    retried_at = first_of(last, "at", firsts, -np.inf) + first_of(last, "value", firsts, 0) / 1000
    return clock.at_s(np.maximum(opened_at, retried_at))


def _stalls(
    evidence: SessionRecords, expected: Expectations, clock: Clock, times: Array
) -> tuple[Array, Array]:
    """Each turn's longest time with no step in service, from its acceptance to its last value,
    and every such time."""
    turns = expected.turns["step"]
    count = len(turns)
    final_s = np.full(count, -np.inf)
    np.maximum.at(final_s, expected.turn_of, clock.at_s(evidence.resolved_at(expected.steps)))
    final_s = np.minimum(np.minimum(final_s, times["done_s"]), clock.end_s)
    accepted_s = np.minimum(times["accepted_s"], final_s)

    steps, begins_s, ends_s = _service(evidence, expected, clock)
    of_turn = np.searchsorted(turns, steps >> TURN_SHIFT << TURN_SHIFT)
    turn = np.concatenate([np.arange(count), np.arange(count), np.minimum(of_turn, count - 1)])
    begins_s, ends_s = (
        np.clip(np.concatenate([accepted_s, final_s, edges]), accepted_s[turn], final_s[turn])
        for edges in (begins_s, ends_s)
    )
    order = np.lexsort((begins_s, turn))
    turn, begins_s, ends_s = turn[order], begins_s[order], ends_s[order]
    # Lifting each turn above the one before lets one running maximum serve them all.
    lift = turn * (clock.end_s + 1e3)
    covered_s = np.maximum.accumulate(clock.live_s(ends_s) + lift) - lift
    gaps = np.where(turn[1:] == turn[:-1], clock.live_s(begins_s[1:]) - covered_s[:-1], 0)
    stall_s = np.zeros(count)
    np.maximum.at(stall_s, turn[1:], gaps)
    stalls = np.empty(len(gaps), STALLS)
    stalls["begins_s"] = (np.maximum.accumulate(ends_s + lift) - lift)[:-1]
    stalls["ends_s"], stalls["length_s"] = begins_s[1:], gaps
    stalls["started_s"] = times["started_s"][turn[1:]]
    return stall_s, stalls[gaps > 0]


def _service(
    evidence: SessionRecords, expected: Expectations, clock: Clock
) -> tuple[Array, Array, Array]:
    """Every attempt's step, start and end. One with no recorded end was still running, or was
    killed. In a run with faults it counts for its warm time, or until the next on its instance."""
    starts, ends = evidence.starts, evidence.ends
    ended = ends["step"] ^ ends["started_at"].view("i8")
    open_ = starts[~np.isin(starts["step"] ^ starts["at"].view("i8"), ended)]
    index = np.minimum(np.searchsorted(expected.steps, open_["step"]), len(expected.steps) - 1)
    open_until = open_["at"] + expected.warm_s[index] / clock.speed
    if not clock.course.struck:
        open_until[:] = clock.course.ended_at
    for struck in clock.course.struck:
        hit = np.where(
            expected.name[index] == 0,
            np.isin(open_["instance"], struck.models),
            np.isin(open_["instance"], struck.sandboxes),
        )
        hit &= open_["at"] <= struck.began_at
        open_until[hit] = np.minimum(open_until[hit], struck.began_at)
    return (
        np.concatenate([ends["step"], open_["step"]]),
        clock.at_s(np.concatenate([ends["started_at"], open_["at"]])),
        clock.at_s(np.concatenate([ends["started_at"] + ends["service_s"], open_until])),
    )
