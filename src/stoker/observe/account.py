"""Where a turn's time went: each future's share, the critical path, and a sentence on why."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Container, Iterable
from math import inf
from operator import attrgetter
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple, replace

from stoker.limits import SILENCE_S
from stoker.observe.causes import RESTS, STEP_KINDS, critical_path, is_resting
from stoker.observe.wording import counted, duration, some_of
from stoker.protocol.outcomes import OutcomeStatus, Timing
from stoker.protocol.requests import CANCEL, END, TIMEOUT, Span, TimelineReply

SLOW_SHARE = 0.1
"""A turn that lost less than this share of its time is put down to its own work."""
GAP_S_MIN = 0.25
"""Less time than this outside the critical path is not worth a word."""

Outcome = Literal["pending", "ok", "failed", "cancelled"]
_OUTCOMES: dict[OutcomeStatus | None, Outcome] = {
    None: "pending",
    OutcomeStatus.OK: "ok",
    OutcomeStatus.RESTARTED: "ok",
    OutcomeStatus.FAILED: "failed",
    OutcomeStatus.CANCELLED: "cancelled",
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


class FutureTiming(Struct, gc=False):
    """One call. Times are seconds from the turn's start. An agent's own calls have its `id` as
    their `agent`, and hold its time. `interrupted_s`, `gated_s`, `unplaced_s` and `queued_s` are
    parts of `split.waiting_s`. The rest went to failed attempts, or its cause is not recorded.
    `sent_again`: after the interruption, no instance had the call. `taken_over`: one did.
    `maybe_critical`: its agent waited for this call or for another, and nothing says which."""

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
    interrupted_s: float = 0.0
    sent_again: bool = False
    taken_over: bool = False
    maybe_critical: bool = False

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
    futures: list[FutureTiming]
    number: int = 0


def account_for(timeline: TimelineReply) -> Account:
    status, spans = timeline.status, timeline.spans
    is_latest = timeline.turn in (0, status.turns)
    rests = is_latest and is_resting(spans)
    finished = not is_latest or not (
        status.state == "working" or (rests and status.state == "waiting")
    )
    began = timeline.began_at or min((span.ready_at for span in spans), default=timeline.now)
    work = (span for span in spans if span.kind not in (*RESTS, CANCEL, END))
    heard_at = max((span.committed_at or span.ready_at for span in work), default=began)
    now = max(began + status.turn_s * is_latest if finished else timeline.now, heard_at)
    if rests and status.state == "closed":
        now = max(now, status.updated_at)
    was_stopped = status.state not in ("working", "waiting") and is_latest
    under_way = not finished or (was_stopped and now > heard_at + GAP_S_MIN)
    critical, possible = critical_path(spans, under_way)
    cut_at = possible | critical
    shown = [_as_shown(span, cut_at, was_stopped) for span in spans if _matters(span, cut_at)]
    now = max([now, *(span.committed_at or now for span in shown)])
    futures = _futures(shown, began, now)
    for span, future in zip(shown, futures, strict=True):
        future.critical = (span.agent, span.index) in critical
        future.maybe_critical = (span.agent, span.index) in possible and not future.critical
    path = [
        _until(future, cut_at[span.agent, span.index] - began)
        for span, future in zip(shown, futures, strict=True)
        if future.critical
    ]
    account = Account(began, now - began, finished, "", _sum(path), futures, timeline.turn)
    account.why = _why(account, path)
    if is_latest and status.questions:
        account.why += f" It waits for {counted(len(status.questions), 'answer')} from the user."
    if is_latest and status.state == "parked":
        account.why = (
            f"This turn stopped when its session was parked, after {duration(account.length_s)}. "
            "The calls before are shown."
        )
    return account


def _until(future: FutureTiming, end_s: float) -> FutureTiming:
    """The part of a step that its agent waited for. It was still pending then."""
    if future.kind not in STEP_KINDS or future.end_s <= end_s + GAP_S_MIN:
        return future
    waited_s = max(end_s - future.start_s, 0.0)
    waiting_s = min(future.split.waiting_s, waited_s)
    split = Split(waiting_s, under_way_s=waited_s - waiting_s)
    return replace(future, end_s=end_s, split=split, outcome="pending")


def _matters(span: Span, path: Container[tuple[str, int]]) -> bool:
    """A timeout, or a wait for a message, is shown only if the turn hung on it."""
    if span.kind in RESTS:
        was_waited_out = span.status is OutcomeStatus.OK and span.name not in (TIMEOUT, "receive")
        return was_waited_out or (span.agent, span.index) in path
    return span.kind not in (CANCEL, END)


def _as_shown(span: Span, cut_at: dict[tuple[str, int], float], was_stopped: bool) -> Span:
    if span.kind in RESTS and (at := cut_at.get((span.agent, span.index), inf)) < inf:
        return replace(span, status=OutcomeStatus.CANCELLED, finished_at=at, committed_at=at)
    return (
        replace(span, status=OutcomeStatus.CANCELLED)
        if was_stopped and span.status is None
        else span
    )


def _futures(spans: list[Span], began: float, now: float) -> list[FutureTiming]:
    """`ready_at` is on the agent's clock, which stops when an outcome is proposed. The call could
    not start until that outcome had committed, and counting from earlier would count it twice."""
    made: dict[str, FutureTiming] = {}
    for span in spans:
        start_s, cause = max(span.ready_at - began, 0.0), made.get(f"{span.agent}.{span.cause}")
        if agent := made.get(span.agent):
            start_s = max(start_s, agent.start_s)
        if cause and cause.outcome != "pending":
            start_s = cause.end_s if span.kind == "sleep" else max(start_s, cause.end_s)
        end_s = max((span.committed_at or now) - began, start_s)
        finished_s = end_s if span.finished_at is None else span.finished_at - began
        commit_s = end_s - min(max(finished_s, start_s), end_s)
        split = _split(span, max(end_s - commit_s - start_s, 0.0), commit_s)
        after = [f"{span.agent}.{index}" for index in span.after if index >= 0]
        made[f"{span.agent}.{span.index}"] = _future(span, after, start_s, end_s, split)
    return list(made.values())


def _future(
    span: Span, after: list[str], start_s: float, end_s: float, split: Split
) -> FutureTiming:
    timing = span.timing or _NO_TIMING
    held = span.kind in STEP_KINDS and span.status is None and span.timing is None
    ran_on_s = 0.0 if span.sent_at else timing.queued_s
    interrupted_s = max(min(span.resumed_at - span.ready_at, split.waiting_s - ran_on_s), 0.0)
    if span.kind == "sleep":  # Nothing else makes one late.
        interrupted_s = split.waiting_s
    waiting_s = split.waiting_s - interrupted_s
    # A run that outlasted the interruption, and was delayed by it, can only have begun after it.
    began_late = interrupted_s > GAP_S_MIN and (span.finished_at or 0) > span.resumed_at + SILENCE_S
    sent_again = bool(span.resumed_at and span.sent_at) or began_late
    gated_s = waiting_s if held else min(timing.gated_s, waiting_s)
    unsent = span.status is None and not timing.instance
    unsent_s = waiting_s if unsent else min(max(span.unsent_s, gated_s), waiting_s)
    never_served = span.finished_at is None or span.status is OutcomeStatus.CANCELLED
    queued_s = inf if never_served else timing.queued_s - timing.warmed_s
    cached = timing.cached_tokens >= 0 and not timing.warmed_s
    return FutureTiming(
        id=f"{span.agent}.{span.index}",
        agent=span.agent,
        kind=span.kind,
        name=span.name,
        after=after,
        start_s=start_s,
        end_s=end_s,
        outcome=_OUTCOMES[span.status],
        split=split,
        instance=timing.instance or span.sent_to,
        gated_s=gated_s,
        unplaced_s=unsent_s - gated_s,
        queued_s=max(min(queued_s, waiting_s - unsent_s), 0.0),
        interrupted_s=interrupted_s,
        sent_again=sent_again,
        taken_over=bool(span.resumed_at) and not sent_again,
        moves=timing.moves,
        attempts=timing.attempts,
        prompt_tokens=timing.prompt_tokens,
        cached_tokens=timing.cached_tokens if cached else None,
    )


def _split(span: Span, before_s: float, commit_s: float) -> Split:
    """The parts come from different clocks, so each is cut to what the others have left."""
    if span.kind == "agent":
        return Split(commit_s=commit_s)
    if span.kind in RESTS:
        late_s = min((span.finished_at or 0.0) - (span.due_at or inf), before_s)
        late_s = late_s if late_s > GAP_S_MIN else 0.0
        return Split(late_s, service_s=before_s - late_s, commit_s=commit_s)
    if span.kind not in STEP_KINDS:
        return Split(commit_s=before_s + commit_s)
    timing = span.timing or _NO_TIMING
    if span.status is OutcomeStatus.CANCELLED or (span.finished_at is None and timing.instance):
        queued_s = max(span.queued_at or 0.0, span.sent_at) - span.ready_at
        waiting_s = min(max(timing.gated_s, span.unsent_s, queued_s), before_s)
        return Split(waiting_s=waiting_s, under_way_s=before_s - waiting_s, commit_s=commit_s)
    served_s = min(timing.service_s + timing.warmed_s, before_s)
    recomputing_s = min(timing.recompute_s + timing.warmed_s, served_s)
    return Split(before_s - served_s, recomputing_s, served_s - recomputing_s, 0.0, commit_s)


def _sum(path: list[FutureTiming]) -> Split:
    parts = Split.__struct_fields__
    return Split(*(sum(getattr(future.split, part) for future in path) for part in parts))


def _why(account: Account, path: list[FutureTiming]) -> str:
    total, length_s, length = account.critical, account.length_s, duration(account.length_s)
    words = [f"This turn took {length}." if account.finished else f"This turn is {length} old."]
    if possible := [each for each in account.futures if each.maybe_critical]:
        names = some_of(sorted({each.name or each.kind for each in possible}))
        return (
            f"{words[0]} It had {counted(len(possible), 'call')} open at once ({names}), and it "
            "is not known which of them it waited for."
        )
    if not path:
        return "No call of this turn is on record: it made none, or its timeline has been let go."
    notable_s = max(SLOW_SHARE * length_s, GAP_S_MIN)
    tail_s = max(each.end_s for each in account.futures) - max(each.end_s for each in path)
    gap_s = length_s - tail_s - sum(astuple(total))
    lost_s = total.waiting_s + total.recomputing_s + total.commit_s
    if lost_s > SLOW_SHARE * length_s:
        share = min(lost_s / length_s, 1.0)
        cost_s, cause = max(_causes(path))
        words.append(f"Its critical path lost {share:.0%} of that, above all {duration(cost_s)}")
        words.append(f"{cause}.")
    elif total.service_s > total.under_way_s and gap_s <= notable_s:
        words.append(f"Only {duration(lost_s)} was lost. {_own_work(path)}")
    step = max(path, key=lambda future: future.split.under_way_s)
    if step.split.under_way_s > SLOW_SHARE * length_s:
        age = duration(step.split.under_way_s)
        if step.outcome == "pending" and step.end_s < length_s - GAP_S_MIN:
            words.append(f"It waited {age} for a call of {step.name}, and went on without it.")
        elif step.outcome == "pending" and step.taken_over:
            words.append(f"A call of {step.name} is {age} old, and is with {step.instance}.")
            words.append("Its session has changed hosts meanwhile, which may have delayed it.")
        elif step.outcome == "pending":
            words.append(f"A call of {step.name} has been with {step.instance} for {age}.")
        else:
            words.append(f"A call of {step.name} was cancelled after {age}.")
    if any(each.kind == "sleep" and each.outcome == "cancelled" for each in path):
        words.append("A sleep was cut short.")
    if tail_s > notable_s:
        words.append(f"Calls that nothing waited for ran on for {duration(tail_s)}.")
    if gap_s > notable_s:
        words.append(f"There is no record of {duration(gap_s)} of it.")
    return " ".join(words)


def _own_work(path: list[FutureTiming]) -> str:
    names = ["" if each.kind in ("question", "receive") else each.name for each in path]
    name, service_s = _largest(zip(names, (each.split.service_s for each in path), strict=True))
    if not name:
        return f"It waited {duration(service_s)} for the user."
    calls = counted(names.count(name), "call")
    return f"The rest is its own work, above all {duration(service_s)} in {calls} of {name}."


def _causes(path: list[FutureTiming]) -> list[tuple[float, str]]:
    """Each way to lose time, with its cost in seconds."""
    instance, queued_s = _largest((each.instance, each.queued_s) for each in path)
    rest = [
        (it, it.split.waiting_s - it.interrupted_s - it.gated_s - it.unplaced_s - it.queued_s)
        for it in path
    ]
    stopped = max(path, key=attrgetter("interrupted_s"))
    again = f", after which {stopped.name} was sent again" * stopped.sent_again
    unplaced = [(each.name, each.unplaced_s) for each in path]
    retried = [(each.name, rest_s) for each, rest_s in rest if each.attempts > 1]
    retries = counted(sum(each.attempts - 1 for each in path), "failed attempt")
    redone = [each for each in path if each.split.recomputing_s]
    contexts = [each.split.recomputing_s for each in redone if each.kind == "model"]
    states = [each.split.recomputing_s for each in redone if each.kind != "model"]
    return [
        (
            sum(each.interrupted_s for each in path),
            f"in which its host had stopped or the session was parked{again}",
        ),
        (
            sum(each.gated_s for each in path),
            "held by the concurrency limit, until the fleet had room for more work",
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
