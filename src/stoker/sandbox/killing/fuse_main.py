"""The fuse's process: it holds the tethers of stateful workers, and the kernel kills it on time.

It runs no user code, so nothing can keep it from re-arming its timer. It is run as a script, on
the standard library alone. Each packet on its standard input is a new deadline, in seconds of
`CLOCK_BOOTTIME`, and a process group whose tether comes with it, or 0.
"""

import ctypes
import os
import signal
import socket
import time

_TIMER_ABSTIME = 1
_SIGEV_THREAD_ID = 4


class _SignalEvent(ctypes.Structure):
    _fields_ = (
        ("value", ctypes.c_void_p),
        ("signal", ctypes.c_int),
        ("notify", ctypes.c_int),
        ("thread", ctypes.c_int),
        ("padding", ctypes.c_char * 64),
    )


class KernelTimer:
    """Sends a signal to this process, or to one of its threads, at a time of `CLOCK_BOOTTIME`."""

    def __init__(self, number: int, thread: int = 0) -> None:
        libc = ctypes.CDLL(None)
        self._libc = libc if hasattr(libc, "timer_create") else ctypes.CDLL("librt.so.1")
        self._id = ctypes.c_void_p()
        event = _SignalEvent(signal=number, notify=_SIGEV_THREAD_ID if thread else 0, thread=thread)
        if self._libc.timer_create(
            time.CLOCK_BOOTTIME, ctypes.byref(event), ctypes.byref(self._id)
        ):
            raise OSError("the kernel refused a timer")

    def ring_at(self, deadline: float) -> None:
        seconds, fraction = divmod(deadline, 1)
        setting = (ctypes.c_long * 4)(0, 0, int(seconds), int(fraction * 1e9))
        if self._libc.timer_settime(self._id, _TIMER_ABSTIME, setting, None):
            raise OSError("the kernel refused a deadline")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    timer = KernelTimer(signal.SIGKILL)
    node = socket.socket(fileno=0)
    tethers: list[tuple[int, list[int]]] = []
    armed = False
    while True:
        packet, ends, _, _ = socket.recv_fds(node, 64, 2)
        if not packet:
            return
        deadline, group = packet.split()
        timer.ring_at(float(deadline))
        if not armed:
            armed = bool(node.send(b"armed"))
        if ends:
            tethers.append((int(group), ends))
        else:
            tethers = [tether for tether in tethers if _keep(*tether)]


def _keep(group: int, ends: list[int]) -> bool:
    try:
        os.killpg(group, 0)
    except OSError:
        for end in ends:
            os.close(end)
        return False
    return True


if __name__ == "__main__":
    main()
