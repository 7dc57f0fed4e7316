"""What the source of a class's `__init__` says about its attributes.

It is asked only when `__init__` cannot be watched to its end.
"""

from __future__ import annotations

import ast
import builtins
import collections
import inspect
import linecache
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, EnumType
from functools import cache
from types import FunctionType
from typing import Any

from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.setups import all_names, codes, stores

_CONTAINERS = (list, dict, set, frozenset, tuple, bytearray, int, float, str, Counter)
_EMPTY = (*_CONTAINERS, collections.deque, collections.defaultdict, collections.OrderedDict)


def public_methods(cls: type) -> dict[str, Any]:
    names = (name for name in dir(cls) if name[:1] != "_" and name not in ("snapshot", "restore"))
    found = {name: inspect.getattr_static(cls, name) for name in names}
    return {name: each for name, each in found.items() if inspect.isfunction(each)}


def definitions(cls: type, name: str) -> list[FunctionType]:
    found = (vars(base)[name] for base in cls.__mro__ if name in vars(base))
    return [inspect.unwrap(each) for each in found if inspect.isfunction(each)]


def can_hold(cls: type, name: str) -> bool:
    """False for a property, and for a slot that has been removed."""
    declared = inspect.getattr_static(cls, name, None)
    if inspect.isdatadescriptor(declared):
        return inspect.ismemberdescriptor(declared)
    return cls.__dictoffset__ != 0


def may_be_deleted(cls: type, name: str) -> bool:
    for function in (each for member in dir(cls) for each in definitions(cls, member)):
        names, tree = set(all_names(function.__code__)), _tree(function)
        if "delattr" in names or ({"vars", "__dict__"} & names and {"pop", "clear"} & names):
            texts = {c for code in codes(function.__code__) for c in code.co_consts}
            if name in texts or texts.isdisjoint(source_of(cls).named):
                return True
        for node in ast.walk(tree) if tree else ():
            if _attribute(function, node) == name and isinstance(vars(node)["ctx"], ast.Del):
                return True
    return False


@cache
def _module(filename: str) -> dict[int, ast.FunctionDef | ast.AsyncFunctionDef]:
    found = {}
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse("".join(linecache.getlines(filename)))):
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
                found[min(each.lineno for each in (node, *node.decorator_list))] = node
    return found


def _tree(function: FunctionType) -> ast.FunctionDef | ast.AsyncFunctionDef | None:
    code = function.__code__
    tree = _module(code.co_filename).get(code.co_firstlineno)
    return tree if tree and tree.name == code.co_name and code.co_argcount else None


def _is_self(function: FunctionType, node: ast.AST) -> bool:
    return isinstance(node, ast.Name) and node.id == function.__code__.co_varnames[0]


def _attribute(function: FunctionType, node: ast.AST) -> str | None:
    """The `a` of `self.a`."""
    if not (isinstance(node, ast.Attribute) and _is_self(function, node.value)):
        return None
    if node.attr.startswith("__") and not node.attr.endswith("__"):
        return f"_{function.__qualname__.split('.')[-2:][0].lstrip('_')}{node.attr}"
    return node.attr


class Source:
    """Covers `__init__`, the methods that it calls on `self`, and the functions that it gives
    `self` to."""

    def __init__(self, cls: type) -> None:
        self._cls = cls
        self.functions = [] if is_model(cls) else definitions(cls, "__init__")[:1]
        self.named = dict.fromkeys(fields_of(cls))
        """The attributes that they may set."""
        self.certain: dict[str, tuple[FunctionType, ast.expr] | None] = dict(self.named)
        """Those that they always set, with the value if one statement alone mentions each."""
        self._mentions: Counter[str | None] = Counter()
        for function in self.functions:
            self._read(function)
        self.named = {name: None for name in self.named if can_hold(cls, name)}
        # A generated `__init__` has no source, and goes on to `__post_init__`.
        for function in [*filter(_tree, self.functions)][:1]:
            self._follow(function, ())

    def _read(self, function: FunctionType) -> None:
        if (tree := _tree(function)) is None:
            self.functions += (
                f for f in definitions(self._cls, "__post_init__")[:1] if self._new(f)
            )
            return
        for node in ast.walk(tree):
            self._mentions[name := _attribute(function, node)] += 1
            if name and isinstance(getattr(node, "ctx", None), ast.Store):
                self.named[name] = None
            self.functions += filter(self._new, self._called(function, node))

    def _new(self, function: FunctionType) -> bool:
        return function not in self.functions

    def _called(self, function: FunctionType, node: ast.AST) -> list[FunctionType]:
        if not isinstance(node, ast.Call):
            return []
        if name := _attribute(function, node.func):
            return definitions(self._cls, name)[:1]
        match node.func:
            case ast.Attribute(ast.Call(ast.Name("super")), name):
                known = definitions(self._cls, name)
                return known[known.index(function) + 1 :][:1] if function in known else known[:1]
        if node.args and _is_self(function, node.args[0]):
            found = _global(function, node.func)
            return [inspect.unwrap(found)] if inspect.isfunction(found) else []
        return []

    def _follow(self, function: FunctionType, callers: tuple[FunctionType, ...]) -> None:
        for statement in self._unconditional(function) if function not in callers else ():
            value = getattr(statement, "value", None)
            if isinstance(statement, ast.Expr):
                for called in self._called(function, statement.value):
                    self._follow(called, (*callers, function))
            elif isinstance(statement, ast.Assign | ast.AnnAssign) and value:
                targets = getattr(statement, "targets", None) or [vars(statement)["target"]]
                for name in filter(None, (_attribute(function, each) for each in targets)):
                    alone = len(targets) == self._mentions[name] == 1
                    self.certain[name] = (function, value) if alone else None

    def _unconditional(self, function: FunctionType) -> Iterator[ast.stmt]:
        for statement in tree.body if (tree := _tree(function)) else ():
            if any(isinstance(node, ast.Return) for node in ast.walk(statement)):
                return
            yield statement

    def constant(self, name: str, arguments: dict[str, Any] | None) -> Any:
        """The attribute's value, if that takes no code to work out. Otherwise `ABSENT`.

        `arguments` are the constructor's, if they are known.
        """
        if (assigned := self.certain.get(name)) is None:
            default = None if self._mentions[name] else fields_of(self._cls).get(name)
            return (arguments or {}).get(name, default(None)) if default else ABSENT
        function, value = assigned
        if isinstance(value, ast.Name) and function is self.functions[0] and arguments is not None:
            nodes = ast.walk(_tree(function) or value)
            uses = sum(isinstance(node, ast.Name) and node.id == value.id for node in nodes)
            parameter = inspect.signature(function).parameters.get(value.id)
            if parameter and uses == 1 and (value.id in arguments or _has_default(parameter)):
                return arguments.get(value.id, parameter.default)
        if isinstance(value, ast.Name | ast.Attribute):
            found = _global(function, value)
            is_fixed = not any(stores(f, n) for f in self.functions for n in _names(value))
            if is_fixed and isinstance(found, str | bytes | int | float | Enum):
                return found
        try:
            return _literal(function, value)
        except (ValueError, TypeError):
            return ABSENT


def _names(node: ast.expr) -> list[str]:
    return ast.unparse(node).split(".")


def _has_default(parameter: inspect.Parameter) -> bool:
    return parameter.default is not parameter.empty


def _global(function: FunctionType, node: ast.expr) -> Any:
    if isinstance(node, ast.Attribute):
        holder = _global(function, node.value)
        members: Any = holder.__members__ if isinstance(holder, EnumType) else {}
        return members.get(node.attr, inspect.getattr_static(holder, node.attr, None))
    code = function.__code__
    if not isinstance(node, ast.Name) or node.id in code.co_varnames + code.co_cellvars:
        return None
    return function.__globals__.get(node.id, vars(builtins).get(node.id))


def _literal(function: FunctionType, node: ast.expr) -> Any:
    """Also a built-in container that is made of literals, such as `defaultdict(list)`."""
    called = node.func if isinstance(node, ast.Call) else node
    found = _global(function, called)
    if not any(found is each for each in _EMPTY):
        return ast.literal_eval(node)
    if not isinstance(node, ast.Call):
        return found
    options = {str(each.arg): _literal(function, each.value) for each in node.keywords}
    return found(*(_literal(function, each) for each in node.args), **options)


source_of = cache(Source)
