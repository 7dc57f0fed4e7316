"""Notices what code does outside its process, through Python's audit events.

What a library does in C raises no event.
"""

from __future__ import annotations

import os
import sys
from collections import deque
from collections.abc import Callable
from functools import cache
from types import FrameType
from typing import Any

from stoker.workflow import filestore

_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_APPEND
NEW_FILE = "makes a file"
_EFFECTS = {
    event: what
    for what, events in {
        "changes a file": "open os.mkdir os.remove os.rename os.rmdir os.link os.symlink "
        "os.truncate os.chmod os.chown os.utime os.setxattr os.removexattr fcntl.flock fcntl.lockf",
        "opens a database": "sqlite3.connect",
        "uses the network": "socket.connect socket.bind socket.sendto socket.sendmsg "
        "http.client.send smtplib.send",
        "starts a process": "subprocess.Popen os.system os.exec os.fork os.forkpty os.posix_spawn",
        "signals a process": "os.kill os.killpg",
    }.items()
    for event in events.split()
}


def _is_harmless(event: str, arguments: tuple[Any, ...]) -> bool:
    target: Any = arguments[0] if arguments else None
    if event == "open":
        if not arguments[2] & _WRITING or isinstance(target, int):
            return True
        # `tempfile` names a folder at first, and the file in an event of its own.
        return target == os.devnull or (not arguments[2] & os.O_EXCL and os.path.isdir(target))
    if event == "os.mkdir":
        return bool(target and os.path.isdir(target))
    return event == "sqlite3.connect" and target == ":memory:"


def _serves_imports(frame: FrameType | None) -> bool:
    """Python keeps the bytecode of what is imported, and a node keeps a copy of its source."""
    return frame is not None and (
        frame.f_globals is vars(filestore)
        or frame.f_code.co_filename.startswith("<frozen importlib")
    )


def listen(listener: Callable[[str], None]) -> None:
    """It is told of each effect just before that happens, for the rest of the process's life."""
    made = deque[Any](maxlen=100)

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EFFECTS or _is_harmless(event, arguments):
            return
        if not _serves_imports(sys._getframe().f_back):
            is_new = event == "os.mkdir" or (event == "open" and arguments[2] & os.O_EXCL)
            if is_new and not os.path.lexists(arguments[0]):
                made.append(arguments[0])
            is_new = is_new or (event == "os.remove" and arguments[0] in made)
            listener(NEW_FILE if is_new else _EFFECTS[event])

    sys.addaudithook(hook)


@cache
def counted() -> list[int]:
    """Holds the number of effects since this was first called."""
    count = [0]
    listen(lambda _: count.__setitem__(0, count[0] + 1))
    return count
