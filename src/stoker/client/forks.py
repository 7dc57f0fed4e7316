"""What a forked child does with the event loops and sockets that it shares with its parent."""

import ctypes
import os
import sys
from typing import Protocol
from weakref import WeakSet


class Forkable(Protocol):
    def start_afresh(self) -> object:
        """Let go of what belongs to the parent, and return it."""


FORKABLES = WeakSet[Forkable]()


def _leave_to_parent() -> None:
    """Collecting a loop or a socket takes it out of the selector, which is the parent's too. So
    they get a reference that is never dropped, not even at exit."""
    for each in FORKABLES:
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(each.start_afresh()))


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_leave_to_parent)
