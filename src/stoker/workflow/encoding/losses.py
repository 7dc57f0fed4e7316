"""What a conversion would lose although its result looks like the value that was sent."""

import re
from collections import defaultdict
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from decimal import Decimal, InvalidOperation
from types import FunctionType
from typing import Any

_BEYOND_MICROSECONDS = re.compile(r"[.,]\d{6}0*[1-9]")
_OFFSET = re.compile(r":[\d.]+[+-](?!00:?00)\d\d:?\d\d$")


def lost_from_text(text: str, back: Any) -> str:
    """Say what is lost when text becomes that number or time, if anything is."""
    if isinstance(back, float):
        with suppress(InvalidOperation, ValueError):
            exact = Decimal(text)
            # If it is another float altogether, a validator has made it.
            if back == float(exact) and exact not in (Decimal(repr(float(back))), back):
                return f"a float would round {text[:40]}, so it would come back as {back}"
    elif isinstance(back, datetime | time | timedelta):
        if _BEYOND_MICROSECONDS.search(text):
            name = type(back).__name__
            return f"a {name} would round {text[:40]}: send at most six decimals, or annotate `str`"
    elif isinstance(back, date) and (_OFFSET.search(text) or _BEYOND_MICROSECONDS.search(text)):
        return f"a date would lose the time and the zone of {text[:40]}"
    return ""


def lost_from_dict(sent: Any, back: Any) -> str:
    if not (isinstance(sent, defaultdict) and isinstance(back, defaultdict)):
        return ""
    ours, theirs = sent.default_factory, back.default_factory
    if ours == theirs:
        return ""
    # A function that uses no name, such as `lambda: 0`, can be called with no effect.
    is_literal = type(ours) is FunctionType and not (ours.__code__.co_names or ours.__closure__)
    if is_literal and ours and theirs and repr(ours()) == repr(theirs()):
        return ""
    return "a defaultdict would come back with another `default_factory`"
