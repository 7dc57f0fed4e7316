"""Keeps the workers that may compute a lot from slowing the rest of their machine."""

import os
import sys

from stoker.host.execution.wire import WorkerKind

NICENESS = {WorkerKind.DOUBTFUL: 5, WorkerKind.HEAVY: 10}
CORES_LEFT_MAX = 4
"""Such workers keep off half of the cores, or this many."""


def give_way(place: WorkerKind) -> None:
    """Lower its priority for good, and confine it: others would still wait out its time slice."""
    os.nice(NICENESS[place])
    confine(os.getpid(), True)


def confine(pid: int, confined: bool) -> None:
    """Keep a process off some of the cores that this one may use, or let it back on them."""
    if sys.platform == "linux":
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(pid, cores[min(len(cores) // 2, CORES_LEFT_MAX) * confined :])
