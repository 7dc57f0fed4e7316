"""Inside a worker: the processes that tools start, and how each is traced back to its call.

A child leads a tethered process group. A descendant that leaves the group is found through its
parent, or, once orphaned, among the worker's adopted children by a mark in its environment.
"""

import asyncio
import contextlib
import ctypes
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import psutil

from stoker.sandbox.killing.tether import KERNEL_TETHERS, Tether, children_of, kill_tree

_MARK = "STOKER_CALL"
_PR_SET_CHILD_SUBREAPER = 36
PATROL_S = 0.5

_spawn = subprocess.Popen.__init__
_waited_for: "WeakValueDictionary[int, subprocess.Popen[Any]]" = WeakValueDictionary()
_searcher = ThreadPoolExecutor(4, "stoker-killer")


class Child(NamedTuple):
    process: "subprocess.Popen[Any]"
    tether: Tether


def spawn(process: "subprocess.Popen[Any]", call: int, args: Any, options: Any) -> Child | None:
    """Do what `Popen.__init__` does. None: the caller chose a group that cannot be tethered."""
    if not (options.get("start_new_session") or options.get("preexec_fn")):
        options.setdefault("process_group", 0)
    given = options.get("env")
    options["env"] = {**(os.environ if given is None else given), _MARK: str(call)}
    _spawn(process, *args, **options)
    _waited_for[process.pid] = process
    _start_patrol()
    return Child(process, Tether(process.pid)) if os.getpgid(process.pid) == process.pid else None


def prune(children: list[Child]) -> None:
    """Let go of the groups that have ended."""
    for child in list(children):
        if child.tether.slack:
            with contextlib.suppress(ValueError):  # Another thread was first.
                children.remove(child)
                child.tether.cut()


async def kill_all(by_call: dict[int, list[Child]]) -> None:
    await asyncio.get_running_loop().run_in_executor(_searcher, _kill_all, by_call)


def _kill_all(by_call: dict[int, list[Child]]) -> None:
    for children in by_call.values():
        while children:
            process, tether = children.pop()
            if process.returncode is None:
                kill_tree(process.pid)
            tether.cut()
    marks = {str(call) for call in by_call}
    for adopted in children_of(os.getpid()):
        with contextlib.suppress(psutil.Error):
            if psutil.Process(adopted).environ().get(_MARK) in marks:
                kill_tree(adopted)


def adopt_orphans() -> None:
    """Keep daemons below this worker, where they can be found."""
    if KERNEL_TETHERS:
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


@cache
def _start_patrol() -> None:
    """In a thread, since a synchronous tool holds the loop for as long as it runs."""
    if KERNEL_TETHERS:
        threading.Thread(target=_patrol, name="stoker-patrol", daemon=True).start()


def _patrol() -> None:
    """Tether the groups that descendants make for themselves, and reap adopted children."""
    tethers: dict[int, Tether] = {}
    unclaimed: set[int] = set()
    while True:
        time.sleep(PATROL_S)
        for group in [group for group, tether in tethers.items() if tether.slack]:
            tethers.pop(group).cut()
        found = children_of(os.getpid())
        unclaimed = _reap(found, unclaimed)
        for pid in found:
            found += children_of(pid)
            with contextlib.suppress(OSError):
                group = os.getpgid(pid)
                if group != os.getpid() and group not in tethers and group not in _waited_for:
                    tethers[group] = Tether(group)


def _reap(children: list[int], seen_before: set[int]) -> set[int]:
    """A status that a tool may yet ask for is left alone: a `Popen`'s, a fork's, a new one."""
    adopted = set()
    for pid in children:
        with contextlib.suppress(OSError):
            if pid not in _waited_for and os.getpgid(pid) != os.getpid():
                adopted.add(pid)
                if pid in seen_before:
                    os.waitpid(pid, os.WNOHANG)
    return adopted
