"""The directories of a session's ended objects, so that its next forks write only what differs.

They never pass to another session, and go when its binding does. See journal/fast-forks.md.
"""

from collections.abc import Callable, Hashable
from typing import NamedTuple

from stoker.workspace.directory import DurableDirectory
from stoker.workspace.layers import Layer

SPARE_S = 600.0
SPARES_A_SESSION = 32


class _Spare(NamedTuple):
    files: DurableDirectory
    until_s: float


class Spares:
    def __init__(self, remove: Callable[[DurableDirectory], None]) -> None:
        self._remove = remove
        self._by_session: dict[str, list[_Spare]] = {}

    def __bool__(self) -> bool:
        return bool(self._by_session)

    def add(self, session: str, files: DurableDirectory, now: float) -> None:
        (spares := self._by_session.setdefault(session, [])).append(_Spare(files, now + SPARE_S))
        if len(spares) > SPARES_A_SESSION:
            self._remove(spares.pop(0).files)

    def has(self, session: str) -> bool:
        return session in self._by_session

    def take(self, session: str, kind: Hashable, stack: list[Layer]) -> DurableDirectory | None:
        """The nearest to these layers, if to change it costs less than to begin anew."""
        wanted = {layer.name: layer.cost for layer in stack}

        def cost(spare: _Spare) -> int:
            held = {layer.name: layer.cost for layer in spare.files.layers}
            return sum((held | wanted)[name] for name in held.keys() ^ wanted.keys())

        spares = self._by_session.get(session, [])
        best = min((it for it in spares if it.files.kind == kind), key=cost, default=None)
        if best is None or cost(best) >= sum(wanted.values()):
            return None
        spares.remove(best)
        if not spares:
            del self._by_session[session]
        return best.files

    def drop(self, session: str) -> None:
        for spare in self._by_session.pop(session, ()):
            self._remove(spare.files)

    def drop_older(self, until_s: float) -> None:
        for session, spares in list(self._by_session.items()):
            while spares and spares[0].until_s <= until_s:
                self._remove(spares.pop(0).files)
            if not spares:
                del self._by_session[session]
