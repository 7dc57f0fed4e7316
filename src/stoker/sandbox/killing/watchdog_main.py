"""The lease watchdog's process: it keeps every process group of stateful work, until the kernel
kills it.

It runs no user code, so nothing can keep it from postponing its timers. Each packet on its standard
input is a new deadline. Its arguments are two descriptors: a socket on which `Lease.cover` asks,
and memory in which it publishes the deadline that all its timers have reached.
"""

import contextlib
import mmap
import resource
import select
import signal
import socket
import sys

from .alarm import LIFE_S, SHORTEST_S, Alarm, reserve_port
from .kill_switch import KillSwitch, birth_of, exists
from .timer import KernelTimer, watchdog_clock


class _ProcessGroup:
    """The kill switch kills it when the lease watchdog dies. The alarm does if the lease watchdog
    is frozen, and cannot."""

    def __init__(self, number: int) -> None:
        self.kill_switch = KillSwitch(number)
        self.alarm: Alarm | None = None
        self._birth = birth_of(number)

    @property
    def ended(self) -> bool:
        """A process can make its group for as long as it lives."""
        return not exists(self.kill_switch.group) and self.kill_switch.outlived

    @property
    def is_a_strangers(self) -> bool:
        """Its id has been reused, which the kernel does only once the group is empty."""
        return birth_of(self.kill_switch.group) not in (self._birth, b"")

    def replace_alarm(self, alarm: Alarm | None) -> None:
        if self.alarm:
            self.alarm.cancel()
        self.alarm = alarm


class _LeaseWatchdog:
    def __init__(self, published: "memoryview[float]") -> None:
        self._published = published
        self._timer = KernelTimer(signal.SIGKILL)
        self._groups: list[_ProcessGroup] = []
        self._askers: list[socket.socket] = []
        self._port: socket.socket | None = None
        self._warned = False

    def postpone(self, deadline: float) -> None:
        """In this order, an alarm can ring only after the lease watchdog has fired and workers know
        it."""
        for group in self._groups:
            if group.alarm:
                group.alarm.postpone(deadline)
        self._timer.ring_at(deadline)
        self._published[0] = deadline

    def take(self, number: int, asker: socket.socket) -> None:
        try:
            group = _ProcessGroup(number)
        except OSError:
            return asker.close()
        if _has_hung_up(asker):  # It has died since it asked, so a stranger may have the id.
            group.kill_switch.disarm()
            return asker.close()
        self._groups.append(group)
        self._askers.append(asker)
        group.alarm = self._alarm(number)

    def answer(self) -> None:
        """A new alarm cannot ring at once, so near the lease's end they wait for a renewal."""
        while self._askers and self._time_for_an_alarm:
            with contextlib.suppress(OSError), self._askers.pop() as asker:
                asker.send(b"y")

    def tend(self) -> None:
        groups, self._groups = self._groups, []
        for group in groups:
            due = not group.alarm or watchdog_clock() > group.alarm.started + LIFE_S
            if group.ended or (due and group.is_a_strangers):
                group.replace_alarm(None)
                group.kill_switch.cut()
                continue
            self._groups.append(group)
            if due and self._time_for_an_alarm:
                group.replace_alarm(self._alarm(group.kill_switch.group))

    @property
    def _time_for_an_alarm(self) -> bool:
        return watchdog_clock() + SHORTEST_S <= self._published[0]

    def _alarm(self, number: int) -> Alarm | None:
        try:
            self._port = self._port or reserve_port()
            return Alarm(self._port.getsockname()[1], number, self._published[0])
        except OSError as error:
            if not self._warned:
                self._warned = True
                risk = "if this node is frozen, its tools' subprocesses can act after its lease"
                print(f"stoker: no kernel alarm ({error}): {risk}", file=sys.stderr)
            return None


def main() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    node, requests = socket.socket(fileno=0), socket.socket(fileno=int(sys.argv[1]))
    watchdog = _LeaseWatchdog(memoryview(mmap.mmap(int(sys.argv[2]), 0)).cast("d"))
    watchdog.postpone(_newest_deadline(node))
    node.send(b"armed")
    while True:
        # Renewals come first, so that no number of requests can keep one waiting.
        if node in select.select([node, requests], [], [])[0]:
            watchdog.postpone(_newest_deadline(node))
            watchdog.tend()
        else:
            number, askers, _, _ = socket.recv_fds(requests, 64, 1)
            for asker in askers:
                watchdog.take(int(number), socket.socket(fileno=asker))
        watchdog.answer()


def _has_hung_up(asker: socket.socket) -> bool:
    poller = select.poll()
    poller.register(asker, select.POLLHUP)
    return bool(poller.poll(0))


def _newest_deadline(node: socket.socket) -> float:
    packet = node.recv(64)
    with contextlib.suppress(BlockingIOError):
        while packet:
            packet = node.recv(64, socket.MSG_DONTWAIT)
    if not packet:
        sys.exit()
    return float(packet)
