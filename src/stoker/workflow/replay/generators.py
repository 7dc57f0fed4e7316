"""An agent's async generators. If the garbage collector closed one, a replay would differ. So the
loop holds them all, and closes those that nothing else holds at a turn that it records."""

from __future__ import annotations

import sys
from collections import Counter
from collections.abc import Callable
from contextvars import Context, copy_context
from types import CodeType
from typing import Any

from stoker.workflow.decisions import Decisions, GeneratorId
from stoker.workflow.replay.cycles import is_only_held_by

_COUNTED_A_TURN = 256
"""With more generators than this, only some turns count references, and each last turn does."""
_SEARCHED_MAX = 16
_ALONE = next(map(sys.getrefcount, {0: object()}.values()))


class Generators:
    __slots__ = ("_begun", "_contexts", "_kept", "turn")

    def __init__(self) -> None:
        self.turn = 0
        """How many turns of the loop this step has had."""
        self._kept: dict[GeneratorId, Any] = {}
        self._contexts: dict[GeneratorId, Context] = {}
        self._begun = Counter[str]()

    def keep(self, generator: Any) -> None:
        kept, name = self._kept, generator.ag_code.co_name
        while kept and kept[last := next(reversed(kept))].ag_frame is None:
            self._take(last)
        id = name, self._begun[name]
        self._begun[name] += 1
        kept[id], self._contexts[id] = generator, copy_context()

    def has_unfinished(self) -> bool:
        return any(each.ag_frame is not None for each in self._kept.values())

    def take_oldest(self) -> tuple[Any, Context] | None:
        """The oldest that is unfinished, with the context in which it began."""
        while self._kept:
            if (taken := self._take(next(iter(self._kept))))[0].ag_frame is not None:
                return taken
        return None

    def dropped_code(self) -> list[CodeType]:
        return [self._kept[id].ag_code for id in self._find_dropped()]

    def take_dropped(
        self, decisions: Decisions, is_idle: bool, is_resting: Callable[[], bool]
    ) -> list[tuple[Any, Context]]:
        """Call this after each turn. Reference counts decide at first, and then the record.
        Looking for cycles is slow, so that waits until the agent has no call running."""
        self.turn += 1
        kept, ids = self._kept, list[GeneratorId]()
        if decisions.is_fixed:
            recorded = decisions.current.closed.get(self.turn, ()) if decisions.current else ()
            # Changed code may have no such generator, or may still be running it.
            ids += (id for id in recorded if id in kept and not kept[id].ag_running)
        elif self.has_unfinished():
            decision = decisions.consult()
            is_due = is_idle or not self.turn % (1 + len(kept) // _COUNTED_A_TURN)
            ids = self._find_dropped() if is_due else []
            if is_idle and not ids and is_resting():
                ids = self._find_cycles()
            if ids:
                decision.closed[self.turn] = ids
        return [*map(self._take, ids)]

    def _find_dropped(self) -> list[GeneratorId]:
        kept = self._kept
        if _ALONE not in (counts := [*map(sys.getrefcount, kept.values())]):
            return []
        alone = [id for id, count in zip(kept, counts, strict=True) if count == _ALONE]
        for id in alone:
            if kept[id].ag_frame is None:
                self._take(id)
        return [id for id in alone if id in kept]

    def _find_cycles(self) -> list[GeneratorId]:
        kept = self._kept
        paused = [id for id in kept if kept[id].ag_frame is not None and not kept[id].ag_running]
        return [id for id in paused[:_SEARCHED_MAX] if is_only_held_by(kept, id)]

    def _take(self, id: GeneratorId) -> tuple[Any, Context]:
        return self._kept.pop(id), self._contexts.pop(id)
