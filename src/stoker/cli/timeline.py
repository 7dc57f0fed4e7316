"""A turn's timeline, as text."""

from __future__ import annotations

import json
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import groupby
from typing import TYPE_CHECKING

from msgspec.structs import astuple

from stoker.cli.text import echo, echo_json, echo_table
from stoker.observe.wording import counted, duration, state_of
from stoker.protocol.replies import text_of

if TYPE_CHECKING:
    from stoker.api.bodies import Timeline
    from stoker.observe.account import FutureTiming
    from stoker.protocol.requests import ChatMessage

ROWS_MAX = 25
_BAR_COLUMNS = 32
_PARTS = {"waiting": ".", "recomputing": "r", "service": "#", "under way": "?", "commit": "c"}
"""The mark for each part of a step's time, in the order of `Split`."""


def echo_timeline(timeline: Timeline, every: bool) -> None:
    status, turn = timeline.status, timeline.turn
    echo(state_of(status.id, status.state))
    echo(
        f"agent {status.agent}, version {status.version}, tenant {status.tenant}; "
        f"{counted(status.turns, 'turn')}, {counted(status.events, 'event')}"
    )
    facts = [f"opened {_moment(status.created_at)} with {timeline.args}"]
    facts += [f"restarted {counted(timeline.restarts, 'time')}"] * bool(timeline.restarts)
    facts += [f"ended {_moment(status.updated_at)}"] * (status.stopped and status.state != "parked")
    echo("; ".join(facts))
    if status.turns > 1:
        others = f"--turn takes {timeline.first_turn} to {status.turns}"
        echo(f"turn {turn.number} began {_moment(turn.began_at)}; {others}")
    if status.error:
        echo(f"\n{status.error.kind}: {status.error.message}", fg="red")
        echo(status.error.traceback, nl=False)
    for failure in status.unhandled:
        echo(f"Unhandled {failure.kind}: {failure.message}", fg="red")
        echo(failure.traceback, nl=False)
    if status.unread:
        echo(f"It has {counted(status.unread, 'unread message')}; --messages lists those it holds.")
    echo(f"\n{turn.why}")
    futures = [
        each
        for each in turn.futures
        if every or each.maybe_critical or (each.critical and each.kind != "agent")
    ]
    if not futures:
        return
    shares = zip(_PARTS.items(), astuple(turn.critical), strict=True)
    legend = (f"{name} ({mark}) {duration(part_s)}" for (name, mark), part_s in shares if part_s)
    echo(f"Critical path: {', '.join(legend)}\n")
    shown = futures if every else sorted(futures, key=lambda f: f.start_s - f.end_s)[:ROWS_MAX]
    rows = [_row(each, turn.length_s) for each in sorted(shown, key=lambda each: each.start_s)]
    headings = ["future", "call", "instance", "time", "waiting", "service", "timeline", "notes"]
    echo_table(headings, rows)
    if len(shown) < len(turn.futures):
        echo(
            f"\nThe longest {len(shown)} on the critical path (*), "
            f"of {counted(len(turn.futures), 'future')}; --all lists them all."
        )


def echo_chats(messages: Sequence[ChatMessage], as_json: bool) -> None:
    for each in messages if as_json else ():
        echo_json(each)
    if not (messages or as_json):
        echo("None of its live agents holds a chat.")
    for (agent, chat), run in groupby(() if as_json else messages, lambda it: (it.agent, it.chat)):
        echo(f"agent {agent}, chat {chat}", fg="green")
        for message in (each.message for each in run):
            calls = json.dumps(message["tool_calls"]) if message.get("tool_calls") else ""
            echo(f"[{message.get('role')}] {text_of(message.get('content'))}{calls}")


def _moment(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _row(future: FutureTiming, length_s: float) -> list[str]:
    notes: list[str] = [future.outcome] if future.outcome != "ok" else []
    if future.moves:
        notes.append(counted(future.moves, "move"))
    if future.attempts > 1:
        notes.append(counted(future.attempts, "attempt"))
    if future.interrupted_s:
        notes.append(
            f"interrupted {duration(future.interrupted_s)}" + ", sent again" * future.sent_again
        )
    if future.split.recomputing_s:
        notes.append(f"recomputed {duration(future.split.recomputing_s)}")
    times_s = future.end_s - future.start_s, future.split.waiting_s, future.split.service_s
    return [
        future.id + "*" * future.critical + "?" * future.maybe_critical,
        future.title,
        future.instance,
        *map(duration, times_s),
        _bar(future, length_s),
        ", ".join(notes),
    ]


def _bar(future: FutureTiming, length_s: float) -> str:
    def column(at_s: float) -> int:
        return round(_BAR_COLUMNS * at_s / length_s) if length_s else 0

    parts = list(zip(_PARTS.values(), astuple(future.split), strict=True))
    if future.kind == "agent":
        parts = [("-", future.end_s - future.start_s)]
    bar, at_s = "", future.start_s
    for mark, part_s in parts:
        bar += mark * (column(at_s + part_s) - column(at_s))
        at_s += part_s
    bar = bar or max(parts, key=lambda part: part[1])[0]
    return f"|{' ' * min(column(future.start_s), _BAR_COLUMNS - len(bar)) + bar:<{_BAR_COLUMNS}}|"
