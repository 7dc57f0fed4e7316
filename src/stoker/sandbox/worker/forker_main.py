"""The forker's process: it has imported the app, and forks a worker for each request.

Its arguments are the app, the hosts' commit period, the node's socket, and the place in the app's
import at which to fork. A request says whether the worker is shared. It brings a socket for the
worker's fate, which gets the line `pid N` and later `exit N`, and then the worker's descriptors.
"""

import contextlib
import gc
import importlib
import os
import posix
import selectors
import signal
import socket
import sys
import time
import traceback
from typing import NoReturn

from stoker.sandbox.killing.trees import adopt_orphans, children_of, kill_tree, resume_tree
from stoker.sandbox.pipe import FORK_SHARED
from stoker.sandbox.worker import children
from stoker.sandbox.worker.calls import Link, become_worker, serve
from stoker.sandbox.worker.chance import Generators
from stoker.sandbox.worker.hazards import descriptors
from stoker.sandbox.worker.preload import END, START, Preloader

STOPPED_S = 1.0
"""A worker that a signal has stopped is resumed after this long, since calls wait for it."""
NICENESS = 5
"""Of workers that run one call at a time. Dozens may be busy at once, and every other session's
step needs the nodes on their machine. See journal/brief-steps.md."""


class _Forker:
    link: Link
    """Set in a worker."""

    def __init__(self, node: socket.socket) -> None:
        self._node = node
        self._fates: dict[int, int] = {}
        self._stopped: dict[int, float] = {}
        self._generators = Generators()
        self._command = [sys.executable, *sys.orig_argv[1:]]
        self._environment, self._folder = dict(os.environ), os.getcwd()

    def start_again(self, place: str, hazard: str) -> NoReturn:
        """A new program has none of the threads, and is left none of the processes and files."""
        part = "all of that import" if place == START else f"what comes after `{place}`"
        print(
            f"stoker: importing the app leaves {hazard}, which workers cannot share, so each "
            f"runs {part} by itself. They start soonest if the slow imports come before it.",
            file=sys.stderr,
        )
        for child in children_of(os.getpid()):
            kill_tree(child)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(child, 0)
        for descriptor in descriptors():
            with contextlib.suppress(OSError):
                os.set_inheritable(descriptor, descriptor <= 2 or descriptor == self._node.fileno())
        os.chdir(self._folder)
        os.execve(sys.executable, [*self._command[:-1], place], self._environment)

    def fork(self) -> None:
        """Serve the node's requests. It returns only in a new worker."""
        try:
            self._generators.find()
            importlib.invalidate_caches()
            gc.freeze()  # Or a worker's first collection would copy every page that has objects.
            shared, given = self._serve()
            self._generators.renew()
            self.link = become_worker(shared, given)
        except BaseException:  # The app's import may be below us, and must not see this.
            traceback.print_exc()
            os._exit(1)

    def _serve(self) -> tuple[bool, list[int]]:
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
            ready = [key.fd for key, _ in selector.select(STOPPED_S / 4 if self._stopped else None)]
            if woken in ready:
                os.read(woken, 4096)
                self._report_deaths()
            self._resume_stopped()
            if self._node.fileno() in ready and (worker := self._take_request()):
                signal.set_wakeup_fd(-1)
                signal.signal(signal.SIGCHLD, on_child or signal.SIG_DFL)
                for descriptor in (self._node.detach(), woken, wake, *self._fates.values()):
                    os.close(descriptor)
                return worker

    def _take_request(self) -> tuple[bool, list[int]] | None:
        """In the new worker, whether it is shared, and its descriptors."""
        request, received, _, _ = socket.recv_fds(self._node, 1, 5)
        if not request:
            os._exit(0)
        fate, *given = received
        try:
            pid = posix.fork()
        except OSError as error:
            print(f"stoker: a tool worker cannot be forked: {error}", file=sys.stderr)
            _report(fate, 1)
        else:
            if pid == 0:
                # The node tethers the group as soon as it has the pid, so the group comes first.
                if request == FORK_SHARED:
                    os.setsid()
                else:
                    # Linux can share the CPU between sessions first. With a session each, a few
                    # spinning tools would outweigh all the nodes on the machine.
                    os.setpgid(0, 0)
                    _give_way()
                os.write(fate, b"pid %d\n" % os.getpid())
                os.close(fate)
                return request == FORK_SHARED, given
            self._fates[pid] = fate
        for descriptor in given:
            os.close(descriptor)
        return None

    def _report_deaths(self) -> None:
        """A child that is no worker has been left by a dead one, and may have had no tether yet."""
        deaths = []
        with contextlib.suppress(ChildProcessError):
            while (change := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                pid, status = change
                self._stopped.pop(pid, None)
                if os.WIFSTOPPED(status):
                    self._stopped[pid] = time.monotonic()
                elif pid in self._fates and not os.WIFCONTINUED(status):
                    deaths.append((self._fates.pop(pid), os.waitstatus_to_exitcode(status)))
        for child in children_of(os.getpid()):
            if child not in self._fates:
                kill_tree(child)
        for fate, exit_code in deaths:
            _report(fate, exit_code)

    def _resume_stopped(self) -> None:
        for pid, since in list(self._stopped.items()):
            if time.monotonic() > since + STOPPED_S:
                del self._stopped[pid]
                resume_tree(pid)


def _give_way() -> None:
    """Where Linux shares the CPU between sessions first, it is the session's niceness that counts.
    It refuses to set that more than ten times a second, so each worker tries."""
    os.nice(NICENESS)
    with contextlib.suppress(OSError), open("/proc/self/autogroup", "w") as session:
        session.write(str(NICENESS))


def _report(fate: int, exit_code: int) -> None:
    with contextlib.suppress(OSError):
        os.write(fate, b"exit %d\n" % exit_code)
    os.close(fate)


def main() -> None:
    spec, beat_s, node_fd, place = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: None)
    node = socket.socket(fileno=int(node_fd))
    node.set_inheritable(False)
    adopt_orphans()
    children.watch()
    forker = _Forker(node)
    if place == END and sys.platform != "linux":
        place = START  # Hazards cannot be looked for there.
    try:
        app = Preloader(place, forker.fork, forker.start_again).load(spec)
        serve(app, float(beat_s), forker.link)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


if __name__ == "__main__":
    main()
