"""Inside a worker: the processes that tools start, and how each is traced back to its call.

A child leads a tethered process group. A descendant that leaves the group is found through its
parent, or, once orphaned, among the worker's adopted children by a mark in its environment.
In a stateful worker, each group is also put under the lease.
"""

import asyncio
import contextlib
import inspect
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, wraps
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import psutil

from stoker.sandbox.killing.lease import Lease
from stoker.sandbox.killing.tether import KERNEL_TETHERS, Tether
from stoker.sandbox.killing.trees import children_of, kill_tree
from stoker.sandbox.worker import gate

_MARK = "STOKER_CALL"
_LOOKS_MAX, _LOOK_GAP_S = 25, 0.01
PATROL_S = 0.5

_spawn = subprocess.Popen.__init__
_POSITIONAL = list(inspect.signature(subprocess.Popen).parameters)
_in_worker = False
_lease: Lease | None = None
_starting: "list[subprocess.Popen[Any]]" = []
_started_otherwise: set[int] = set()
_waited_for: "WeakValueDictionary[int, subprocess.Popen[Any]]" = WeakValueDictionary()
on_start: list[Callable[[], None]] = []
"""Called when a tool starts a process by any means."""
_searcher = ThreadPoolExecutor(4, "stoker-killer")


class Child(NamedTuple):
    process: "subprocess.Popen[Any]"
    tether: Tether


def spawn(process: "subprocess.Popen[Any]", call: int, args: Any, options: Any) -> Child | None:
    """Do what `Popen.__init__` does. None: the caller chose a group that cannot be tethered."""
    options = dict(**dict(zip(_POSITIONAL, args, strict=False)), **options)
    if not (options.get("start_new_session") or options.get("preexec_fn")):
        options.setdefault("process_group", 0)
    given = options.get("env")
    options["env"] = {**(os.environ if given is None else given), _MARK: str(call)}
    _starting.append(process)
    try:
        _spawn(process, **options)
        _waited_for[process.pid] = process
    finally:
        _starting.remove(process)
    _started()
    return Child(process, Tether(process.pid)) if os.getpgid(process.pid) == process.pid else None


def prune(children: list[Child]) -> None:
    """Let go of the groups that have ended."""
    for child in list(children):
        if child.tether.slack:
            with contextlib.suppress(ValueError):  # Another thread was first.
                children.remove(child)
                child.tether.cut()


async def kill_all(call: int, children: list[Child]) -> None:
    await asyncio.get_running_loop().run_in_executor(_searcher, _kill_all, call, children)


def _kill_all(call: int, children: list[Child]) -> None:
    tethers = []
    while children:
        process, tether = children.pop()
        tethers.append(tether)
        if process.returncode is None:
            kill_tree(process.pid)
    # Before the groups die: a dying parent has no mark, and its children are not yet adopted.
    _kill_marked(str(call))
    for tether in tethers:
        tether.cut()


def _kill_marked(mark: str) -> None:
    """Looks again while new orphans come, or one shows no environment, as during its `exec`."""
    judged: set[int] = set()
    for _ in range(_LOOKS_MAX):
        unjudged = set(children_of(os.getpid())) - judged
        for pid in unjudged:
            environment = _environment(pid)
            if environment and environment.get(_MARK) == mark:
                kill_tree(pid)
            if environment != {}:
                judged.add(pid)
        if not unjudged:
            return
        if not unjudged <= judged:
            time.sleep(_LOOK_GAP_S)


def _environment(pid: int) -> dict[str, str] | None:
    """None if it has ended, or is another user's."""
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(pid)
        if process.status() != psutil.STATUS_ZOMBIE:
            return dict(process.environ())
    return None


def living() -> dict[int, str | None]:
    """This worker's children, its own and adopted, each with its mark."""
    try:
        if sys.platform == "linux":  # The quickest way to learn that there are none.
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return {}
    found = {}
    for pid in children_of(os.getpid()):
        with contextlib.suppress(psutil.NoSuchProcess):
            if psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                found[pid] = (_environment(pid) or {}).get(_MARK)
    return found


class Patrol(threading.Thread):
    """The worker's own thread, which a tool's cannot be mistaken for."""


def enter_worker(lease: Lease | None) -> None:
    global _in_worker, _lease
    _in_worker = True
    if _lease := lease:
        gate.install(_lease)


def watch() -> None:
    """Learn also of the processes that are started without `subprocess`.

    Call it before the app is imported, since that may take these functions by name.
    """
    starters = ("fork", "forkpty", "posix_spawn", "posix_spawnp")
    for name in starters:
        setattr(os, name, _noted(getattr(os, name)))
    system = os.system

    @wraps(system)
    def patrolled(command: Any) -> int:
        _started()
        return system(command)

    os.system = patrolled
    for name in (*starters, "system"):
        getattr(os, name).__module__ = "os"  # So that a process pool can be sent one.


def _noted(start: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(start)
    def noted(*args: Any, **options: Any) -> Any:
        started = start(*args, **options)
        if pid := started[0] if isinstance(started, tuple) else started:
            _started_otherwise.add(pid)
            _started()
        elif _lease:
            try:
                _lease.cover(os.getpid())
            except OSError:
                os.kill(os.getpid(), signal.SIGKILL)
        return started

    return noted


def _started() -> None:
    for listener in on_start:
        listener()
    if KERNEL_TETHERS and _in_worker:
        _start_patrol_once()


@cache
def _start_patrol_once() -> None:
    """In a thread, since a synchronous tool holds the loop for as long as it runs."""
    Patrol(target=_patrol, name="stoker-patrol", daemon=True).start()


def _patrol() -> None:
    """Tether the groups that descendants make for themselves, and reap adopted children."""
    tethers: dict[int, Tether] = {}
    unclaimed: set[int] = set()
    while True:
        time.sleep(PATROL_S)
        for group in [group for group, tether in tethers.items() if tether.slack]:
            tethers.pop(group).cut()
        noted = set(_started_otherwise)
        found = children_of(os.getpid())
        _started_otherwise.difference_update(noted.difference(found))
        unclaimed = _reap(found, unclaimed)
        for pid in found:
            found += children_of(pid)
            with contextlib.suppress(OSError):
                group = os.getpgid(pid)
                if group != os.getpid() and group not in tethers and group not in _waited_for:
                    if _lease:
                        _lease.cover(group)
                    tethers[group] = Tether(group)


def _reap(children: list[int], seen_before: set[int]) -> set[int]:
    """A status that a tool may yet ask for is left alone: a `Popen`'s, a fork's, a new one."""
    adopted = set()
    starting = {getattr(process, "pid", None) for process in _starting.copy()}
    for pid in children:
        with contextlib.suppress(OSError):
            own = pid in starting or pid in _waited_for or pid in _started_otherwise
            if not own and os.getpgid(pid) != os.getpid():
                adopted.add(pid)
                if pid in seen_before:
                    os.waitpid(pid, os.WNOHANG)
    return adopted
