"""Which rules hold for the code that is running: those of the session that it works for.

A journal replays only under the rules that it was written by. So each refusal, order of events or
encoding that an agent could notice belongs to one number of `calls.LOOP_RULES` onwards.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NoReturn

from stoker.workflow.calls import LOOP_RULES, Parked
from stoker.workflow.decisions import running_decisions

CONTRACT_RULES = 4
"""The first rules with today's contracts for objects, values, messages and cancellation."""
EXACT_RULES = 5
"""The first rules after release 0.5.0. The contracts are the same, but are kept in more cases."""
CARRYING_RULES = 6
"""The first rules by which a restart carries objects, chats go to other runs by reference, and a
bug parks a session that has waited."""

_RULES: ContextVar[int] = ContextVar("stoker.rules", default=0)
follow = _RULES.set
"""Like `following`, for the rest of the current task."""


def current_rules() -> int:
    """Return the rules of the nearest `following`, else of the running agent, else the newest."""
    return _RULES.get() or getattr(asyncio._get_running_loop(), "rules", LOOP_RULES)


def is_upgraded() -> bool:
    """For a fix of `EXACT_RULES` that is too grave to leave out of older sessions. There it holds
    from the first new step that asks, which is recorded for the replays."""
    if current_rules() >= EXACT_RULES or (decisions := running_decisions()) is None:
        return True
    return decisions.is_past_upgrade(getattr(asyncio.get_running_loop(), "replaying", False))


@contextmanager
def following(rules: int) -> Iterator[None]:
    token = _RULES.set(rules)
    try:
        yield
    finally:
        _RULES.reset(token)


def refuse(error: Exception) -> NoReturn:
    """Raises what a contract refuses. A session that began before the contracts parks instead:
    its code never expected the error, and might catch it and go on to another answer."""
    if current_rules() >= CONTRACT_RULES:
        raise error
    reason = Parked(f"this release refuses what the session's first one allowed: {error}")
    if (abandon_step := getattr(asyncio._get_running_loop(), "abandon_step", None)) is not None:
        abandon_step(reason)  # An agent is running, and must not be able to catch it.
    raise reason from error
