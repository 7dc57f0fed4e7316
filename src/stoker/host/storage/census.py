"""A shard's resting sessions, counted as they come and go, so that no reading of the metrics has to
visit a million of them."""

from collections import Counter
from collections.abc import Mapping
from heapq import nlargest
from typing import Any

from stoker.host.storage.records import LooseEnds, Row
from stoker.protocol.requests import LATEST_ENDS

Sort = tuple[str, str, bool, bool, bool]
"""A session's state and version, and whether it is between turns, has an unhandled failure, and has
an unread message."""
End = tuple[float, bool]
"""When a session ended, and whether it failed."""
JUDGED = {"done": False, "failed": True}
"""The endings that say whether the app works."""


def sort_of(state: str, version: str, between_turns: bool, loose: LooseEnds | None) -> Sort:
    if loose is None:
        return state, version, between_turns, False, False
    return state, version, between_turns, bool(loose.unhandled), loose.unread > 0


class CountedRows(dict[str, Row]):
    """Rows by id. Only the methods below may change it, and no row may change while it is here."""

    __slots__ = "_ends", "_latest", "sorts"

    def __init__(self) -> None:
        self.sorts = Counter[Sort]()
        self._ends: dict[str, End] = {}
        self._latest: list[End] | None = []

    def latest_ends(self) -> list[End]:
        """The last `LATEST_ENDS`, newest first."""
        if self._latest is None:
            self._latest = nlargest(LATEST_ENDS, self._ends.values())
        return self._latest

    def __setitem__(self, id: str, row: Row) -> None:
        if id in self:
            self._uncount(id, self[id])
        super().__setitem__(id, row)
        self.sorts[sort_of(row.state, row.version, row.between_turns, row.loose_ends)] += 1
        if row.state in JUDGED:
            self._ends[id], self._latest = (row.updated_at, JUDGED[row.state]), None

    def add_all(self, rows: Mapping[str, Row]) -> None:
        for id, row in rows.items():
            self[id] = row

    def pop(self, id: str, default: Any = None) -> Any:
        if id not in self:
            return default
        self._uncount(id, row := super().pop(id))
        return row

    def clear(self) -> None:
        super().clear()
        self.sorts, self._ends, self._latest = Counter(), {}, []

    def _uncount(self, id: str, row: Row) -> None:
        self.sorts[sort_of(row.state, row.version, row.between_turns, row.loose_ends)] -= 1
        if (end := self._ends.pop(id, None)) and self._latest and end >= self._latest[-1]:
            self._latest = None
