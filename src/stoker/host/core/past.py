"""The replies that models have just given, by future, for a viewer who was away meanwhile."""

from collections.abc import Iterable
from itertools import chain, takewhile
from typing import NamedTuple

from stoker.host.storage.history import History
from stoker.host.storage.records import Record
from stoker.protocol.live import ENDED_S
from stoker.protocol.outcomes import OK, Entry, OutcomeStatus


class PastReply(NamedTuple):
    at: float
    value: bytes
    label: str


def is_a_reply(entry: Entry) -> bool:
    """Whether its value is a model's message, or what viewers saw of one that was cancelled."""
    if entry.status is OK:
        return bool(entry.value) if entry.finish_reason else False
    is_cancelled = entry.status is OutcomeStatus.CANCELLED
    return is_cancelled and entry.label is not None and bool(entry.value)


def replies_since(history: History, at: float) -> dict[str, PastReply]:
    """Those that a history has, of its live agents and of those that ended in this turn."""
    journals = history.journals.values()
    live = (entry for journal in journals for entry in _since(reversed(journal), at))
    return _replies(chain(live, (it for it in history.last_replies.values() if it.at >= at)))


def last_replies(tail: list[Record], wall: float) -> dict[str, PastReply]:
    """Those of an owner's last moments, from the records that it left in the log."""
    return _replies(_since((it for it in reversed(tail) if type(it) is Entry), wall - ENDED_S))


def _since(newest_first: Iterable[Entry], at: float) -> Iterable[Entry]:
    return takewhile(lambda entry: entry.at >= at, newest_first)


def _replies(entries: Iterable[Entry]) -> dict[str, PastReply]:
    return {
        f"{entry.agent}.{entry.index}": PastReply(entry.at, bytes(entry.value), entry.label or "")
        for entry in filter(is_a_reply, entries)
    }
