"""Holds each replay to the first run's verdict on a value, whatever its validators say later."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from typing import Any, NoReturn, TypeVar

from stoker.errors import StokerError, error_for
from stoker.workflow.calls import Parked
from stoker.workflow.decisions import Decisions, running_decisions
from stoker.workflow.encoding.lenient import leniently
from stoker.workflow.rules import EXACT_RULES, current_rules

T = TypeVar("T")


class Source(Enum):
    OUTSIDE = auto()
    """A client or a model, or the agent's own code. This is the value's first check."""
    CHECKED = auto()
    """A call or a session's opener, whose check it has passed. That needs no record."""


def judged(what: str, source: Source, read: Callable[[], T], may_vary: bool = False) -> T:
    """Read or write a value in an agent. If the verdict `may_vary`, even a success is recorded."""
    decisions = running_decisions()
    if decisions is None or decisions.is_judging:
        return read()
    key, decisions.is_judging = decisions.key(what), True
    try:
        if decisions.is_fixed:
            return _follow(decisions, key, read)
        if may_vary:
            decisions.consult()
        try:
            return read()
        except StokerError as error:
            if source is Source.CHECKED:
                with suppress(StokerError):
                    return leniently(read)
            if _run().replaying and (source is Source.CHECKED or _may_have_expired(error)):
                _park(error)
            text = str(error).encode(errors="backslashreplace").decode()
            decisions.consult().refused[key] = error.code, text
            raise
    finally:
        decisions.is_judging = False


def has_refusals() -> bool:
    decisions = running_decisions()
    return bool(decisions and decisions.current and decisions.current.refused)


def _follow(decisions: Decisions, key: int, read: Callable[[], T]) -> T:
    if decisions.current and (refusal := decisions.current.refused.get(key)):
        raise error_for(*refusal)
    try:
        return read()
    except StokerError as error:
        with suppress(StokerError):
            return leniently(read)
        _park(error)


def _may_have_expired(error: StokerError) -> bool:
    """Earlier releases recorded no verdict, so a time that has passed may have been accepted."""
    return current_rules() < EXACT_RULES and "should be in the future" in str(error)


def require_same(what: str, shape: str, digest: int) -> None:
    """Park if validators make another value than at first. A type with other fields has another
    `shape`, and is not compared."""
    if (decisions := running_decisions()) is not None:
        known = decisions.consult().accepted
        if known.setdefault(decisions.key(f"{what} {shape}"), digest) != digest:
            _park(f"the validators of {what} now make another value of it")


def _run() -> Any:
    return asyncio._get_running_loop()


def _park(why: object) -> NoReturn:
    fix = "Restore its type, or give the changed code a new App version, then resume the session"
    reason = Parked(f"a saved value cannot be read as it was: {why}. {fix}")
    _run().abandon_step(reason)
    raise reason
