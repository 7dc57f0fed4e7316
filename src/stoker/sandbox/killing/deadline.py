"""A stateful worker's own check of the lease, for when the fuse cannot act first.

A machine that is suspended, or a cgroup v1 freezer, lets the fuse die only on waking, as the worker
wakes too. So the worker has a timer as well. Its signal is already pending by then, and Python runs
the handler before the main thread's next instruction. Unlike SIGKILL from that timer, a handler
does no harm to a healthy tool that holds the GIL for longer than a lease.
"""

import os
import signal
import threading

from stoker.sandbox.killing.fuse import fuse_clock
from stoker.sandbox.killing.fuse_main import KernelTimer


def enforce(deadline: "memoryview[float]") -> None:
    """`deadline[0]` is in memory that the node writes, on the fuse's clock."""
    number = signal.SIGRTMAX - 1
    timer = KernelTimer(number, threading.get_native_id())

    def check(*_: object) -> None:
        until = deadline[0]
        if fuse_clock() >= until:
            os.killpg(0, signal.SIGKILL)
        timer.ring_at(until)

    signal.signal(number, check)
    signal.siginterrupt(number, False)
    check()
