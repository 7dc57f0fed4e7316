"""The last snapshots of idle objects, so that their next calls need neither a process that has
waited for them nor a trip to their host."""

from collections import OrderedDict

from stoker.limits import MIB

BYTES_MAX = 256 * MIB
"""Past this the oldest are dropped, and their hosts send them again when they are needed."""


class Snapshots:
    def __init__(self) -> None:
        self._saved: OrderedDict[str, bytes] = OrderedDict()
        self._bytes = 0

    def __contains__(self, object_id: str) -> bool:
        return object_id in self._saved

    def keep(self, object_id: str, state: bytes) -> list[str]:
        """Gives the other objects that had to make room."""
        self.take(object_id)
        self._saved[object_id] = state
        self._bytes += len(state)
        dropped = []
        while self._bytes > BYTES_MAX and len(self._saved) > 1:
            dropped.append(oldest := next(iter(self._saved)))
            self.take(oldest)
        return dropped

    def take(self, object_id: str) -> bytes | None:
        if state := self._saved.pop(object_id, None):
            self._bytes -= len(state)
        return state
