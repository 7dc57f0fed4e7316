"""The paths through a function's bytecode, and what lies on those that a frame can still take.

It follows from the agent's code alone, so replay repeats it exactly.
"""

import dis
import re
import sys
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any, NamedTuple

_READ_ANY_VARIABLE = {"locals", "vars", "eval", "exec"}
_GOES_NO_FURTHER = re.compile(r"RETURN_(VALUE|CONST)|(RE)?RAISE|JUMP_(FOR|BACK)WARD|CLEANUP_THROW")
"""The last goes on only if the awaited coroutine returns, which the `await`'s own path covers."""
_NOT_LOCAL = ":"
"""Marks the name of an attribute or a global."""
_CANCELLED = "!"
"""Marks a variable that is read only to cancel it."""
_CALLING = "PRECALL", "CALL"
_TESTS = "POP_JUMP", "JUMP_IF", "TO_BOOL", "UNARY_NOT", "STORE_"
_HANDLES = {"PUSH_EXC_INFO": 1, "POP_EXCEPT": -1}
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_VARIABLES = {*dis.haslocal, *dis.hasfree}


def variables_to_come(frame: FrameType, raising: bool, cancels: bool) -> frozenset[str]:
    """Those that it may yet read. `raising`: its `await` is going to raise. `cancels`: a statement
    such as `job.cancel()` counts."""
    names = _live_names(frame.f_code, frame.f_lasti, raising)
    return frozenset(name.removeprefix(_CANCELLED) for name in names) if cancels else names


def names_to_come(frame: FrameType, raising: bool) -> set[str]:
    """The attributes and globals that the code which it has left to run mentions."""
    names = _live_names(frame.f_code, frame.f_lasti, raising)
    return {name[1:] for name in names if name.startswith(_NOT_LOCAL)}


def names_in(code: CodeType) -> set[str]:
    inner = (names_in(each) for each in code.co_consts if type(each) is CodeType)
    return set(code.co_names).union(_names_for_getattr(code), *inner)


def _names_for_getattr(code: CodeType) -> set[str]:
    constants = [*code.co_consts] if "getattr" in code.co_names else []
    constants += (part for each in [*constants] if type(each) is tuple for part in each)
    return {each for each in constants if type(each) is str}


class _Step(NamedTuple):
    """One instruction."""

    reads: set[str]
    writes: set[str]
    following: list[int]
    handler: int


def looks_at_result(caller: FrameType) -> bool:
    """It tests, or keeps for use, what the call that it is making will return."""
    later = (each for each in dis.get_instructions(caller.f_code) if each.offset > caller.f_lasti)
    after = next(each for each in later if each.opname not in ("CALL", "EXTENDED_ARG"))
    if after.opname.startswith("STORE_FAST"):
        name, *next_used = _variables_in(after)
        return name in next_used or name in _live_names(caller.f_code, next(later).offset, False)
    return after.opname.startswith(_TESTS)


def _is_method(each: dis.Instruction, name: str) -> bool:
    """It looks this one up in order to call it."""
    if sys.version_info < (3, 12):
        return each.opname == "LOAD_METHOD" and bool(each.argval == name)
    return each.opname == "LOAD_ATTR" and each.argval == name and bool((each.arg or 0) & 1)


def _only_cancels(following: list[dis.Instruction]) -> bool:
    rest = (each.opname for each in following[1:] if each.opname not in _CALLING)
    return bool(following) and _is_method(following[0], "cancel") and next(rest, "") == "POP_TOP"


@lru_cache(maxsize=1024)
def waits_in_finally(code: CodeType, offset: int) -> bool:
    """Or in `__aexit__`. Only such an `await` has a copy that runs for one more exception."""
    instructions = {each.offset: each for each in dis.get_instructions(code)}
    awaits: dict[int, Any] = {
        at: (each.positions, each.arg)
        for at, each in instructions.items()
        if each.opname in ("GET_AWAITABLE", "GET_ANEXT")
    }
    here = max((at for at in awaits if at <= offset), default=-1)
    copies = [at for at, source in awaits.items() if at != here and source == awaits.get(here)]
    if not copies:
        return False
    steps, handled, due = _analyse(code)[0], {-1: 0}, [(0, 0)]
    for at, count in due:
        if at not in handled:
            handled[at] = count + _HANDLES.get(instructions[at].opname, 0)
            due += ((each, handled[at]) for each in (*steps[at].following, steps[at].handler))
    return any(handled.get(at, 0) > handled.get(here, 0) for at in copies)


def _live_names(code: CodeType, offset: int, raising: bool) -> frozenset[str]:
    """The variables that some path from `offset` reads before it assigns them."""
    steps, live = _analyse(code)
    while offset > 0 and offset not in steps:
        offset -= 1
    return live[steps[offset].handler if raising else offset]


@lru_cache(maxsize=256)
def _analyse(code: CodeType) -> tuple[dict[int, _Step], dict[int, frozenset[str]]]:
    steps = _steps(code)
    live = {at: frozenset[str]() for at in (*steps, -1)}
    changed = True
    while changed:
        changed = False
        for at, step in reversed(steps.items()):
            later = frozenset[str]().union(*(live[each] for each in step.following))
            names = later - step.writes | step.reads | live[step.handler]
            changed |= names != live[at]
            live[at] = later if names == later else names
    return steps, live


def _steps(code: CodeType) -> dict[int, _Step]:
    instructions = list(dis.get_instructions(code))
    handlers = {
        at: entry.target
        for entry in dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
        for at in range(entry.start, entry.end)
    }
    steps = {}
    for n, each in enumerate(instructions):
        following = instructions[n + 1 : n + 5]
        step = steps[each.offset] = _Step(set(), set(), [], handlers.get(each.offset, -1))
        if following and not _GOES_NO_FURTHER.match(each.opname):
            step.following.append(following[0].offset)
        if each.opcode in _JUMPS:
            step.following.append(each.argval)
        elif each.opcode in dis.hasname and each.opname.startswith("LOAD"):
            step.reads.add(_NOT_LOCAL + each.argval)
            if each.opname == "LOAD_GLOBAL" and each.argval in _READ_ANY_VARIABLE:
                step.reads.update(code.co_varnames, code.co_cellvars, code.co_freevars)
            elif each.opname == "LOAD_GLOBAL" and each.argval == "super":
                step.reads.update(code.co_varnames[:1])
            elif each.argval == "getattr":
                step.reads.update(_NOT_LOCAL + name for name in _names_for_getattr(code))
        elif type(each.argval) is CodeType:
            step.reads.update(_NOT_LOCAL + name for name in names_in(each.argval))
        elif each.opcode in _VARIABLES:
            names = _variables_in(each)
            for verb, name in zip(re.findall("LOAD|STORE", each.opname), names, strict=False):
                if verb == "STORE":
                    step.writes.add(name)
                elif name not in step.writes:
                    is_cancelled = name == names[-1] and _only_cancels(following)
                    step.reads.add(_CANCELLED * (is_cancelled and names.count(name) == 1) + name)
    return steps


def _variables_in(instruction: dis.Instruction) -> tuple[str, ...]:
    """From Python 3.13 one instruction can load or store two."""
    return instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
