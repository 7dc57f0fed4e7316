"""Gives a restored object the attributes that a deploy has added to its `__init__`.

`__init__` may have side effects, so where its source allows only the new statements are run.
"""

from __future__ import annotations

import ast
import dataclasses
import dis
import inspect
import linecache
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from itertools import pairwise
from typing import Any

from stoker.workflow.objects.variables import codes


def _definitions(cls: type, name: str) -> list[Any]:
    found = (vars(base)[name] for base in cls.__mro__ if name in vars(base))
    return [inspect.unwrap(each) for each in found if inspect.isfunction(each)]


def _on_self(function: Any, opname: str) -> list[str]:
    """The attributes that it stores or deletes on its first argument."""
    names = []
    for code in codes(function.__code__):
        steps = (step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG")
        for load, step in pairwise(steps):
            target = (
                load.argval[-1] if isinstance(load.argval, tuple) and load.argval else load.argval
            )
            if step.opname == opname and (target,) == function.__code__.co_varnames[:1]:
                names.append(step.argval)
    return names


@cache
def initialised(cls: type) -> tuple[str, ...]:
    """The attributes that `__init__` can set, itself or through the methods that it names."""
    functions = _definitions(cls, "__init__")
    for function in functions:
        named = (name for code in codes(function.__code__) for name in code.co_names)
        functions += {f: 0 for name in named for f in _definitions(cls, name) if f not in functions}
    names = (
        [field.name for field in dataclasses.fields(cls)] if dataclasses.is_dataclass(cls) else []
    )
    names += (name for function in functions for name in _on_self(function, "STORE_ATTR"))
    return tuple(name for name in dict.fromkeys(names) if can_hold(cls, name))


def can_hold(cls: type, name: str) -> bool:
    """False for a property, and for a slot that has been removed."""
    declared = inspect.getattr_static(cls, name, None)
    if inspect.isdatadescriptor(declared):
        return inspect.ismemberdescriptor(declared)
    return cls.__dictoffset__ != 0


def deletable(cls: type) -> set[str]:
    functions = (function for name in dir(cls) for function in _definitions(cls, name))
    return {name for function in functions for name in _on_self(function, "DELETE_ATTR")}


def run_new_statements(instance: Any, added: set[str], arguments: Callable[[], Any]) -> bool:
    """Set `added` on `instance`. False if that takes the whole of `__init__`."""
    cls, left, programs = type(instance), set(added), []
    fields = dataclasses.fields(instance) if dataclasses.is_dataclass(cls) else ()
    for field in (field for field in fields if field.name in added):
        if field.default_factory is not dataclasses.MISSING:
            object.__setattr__(instance, field.name, field.default_factory())
            left.remove(field.name)
        elif field.default is not dataclasses.MISSING:
            object.__setattr__(instance, field.name, field.default)
            left.remove(field.name)
    methods = _definitions(cls, "__init__")
    for method in [*reversed(methods), *_helpers(cls, methods)]:
        if stored := added.intersection(_on_self(method, "STORE_ATTR")):
            program = _new_part(method, added, arguments() if method is methods[0] else None)
            if program is None:
                return False
            programs.append(program)
            left -= stored
    if left:
        return False
    for program in programs:
        program(instance)
    return True


def _helpers(cls: type, methods: list[Any]) -> list[Any]:
    """The methods that `__init__` names. Only those that take no arguments can be run in part."""
    names = dict.fromkeys(name for method in methods for name in method.__code__.co_names)
    return [each for name in names if name != "__init__" for each in _definitions(cls, name)[:1]]


def _source(method: Any) -> ast.FunctionDef | None:
    code = method.__code__
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse("".join(linecache.getlines(code.co_filename)))):
            if isinstance(node, ast.FunctionDef) and node.name == code.co_name:
                line = node.decorator_list[0].lineno if node.decorator_list else node.lineno
                if line == code.co_firstlineno:
                    return node
    return None


def _names(node: ast.AST, context: type = ast.expr_context) -> set[str]:
    named = [each for each in ast.walk(node) if isinstance(each, ast.Name)]
    names = {each.id for each in named if isinstance(each.ctx, context)}
    for each in ast.walk(node):
        if isinstance(each, ast.alias):
            names.add((each.asname or each.name).partition(".")[0])
        elif isinstance(each, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            names.add(each.name)
    return names


def _attributes(node: ast.AST, me: str, context: type = ast.expr_context) -> set[str]:
    return {
        each.attr
        for each in ast.walk(node)
        if isinstance(each, ast.Attribute) and isinstance(each.ctx, context)
        if isinstance(each.value, ast.Name) and each.value.id == me
    }


def _new_statements(node: ast.FunctionDef, me: str, added: set[str]) -> list[ast.stmt]:
    """Those that set or fill an added attribute, and those that make the locals that they use."""
    parameters = {each.arg for each in ast.walk(node.args) if isinstance(each, ast.arg)}
    local, chosen, needed = _names(node, ast.Store), [], set[str]()
    for statement in reversed(node.body):
        stored = _attributes(statement, me, ast.Store)
        fills = _attributes(statement, me) & added or _names(statement) & (needed - parameters)
        if stored & added or _names(statement, ast.Store) & needed or (fills and not stored):
            chosen.append(statement)
            needed |= _names(statement) & local
    return chosen[::-1]


def _new_part(method: Any, added: set[str], given: Any) -> Callable[[Any], None] | None:
    """`given` is the method's arguments, if they are known."""
    code, node = method.__code__, _source(method)
    if node is None or any(isinstance(each, ast.Return) for each in ast.walk(node)):
        return None
    me, signature = code.co_varnames[0], inspect.signature(method)
    body = _new_statements(node, me, added)
    module = ast.Module(body, [])
    used = _names(module)
    if "super" in used or not _attributes(module, me, ast.Store) >= added.intersection(
        _on_self(method, "STORE_ATTR")
    ):
        return None
    if given is None and used & (signature.parameters.keys() - {me}):
        return None
    if any(name.startswith("__") and name[-2:] != "__" for name in _attributes(module, me)):
        return None  # Only a class body gives a private name its prefix.
    for statement in ast.walk(module):
        if isinstance(statement, ast.AnnAssign):
            statement.annotation = ast.copy_location(ast.Constant(None), statement)
    defaults = {name: parameter.default for name, parameter in signature.parameters.items()}
    space = method.__globals__ | dict(inspect.getclosurevars(method).nonlocals) | defaults
    program = compile(module, code.co_filename, "exec")
    return lambda instance: exec(program, space | (given or {}) | {me: instance})
