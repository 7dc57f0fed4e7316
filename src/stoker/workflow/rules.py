"""Which rules hold for the code that is running: those of the session that it works for.

A journal replays only under the rules that it was written by. So each refusal, order of events or
encoding that an agent could notice belongs to one number of `calls.LOOP_RULES` onwards.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from stoker.workflow.calls import LOOP_RULES

_RULES: ContextVar[int] = ContextVar("stoker.rules", default=0)
follow = _RULES.set
"""Like `following`, for the rest of the current task."""


def current_rules() -> int:
    """Those of the nearest `following`, else of the running agent, else the newest."""
    origin = getattr(asyncio._get_running_loop(), "origin", None)
    return _RULES.get() or (LOOP_RULES if origin is None else origin.loop_rules)


@contextmanager
def following(rules: int) -> Iterator[None]:
    token = _RULES.set(rules)
    try:
        yield
    finally:
        _RULES.reset(token)
