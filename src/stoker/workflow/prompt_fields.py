"""Tells a prompt's fields from braces that are mere text, such as those of `/orders/{id}`.

Nothing in the words does. But a field is of no use unless some code gives it to `format`.
"""

import ast
import linecache
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from types import ModuleType

from stoker.workflow.copies import is_installed, loaded_modules
from stoker.workflow.prompts import Prompt

_Call = tuple[str | None, list[str | None]]
"""The text of a call of `format`, if that is known, and its keywords. `**values` gives None."""


def find_fields(prompts: Iterable[Prompt], package: str) -> None:
    """Narrow each prompt's `fields` to those that the app's code may fill."""
    if not (doubtful := [each for each in prompts if each.fields]):
        return
    calls = [
        call
        for name, path in loaded_modules()
        if (top := name.partition(".")[0]) == package or not (top == "stoker" or is_installed(path))
        for call in _calls_of_format(sys.modules[name], path)
    ]
    for prompt in doubtful:
        given = {name for text, names in calls if text is None or text is prompt for name in names}
        if None not in given:
            prompt.fields &= given


def _calls_of_format(module: ModuleType, path: str) -> Iterator[_Call]:
    source = "".join(linecache.getlines(path)) if path.endswith(".py") else ""
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source)) if ".format" in source else ():
            match node:
                case ast.Call(ast.Attribute(text, "format"), keywords=keywords):
                    yield _text_of(text, module), [each.arg for each in keywords]


def _text_of(node: ast.expr, module: ModuleType) -> str | None:
    match node:
        case ast.Constant(str(text)):
            return text
        case ast.Name(name) if name.isupper() and isinstance(known := vars(module).get(name), str):
            return known
    return None
