"""Records the exceptions that an agent holds while it waits, to tell which ones a deploy brings.

A wait in a `finally` holds a failure back, so the end of a replay does not show that failure. But a
sound `except` waits too. Only the record tells the two apart: if the earlier code had no such
exception in that step, the new code has brought it.
"""

import ast
import asyncio
import linecache
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from stoker.workflow.decisions import Decisions
from stoker.workflow.failures import CallFailed, describe
from stoker.workflow.replay.futures import Future
from stoker.workflow.replay.receives import ReceiveFuture


class NewError(NamedTuple):
    future: asyncio.Future[Any]
    """What the agent waited for while it handled the error, or the task that the error ended."""
    failure: bytes
    line: tuple[str, int] | None = None
    """Where it was being handled, if there is no record to show that it is new."""

    def may_fail_the_agent(self, is_winding_down: bool) -> bool:
        """A `TaskGroup` holds its task's failure while it cancels the others."""
        if not asyncio.Future.done(self.future):
            return self.line is None or self.line[1] in _lines_of_clean_ups(self.line[0])
        has_failed = isinstance(self.future, asyncio.Task) and self.future._exception is not None
        is_unhandled = self.future._log_traceback and self.line is None
        return has_failed and (is_unhandled or is_winding_down)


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
    frame, failure = error.__traceback__.tb_frame, msgspec.json.encode(describe(error))
    return NewError(future, failure, (frame.f_code.co_filename, frame.f_lineno))


@cache
def _lines_of_clean_ups(path: str) -> set[int]:
    lines: set[int] = set()
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse("".join(linecache.getlines(path)))):
            match node:
                case ast.Try(finalbody=[first, *_] as body):
                    lines.update(range(first.lineno, (body[-1].end_lineno or 0) + 1))
                case ast.ExceptHandler(body=[*_, ast.Raise() as last]):
                    lines.update(range(node.lineno, last.lineno))
                case ast.AsyncWith(body=[first, *_]):
                    lines.update(range(node.lineno, first.lineno))
    return lines
