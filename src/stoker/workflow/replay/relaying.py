"""Tells a task that passes a message on as its result from one that has used the message."""

import dis
from functools import lru_cache
from itertools import pairwise
from types import CodeType
from typing import Any

from stoker.workflow.encoding.records import attributes_of

_PARTS_MAX = 10_000
_TEXT_PAIRS_MAX = 10_000


def relays(task: Any, message: Any) -> bool:
    """Whether the result of a task that has returned may hold the message, or some of it."""
    code = getattr(task.get_coro(), "cr_code", None)
    if code is not None and _returns_only_constants(code):
        return False
    if task._result is None:
        return message is None
    given, returned = _leaves(message), _leaves(task._result)
    if given is None or returned is None or given & returned:
        return True
    said, repeated = _texts(given), _texts(returned)
    if len(said) * len(repeated) > _TEXT_PAIRS_MAX:
        return True
    return any(one in other or other in one for one in said for other in repeated)


@lru_cache(maxsize=1024)
def _returns_only_constants(code: CodeType) -> bool:
    return all(
        before.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and not last.is_jump_target
        for before, last in pairwise(dis.get_instructions(code))
        if last.opname == "RETURN_VALUE"
    )


def _leaves(value: Any) -> set[tuple[type, Any]] | None:
    """The parts that have no parts of their own, with their types. None if there are too many."""
    leaves, parts, seen = set[tuple[type, Any]](), [value], set[int]()
    for part in parts:
        if len(parts) > _PARTS_MAX:
            return None
        if id(part) in seen:
            continue
        seen.add(id(part))
        if isinstance(part, list | tuple | set | frozenset):
            inner = [*part]
        else:
            inner = [*(part if isinstance(part, dict) else attributes_of(part)).values()]
        parts += inner
        if not inner:
            leaves.add((type(part), part if type(part).__hash__ is not None else None))
    return leaves


def _texts(leaves: set[tuple[type, Any]]) -> list[str]:
    return [leaf.strip().casefold() for kind, leaf in leaves if kind is str and leaf.strip()]
