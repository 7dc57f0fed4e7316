"""Holds each replay to the first run's verdict on a value, whatever its validators say later."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from typing import Any, NamedTuple, NoReturn, TypeVar

from xxhash import xxh3_64_intdigest

from stoker.errors import BadRequest, StokerError, error_for
from stoker.workflow.calls import Parked
from stoker.workflow.decisions import Decisions, running_decisions
from stoker.workflow.encoding.lenient import (
    LENIENT,
    is_refused_by_own_code,
    leniently,
    may_be_half_made,
    without_validators,
)
from stoker.workflow.encoding.state_digest import StateDigest, state_digest
from stoker.workflow.rules import EXACT_RULES, current_rules

T = TypeVar("T")


class Source(Enum):
    OUTSIDE = auto()
    """A model, or the agent's own code. This is the value's first check."""
    CLIENT = auto()
    """A message or an answer. It has been checked already if the agent was waiting for it."""
    RESULT = auto()
    """A call, whose check it has passed. Only a refusal needs a record."""
    ARGUMENT = auto()
    """The agent's caller, whose check it has passed. A refusal ends the agent."""


class Reading(NamedTuple):
    """What one run of a type's validators has made."""

    value: Any
    exact: bytes
    """The JSON from which copies are read."""
    written: bytes = b""
    """The value's own JSON, if it has any."""
    state: StateDigest = StateDigest()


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
            # Earlier releases recorded no verdict, so the agent may have seen either.
            is_unknown = _run().replaying and current_rules() < EXACT_RULES
            if source is Source.ARGUMENT or (source is Source.RESULT and not is_unknown):
                with suppress(StokerError):
                    return leniently(read)
            if _run().replaying and source in (Source.ARGUMENT, Source.RESULT):
                _park(error)
            if is_unknown and "should be in the future" in str(error):
                _park(error)
            text = str(error).encode(errors="backslashreplace").decode()
            decisions.consult().refused[key] = error.code, text
            raise
    except StokerError as error:
        if source is Source.CLIENT and _run().lacks_records() and is_refused_by_own_code(read):
            _run().doubt_refusal(str(error))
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


def as_at_first(
    what: str,
    shape: str,
    read: Callable[[], Reading],
    save: Callable[[Reading], bytes],
    load: Callable[[Reading, bytes], Reading],
) -> Callable[[], Reading]:
    """Wrap `read` for `judged`, so that it gives the value that validators made in the first run.
    A type with other fields has another `shape`, and is not compared."""
    if (decisions := running_decisions()) is None:
        return read
    key = decisions.key(f"{what} {shape}")

    def read_same() -> Reading:
        found, first = read(), decisions.consult()
        digests = {xxh3_64_intdigest(name.encode(), key): n for name, n in found.state.private}
        digests[key] = xxh3_64_intdigest(found.written)
        if key not in first.accepted:
            require_whole(what)
            first.accepted |= digests
            if found.state.whole is not None:
                first.states[key] = found.state.whole
                if made := save(found):
                    first.made[key] = made
            return found
        is_whole, state = not may_be_half_made(), first.states.get(key, -1)
        differs = any(first.accepted.get(part, each) != each for part, each in digests.items())
        if found.state.whole == state or (is_whole and not differs):
            return found
        if key in first.made:
            read_made = partial(load, found, first.made[key])
            for attempt in read_made, partial(without_validators, read_made):
                with suppress(StokerError):
                    if (again := attempt()).state.whole == state:
                        return again._replace(exact=found.exact)
        if is_whole and current_rules() < EXACT_RULES:
            return found  # Those rules let a validator make something else each time.
        _park(f"the validators of {what} now make another value of it, or stop halfway")

    return read_same


def require_whole(what: str) -> None:
    """For a value that there is nothing to compare with."""
    if may_be_half_made():
        raise BadRequest(f"a validator now refuses {what}")


def as_accepted(what: str, state: int | None, size: int, read: Callable[[], T]) -> T:
    """Another copy of a value that was accepted with this `state`, from JSON of this `size`."""

    def read_same() -> T:
        value = read()
        if may_be_half_made() and (state is None or state_digest(value, size).whole != state):
            _park(f"the validators of {what} now stop halfway")
        return value

    if not LENIENT.get():
        with suppress(BadRequest):
            return read()
    return leniently(read_same)


def _run() -> Any:
    return asyncio._get_running_loop()


def _park(why: object) -> NoReturn:
    fix = (
        "Make its type and validators read it as they did, or give changed code a new App version,"
        " then resume the session"
    )
    reason = Parked(f"a saved value cannot be read as it was: {why}. {fix}")
    _run().abandon_step(reason)
    raise reason
