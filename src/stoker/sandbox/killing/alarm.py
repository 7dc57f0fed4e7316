"""A kernel timer that kills a whole process group, even while every process is frozen.

A POSIX timer signals only the process that made it. But a socket can signal a group, and TCP has a
timer that a plain user can set and move. So an alarm is a socket that connects to itself on the
loopback device and is deaf to its own SYN. It fails when its `TCP_USER_TIMEOUT` has passed.
"""

import ipaddress
import math
import select
import socket

from .kill_switch import kill_on_event
from .timer import watchdog_clock

SHORTEST_S = 1.0
"""The kernel first looks at an alarm when it is this old."""
LIFE_S = 20.0
"""It must be replaced at this age, well before it can run out of tries and so ring early."""

_TRIES_MAX = 127
_IP_MINTTL = 21
_ROUNDING_MS = 2
_START_ERROR_S = 0.01
_FIRST_ADDRESS = ipaddress.IPv4Address("127.83.0.0")


def reserve_port() -> socket.socket:
    """One port serves all the alarms of a process, since each has an address of its own."""
    reserved = socket.socket()
    reserved.bind((str(_FIRST_ADDRESS), 0))
    return reserved


class Alarm:
    """Never rings before its deadline. It is up to an eighth of its last wait late."""

    def __init__(self, port: int, group: int, deadline: float) -> None:
        """Raises `OSError`. Times are of `watchdog_clock`."""
        while True:
            self._socket = socket.socket()
            try:
                self._connect(port, deadline)
            except OSError:
                self.cancel()
                raise
            # The kernel counts from the connect. A stall just before it would make the alarm late.
            if watchdog_clock() - self.started < _START_ERROR_S:
                break
            self.cancel()
        kill_on_event(self._socket.fileno(), group)

    def postpone(self, deadline: float) -> None:
        after_ms = max(0, math.ceil((deadline - self.started) * 1000)) + _ROUNDING_MS
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, after_ms)

    def cancel(self) -> None:
        self._socket.close()

    def _connect(self, port: int, deadline: float) -> None:
        own = self._socket
        own.setblocking(False)
        own.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1)
        own.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, 255)
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, _TRIES_MAX)
        address = (str(_FIRST_ADDRESS + 1 + own.fileno()), port)
        own.bind(address)
        self.started = watchdog_clock()
        self.postpone(deadline)
        own.connect_ex(address)
        poller = select.poll()
        poller.register(own)
        if poller.poll(0) or own.getsockopt(socket.IPPROTO_IP, _IP_MINTTL) != 255:
            raise OSError("a connection on the loopback device cannot be kept waiting")
