"""The forker's process: it has imported the app, and forks a worker for each request.

Its arguments are the app, the hosts' commit period, the folders to hide, the node's socket,
the file of the app's source, the place in the app's import at which to fork, and `Import.held`.
A request says whether the worker is shared. It brings a socket for the worker's fate, which gets
the line `pid N BIRTH` and later `exit N`, and then the worker's descriptors. Each worker has a
reaper between it and the forker. One that says `free N` for `exit N` takes a request on that
socket.
"""

import contextlib
import gc
import importlib
import json
import os
import select
import selectors
import signal
import socket
import sys
import time
import traceback
from functools import partial
from typing import NoReturn

from stoker.sandbox.killing.kill_switch import birth_of
from stoker.sandbox.killing.trees import (
    adopt_orphans,
    children_of,
    kill_children,
    resume_tree,
)
from stoker.sandbox.pipe import FORK_SHARED
from stoker.sandbox.worker import children
from stoker.sandbox.worker.calls import NodeLink, become_worker, serve
from stoker.sandbox.worker.catalog import Import
from stoker.sandbox.worker.chance import RandomGenerators
from stoker.sandbox.worker.draws import Draws
from stoker.sandbox.worker.hazards import Hazards, descriptors
from stoker.sandbox.worker.preload import END, START, Preloader
from stoker.sandbox.worker.reaper import STOPPED_S, Request, fork_reaper, fork_workers, refuse
from stoker.system.hiding import Covers
from stoker.workflow.sources import Sources

NICENESS = 5
"""The niceness of workers that run one call at a time. Dozens may be busy at once, and every other
session's step needs the nodes on their machine. See journal/brief-steps.md."""
HUNG_S = 2.0


class _ForkServer:
    link: NodeLink
    drawn: str
    """Both are set in a worker."""

    def __init__(self, node: socket.socket, sources: Sources, covers: Covers, package: str) -> None:
        self._node, self._sources, self._covers, self._package = node, sources, covers, package
        self._draws = Draws(package, sources.data.paths)
        self._spared: set[int] = set()
        """Its own children, which are the reapers."""
        self._stopped: dict[int, float] = {}
        self._generators = RandomGenerators()
        self._command = [sys.executable, *sys.orig_argv[1:]]
        self._environment = dict(os.environ)

    def watch_import(self) -> Hazards:
        self._draws.start()
        return Hazards(self._package)

    def start_again(self, place: str, hazard: str) -> NoReturn:
        part = "all of that import" if place == START else "the end of that import"
        print(
            f"stoker: importing the app leaves {hazard}, which workers cannot share, so each "
            f"runs {part} by itself, at any time. That code must be safe to run again, and must "
            "not reset data. Workers start soonest if the slow imports come before it.",
            file=sys.stderr,
        )
        # A new program has none of the threads, and is left none of the processes and files.
        kill_children()
        for child in children_of(os.getpid()):
            with contextlib.suppress(ChildProcessError):
                os.waitpid(child, 0)
        kept = (0, 1, 2, self._node.fileno(), self._sources.store.descriptor)
        for descriptor in descriptors():
            with contextlib.suppress(OSError):
                os.set_inheritable(descriptor, descriptor in kept)
        with contextlib.suppress(FileNotFoundError):
            os.chdir(self._sources.folder)
        *command, earlier_place, earlier_held = self._command
        held = hazard if earlier_place == END else earlier_held  # Only a whole import shows it.
        os.execve(sys.executable, [*command, place, held], self._environment)

    def fork(self) -> None:
        """Serve the node's requests. It returns only in a new worker."""
        try:
            self._draws.stop()
            self.drawn = self._draws.found()
            self._generators.find()
            importlib.invalidate_caches()
            gc.freeze()  # Or a worker's first collection would copy every page that has objects.
            _stand_by()
            kind, (fate, *given) = self._serve()
            kind, given = fork_workers(fate, (kind, given), self._catch_up)
            _lead_a_group(shared := kind == FORK_SHARED, fate)
            self._covers.seal()
            self._generators.renew()
            self.link = become_worker(shared, given)
        except BaseException:  # The app's import may be below us, and must not see this.
            traceback.print_exc()
            os._exit(1)

    def _catch_up(self) -> None:
        self._covers.renew()
        self._sources.store.refresh()

    def _serve(self) -> Request:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        woken, wake = os.pipe()
        os.set_blocking(wake, False)
        signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
        on_child = signal.signal(signal.SIGCHLD, lambda *_: None)
        self._node.setblocking(True)  # Whatever default timeout the app has set.
        selector = selectors.PollSelector()
        for source in (self._node.fileno(), woken):
            selector.register(source, selectors.EVENT_READ)
        while True:
            wait_s = STOPPED_S / 4 if self._stopped else None
            ready = [key.fd for key, _ in selector.select(wait_s)]
            self._covers.renew()
            if woken in ready:
                os.read(woken, 4096)
                self._reap()
            self._resume_stopped()
            if self._node.fileno() in ready and (request := self._take_request()):
                signal.set_wakeup_fd(-1)
                signal.signal(signal.SIGCHLD, on_child or signal.SIG_DFL)
                for descriptor in (self._node.detach(), woken, wake):
                    os.close(descriptor)
                return request

    def _take_request(self) -> Request | None:
        """None but in the new reaper."""
        kind, received, _, _ = socket.recv_fds(self._node, 1, 5)
        if not kind:
            os._exit(0)  # The node has gone.
        if received:
            self._sources.store.refresh()  # Or each worker would read all that others have added.
            try:
                if not (pid := fork_reaper()):
                    return kind, received
                self._spared.add(pid)
            except OSError as error:
                refuse(received.pop(0), error)
        for descriptor in received:
            os.close(descriptor)
        return None

    def _reap(self) -> None:
        """A child that is no reaper has been left by one that was killed."""
        with contextlib.suppress(ChildProcessError):
            while (change := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                pid, status = change
                self._stopped.pop(pid, None)
                if os.WIFSTOPPED(status):
                    self._stopped[pid] = time.monotonic()
                elif not os.WIFCONTINUED(status):
                    self._spared.discard(pid)
        kill_children(spared=self._spared)

    def _resume_stopped(self) -> None:
        for pid, since in list(self._stopped.items()):
            if time.monotonic() > since + STOPPED_S:
                del self._stopped[pid]
                resume_tree(pid)


def _stand_by() -> None:
    """It returns in a child, and in a new one whenever that is killed. A new interpreter could not
    load the app once its environment has been deleted."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    on_child = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    while child := _fork_beside_threads():
        while (ended := os.wait())[0] != child:
            pass
        if os.waitstatus_to_exitcode(ended[1]) != -signal.SIGKILL:
            os._exit(os.WEXITSTATUS(ended[1]))
    signal.signal(signal.SIGCHLD, on_child or signal.SIG_DFL)
    adopt_orphans()


def _fork_beside_threads() -> int:
    """The copy hangs at once if a library's thread was asking for the GIL. It is then killed."""
    alive, report = os.pipe()
    if not (child := fork_reaper()):
        time.sleep(0)
        os.write(report, b".")
    elif not select.select([alive], [], [], HUNG_S)[0]:
        os.kill(child, signal.SIGKILL)
    os.close(alive)
    os.close(report)
    return child


def _lead_a_group(shared: bool, fate: int) -> None:
    """The node kill switches the group as soon as it has the pid, so the group comes first."""
    if shared:
        os.setsid()
    else:
        # Linux can share the CPU between sessions first. With a session each, a few spinning
        # tools would outweigh all the nodes on the machine.
        os.setpgid(0, 0)
        _give_way()
    os.write(fate, b"pid %d %b\n" % (os.getpid(), birth_of(os.getpid())))
    os.close(fate)


def _give_way() -> None:
    """Where Linux shares the CPU between sessions first, it is the session's niceness that counts.
    It refuses to set that more than ten times a second, so each worker tries."""
    os.nice(NICENESS)
    with contextlib.suppress(OSError), open("/proc/self/autogroup", "wb", buffering=0) as session:
        session.write(b"%d" % NICENESS)


def main() -> None:
    spec, tick_s, hidden, node_fd, sources_fd, place, held = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: None)
    covers = Covers(json.loads(hidden))
    node = socket.socket(fileno=int(node_fd))
    node.set_inheritable(False)
    adopt_orphans()
    children.watch()
    sources = Sources(int(sources_fd), checks_data=True)
    sys.path.append(sources.folder)  # Last, so that nothing in it can replace another module.
    load = partial(sources.load, spec)
    forker = _ForkServer(node, sources, covers, spec.partition(":")[0].partition(".")[0])
    if place == END and sys.platform != "linux":
        place = START  # Hazards cannot be looked for there.
    try:
        app = Preloader(place, forker).load(load)
        sources.in_tools = True
        serve(app, float(tick_s), forker.link, Import(forker.drawn, place != END, held))
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


if __name__ == "__main__":
    main()
