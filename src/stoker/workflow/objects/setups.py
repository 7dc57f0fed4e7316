"""Finds the blocks that set something up on first use, such as `if _client is None: ...`."""

from __future__ import annotations

import dis
import inspect
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from itertools import dropwhile, pairwise
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from stoker.workflow.objects import scopes
from stoker.workflow.objects.graph.layouts import per_class

NAMING = dis.hasname + dis.hasfree
_LOADS = ("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_ATTR")
_SKIPS_IF_SET = ("IF_TRUE", "IF_NOT_NONE", "IF_TRUE_OR_POP")
_SKIPS_IF_UNSET = ("IF_FALSE", "IF_NONE")
_ENDS_A_PATH = ("RETURN_VALUE", "RETURN_CONST", "RAISE", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")
_CHANGING_METHODS = frozenset(
    {
        "add",
        "append",
        "clear",
        "discard",
        "extend",
        "insert",
        "pop",
        "remove",
        "setdefault",
        "update",
    }
)
SETS_ANY_NAME = frozenset({"setattr", "delattr", "vars", "__dict__"})
READS_A_FILE = frozenset({"open", "read_text", "read_bytes", "dotenv_values"})
_READS = READS_A_FILE | {"environ", "environb", "getenv"}
_CHANCE = re.compile(
    r"u?random|uuid|token_[bhu]|time|(utc)?now$|today|tempfile|mk.temp|getpid|step$"
)
"""The start of a name by which a block could make another value each time."""


class Setup(NamedTuple):
    guard: str
    """The block runs only while this variable is unset."""
    names: frozenset[str]
    """Those in the block, and in the app's functions that it calls."""
    makes: frozenset[str]
    """Those that no other code visibly changes. None, if the block reads an argument or an earlier
    local variable, since it may then do something else the next time."""
    stores: frozenset[str]
    """Those that it visibly changes."""
    acts_outside: bool
    """It calls or sets something, takes no argument, returns nothing and leaves `self` alone."""
    reads_self: bool
    reads_arguments: bool
    """It reads a local variable, and its function has an argument or `self` to fill that from."""
    code: CodeType
    offsets: range
    """Of the block's instructions in `code`."""

    @property
    def reads_configuration(self) -> bool:
        return not _READS.isdisjoint(self.names)

    @property
    def reads_only_files(self) -> bool:
        return self.names.isdisjoint(_READS - READS_A_FILE)

    @property
    def texts(self) -> set[str]:
        steps = (step for step in dis.get_instructions(self.code) if step.offset in self.offsets)
        return {s.argval for s in steps if s.opname == "LOAD_CONST" and type(s.argval) is str}

    @property
    def has_chance(self) -> bool:
        return any(map(_CHANCE.match, self.names - {"timeout"}))


def codes(code: CodeType) -> Iterator[CodeType]:
    """A function's code, and that of the functions and comprehensions inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes(constant)


def all_names(code: CodeType) -> list[str]:
    return [name for inner in codes(code) for name in inner.co_names + inner.co_freevars]


def find(functions: list[FunctionType], guards: Collection[str]) -> list[Setup]:
    owners = {
        (code, id(function.__globals__)): function  # Equal code in two modules compares equal.
        for function in functions
        for code in codes(function.__code__)
        if any(name in guards for name in code.co_names + code.co_freevars)
    }
    listings = [(code, f, list(dis.get_instructions(code))) for (code, _), f in owners.items()]
    uses = [scopes.variables(function, steps) for _, function, steps in listings]
    setups = []
    for code, function, steps in listings:
        for guard, block in _blocks(steps, guards):
            names = _names(block)
            callees = [each for each in functions if scopes.may_call(function, names, each)]
            called = [each.__code__ for each in callees]
            names.update(*map(all_names, called))
            own = scopes.variables(function, block)
            for each in callees:
                for inner in codes(each.__code__):
                    own |= scopes.variables(each, dis.get_instructions(inner))
            others = [
                (listing, shared)
                for (other, _, listing), used in zip(listings, uses, strict=True)
                if all(other is not each for each in (code, *called))
                if (shared := scopes.in_common(own, used))
            ]
            rest = [s for s in steps if not block[0].offset <= s.offset <= block[-1].offset]
            changed = _changed(rest).union(*(_changed(each) & shared for each, shared in others))
            takes_input = _takes_input(code, block)
            makes = () if takes_input else names - changed
            bodies = [block, *(list(dis.get_instructions(each)) for each in called)]
            outside = not takes_input and _only_acts(block, guard)
            outside = outside and not any(_changes_self(body, guard) for body in bodies)
            outside = outside and not any(guard in shared for _, shared in others)
            offsets = range(block[0].offset, block[-1].offset + 1)
            stores = frozenset().union(*map(_changed, bodies))
            found = frozenset(names), frozenset(makes), stores
            reads = (
                any(map(loads_self, block)),
                takes_input and (has_arguments(code) or code.co_argcount > 0),
            )
            setups.append(Setup(guard, *found, outside, *reads, code, offsets))
    return setups


def find_loose(functions: list[FunctionType], guards: Collection[str]) -> list[Setup]:
    """Blocks that fill a variable after any test of it, as with `if a is None or a.closed:` and
    `if key not in a:`. Nothing is known of them but where they end. In a function that has no
    arguments and returns the variable, that is on return: a new process would do the rest alike."""
    found, none = [], frozenset[str]()
    for code in (code for function in functions for code in codes(function.__code__)):
        named = [name for name in code.co_names + code.co_freevars if name in guards]
        steps = list(dis.get_instructions(code)) if named else []
        for guard in _changed(steps).intersection(named):
            if offsets := _tested_then_filled(steps, guard):
                pairs = pairwise(steps)
                gives_it = any(a.argval == guard and b.opname == "RETURN_VALUE" for a, b in pairs)
                if gives_it and not (code.co_argcount or has_arguments(code)):
                    offsets = range(steps[-1].offset + 1)
                found.append(Setup(guard, none, none, none, False, False, False, code, offsets))
    return found


def _tested_then_filled(steps: list[dis.Instruction], name: str) -> range | None:
    mentions, changes = _mentions(steps, name)
    cleared = {b.offset for a, b in pairwise(steps) if a.opname == "LOAD_CONST"}
    changes = [offset for offset in changes if offset not in cleared]
    if not changes or mentions[0] == changes[0]:
        return None
    before = [step for step in steps if mentions[0] < step.offset < changes[0]]
    ends = [step.argval for step in before if "_IF_" in step.opname]
    if not ends:
        return None
    return range(mentions[0], max(ends) if max(ends) > changes[0] else steps[-1].offset + 1)


def _mentions(steps: list[dis.Instruction], name: str) -> tuple[list[int], list[int]]:
    """The offsets at which it is named, and those of them at which it is changed."""
    named = [s.offset for s in steps if s.opcode in NAMING and s.argval == name]
    return named, sorted(changed_at(steps).intersection(named))


def fills_without_looking(function: FunctionType, name: str) -> bool:
    """Whether the first thing that it does with a container is to put something there."""
    steps = list(dis.get_instructions(function))
    mentions, changes = _mentions(steps, name)
    first = {
        _start(step) for step in steps if step.offset in changes[:1] and step.offset == mentions[0]
    }
    verbs = (s.argval if s.opname[:4] == "LOAD" else s.opname for s in steps if _start(s) in first)
    return any(verb in ("STORE_SUBSCR", "append", "add", "insert") for verb in verbs)


def keys_read_from_files(functions: list[FunctionType]) -> dict[str, set[str]]:
    """For each `a` of a line such as `a["key"] = file.read()`, the keys, in lower case."""
    found = defaultdict[str, set[str]](set)
    for function in (each for each in functions if READS_A_FILE & {*each.__code__.co_names}):
        lines = defaultdict[object, list[dis.Instruction]](list)
        for step in dis.get_instructions(function):
            lines[line_of(step)].append(step)
        for line in lines.values():
            if _names(line) & {"read", "readline", "read_text"}:
                keys = {
                    a.argval
                    for a, b in pairwise(line)
                    if b.opname == "STORE_SUBSCR" and a.opname == "LOAD_CONST"
                }
                for name in _changed(line):
                    found[name].update(str(key).lower() for key in keys)
    return found


def changed_by_async_code(functions: list[FunctionType], but: set[str]) -> set[str]:
    """The names that async functions, and those that they name, visibly change. Among them is the
    class of each method that changes `self`."""
    waiting = [each for each in functions if inspect.iscoroutinefunction(each)]
    by_name = defaultdict[str, list[FunctionType]](list)
    for each in functions:
        by_name[each.__name__].append(each)
    found: set[str] = set()
    for function in waiting:
        found.update(*map(_changed_in, codes(function.__code__)))
        code = function.__code__
        if _changed_in(code) - but and code.co_name != "__init__" and _changes_its_object(code):
            found.add(function.__qualname__.rpartition(".")[0])
        waiting += (f for name in all_names(function.__code__) for f in by_name.pop(name, ()))
    return found - but


@cache
def _changed_in(code: CodeType) -> frozenset[str]:
    return frozenset(_changed(list(dis.get_instructions(code))))


@cache
def _changes_its_object(code: CodeType) -> bool:
    return _changes_self(list(dis.get_instructions(code)), "")


def may_change(function: FunctionType, name: str) -> bool:
    return any(name in _changed_in(code) for code in codes(function.__code__))


def uses_past_its_change(function: FunctionType, name: str) -> bool:
    """Whether it can skip every change that it makes to a variable, and then read that."""
    steps = list(dis.get_instructions(function))
    mentions, changes = _mentions(steps, name)
    return can_reach(steps, set(mentions).difference(changes), changes, past_loops=False)


def can_reach(
    steps: list[dis.Instruction],
    goals: Collection[int],
    stops: Collection[int],
    past_loops: bool = True,
) -> bool:
    """Whether a path comes to a goal's offset before a stop's. A loop is taken to run."""
    at = {step.offset: number for number, step in enumerate(steps)}
    reached = [0] if goals else []
    for number in reached:
        step = steps[number]
        if step.offset in goals:
            return True
        if step.offset in stops:
            continue
        jumps = step.opcode in dis.hasjrel
        if step.opname == "FOR_ITER":
            jumps = past_loops and not any(step.offset < each < step.argval for each in stops)
        onward = [at[step.argval]] if jumps else []
        if not step.opname.startswith(_ENDS_A_PATH):
            onward.append(number + 1)
        reached += (each for each in onward if each not in reached and each < len(steps))
    return False


def changed_at(steps: list[dis.Instruction]) -> set[int]:
    """The offsets of the instructions that begin an expression such as `a.b[c] = 1`."""
    starts = {_start(step) for step in steps if _is_a_change(step)}
    return {step.offset for step in steps if _start(step) in starts}


def line_of(step: dis.Instruction) -> object:
    return step.positions and step.positions.lineno


class Changes(NamedTuple):
    """What some code may do to variables other than those of `self`, by their names."""

    assigned: set[str]
    edited: set[str]
    """It changes them in place, or keeps them in a local variable through which it could."""
    own: set[str]
    """The attributes of `self` that it names."""


def changes(functions: list[FunctionType]) -> Changes:
    found = Changes(set(), set(), set())
    for code in (code for function in functions for code in codes(function.__code__)):
        for known, more in zip(found, _changes_of(code), strict=True):
            known |= more
    return found


@cache
def _changes_of(code: CodeType) -> Changes:
    steps = list(dis.get_instructions(code))
    on_self = {each.offset for a, b in pairwise(steps) if loads_self(a) for each in (a, b)}
    # In `self.a += 1` the attribute is read after a copy, and assigned at the same place.
    copied = zip(steps, steps[1:], steps[2:], strict=False)
    updated = {
        (c.argval, c.positions) for a, b, c in copied if loads_self(a) and b.opname == "COPY"
    }
    on_self |= {
        s.offset for s in steps if s.opname.endswith("_ATTR") and (s.argval, s.positions) in updated
    }
    own = _names(step for step in steps if step.offset in on_self)
    steps = [step for step in steps if step.offset not in on_self]
    assigned = {s.argval for s in steps if s.opname in ("STORE_ATTR", "DELETE_ATTR")}
    kept = (a for a, b in pairwise(steps) if b.opname.startswith("STORE_FAST"))
    return Changes(assigned, _changed(steps) | _names(kept), own)


@per_class
def properties(cls: type) -> dict[str, str]:
    """Each with the private attribute that it gives, if it does no more than that."""
    found = {}
    for base in reversed(cls.__mro__):
        for name, member in vars(base).items():
            if isinstance(member, property):
                read: Any = getattr(getattr(member.fget, "__code__", None), "co_names", ())
                found[name] = read[0] if len(read) == 1 and read[0][0] == "_" else ""
    return found


@per_class
def kept_by_methods(cls: type) -> frozenset[str]:
    """The attributes that a class assigns once its object is made."""
    members = (
        each for base in cls.__mro__ for name, each in vars(base).items() if name != "__init__"
    )
    methods = [inspect.unwrap(each) for each in members if type(each) is FunctionType]
    steps = (
        s for each in methods if type(each) is FunctionType for s in dis.get_instructions(each)
    )
    return frozenset(s.argval for s in steps if s.opname == "STORE_ATTR")


def sets_without_looking(function: FunctionType, name: str) -> bool:
    """Whether the first thing that it does with a variable is to give it something it has made."""
    steps = (step for code in codes(function.__code__) for step in dis.get_instructions(code))
    for before, step in pairwise(steps):
        if step.opcode in NAMING and step.argval == name:
            if loads_self(before) and step.opname.endswith("_ATTR"):
                continue  # Any class may have an attribute of that name.
            return step.opname.startswith("STORE_") and before.opname != "LOAD_CONST"
    return False


def stores(function: FunctionType, name: str) -> bool:
    steps = (step for code in codes(function.__code__) for step in dis.get_instructions(code))
    return any(step.opname.startswith("STORE_") and step.argval == name for step in steps)


def loads_self(step: dis.Instruction) -> bool:
    """One instruction may handle two variables."""
    names = step.argval if isinstance(step.argval, tuple) else (step.argval,)
    return step.opcode in dis.haslocal + dis.hasfree and names[-1] == "self"


def set_by_any_name(function: FunctionType) -> set[str]:
    """The `a` of `setattr(a, ...)`, `delattr(a, ...)`, `vars(a)` and `a.__dict__`."""
    found = set()
    for code in codes(function.__code__):
        named = (s.argval for s in dis.get_instructions(code) if s.opname.startswith("LOAD_"))
        for first, second in pairwise(named):
            if first in ("setattr", "delattr", "vars") or second == "__dict__":
                found.add(first if second == "__dict__" else second)
    return found


def _only_acts(block: list[dis.Instruction], guard: str) -> bool:
    for before, step in pairwise(block):
        given = step if step.opname == "RETURN_CONST" else before
        if step.opname.startswith("RETURN") and given.argval is not None:
            return False
    calls = {_start(step) for step in block if step.opname.startswith("CALL")}
    return bool(_names(s for s in block if _start(s) in calls) or _changed(block) - {guard})


def _changes_self(steps: list[dis.Instruction], guard: str) -> bool:
    starts = {_start(step) for step in steps if _is_a_change(step) and step.argval != guard}
    # An instruction that loads two variables has the position of the first.
    on_self = (b if b.opname.endswith("_ATTR") else a for a, b in pairwise(steps) if loads_self(a))
    return any(_start(step) in starts for step in on_self)


def _names(steps: Iterable[dis.Instruction]) -> set[str]:
    return {step.argval for step in steps if step.opcode in NAMING}


def _changed(steps: list[dis.Instruction]) -> set[str]:
    """The names at the start of expressions such as `a = 1`, `a.b[c] = 1` and `a.b.append(1)`."""
    offsets = changed_at(steps)
    return _names(step for step in steps if step.offset in offsets)


def _start(step: dis.Instruction) -> object:
    return step.positions and (step.positions.lineno, step.positions.col_offset)


def _is_a_change(step: dis.Instruction) -> bool:
    if step.opname in ("LOAD_METHOD", "LOAD_ATTR"):
        return step.argval in _CHANGING_METHODS
    return step.opname.startswith(("STORE_", "DELETE_")) and "FAST" not in step.opname


def _blocks(
    steps: list[dis.Instruction], guards: Collection[str]
) -> Iterator[tuple[str, list[dis.Instruction]]]:
    for at, step in enumerate(steps):
        if step.opname not in _LOADS or step.argval not in guards:
            continue
        jump = next(dropwhile(_is_part_of_a_test, steps[at + 1 :]))
        if jump.opname.endswith(_SKIPS_IF_SET):
            block = [each for each in steps[at:] if each.offset < jump.argval] or [step]
            after = steps[at + len(block) :][:1]  # As in `a = a or make()`.
            is_the_guard = [s for s in after if s.opname[:5] == "STORE" and s.argval == step.argval]
            yield step.argval, block + is_the_guard
        elif jump.opname.endswith(_SKIPS_IF_UNSET):
            skipped = [each for each in steps if each.offset < jump.argval]
            if skipped[-1].opname.startswith("RETURN") and _names(steps[len(skipped) :]):
                yield step.argval, steps[len(skipped) :]


def _is_part_of_a_test(step: dis.Instruction) -> bool:
    return step.opname in ("TO_BOOL", "COPY", "EXTENDED_ARG")


def has_arguments(code: CodeType) -> bool:
    named, *starred = inspect.getargs(code)
    return bool({*named, *starred} - {"self", "cls", None})


def _takes_input(code: CodeType, block: list[dis.Instruction]) -> bool:
    local, known = {*code.co_varnames, *code.co_cellvars}, {"self", "cls"}
    for step in block:
        if step.opcode in dis.haslocal + dis.hasfree:
            # One instruction may store a variable and load the next.
            names = step.argval if isinstance(step.argval, tuple) else (step.argval,)
            if step.opname.startswith("STORE") or step.opname.endswith("AND_CLEAR"):
                known.add(names[0])
            if not known.issuperset(local.intersection(names)):
                return True
    return False
