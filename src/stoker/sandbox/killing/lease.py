"""A stateful worker's side of the lease watchdog."""

import mmap
import os
import signal
import socket
import threading

from stoker.sandbox.killing.timer import KernelTimer, watchdog_clock


class WorkerLease:
    """Puts this worker, which leads its group, under the lease. It dies if that cannot be done.

    The worker has a timer of its own as well. A suspended machine's alarms stand still, and its
    lease watchdog can die only on waking, but this timer's signal is pending by then. Python runs
    the handler before the main thread's next instruction, so the worker also never reports what
    became of a child that an alarm killed. Unlike SIGKILL from that timer, a handler does no harm
    to a healthy tool that holds the GIL for longer than a lease.
    """

    def __init__(self, requests: int, memory: int) -> None:
        self._requests = socket.socket(fileno=requests)
        self._requests.set_inheritable(False)
        self._requests.setblocking(True)
        self._until = memoryview(mmap.mmap(memory, 0, prot=mmap.PROT_READ)).cast("d")
        os.close(memory)
        try:
            self.cover(os.getpid())
        except OSError:
            os.killpg(0, signal.SIGKILL)
        number = signal.SIGRTMAX - 1
        self._timer = KernelTimer(number, threading.get_native_id())
        signal.signal(number, self._check)
        signal.siginterrupt(number, False)
        self._check()

    def cover(self, group: int) -> None:
        """Returns once the kernel is sure to kill that group when the lease ends.

        A process can name itself before it makes its group. Raises `OSError`.
        """
        answer, theirs = socket.socketpair()
        with answer:
            answer.setblocking(True)  # Whatever default timeout a tool has set.
            with theirs:
                socket.send_fds(self._requests, [b"%d" % group], [theirs.fileno()])
            if not answer.recv(1):
                raise OSError("the lease watchdog has fired, or is out of descriptors")

    def _check(self, *_: object) -> None:
        now, until = watchdog_clock(), self._until[0]
        if now >= until:
            os.killpg(0, signal.SIGKILL)
        self._timer.ring_at(until)
