"""Which paths a directory's `exclude` patterns name."""

import fnmatch
import os
import re
from collections.abc import Iterable

from stoker.workflow.rules import EXACT_RULES


def _expression(pattern: str) -> str:
    """It matches a path from the top, which ends with a slash if it is a folder's."""
    body = pattern.rstrip("/").removeprefix("**/")
    is_a_name = "/" not in (body if pattern.startswith("**/") else pattern)
    start = r"(?s:.*/)?(?=[^/]+/?\Z)" if is_a_name else ""
    middle = fnmatch.translate(body.lstrip("/"))[: -len(r"\Z")]
    return start + middle + (r"(?<!/)/\Z" if pattern.endswith("/") else r"(?<!/)/?\Z")


class Exclusion:
    def __init__(self, patterns: Iterable[str], rules: int) -> None:
        expression = "|".join(map(_expression, patterns)) or "(?!)"
        self._letters = re.compile(expression)
        self._bytes = re.compile(os.fsencode(expression) if rules < EXACT_RULES else b"")
        """Earlier rules matched bytes. Whatever that let their sessions save must stay saved."""

    def covers(self, path: bytes, is_folder: bool = False) -> bool:
        """The path begins with the top folder's own name."""
        below = path.partition(b"/")[2]
        text = below + b"/" * is_folder
        return bool(below and self._letters.match(os.fsdecode(text)) and self._bytes.match(text))
