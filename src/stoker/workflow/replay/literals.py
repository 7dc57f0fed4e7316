"""Tells a value that is written out in a call's arguments from one that the program worked out."""

import dis
from enum import Enum, Flag
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any

_DEPTH_MAX = 4
_ATTRIBUTE = "LOAD_METHOD", "LOAD_ATTR"
_PUTS = "put", "put_nowait"


def is_written_out(value: Any, caller: FrameType) -> bool:
    """Whether the call that this frame is making spells out all of it, as `("done", State.END)`."""
    return _is_made_of(value, *_spelled(caller.f_code, caller.f_lasti), _DEPTH_MAX)


def _is_made_of(value: Any, constants: list[Any], names: set[str], depth: int) -> bool:
    if any(value is each for each in constants):
        return True
    if isinstance(value, Enum):
        members = [*value] if isinstance(value, Flag) else [value]
        return value.name in names or (bool(members) and all(it.name in names for it in members))
    if not (type(value) in (tuple, list, dict) and value and depth):
        return False
    parts = [*value, *value.values()] if type(value) is dict else value
    return all(_is_made_of(part, constants, names, depth - 1) for part in parts)


@lru_cache(maxsize=256)
def _spelled(code: CodeType, place: int) -> tuple[list[Any], set[str]]:
    """The constants and the attributes' names in the source of the expression at that place."""
    before = [each for each in dis.get_instructions(code) if each.offset <= place]
    start, end = _span(before[-1])
    inside = [it for it in before if start <= _span(it)[0] and _span(it)[1] <= end]
    # What comes before `put` only picks the queue, as in `queues["out"].put(...)`.
    puts = (n for n, it in enumerate(inside) if it.opname in _ATTRIBUTE and it.argval in _PUTS)
    inside = inside[next(puts, 0) :]
    if any("_IF_" in it.opname or it.opname == "BINARY_SUBSCR" for it in inside):
        return [], set()  # It chooses among them, perhaps by a message.
    constants = [it.argval for it in inside if it.opname in ("LOAD_CONST", "LOAD_SMALL_INT")]
    constants += [part for each in constants if type(each) is tuple for part in each]
    return constants, {it.argval for it in inside if it.opname == "LOAD_ATTR"}


def _span(instruction: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    line, end_line, column, end_column = (each or 0 for each in instruction.positions or [0] * 4)
    return (line, column), (end_line, end_column)
