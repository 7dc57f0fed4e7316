"""Notices the moment at which a block that loads something on first use ends.

The same call may go on to change what it has loaded, so looking when the call ends is too late.
Python's tracing slows the code that it watches. It is on only while such a block has yet to run.
"""

from __future__ import annotations

import dis
import sys
import threading
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

from stoker.workflow.objects.setups import Setup

_YIELD = dis.opmap["YIELD_VALUE"]


class Loads:
    """`has_run` tells whether a block has. `began` is called for each just before it does, and
    `ended` just after."""

    def __init__(
        self,
        has_run: Callable[[Setup], bool],
        began: Callable[[Setup], None],
        ended: Callable[[Setup], None],
    ) -> None:
        self._has_run, self._began, self._ended = has_run, began, ended
        self._waiting: dict[CodeType, list[Setup]] = {}

    def start(self, setups: list[Setup]) -> None:
        """It gives way to a debugger or a coverage tool."""
        self._waiting = {}
        for setup in setups:
            if not self._has_run(setup):
                self._waiting.setdefault(setup.code, []).append(setup)
        if self._waiting and sys.gettrace() is None:
            threading.settrace(self._on_call)
            sys.settrace(self._on_call)

    def stop(self) -> None:
        self._waiting = {}
        if threading.gettrace() == self._on_call:
            threading.settrace(None)
        if sys.gettrace() == self._on_call:
            sys.settrace(None)

    def _on_call(self, frame: FrameType, event: str, argument: Any) -> Any:
        if not self._waiting:
            self.stop()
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
        if not self._waiting:
            self.stop()
        return self._on_line if setups else None
