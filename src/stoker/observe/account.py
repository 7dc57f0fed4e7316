"""Where a turn's time went: each future's share, the critical path, and a sentence on why."""

from __future__ import annotations

from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Container, Iterable
from math import inf
from operator import attrgetter
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple, replace

from stoker.observe.wording import counted, duration
from stoker.protocol.outcomes import Status, Timing
from stoker.protocol.requests import Span, Timeline

ROOT = "0"
STEP_KINDS = ("model", "tool", "method")
SLOW_SHARE = 0.1
"""A turn that lost less than this share of its time is put down to its own work."""
GAP_S_MIN = 0.25
"""Less time than this outside the critical path is not worth a word."""

Outcome = Literal["pending", "ok", "failed", "cancelled"]
_OUTCOMES: dict[Status | None, Outcome] = {
    None: "pending",
    Status.OK: "ok",
    Status.RESTARTED: "ok",
    Status.FAILED: "failed",
    Status.CANCELLED: "cancelled",
}
_NO_TIMING = Timing()


class Split(Struct, gc=False):
    """Seconds, in the order that they pass. `under_way_s` is the time of a step that has not
    finished or was cancelled: no instance has said how much of it was queue or service."""

    waiting_s: float = 0.0
    recomputing_s: float = 0.0
    service_s: float = 0.0
    under_way_s: float = 0.0
    commit_s: float = 0.0


class Future(Struct, gc=False):
    """One call. Times are seconds from the turn's start. An agent's own calls have its `id` as
    their `agent`, and hold its time. `gated_s`, `unplaced_s` and `queued_s` are parts of
    `split.waiting_s`. The rest of it went to failed attempts, or its cause is not recorded."""

    id: str
    agent: str
    kind: str
    name: str
    after: list[str]
    start_s: float
    end_s: float
    outcome: Outcome
    split: Split
    instance: str
    gated_s: float
    queued_s: float
    moves: int
    attempts: int
    prompt_tokens: int
    cached_tokens: int | None
    critical: bool = False
    unplaced_s: float = 0.0

    @property
    def title(self) -> str:
        return self.kind if self.name in ("", self.kind) else f"{self.kind} {self.name}"


class Account(Struct):
    """`critical` sums the critical path. For a turn under way, that is the path so far."""

    began_at: float
    length_s: float
    finished: bool
    why: str
    critical: Split
    futures: list[Future]


def account_for(timeline: Timeline) -> Account:
    status = timeline.status
    finished, spans = status.state != "working", _without_timeouts(timeline.spans)
    spans = [span for span in spans if _matters(span, finished)]
    began = min((span.ready_at for span in spans), default=timeline.now)
    last_heard = max((span.committed_at or span.ready_at for span in spans), default=began)
    now = last_heard if finished else max(timeline.now, last_heard)
    if finished and any(span.status is None for span in spans):  # It was stopped from outside.
        now = max(status.updated_at, now)
        spans = [each if each.status is not None else _cut_off(each) for each in spans]
    futures = _without_idle_timers(_futures(spans, began, now))
    path = _critical_path(futures)
    for future in path:
        future.critical = True
    account = Account(began, now - began, finished, "", _sum(path), futures)
    account.why = _why(account, path, max(account.length_s, status.turn_s))
    if status.state == "parked":
        account.why = "This turn stopped when its session was parked. The calls before are shown."
    return account


def _cut_off(span: Span) -> Span:
    return replace(span, status=Status.CANCELLED)


def _matters(span: Span, finished: bool) -> bool:
    """Waiting for the user is not part of a turn, nor is a timer that outlasts it."""
    if span.kind in ("sleep", "question"):
        return span.status is not None or not finished
    return span.kind != "receive"


def _without_timeouts(spans: list[Span]) -> list[Span]:
    """A timer is a timeout if it ended with another call, and one of the two was cancelled."""
    ends: defaultdict[tuple[str, bool], list[float]] = defaultdict(list)
    for span in spans:
        if span.kind != "sleep" and span.finished_at is not None:
            insort(ends[span.agent, span.status is Status.CANCELLED], span.finished_at)

    def is_timeout(timer: Span) -> bool:
        if timer.kind != "sleep" or (at := timer.finished_at) is None:
            return False
        rivals = [True, False] if timer.status is Status.CANCELLED else [True]
        since, until = max(at - GAP_S_MIN, timer.ready_at), at + GAP_S_MIN
        lists = (ends[timer.agent, cancelled] for cancelled in rivals)
        return any(bisect_right(each, since) < bisect_right(each, until) for each in lists)

    return [span for span in spans if not is_timeout(span)]


def _without_idle_timers(futures: list[Future]) -> list[Future]:
    """A timer that runs beside other calls is a timeout, and nothing is waiting for it."""
    busy = {each.agent for each in futures if each.outcome == "pending" and each.kind != "sleep"}
    busy.update(each.id for each in futures if each.kind == "agent" and each.outcome != "pending")
    return [
        each
        for each in futures
        if each.kind != "sleep" or each.outcome != "pending" or each.agent not in busy
    ]


def _futures(spans: list[Span], began: float, now: float) -> list[Future]:
    """`ready_at` is on the agent's clock, which stops when an outcome is proposed. The call could
    not start until that outcome had committed, and counting from earlier would count it twice."""
    made: dict[str, Future] = {}
    for span in spans:
        after = [f"{span.agent}.{index}" for index in span.after]
        start_s = span.ready_at - began
        if agent := made.get(span.agent):
            start_s = max(start_s, agent.start_s)
        for id in after:
            if (before := made.get(id)) and before.outcome != "pending":
                start_s = max(start_s, before.end_s)
        end_s = max((span.committed_at or now) - began, start_s)
        finished_s = end_s if span.finished_at is None else span.finished_at - began
        commit_s = end_s - min(max(finished_s, start_s), end_s)
        split = _split(span, max(end_s - commit_s - start_s, 0.0), commit_s)
        future = _future(span, after, start_s, end_s, split)
        made[future.id] = future
    return list(made.values())


def _future(span: Span, after: list[str], start_s: float, end_s: float, split: Split) -> Future:
    timing = span.timing or _NO_TIMING
    held = span.kind in STEP_KINDS and span.status is None and span.timing is None
    gated_s = split.waiting_s if held else min(timing.gated_s, split.waiting_s)
    unsent = span.status is None and not timing.instance
    unsent_s = split.waiting_s if unsent else min(max(span.unsent_s, gated_s), split.waiting_s)
    queued_s = inf if span.finished_at is None else timing.queued_s - timing.warmed_s
    cached = timing.cached_tokens >= 0 and not timing.warmed_s
    return Future(
        id=f"{span.agent}.{span.index}",
        agent=span.agent,
        kind=span.kind,
        name=span.name,
        after=after,
        start_s=start_s,
        end_s=end_s,
        outcome=_OUTCOMES[span.status],
        split=split,
        instance=timing.instance,
        gated_s=gated_s,
        unplaced_s=unsent_s - gated_s,
        queued_s=max(min(queued_s, split.waiting_s - unsent_s), 0.0),
        moves=timing.moves,
        attempts=timing.attempts,
        prompt_tokens=timing.prompt_tokens,
        cached_tokens=timing.cached_tokens if cached else None,
    )


def _split(span: Span, before_s: float, commit_s: float) -> Split:
    """The parts come from different clocks, so each is cut to what the others have left."""
    if span.kind == "agent":
        return Split(commit_s=commit_s)
    if span.kind == "sleep":
        return Split(service_s=before_s, commit_s=commit_s)
    if span.kind not in STEP_KINDS:
        return Split(commit_s=before_s + commit_s)
    timing = span.timing or _NO_TIMING
    if span.status is Status.CANCELLED or (span.finished_at is None and timing.instance):
        queued_s = (span.queued_at or span.ready_at) - span.ready_at
        waiting_s = min(max(timing.gated_s, span.unsent_s, queued_s), before_s)
        return Split(waiting_s=waiting_s, under_way_s=before_s - waiting_s, commit_s=commit_s)
    served_s = min(timing.service_s + timing.warmed_s, before_s)
    recomputing_s = min(timing.recompute_s + timing.warmed_s, served_s)
    return Split(before_s - served_s, recomputing_s, served_s - recomputing_s, 0.0, commit_s)


def _critical_path(futures: list[Future]) -> list[Future]:
    """From each agent's last call back through whichever dependency ended last, and so on down.
    After a restart or a timeout no dependency is on record, and the call before stands in."""
    by_agent: defaultdict[str, dict[str, Future]] = defaultdict(dict)
    for future in futures:
        by_agent[future.agent][future.id] = future
    path, agents = [], [ROOT]
    while agents:
        calls = by_agent[agents.pop()]
        link, by_end = _last(calls.values()), sorted(calls.values(), key=attrgetter("end_s"))
        while link is not None:
            path.append(calls.pop(link.id))
            if link.kind == "agent":
                agents.append(link.id)
            before = _last(calls[id] for id in link.after if id in calls)
            link = before or _pop_before(link, by_end, calls)
    return path


def _pop_before(link: Future, by_end: list[Future], calls: Container[str]) -> Future | None:
    while by_end:
        each = by_end.pop()
        ended = each.end_s - each.split.commit_s < link.start_s + GAP_S_MIN
        if ended and each.start_s < link.start_s and each.id in calls:
            return each
    return None


def _last(futures: Iterable[Future]) -> Future | None:
    return max(futures, key=lambda future: (future.end_s, -future.start_s), default=None)


def _sum(path: list[Future]) -> Split:
    parts = Split.__struct_fields__
    return Split(*(sum(getattr(future.split, part) for future in path) for part in parts))


def _why(account: Account, path: list[Future], turn_s: float) -> str:
    if not path:
        return "No call of this turn is on record: it made none, or its timeline has been let go."
    total = account.critical
    gap_s = turn_s - sum(astuple(total))
    incomplete = gap_s > max(SLOW_SHARE * turn_s, GAP_S_MIN)
    length_s = turn_s if incomplete else account.length_s
    length = duration(length_s)
    words = [f"This turn took {length}." if account.finished else f"This turn is {length} old."]
    lost_s = total.waiting_s + total.recomputing_s + total.commit_s
    if lost_s > SLOW_SHARE * length_s:
        share = min(lost_s / length_s, 1.0)
        cost_s, cause = max(_causes(path))
        words.append(f"Its critical path lost {share:.0%} of that, above all {duration(cost_s)}")
        words.append(f"{cause}.")
    elif total.service_s > total.under_way_s and not incomplete:
        name, service_s = _largest((each.name or each.kind, each.split.service_s) for each in path)
        calls = counted(sum((each.name or each.kind) == name for each in path), "call")
        words.append(f"Only {duration(lost_s)} was lost. The rest is its own work,")
        words.append(f"above all {duration(service_s)} in {calls} of {name}.")
    step = max(path, key=lambda future: future.split.under_way_s)
    if step.split.under_way_s > SLOW_SHARE * account.length_s:
        age = duration(step.split.under_way_s)
        if step.outcome == "pending":
            words.append(f"A call of {step.name} has been with {step.instance} for {age}.")
        else:
            words.append(f"A call of {step.name} was cancelled after {age}.")
    if incomplete:
        words.append(f"There is no record of {duration(gap_s)} of it.")
    return " ".join(words)


def _causes(path: list[Future]) -> list[tuple[float, str]]:
    """Each way to lose time, with its cost in seconds."""
    instance, queued_s = _largest((each.instance, each.queued_s) for each in path)
    rest = [(it, it.split.waiting_s - it.gated_s - it.unplaced_s - it.queued_s) for it in path]
    unplaced = [(each.name, each.unplaced_s) for each in path]
    retried = [(each.name, rest_s) for each, rest_s in rest if each.attempts > 1]
    retries = counted(sum(each.attempts - 1 for each in path), "failed attempt")
    redone = [each for each in path if each.split.recomputing_s]
    contexts = [each.split.recomputing_s for each in redone if each.kind == "model"]
    states = [each.split.recomputing_s for each in redone if each.kind != "model"]
    return [
        (
            sum(each.gated_s for each in path),
            "held at the gate, until the fleet had room for more work",
        ),
        (
            sum(each.queued_s for each in path),
            f"in queues, the most on {instance} ({duration(queued_s)})",
        ),
        (
            sum(rest_s for _, rest_s in unplaced),
            f"waiting for an instance that can serve {_largest(unplaced)[0]}",
        ),
        (sum(rest_s for _, rest_s in retried), f"on {retries}, most of {_largest(retried)[0]}"),
        (
            sum(rest_s for each, rest_s in rest if each.attempts <= 1),
            "between its host and the instances, for a cause that is not recorded",
        ),
        (sum(contexts), f"on {counted(len(contexts), 'prompt')} that the cache did not hold"),
        (sum(states), f"restoring state on a sandbox, {counted(len(states), 'time')}"),
        (sum(each.split.commit_s for each in path), "waiting for the ledger to commit"),
    ]


def _largest(amounts: Iterable[tuple[str, float]]) -> tuple[str, float]:
    totals: defaultdict[str, float] = defaultdict(float)
    for name, amount in amounts:
        totals[name] += amount
    return max(totals.items(), key=lambda item: item[1], default=("", 0.0))
