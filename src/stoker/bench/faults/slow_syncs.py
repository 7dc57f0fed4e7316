"""Runs a command whose syncs to disk each take longer while a flag file exists (on Linux).

A seccomp filter hands the syncs of the command and its descendants to a helper, which lets each go
on at once or after the delay. No other system call is slowed, as it would be under a tracer. This
file is the command's launcher, and imports nothing of Stoker's.
"""

import ctypes
import fcntl
import os
import platform
import signal
import struct
import sys
import threading
from contextlib import suppress
from pathlib import Path

DELAY_S = 0.1
SYSTEM_CALLS = {"x86_64": (317, (74, 75, 306)), "aarch64": (277, (82, 83, 267))}
"""The number of `seccomp`, and those of `fsync`, `fdatasync` and `syncfs`."""

_LOAD_NUMBER, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_ALLOW, _NOTIFY = 0x7FFF0000, 0x7FC00000
_SET_FILTER, _NEW_LISTENER, _CONTINUE = 1, 8, 1
_RECEIVE, _SEND, _NOTICE_BYTES = 0xC0502100, 0xC0182101, 80
_PR_SET_PDEATHSIG, _PR_SET_NO_NEW_PRIVS = 1, 38


def prefix(flag: Path) -> list[str]:
    """A command that execs the rest."""
    return [sys.executable, "-I", "-S", __file__, str(flag)]


def _listen(libc: ctypes.CDLL) -> int:
    seccomp, syncs = SYSTEM_CALLS[platform.machine()]
    rules = [
        (_LOAD_NUMBER, 0, 0, 0),
        *((_JUMP_IF_EQUAL, len(syncs) - n, 0, number) for n, number in enumerate(syncs)),
        (_RETURN, 0, 0, _ALLOW),
        (_RETURN, 0, 0, _NOTIFY),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    program = struct.pack("HP", len(rules), ctypes.addressof(code))
    libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    listener: int = libc.syscall(seccomp, _SET_FILTER, _NEW_LISTENER, program)
    if listener < 0:
        sys.exit(f"`slow-disk` needs seccomp, which failed: {os.strerror(ctypes.get_errno())}")
    return listener


def _answer(listener: int, flag: str) -> None:
    def let_go(notice: bytes) -> None:
        with suppress(FileNotFoundError):  # Its process has ended, or a signal interrupted it.
            fcntl.ioctl(listener, _SEND, notice[:8] + struct.pack("qiI", 0, 0, _CONTINUE))

    while True:
        with suppress(FileNotFoundError):
            notice = fcntl.ioctl(listener, _RECEIVE, bytes(_NOTICE_BYTES))
            if os.path.exists(flag):
                threading.Timer(DELAY_S, let_go, [notice]).start()
            else:
                let_go(notice)


def _launch(flag: str, *command: str) -> None:
    libc = ctypes.CDLL(None, use_errno=True)
    listener = _listen(libc)
    if not os.fork():
        libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        _answer(listener, flag)
    os.execvp(command[0], command)


if __name__ == "__main__":
    _launch(*sys.argv[1:])
