"""Inside a worker: the processes that tools start, and how each is traced back to its call.

They are grouped as in a plain program: a child starts in its worker's process group, and leads
none. In a shared worker it starts in a group apart from other calls'. The group that it may make
for itself is given a kill switch beforehand. A descendant that leaves its group is found through
its parent, or, once orphaned, among the reaper's children by a mark in its environment. In a
stateful worker, each group is also put under the lease.
"""

import asyncio
import contextlib
import inspect
import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache, wraps
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import psutil

from stoker.sandbox.killing.interpreter import PYTHON
from stoker.sandbox.killing.kill_switch import KERNEL_KILL_SWITCHES, KillSwitch
from stoker.sandbox.killing.lease import WorkerLease
from stoker.sandbox.killing.trees import children_of, kill_tree, may_have_children, only_child_test
from stoker.sandbox.worker import launcher
from stoker.sandbox.worker.attempts import current_attempt

_MARK = "STOKER_CALL"
_LOOKS_MAX, _LOOK_GAP_S = 25, 0.01
PATROL_S = 0.5

_spawn = subprocess.Popen.__init__
_posix_spawn = os.posix_spawn
_POSITIONAL = list(inspect.signature(subprocess.Popen).parameters)
_reaper = 0
"""Set in a worker."""
_is_only_child: Callable[[], bool] = bool
_shared = False
_lease: WorkerLease | None = None
_with_kill_switch: WeakValueDictionary[int, KillSwitch] = WeakValueDictionary()
on_start: list[Callable[[], None]] = []
"""Called when a tool starts a process by any means."""
_searcher = ThreadPoolExecutor(4, "stoker-killer")


class Subprocess(NamedTuple):
    process: "subprocess.Popen[Any]"
    kill_switches: list[KillSwitch]
    mark: int


def spawn(
    process: "subprocess.Popen[Any]", call: int, args: Any, options: Any
) -> Subprocess | None:
    """Do what `Popen.__init__` does. None: the caller chose a group that can have no kill
    switch."""
    options = dict(**dict(zip(_POSITIONAL, args, strict=False)), **options)
    given, chosen = options.get("env"), options.get("process_group")
    options["env"] = {**(os.environ if given is None else given), _MARK: str(call)}
    groups = []
    with contextlib.ExitStack() as stack:
        if _shared and chosen is None and not options.get("start_new_session"):
            options["process_group"] = group = stack.enter_context(_new_group())
            groups.append(group)
        _spawn(process, **options)
    _started()
    if chosen:
        return None
    child = Subprocess(process, [KillSwitch(group) for group in (*groups, process.pid)], call)
    _with_kill_switch.update(
        {kill_switch.group: kill_switch for kill_switch in child.kill_switches}
    )
    return child


@contextlib.contextmanager
def _new_group() -> Iterator[int]:
    """Its leader lives only until a child has joined, since a leader may not call `setsid`."""
    leader = _posix_spawn(PYTHON, [PYTHON, "-ISc", ""], {}, setpgroup=0)
    try:
        os.kill(leader, signal.SIGSTOP)
        if _lease:
            _lease.cover(leader)
        yield leader
    finally:
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            os.kill(leader, signal.SIGKILL)
            os.waitpid(leader, 0)


def prune(children: list[Subprocess]) -> None:
    """Let go of the groups that have ended."""
    for child in list(children):
        if all(kill_switch.slack for kill_switch in child.kill_switches):
            with contextlib.suppress(ValueError):  # Another thread was first.
                children.remove(child)
                for kill_switch in child.kill_switches:
                    kill_switch.cut()


async def kill_all(call: int, children: list[Subprocess], spared: Collection[int] = ()) -> None:
    await asyncio.get_running_loop().run_in_executor(_searcher, _kill_all, call, children, spared)


def _kill_all(call: int, children: list[Subprocess], spared: Collection[int]) -> None:
    kill_switches: list[KillSwitch] = []
    while children:
        process, its_kill_switches, _ = children.pop()
        kill_switches += its_kill_switches
        if process.returncode is None:
            kill_tree(process.pid)
    # Before the groups die: a dying parent has no mark, and its children are not yet adopted.
    _kill_marked(str(call), spared)
    for kill_switch in kill_switches:
        kill_switch.cut()


def _kill_marked(mark: str, spared: Collection[int]) -> None:
    """Looks again while new orphans come, or one shows no environment, as during its `exec`."""
    judged = set(spared)
    for _ in range(_LOOKS_MAX):
        unjudged = set(_children_and_orphans()) - judged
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


def _children_and_orphans() -> list[int]:
    """List children and then orphans, since a process can move from the first to the second."""
    own = children_of(os.getpid()) if may_have_children() else []
    return own + [pid for pid in children_of(_reaper) if pid != os.getpid()]


def living() -> dict[int, str | None]:
    """This worker's children and their orphans, each with its mark."""
    found: dict[int, str | None] = {}
    if not may_have_children() and _is_only_child():
        return found
    seen: set[int] = set()
    for _ in range(_LOOKS_MAX):  # One that has just ended may have left an orphan.
        if not (fresh := set(_children_and_orphans()) - seen):
            break
        seen |= fresh
        for pid in fresh:
            with contextlib.suppress(psutil.NoSuchProcess):
                if psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                    found[pid] = (_environment(pid) or {}).get(_MARK)
    return found


class Patrol(threading.Thread):
    """The worker's own thread, which a tool's cannot be mistaken for."""


def enter_worker(shared: bool, lease: WorkerLease | None) -> None:
    global _reaper, _is_only_child, _shared, _lease
    _reaper, _shared = os.getppid(), shared
    _is_only_child = only_child_test(_reaper)
    if _lease := lease:
        launcher.install(_lease)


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
        if attempt := current_attempt():
            # A subshell shows only the environment that its shell was started with.
            script = shlex.quote(os.fsdecode(command))
            command = f"{_MARK}={attempt.mark} exec /bin/sh -c {script} sh"
        return system(command)

    os.system = patrolled
    for name in (*starters, "system"):
        getattr(os, name).__module__ = "os"  # So that a process pool can be sent one.


def _noted(start: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(start)
    def noted(*args: Any, **options: Any) -> Any:
        started = start(*args, **options)
        if started[0] if isinstance(started, tuple) else started:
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
    if KERNEL_KILL_SWITCHES and _reaper == os.getppid():  # Not in the forker, or in a tool's fork.
        _start_patrol_once()


@cache
def _start_patrol_once() -> None:
    """In a thread, since a synchronous tool holds the loop for as long as it runs."""
    Patrol(target=_patrol, name="stoker-patrol", daemon=True).start()


def _patrol() -> None:
    """Put kill switches on the groups that descendants make for themselves."""
    kill_switches: dict[int, KillSwitch] = {}
    while True:
        time.sleep(PATROL_S)
        for group in [group for group, kill_switch in kill_switches.items() if kill_switch.slack]:
            kill_switches.pop(group).cut()
        found = _children_and_orphans()
        for pid in found:
            found += children_of(pid)
            with contextlib.suppress(OSError):
                group = os.getpgid(pid)
                if (
                    group != os.getpid()
                    and group not in kill_switches
                    and group not in _with_kill_switch
                ):
                    if _lease:
                        _lease.cover(group)
                    kill_switches[group] = KillSwitch(group)
