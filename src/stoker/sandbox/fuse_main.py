"""The fuse's process: it holds the tethers of stateful workers, and the kernel kills it on time.

It runs no user code, so nothing can keep it from re-arming its timer. It is run as a script, on
the standard library alone. Each packet on its standard input is a new deadline, in seconds of
`CLOCK_BOOTTIME`, and may bring a tether's end.
"""

import ctypes
import os
import select
import signal
import socket
import time

_TIMER_ABSTIME = 1


class _SignalEvent(ctypes.Structure):
    _fields_ = (
        ("value", ctypes.c_void_p),
        ("signal", ctypes.c_int),
        ("notify", ctypes.c_int),
        ("padding", ctypes.c_char * 64),
    )


def main() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "timer_create"):
        libc = ctypes.CDLL("librt.so.1")
    timer, event = ctypes.c_void_p(), _SignalEvent(signal=signal.SIGKILL)
    if libc.timer_create(time.CLOCK_BOOTTIME, ctypes.byref(event), ctypes.byref(timer)):
        raise SystemExit("the kernel refused a timer")
    node = socket.socket(fileno=0)
    poller = select.poll()
    poller.register(node, select.POLLIN)
    armed = False
    while True:
        for descriptor, _ in poller.poll():
            if descriptor != node.fileno():
                poller.unregister(descriptor)
                os.close(descriptor)
                continue
            packet, ends, _, _ = socket.recv_fds(node, 64, 1)
            if not packet:
                return
            for end in ends:
                poller.register(end, select.POLLERR)
            seconds, fraction = divmod(float(packet), 1)
            setting = (ctypes.c_long * 4)(0, 0, int(seconds), int(fraction * 1e9))
            if libc.timer_settime(timer, _TIMER_ABSTIME, setting, None):
                raise SystemExit("the kernel refused a deadline")
            if not armed:
                armed = bool(node.send(b"armed"))


if __name__ == "__main__":
    main()
