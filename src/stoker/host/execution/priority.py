"""Keeps the workers that may compute a lot from slowing the rest of their machine."""

import os
import sys

from stoker.host.execution.wire import Place

NICENESS = {Place.DOUBTFUL: 5, Place.HEAVY: 10}
CORES_LEFT_MAX = 4
"""Such workers keep off half of the cores, or this many."""


def give_way(pid: int, place: Place) -> None:
    """A priority alone is not enough: whoever wakes still waits for the end of a time slice."""
    os.setpriority(os.PRIO_PROCESS, pid, os.getpriority(os.PRIO_PROCESS, pid) + NICENESS[place])
    if sys.platform == "linux":
        cores = sorted(os.sched_getaffinity(pid))
        os.sched_setaffinity(pid, cores[min(len(cores) // 2, CORES_LEFT_MAX) :])
