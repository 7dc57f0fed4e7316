"""Tells a timeout that is moved by a delay from one that is moved to a certain time."""

import dis
import re
from functools import lru_cache
from types import CodeType, FrameType

Reading = tuple[CodeType, int, float]
"""The code that read the loop's clock, its place there, and the time."""
_NOW, _LATER = "the clock's time", "that plus something"
_CALLS = {"CALL": -1, "CALL_KW": -2}
"""Where each has its last argument on the stack."""
_IDLE = frozenset({"EXTENDED_ARG", "KW_NAMES", "NOP", "PRECALL", "PUSH_NULL"})


def moves_by_a_delay(mover: FrameType | None, reading: Reading | None, now: float) -> bool:
    """`Timeout.reschedule` takes only a time. It counts as a delay if its caller has just read the
    clock, and passes the very sum of that and something else."""
    if mover is None or reading is None or reading[0] is not mover.f_code or reading[2] != now:
        return False
    return _passes_a_sum(mover.f_code, reading[1], mover.f_lasti)


@lru_cache(maxsize=256)
def _passes_a_sum(code: CodeType, read_at: int, called_at: int) -> bool:
    """Follow the clock's time from one place to the other. A branch or another call loses it."""
    path = [each for each in dis.get_instructions(code) if read_at < each.offset <= called_at]
    if not path or path[-1].opname not in _CALLS or any(each.is_jump_target for each in path):
        return False
    stack, variables = [""] * 2 * len(path) + [_NOW], dict[str, str]()
    for each in path[:-1]:
        if each.opname in ("BINARY_OP", "BINARY_SUBSCR"):
            operands = stack.pop(), stack.pop()
            stack.append(_LATER if each.argrepr in ("+", "+=") and _NOW in operands else "")
        elif each.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            stack[-1] = ""
        elif each.opname in ("LOAD_CONST", "LOAD_GLOBAL", "LOAD_SMALL_INT"):
            stack.append("")
        elif uses := re.findall(r"(LOAD|STORE)_(?:FAST|DEREF)", each.opname):
            # From Python 3.13, one instruction may use two variables.
            for use, name in zip(uses, each.argrepr.split(", "), strict=True):
                if use == "LOAD":
                    stack.append(variables.get(name, ""))
                else:
                    variables[name] = stack.pop()
        elif each.opname not in _IDLE:
            return False
    return stack[_CALLS[path[-1].opname]] == _LATER
