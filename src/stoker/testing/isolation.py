"""Gives a method's call what a process of its own would: no cookie outlives it, and no program
gets out of its sight. See journal/rehearsals-share-a-process.md."""

from __future__ import annotations

import ctypes
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

_PR_SET_CHILD_SUBREAPER, _PR_GET_CHILD_SUBREAPER = 36, 37


class Isolation:
    """Calls that overlap count as one, so that the end of one cannot log another out."""

    def __init__(self) -> None:
        self._calls, self._at_the_end = 0, ExitStack()

    @contextmanager
    def of_a_call(self, jars: Iterable[Any]) -> Iterator[None]:
        self._at_the_end.enter_context(_adopting_orphans())
        for jar in jars:
            self._at_the_end.callback(_refill, jar, list(jar))
        self._calls += 1
        try:
            yield
        finally:
            self._calls -= 1
            if not self._calls:
                self._at_the_end.close()


def _refill(jar: Any, cookies: list[Any]) -> None:
    jar.clear()
    for cookie in cookies:
        jar.set_cookie(cookie)


@contextmanager
def _adopting_orphans() -> Iterator[None]:
    """On Linux, a program that detaches itself meanwhile becomes a child of this process."""
    with ExitStack() as stack:
        if sys.platform == "linux":
            prctl, before = ctypes.CDLL(None).prctl, ctypes.c_int()
            prctl(_PR_GET_CHILD_SUBREAPER, ctypes.byref(before))
            prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
            stack.callback(prctl, _PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(before.value))
        yield
