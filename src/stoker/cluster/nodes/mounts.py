"""Passes a node's later mounts on to its workers. The kernel does not, if they are private."""

import asyncio
import logging
import os
import re
import select
from contextlib import suppress

import psutil

from stoker.cluster.nodes.private import run_hiding

log = logging.getLogger(__name__)

_TABLE = "/proc/self/mountinfo"


class Mounts:
    """The kernel reports a change once to each open table. One of them wakes the loop, and the
    other is asked before each call, which may have come in the same turn of the loop."""

    def __init__(self, hidden: tuple[str, ...]) -> None:
        self._hidden = hidden
        self._table, self._waking = (open(_TABLE, "rb", buffering=0) for _ in range(2))  # noqa: SIM115
        self._known = set(self._table.read().splitlines())
        self._changes = select.poll()
        self._changes.register(self._table, select.POLLPRI)
        self._changed = asyncio.Event()
        self._passed_on: asyncio.Future[None] | None = None

    def pending(self) -> asyncio.Future[None] | None:
        """What to wait for, unless workers have every mount that the node has now."""
        if self._changes.poll(0):
            self._changed.set()
            self._passed_on = self._passed_on or asyncio.get_running_loop().create_future()
        return self._passed_on

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        with self._table, self._waking, select.epoll() as urgent:
            urgent.register(self._waking, select.EPOLLPRI)
            loop.add_reader(urgent.fileno(), self.pending)
            try:
                while await self._changed.wait():
                    await self._pass_on()
            finally:
                loop.remove_reader(urgent.fileno())

    async def _pass_on(self) -> None:
        self._changed.clear()
        self._table.seek(0)
        before, self._known = self._known, set(self._table.read().splitlines())
        points = set(map(_point, before ^ self._known))
        await asyncio.to_thread(_show_to_forkers, points, self._hidden)
        if (waited_for := self.pending()) and not self._changed.is_set():
            self._passed_on = None
            waited_for.set_result(None)


def _point(line: bytes) -> str:
    return re.sub(r"\\(\d{3})", lambda code: chr(int(code[1], 8)), os.fsdecode(line.split()[4]))


def _show_to_forkers(points: set[str], hidden: tuple[str, ...]) -> None:
    for child in psutil.Process().children():
        with suppress(psutil.Error):
            if any(word.endswith(".forker_main") for word in child.cmdline()):
                stale = [point for point in points if _is_another_for(child.pid, point)]
                if stale and (
                    why := run_hiding("show", str(child.pid), *stale, "--", *hidden).stderr
                ):
                    log.error(
                        "restart this node: its tools cannot be shown %s (%s)", stale, why.strip()
                    )


def _is_another_for(pid: int, path: str) -> bool:
    with suppress(OSError):
        return not os.path.samefile(path, f"/proc/{pid}/root{path}")
    return False
