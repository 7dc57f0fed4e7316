"""The critical path of a turn: the chain of calls that each agent really waited for.

Each span names the call whose outcome let it start, and the one whose outcome had it cancelled.
So the path is read backwards from an agent's end. See journal/true-causes.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import inf
from typing import NamedTuple

from stoker.protocol.requests import CANCEL, END, RESTART, TIMEOUT, Span

ROOT = "0"
MARKS = (CANCEL, END, RESTART)
STEP_KINDS = ("model", "tool", "method")
RESTS = {"question": 1, "sleep": 2, "receive": 3}
"""Of an agent that waits for several calls, the path has its work, and else the lowest."""


class Path(NamedTuple):
    """Calls are named by agent and index. Each has the time at which the wait for it was cut
    short, or infinity."""

    critical: dict[tuple[str, int], float]
    possible: dict[tuple[str, int], float]
    """Their agent was waiting for some of these, and nothing says which."""


def critical_path(spans: list[Span], under_way: bool) -> Path:
    """`under_way`: the turn was still waiting for its open calls at its end."""
    by_agent: defaultdict[str, dict[int, Span]] = defaultdict(dict)
    heard_at: dict[str, float] = {}
    for span in spans:
        by_agent[span.agent][span.index] = span
        agent, at = span.agent, 0.0 if span.kind in RESTS else span.committed_at or 0.0
        while agent and at > heard_at.get(agent, 0.0):
            heard_at[agent], agent = at, agent.rpartition(".")[0]
    path, agents = Path({}, {}), [ROOT]
    while agents:
        agent = agents.pop()
        for span, until in _Walk(by_agent[agent], heard_at, path.possible).back(under_way):
            path.critical[agent, span.index] = until
            if span.kind == "agent":
                agents.append(f"{agent}.{span.index}")
    return path


class _Walk:
    """Through one agent's calls."""

    def __init__(
        self,
        calls: dict[int, Span],
        heard_at: dict[str, float],
        possible: dict[tuple[str, int], float],
    ) -> None:
        """`heard_at` has the time of the latest outcome in each agent or its children. The walk
        adds to `possible`."""
        self._calls = calls
        self._heard_at = heard_at
        self._possible = possible
        self._cancelled = {
            span.cancelled_by: span
            for span in sorted(calls.values(), key=lambda it: (it.cancelled_first, -it.index))
            if span.cancelled_by is not None and span.kind != "sleep"
        }

    def back(self, under_way: bool) -> Iterator[tuple[Span, float]]:
        link, until, seen, has_calls = self._last(under_way), inf, set[int](), False
        while link is not None and link.index not in seen:
            seen.add(link.index)
            if link.kind == CANCEL:
                until, link = self._interrupted_by(link)
                continue
            if _is_timeout(link) and (at := link.finished_at) and (slow := self._work_at(at)):
                until, link = at, slow  # The agent stopped waiting, and let it run on.
                continue
            was_idle = link.kind == "receive" and until < inf and not has_calls
            if link.kind not in MARKS and not was_idle:
                has_calls = True
                yield link, until
            until, link = inf, self._waited_for(link.cause)

    def _interrupted_by(self, cancel: Span) -> tuple[float, Span | None]:
        """Until when the agent waited for which call. If that is unknown, the call before."""
        at, first = cancel.ready_at, self._cancelled.get(cancel.index)
        open_ = self._open_at(at)
        if awaited := _marked(open_):
            return at, min(awaited, key=_precedence)
        if first and first.cancelled_first and not any(it.kind == "sleep" for it in open_):
            return at, first
        if only := self._awaited_at(at):
            return at, only
        newest = max(open_, key=lambda span: span.ready_at, default=None)
        return inf, newest and self._waited_for(newest.cause)

    def _work_at(self, at: float) -> Span | None:
        if all(span.kind in RESTS for span in self._open_at(at)):
            return None
        span = self._awaited_at(at)
        return span if span and span.kind not in RESTS else None

    def _stopped_by_message(self) -> Span | None:
        """The call that raced the wait for the next turn's message, and lost."""
        for index, span in self._cancelled.items():
            message = self._calls.get(index)
            if message and message.kind == "receive" and message.ready_at <= span.ready_at:
                return span
        return None

    def _waited_for(self, index: int | None) -> Span | None:
        """What the agent was waiting for when it got this call's outcome."""
        span = None if index is None else self._calls.get(index)
        for _ in self._calls:  # Nobody waits for a call that they have cancelled.
            if span is None or span.cancelled_by is None:
                break
            span = self._calls.get(span.cancelled_by)
        first = self._cancelled.get(span.index) if span and _is_timeout(span) else None
        return first if first and first.cancelled_first else span

    def _open_at(self, at: float) -> list[Span]:
        """A timeout counts only if nothing else is open."""
        calls = (span for span in self._calls.values() if span.kind not in MARKS)
        open_ = [span for span in calls if span.ready_at < at <= (span.finished_at or inf)]
        return [span for span in open_ if not _is_timeout(span)] or open_

    def _awaited_at(self, at: float) -> Span | None:
        """None if it had several calls open and was not asked. Work that nothing waits for still
        keeps a turn going, which a receive does not."""
        open_ = self._open_at(at)
        work = [span for span in open_ if span.kind != "receive"]
        if not (awaited := _marked(open_)) and len(work) > 1:
            self._possible |= {(span.agent, span.index): at for span in work}
            return None
        chosen = [span for span in awaited if span.kind != "receive"] or work or open_
        return min(chosen, key=_precedence, default=None)

    def _last(self, under_way: bool) -> Span | None:
        """The last call whose outcome led to anything, or one that followed from it."""
        calls = self._calls.values()
        if end := next((span for span in calls if span.kind == END), None):
            return end
        awaited = self._awaited_at(inf) if under_way else None
        if awaited and awaited.kind != "receive":
            return awaited
        if stopped := self._stopped_by_message():
            return stopped
        causes = {span.cause for span in calls if span.cause is not None}
        led_on = self._latest(filter(None, map(self._waited_for, causes)))
        since = self._ended_at(led_on) if led_on else -inf
        later = (
            span
            for span in calls
            if span.kind not in RESTS and span.cancelled_by is None
            if (span.agent, span.index) not in self._possible
            if not led_on or self._waited_for(span.cause) is led_on or span.status is None
        )
        last = self._latest(later)
        return last if last and self._ended_at(last) >= since else led_on

    def _latest(self, spans: Iterable[Span]) -> Span | None:
        return max(spans, key=lambda span: (self._ended_at(span), span.index), default=None)

    def _ended_at(self, span: Span) -> float:
        return span.committed_at or self._heard_at.get(f"{span.agent}.{span.index}", span.ready_at)


def is_resting(spans: list[Span]) -> bool:
    """Whether an open question or sleep keeps a turn from its end."""
    kinds = {span.kind for span in spans if span.status is None and not _is_timeout(span)}
    return "question" in kinds or ("sleep" in kinds and "receive" not in kinds)


def _is_timeout(span: Span) -> bool:
    return span.kind == "sleep" and span.name == TIMEOUT


def _marked(open_: list[Span]) -> list[Span]:
    """The calls that their agent said it was waiting for, unless it has made another since."""
    is_current = all(span.awaited is not None for span in open_)
    return [span for span in open_ if span.awaited] if is_current else []


def _precedence(span: Span) -> tuple[int, float]:
    return RESTS.get(span.kind, 0), span.ready_at
