"""Notices the moment at which a block that loads something on first use ends.

The same call may go on to change what it has loaded, so looking when the call ends is too late.
Python's tracing slows the code that it watches. It is on only while such a block has yet to run,
and from the moment at which one makes a second client until it ends.
"""

from __future__ import annotations

import dis
import sys
import threading
from collections.abc import Callable
from functools import cache, wraps
from types import CodeType, FrameType, FunctionType
from typing import Any

from stoker.workflow.objects.databases import is_a_connection
from stoker.workflow.objects.setups import Setup

_YIELD = dis.opmap["YIELD_VALUE"]


class Loads:
    """`has_run` tells whether a block has. `began` is called for each just before it does, and
    `ended` just after. `ended_again` is called after a later run that has made a resource."""

    def __init__(
        self,
        has_run: Callable[[Setup], bool],
        began: Callable[[Setup], None],
        ended: Callable[[Setup], None],
        ended_again: Callable[[Setup], None],
    ) -> None:
        self._has_run, self._began, self._ended = has_run, began, ended
        self._waiting: dict[CodeType, list[Setup]] = {}
        self._ended_again = ended_again
        self._setups: list[Setup] = []
        self._again: dict[FrameType, list[Setup]] = {}

    def expect(self, cls: type) -> None:
        """A block may make another of this class."""
        _announce_each(cls)

    def start(self, setups: list[Setup]) -> None:
        """It gives way to a debugger or a coverage tool."""
        self._waiting, self._setups = {}, setups
        _LISTENERS[:] = [self._resume]
        for setup in setups:
            if not self._has_run(setup):
                self._waiting.setdefault(setup.code, []).append(setup)
        if self._waiting and sys.gettrace() is None:
            threading.settrace(self._on_call)
            sys.settrace(self._on_call)

    def _resume(self) -> None:
        """Follow the blocks that are under way in this thread to their ends."""
        frame: FrameType | None = sys._getframe()
        while frame and sys.gettrace() in (None, self._on_call):
            code, at = frame.f_code, frame.f_lasti
            blocks = [each for each in self._setups if each.code is code and at in each.offsets]
            if again := [each for each in blocks if each not in self._waiting.get(code, ())]:
                self._again[frame], frame.f_trace = again, self._on_line
                sys.settrace(self._on_call)
            frame = frame.f_back

    def stop(self) -> None:
        self._waiting, self._again, self._setups = {}, {}, []
        self._rest()

    def _rest(self) -> None:
        if self._waiting or self._again:
            return
        if threading.gettrace() == self._on_call:
            threading.settrace(None)
        if sys.gettrace() == self._on_call:
            sys.settrace(None)

    def _on_call(self, frame: FrameType, event: str, argument: Any) -> Any:
        self._rest()
        return self._on_line if frame.f_code in self._waiting else None

    def _on_line(self, frame: FrameType, event: str, argument: Any) -> Any:
        code, at = frame.f_code, frame.f_lasti
        # From Python 3.13, a frame that yields has already moved on by one instruction.
        returns = event == "return" and _YIELD not in code.co_code[max(0, at - 2) : at + 1 : 2]
        for setup in (setups := self._waiting.get(code, []))[:]:
            if (returns or at not in setup.offsets) and self._has_run(setup):
                setups.remove(setup)
                self._ended(setup)
            elif at in setup.offsets:
                self._began(setup)
        if not setups:
            self._waiting.pop(code, None)
        for setup in (again := self._again.get(frame, []))[:]:
            if returns or at not in setup.offsets:
                again.remove(setup)
                self._ended_again(setup)
        if not again:
            self._again.pop(frame, None)
        self._rest()
        return self._on_line if setups or again else None


_LISTENERS: list[Callable[[], None]] = []


def _announce() -> None:
    for listener in _LISTENERS:
        listener()


@cache
def _announce_each(cls: Any) -> None:
    """Tell the listeners whenever one of a library's class is being made."""
    plain = cls.__init__

    @wraps(plain)
    def announced(*args: Any, **options: Any) -> None:
        plain(*args, **options)
        _announce()

    if is_a_connection(cls):
        sys.addaudithook(lambda event, _: _announce() if event == "sqlite3.connect" else None)
    elif type(plain) is FunctionType:
        cls.__init__ = announced
