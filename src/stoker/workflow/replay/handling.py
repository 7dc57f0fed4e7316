"""Records the exceptions that an agent holds while it waits, to tell which ones a deploy brings.

A wait in a `finally` holds a failure back, so the end of a replay does not show that failure. But a
sound `except` waits too. Only the record tells the two apart: if the earlier code had no such
exception in that step, the new code has brought it.
"""

import ast
import asyncio
import linecache
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from itertools import takewhile
from pathlib import Path
from traceback import walk_stack
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from stoker.workflow.copies import is_installed, is_standard
from stoker.workflow.decisions import Decisions
from stoker.workflow.failures import CallFailed, describe
from stoker.workflow.replay.futures import Future
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.receives import ReceiveFuture

_STOKER = f"{Path(__file__).parents[2]}/"


class NewError(NamedTuple):
    future: asyncio.Future[Any]
    """What the agent waited for while it handled the error, or the task that the error ended."""
    failure: bytes
    lines: Sequence[tuple[str, int]] = ()
    """If no record shows that it is new: where it was being handled, and that code's callers."""
    kinds: frozenset[str] = frozenset()
    """The names by which an `except` could catch it."""

    def may_fail_the_agent(self, is_winding_down: bool) -> bool:
        """A `TaskGroup` holds its task's failure while it cancels the others."""
        if not asyncio.Future.done(self.future):
            return not self.lines or self._escapes()
        has_failed = isinstance(self.future, asyncio.Task) and self.future._exception is not None
        is_unhandled = self.future._log_traceback and not self.lines
        return has_failed and (is_unhandled or is_winding_down)

    def _escapes(self) -> bool:
        (path, line), kinds = self.lines[0], self.kinds
        is_caught = any(kinds & _blocks_of(path).caught[line] for path, line in self.lines)
        return line in _blocks_of(path).clean_ups and not is_caught


@dataclass(slots=True)
class DoubtfulRefusal:
    """A validator refuses a client's value in a step that an earlier release ran. That release
    recorded no verdict, and the validator may have changed its mind since, as by the clock."""

    why: str
    step: int
    call: Any = None
    """One that the agent made as it handled the refusal."""

    def note_call(self, future: Any, error: Exception, step: int) -> None:
        is_work = isinstance(future, Future) and not isinstance(future, ReceiveFuture)
        if is_work and future._index >= 0 and step == self.step and isinstance(error, CallFailed):
            self.call = self.call or future

    @property
    def is_confirmed(self) -> bool:
        """The journal has that call, so the first run met the refusal too."""
        return self.call is not None and self.call.done() and not self.call.cancelled()


def is_routine(error: Exception) -> bool:
    """anyio raises and handles one before most waits."""
    return type(error).__module__.partition(".")[0] == "anyio"


def record(decisions: Decisions, error: Exception) -> bool:
    """Whether the step had no such error when it ran before."""
    key, known = xxh3_64_intdigest(type(error).__name__.encode()), decisions.consult().accepted
    if decisions.is_fixed:
        return key not in known
    known[key] = 0
    return True


def unrecorded_error(future: asyncio.Future[Any], error: Exception) -> NewError | None:
    """For a step that may have had the error and left no record. Only an error of the agent's own
    counts there, and only in a block that will raise it again."""
    if error.__traceback__ is None or isinstance(error, CallFailed | TimeoutError):
        return None
    stack = walk_stack(error.__traceback__.tb_frame)
    own = takewhile(lambda each: each[0].f_code is not AgentLoop.run_callbacks.__code__, stack)
    first, *callers = ((frame.f_code.co_filename, line) for frame, line in own)
    # A library that catches it, as Stoker does, only passes it on by other means.
    lines = [first, *(it for it in callers if it[0] == first[0] or not _is_a_librarys(it[0]))]
    kinds = frozenset(kind.__name__ for kind in type(error).__mro__)
    return NewError(future, msgspec.json.encode(describe(error)), lines, kinds)


class _Blocks(NamedTuple):
    clean_ups: set[int]
    """The lines after which the error that is being handled is raised again."""
    caught: defaultdict[int, set[str]]
    """For each line, the names of the errors that a `try` around it stops."""


@cache
def _blocks_of(path: str) -> _Blocks:
    clean_ups, caught = blocks = _Blocks(set(), defaultdict(set))
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse("".join(linecache.getlines(path)))):
            if isinstance(node, ast.AsyncWith):
                clean_ups.update(range(node.lineno, node.body[0].lineno))
            elif isinstance(node, ast.Try):
                clean_ups.update(_lines(node.finalbody))
                for handler in node.handlers:
                    if _always_raises(handler):
                        clean_ups.update(_lines(handler.body))
                        continue
                    names = re.findall(r"\w+", ast.unparse(handler.type or ast.Name("Exception")))
                    for line in _lines(node.body):
                        caught[line].update(names)
    return blocks


def _is_a_librarys(path: str) -> bool:
    return is_installed(path) or is_standard(path) or path.startswith(_STOKER)


def _lines(body: list[ast.stmt]) -> range:
    return range(body[0].lineno, (body[-1].end_lineno or 0) + 1) if body else range(0)


def _always_raises(handler: ast.ExceptHandler) -> bool:
    leaves = any(isinstance(it, ast.Break | ast.Continue | ast.Return) for it in ast.walk(handler))
    return isinstance(handler.body[-1], ast.Raise) and not leaves
