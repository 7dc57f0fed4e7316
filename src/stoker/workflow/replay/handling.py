"""Records which calls an agent makes while it handles an exception.

A call in a `finally` holds a failure back until the call has ended, so the end of a replay does not
show that failure. But a sound `except` makes calls too. Only the record tells the two apart: if the
earlier code handled no such exception in that step, a deploy has brought it.
"""

import asyncio
from typing import Any

import msgspec

from stoker.workflow.decisions import running_decisions
from stoker.workflow.failures import describe
from stoker.workflow.rules import EXACT_RULES


def record_handling(error: Exception) -> bytes:
    """A call is being made. Return the error as a failure if other code ran without it."""
    run: Any = asyncio._get_running_loop()
    if (decisions := running_decisions()) is None or run.rules < EXACT_RULES:
        return b""
    key, known = decisions.key(f"handling {type(error).__name__}"), decisions.consult().accepted
    is_new, known[key], trial = key not in known, 0, run.origin.trial
    is_suspect = is_new and run.replaying and trial and trial.is_new_code
    return msgspec.json.encode(describe(error)) if is_suspect else b""
