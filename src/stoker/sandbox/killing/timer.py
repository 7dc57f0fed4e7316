"""The clock of leases, and a kernel timer on it."""

import ctypes
import time

_TIMER_ABSTIME = 1
_SIGEV_THREAD_ID = 4
_LIBC, _Setting = ctypes.CDLL(None), ctypes.c_long * 4


def watchdog_clock() -> float:
    """Unlike the loop's clock, it also runs while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class _SignalEvent(ctypes.Structure):
    _fields_ = (
        ("value", ctypes.c_void_p),
        ("signal", ctypes.c_int),
        ("notify", ctypes.c_int),
        ("thread", ctypes.c_int),
        ("padding", ctypes.c_char * 64),
    )


class KernelTimer:
    """Sends a signal to this process, or to one of its threads, at a time of `watchdog_clock`."""

    def __init__(self, number: int, thread: int = 0) -> None:
        self._libc = _LIBC if hasattr(_LIBC, "timer_create") else ctypes.CDLL("librt.so.1")
        self._id = ctypes.c_void_p()
        event = _SignalEvent(signal=number, notify=_SIGEV_THREAD_ID if thread else 0, thread=thread)
        if self._libc.timer_create(
            time.CLOCK_BOOTTIME, ctypes.byref(event), ctypes.byref(self._id)
        ):
            raise OSError("the kernel refused a timer")

    def ring_at(self, deadline: float) -> None:
        seconds, fraction = divmod(deadline, 1)
        setting = _Setting(0, 0, int(seconds), int(fraction * 1e9))
        if self._libc.timer_settime(self._id, _TIMER_ABSTIME, setting, None):
            raise OSError("the kernel refused a deadline")
