"""The replies that models have just given, by future, for a viewer who was away meanwhile."""

from collections.abc import Iterable
from itertools import takewhile
from typing import NamedTuple

from stoker.host.storage.history import History
from stoker.host.storage.records import Record
from stoker.protocol.outcomes import OK, Entry

ENDED_S = 90.0
"""The text of a call that has committed is kept this long, for a viewer who was reconnecting. One
whose last push was lost learns of that only when its poll ends, and an outage may come on top."""


class PastReply(NamedTuple):
    at: float
    value: bytes
    label: str


def replies_since(history: History, at: float) -> dict[str, PastReply]:
    """Those in the journals of the agents that have not ended."""
    journals = history.journals.values()
    return _replies(entry for journal in journals for entry in _since(reversed(journal), at))


def last_replies(tail: list[Record], wall: float) -> dict[str, PastReply]:
    """Those of an owner's last moments, from the records that it left in the log."""
    return _replies(_since((it for it in reversed(tail) if type(it) is Entry), wall - ENDED_S))


def _since(newest_first: Iterable[Entry], at: float) -> Iterable[Entry]:
    return takewhile(lambda entry: entry.at >= at, newest_first)


def _replies(entries: Iterable[Entry]) -> dict[str, PastReply]:
    return {
        f"{entry.agent}.{entry.index}": PastReply(entry.at, bytes(entry.value), entry.label)
        for entry in entries
        if entry.status is OK and entry.finish_reason and entry.value
    }
