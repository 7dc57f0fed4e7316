"""Where a turn's time went: each future's share, the critical path, and a sentence on why."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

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
    their `agent`, and hold its time. `gated_s` and `queued_s` are parts of `split.waiting_s`;
    the rest of it went to failed attempts and the network."""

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
    finished = timeline.status.state != "working"
    spans = [span for span in timeline.spans if _matters(span, finished)]
    began = min((span.ready_at for span in spans), default=timeline.now)
    last_heard = max((span.committed_at or span.ready_at for span in spans), default=began)
    now = last_heard if finished else max(timeline.now, last_heard)
    futures = _without_idle_timers(_futures(spans, began, now))
    path = _critical_path(futures)
    for future in path:
        future.critical = True
    account = Account(began, now - began, finished, "", _sum(path), futures)
    account.why = _why(account, path, max(account.length_s, timeline.status.turn_s))
    return account


def _matters(span: Span, finished: bool) -> bool:
    """Waiting for the user is not part of a turn, nor is a timer that outlasts it."""
    if span.kind == "sleep":
        return span.status is Status.OK or (span.status is None and not finished)
    return span.kind != "receive"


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
        queued_s=min(timing.queued_s, split.waiting_s - gated_s),
        moves=timing.moves,
        attempts=timing.attempts,
        prompt_tokens=timing.prompt_tokens,
        cached_tokens=timing.cached_tokens if timing.cached_tokens >= 0 else None,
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
        gated_s = min(timing.gated_s, before_s)
        return Split(waiting_s=gated_s, under_way_s=before_s - gated_s, commit_s=commit_s)
    served_s = min(timing.service_s, before_s)
    recomputing_s = min(timing.recompute_s, served_s)
    return Split(before_s - served_s, recomputing_s, served_s - recomputing_s, 0.0, commit_s)


def _critical_path(futures: list[Future]) -> list[Future]:
    """From each agent's last call back through whichever dependency ended last, and so on down."""
    by_agent: defaultdict[str, dict[str, Future]] = defaultdict(dict)
    for future in futures:
        by_agent[future.agent][future.id] = future
    path, agents = [], [ROOT]
    while agents:
        calls = by_agent[agents.pop()]
        link = _last(calls.values())
        while link is not None:
            path.append(calls.pop(link.id))
            if link.kind == "agent":
                agents.append(link.id)
            link = _last(calls[before] for before in link.after if before in calls)
    return path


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
        words.append(f"There is no record of {duration(gap_s)} of it, as after a takeover.")
    return " ".join(words)


def _causes(path: list[Future]) -> list[tuple[float, str]]:
    """Each way to lose time, with its cost in seconds."""
    instance, queued_s = _largest((each.instance, each.queued_s) for each in path)
    rest = [(each, each.split.waiting_s - each.gated_s - each.queued_s) for each in path]
    unplaced = [(each.name, rest_s) for each, rest_s in rest if each.outcome == "pending"]
    rest = [(each, rest_s) for each, rest_s in rest if each.outcome != "pending"]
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
            "between its host and the instances: a slow network, a busy process or a takeover",
        ),
        (sum(contexts), f"on {counted(len(contexts), 'prompt')} that the cache no longer held"),
        (sum(states), f"restoring state on a sandbox, {counted(len(states), 'time')}"),
        (sum(each.split.commit_s for each in path), "waiting for the ledger to commit"),
    ]


def _largest(amounts: Iterable[tuple[str, float]]) -> tuple[str, float]:
    totals: defaultdict[str, float] = defaultdict(float)
    for name, amount in amounts:
        totals[name] += amount
    return max(totals.items(), key=lambda item: item[1], default=("", 0.0))
