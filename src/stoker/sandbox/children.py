"""Inside a worker: the processes that tools start, and how each is traced back to its call.

A child leads a tethered process group. A descendant that leaves the group is found through its
parent, or, once orphaned, among the worker's adopted children by a mark in its environment.
"""

import asyncio
import contextlib
import ctypes
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import psutil

from stoker.sandbox.tether import KERNEL_TETHERS, Tether, kill_tree

_MARK = "STOKER_CALL"
_PR_SET_CHILD_SUBREAPER = 36
_REAP_S = 1.0
_PEEK = os.WEXITED | os.WNOHANG | os.WNOWAIT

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
    for adopted in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            if adopted.environ().get(_MARK) in marks:
                kill_tree(adopted.pid)


async def adopt_orphans() -> None:
    """Keep daemons below this worker, where they can be found, and reap those that end."""
    if KERNEL_TETHERS:
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    unclaimed: set[int] = set()
    while True:
        await asyncio.sleep(_REAP_S)
        with contextlib.suppress(ChildProcessError):
            if KERNEL_TETHERS and os.waitid(os.P_ALL, 0, _PEEK):  # noqa: ASYNC222
                loop = asyncio.get_running_loop()
                unclaimed = await loop.run_in_executor(_searcher, _reap, unclaimed)


def _reap(seen_before: set[int]) -> set[int]:
    """A status that a tool may yet ask for is left alone: a `Popen`'s, a fork's, a new one."""
    zombies = set()
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error, OSError):
            ours = child.pid in _waited_for or os.getpgid(child.pid) == os.getpid()
            if not ours and child.status() == psutil.STATUS_ZOMBIE:
                zombies.add(child.pid)
                if child.pid in seen_before:
                    os.waitpid(child.pid, os.WNOHANG)
    return zombies
