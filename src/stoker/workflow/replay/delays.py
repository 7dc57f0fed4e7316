"""Tells a timeout that is moved by a delay from one that is moved to a certain time."""

import dis
from functools import lru_cache
from types import CodeType, FrameType

Reading = tuple[CodeType, int, float]
"""The code that read the loop's clock, its place there, and the time."""


def moves_by_a_delay(mover: FrameType | None, reading: Reading | None, now: float) -> bool:
    """`Timeout.reschedule` takes only a time. It counts as a delay if its caller has just read the
    clock, and has added something since."""
    if mover is None or reading is None or reading[0] is not mover.f_code or reading[2] != now:
        return False
    return any(reading[1] < place < mover.f_lasti for place in _additions(mover.f_code))


@lru_cache(maxsize=256)
def _additions(code: CodeType) -> list[int]:
    sums = (it for it in dis.get_instructions(code) if it.opname == "BINARY_OP")
    return [each.offset for each in sums if each.argrepr in ("+", "+=")]
