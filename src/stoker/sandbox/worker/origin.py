"""A copy of the forker that stands just before the first draw of the app's import.

The forker itself goes on, and serves the first tenant. For each other one this process forks a
forker, which makes that draw anew and runs the rest of the import. See
journal/bugs/tenants-share-what-the-import-draws.md.
"""

import os
import signal
import socket
import traceback
from contextlib import suppress
from typing import NamedTuple

from stoker.sandbox.killing.trees import adopt_orphans, kill_tree
from stoker.sandbox.pipe import END_FORKER, FORK_REQUEST
from stoker.sandbox.worker.reaper import fork_reaper, refuse


class _Child(NamedTuple):
    pid: int
    requests: socket.socket


def receive(requests: socket.socket) -> tuple[bytes, list[int]]:
    """The process ends with whoever asks."""
    request, descriptors, _, _ = socket.recv_fds(requests, FORK_REQUEST.size, 5)
    if not request:
        os._exit(0)
    return request, descriptors


def serve(requests: socket.socket) -> None:
    """It returns only in a tenant's new forker, where `requests` then brings that tenant's."""
    try:
        adopt_orphans()  # A forker that dies leaves its workers, which go on.
        _Origin(requests).serve()
        adopt_orphans()
    except BaseException:  # The app's import is below us, and must not see this.
        traceback.print_exc()
        os._exit(1)


def replace(kept: socket.socket, new: socket.socket) -> None:
    """`kept` keeps its number, which a forker that starts again has among its arguments."""
    with new:
        os.dup2(new.fileno(), kept.fileno(), inheritable=False)
    kept.setblocking(True)


class _Origin:
    def __init__(self, requests: socket.socket) -> None:
        self._requests = requests
        self._children: dict[int, _Child] = {}

    def serve(self) -> None:
        on_child = signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # A child's id must stay its own.
        while True:
            request, descriptors = receive(self._requests)
            self._reap()
            kind, tenant = FORK_REQUEST.unpack(request)
            if kind == END_FORKER:
                self._end(tenant)
            elif not self._pass_on(tenant, request, descriptors):
                try:
                    if self._fork(tenant, descriptors):
                        signal.signal(signal.SIGCHLD, on_child or signal.SIG_DFL)
                        return
                    self._pass_on(tenant, request, descriptors)
                except OSError as error:
                    refuse(descriptors.pop(0), error)
            for descriptor in descriptors:
                os.close(descriptor)

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                for tenant in [key for key, child in self._children.items() if child.pid == pid]:
                    self._children.pop(tenant).requests.close()

    def _pass_on(self, tenant: int, request: bytes, descriptors: list[int]) -> bool:
        if child := self._children.get(tenant):
            with suppress(OSError):
                return bool(socket.send_fds(child.requests, [request], descriptors))
        self._end(tenant)
        return False

    def _fork(self, tenant: int, descriptors: list[int]) -> bool:
        """True in the child."""
        ours, theirs = socket.socketpair()
        with theirs:
            if pid := fork_reaper():
                ours.setblocking(False)
                self._children[tenant] = _Child(pid, ours)
                return False
            for each in (ours, *(child.requests for child in self._children.values())):
                each.close()
            for descriptor in descriptors:
                os.close(descriptor)
            replace(self._requests, theirs)
            return True

    def _end(self, tenant: int) -> None:
        if child := self._children.pop(tenant, None):
            child.requests.close()
            kill_tree(child.pid)
            os.waitpid(child.pid, 0)
