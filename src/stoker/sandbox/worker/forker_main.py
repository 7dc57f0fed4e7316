"""The forker's process: it has imported the runtime, and forks a worker for each request.

It never imports the app, whose connections and threads must not be shared between workers. A
request brings three descriptors: the worker's pipe, its slot, and a socket for its fate, which
gets the line `pid N` and later `exit N`.
"""

import contextlib
import gc
import os
import selectors
import signal
import socket
import sys
import traceback
from typing import NoReturn

from stoker.sandbox.worker.calls import serve


def main() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    node = socket.socket(fileno=int(sys.argv[3]))
    woken, wake = os.pipe()
    os.set_blocking(wake, False)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    fates: dict[int, int] = {}
    selector = selectors.PollSelector()
    for source in (node.fileno(), woken):
        selector.register(source, selectors.EVENT_READ)
    gc.freeze()
    while True:
        if any(key.fd == woken for key, _ in selector.select()):
            os.read(woken, 4096)
            _report_deaths(fates)
            continue
        request, descriptors, _, _ = socket.recv_fds(node, 1, 3)
        if not request:
            return
        pipe, slot, fate = descriptors
        if (pid := os.fork()) == 0:
            _become_worker(pipe, slot, fate, [node.detach(), woken, wake, *fates.values()])
        fates[pid] = fate
        os.close(pipe)
        os.close(slot)


def _report_deaths(fates: dict[int, int]) -> None:
    while fates and (death := os.waitpid(-1, os.WNOHANG))[0]:
        fate = fates.pop(death[0])
        with contextlib.suppress(OSError):
            os.write(fate, b"exit %d\n" % os.waitstatus_to_exitcode(death[1]))
        os.close(fate)


def _become_worker(pipe: int, slot: int, fate: int, others: list[int]) -> NoReturn:
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        # The node tethers the group as soon as it has the pid, so the group must come first.
        os.setsid()
        os.write(fate, b"pid %d\n" % os.getpid())
        for descriptor in (fate, *others):
            os.close(descriptor)
        serve(sys.argv[1], float(sys.argv[2]), pipe, slot)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(1)


if __name__ == "__main__":
    main()
