"""The process that forks a host's agent workers. It loads the app as its host starts, so that
workers run that code even if the files are replaced later, and start in milliseconds."""

import faulthandler
import gc
import json
import mmap
import os
import selectors
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import suppress
from io import TextIOWrapper
from logging.handlers import QueueListener
from typing import NoReturn, cast

import msgspec
from xxhash import xxh3_64_hexdigest

from stoker.errors import StokerError
from stoker.host.execution import wire
from stoker.host.execution.outline import AppOutline
from stoker.host.execution.priority import give_way
from stoker.host.execution.wire import WorkerKind
from stoker.host.execution.worker import AgentWorker, Apps
from stoker.observe import logs
from stoker.system.hiding import Covers
from stoker.system.hugepages import moves_of_forks
from stoker.system.parent_death import die_with
from stoker.workflow.calls import Program
from stoker.workflow.sources import Sources


def _load(specs: list[str], sources: Sources, outline_fd: int | None) -> Apps:
    """The file gets the first app's outline, or why it has none."""
    programs: dict[str, Program] = {}
    problem = "its files have changed"
    for spec in specs:
        try:
            programs |= (app := sources.load(spec)).versions()
        except StokerError as error:
            problem = wire.text(error)
        if outline_fd is not None:
            with open(outline_fd, "wb") as file:
                file.write(msgspec.msgpack.encode(AppOutline.of(app) if programs else problem))
            outline_fd = None
    return Apps(programs, problem)


def _hand_over_log_threads() -> None:
    """A fork has none of the import's threads, so nothing would take agents' lines from a queue."""
    for thread in threading.enumerate():
        listener = getattr(vars(thread).get("_target"), "__self__", None)
        if isinstance(listener, QueueListener):
            listener.stop()
            os.register_at_fork(after_in_child=listener.start)


def _digest_of(apps: Apps) -> str:
    """The source is the same each time, but what its import needs may be gone."""
    return xxh3_64_hexdigest(repr(sorted(apps.programs)).encode())


def _work(
    forker: int,
    fds: list[int],
    place: WorkerKind,
    apps: Apps,
    covers: Covers,
    moves: Iterator[float],
) -> NoReturn:
    try:
        covers.seal()
        die_with(forker)
        if place is not WorkerKind.ORDINARY:
            give_way(place)
        connection, slot = socket.socket(fileno=fds[0]), mmap.mmap(fds[1], wire.SLOT.size)
        connection.set_inheritable(False)
        os.dup(fds[0])  # Or the host would have it killed before it could fail and say why.
        chores = [moves] if place is WorkerKind.ORDINARY else []
        AgentWorker(connection, slot, place, apps).serve(*chores)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _next_request(control: socket.socket, covers: Covers) -> tuple[bytes, list[int]]:
    with selectors.PollSelector() as selector:
        selector.register(control, selectors.EVENT_READ)
        selector.select()  # Whatever default timeout the app has set.
    covers.renew()
    return socket.recv_fds(control, wire.TO_FORKER.size, 2)[:2]


def _reap(pid: int, askers: list[int]) -> None:
    """`pid` is 0 if the fork failed."""
    killed = True
    if pid:
        os.kill(pid, signal.SIGKILL)
        killed = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) in wire.KILLS
    for fd in askers:
        with suppress(OSError):
            os.write(fd, wire.KILLED if killed else wire.FAILED)


def main(
    control_fd: int,
    node: str,
    specs: list[str],
    import_path: list[str],
    code: str,
    imports_fd: int,
    hidden: list[str],
    outline_fd: int | None,
) -> None:
    """`code` is the `_digest_of` that it must find, or empty for a host's first forker."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the host too.
    cast(TextIOWrapper, sys.stdout).reconfigure(line_buffering=True)  # Workers never flush.
    covers = Covers(hidden)
    sys.path[:] = import_path
    logs.configure(node)
    faulthandler.enable()
    control, forker = socket.socket(fileno=control_fd), os.getpid()
    control.set_inheritable(False)
    apps = _load(specs, Sources(imports_fd), outline_fd)
    control.sendall((digest := _digest_of(apps)).encode())
    if code not in ("", digest):
        signal.pause()  # Until its host has read that, and ends.
    _hand_over_log_threads()
    gc.freeze()
    moves = moves_of_forks()
    # A worker is not reaped until the host is done with it, so its id is never another's.
    pids: dict[int, int] = {}
    while (request := _next_request(control, covers))[0]:
        (number, place), fds = wire.TO_FORKER.unpack(request[0]), request[1]
        if place:
            with suppress(OSError):  # The host sees the connection close.
                pids[number] = os.fork()
                if not pids[number]:
                    control.close()
                    _work(forker, fds, WorkerKind(place), apps, covers, moves)
        else:
            _reap(pids.pop(number, 0), fds)
        for fd in fds:
            os.close(fd)
    os._exit(0)


if __name__ == "__main__":
    main(*json.loads(sys.argv[1]))
