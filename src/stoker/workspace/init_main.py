"""The first process inside a workspace's confinement. It runs the commands, one at a time.

As a program it needs only the standard library. Its standard input is a socket that carries lines
of JSON: first the settings, then orders, each of which a `null` may stop. It answers an order with
strings of output and last with an object. See journal/one-jail-for-each-workspace.md.
"""

from __future__ import annotations

import codecs
import ctypes
import json
import os
import resource
import select
import shlex
import signal
import sys
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import suppress

TYPE_CHECKING = False  # Importing `typing` would add a tenth to its start.
if TYPE_CHECKING:
    from typing import Any

SHOW_S, SHOWN_BYTES_MAX = 0.05, 64_000
GRACE_S = 0.3
"""The time from asking a command's processes to end until they are killed."""
CHECK_S = 0.1
UNASKED_BYTES_MAX = 4000
"""The most that is kept of what the shell's background programs print between its commands."""

_PR_SET_DUMPABLE, _PR_SET_CHILD_SUBREAPER = 4, 36
_READ_BYTES = 1 << 16
_CONFINED = os.getpid() == 1
# Only an interactive bash gives up a whole command line and lives on. It does so on a SIGINT that
# comes while it waits for no program, so the trap sends one once that program has ended.
_SHELL = "bash", "--norc", "--noprofile", "--noediting", "+H", "-i"
_TRAP = "trap '[[ $_busy ]] && trap - INT && kill -INT $$' USR1; "
_VOLATILE = (
    "@(_|_busy|_code|_new|BASHPID|BASH_@(COMMAND|LINENO|REMATCH|CMDS)|EPOCH@(REALTIME|SECONDS)"
    "|HISTCMD|LINENO|PIPESTATUS|?(S)RANDOM|SECONDS)"
)
"""The variables that change though no command assigns them."""
_SET_UP = _TRAP + (
    "set +o history; unset HISTFILE; shopt -u checkwinsize; _state() { "
    'builtin echo $# "$@"; for _busy in pwd umask alias trap shopt; do builtin $_busy; done; '
    "builtin set +o; builtin ulimit -a; builtin declare -f; builtin shopt -s extglob; "
    f"builtin declare -p $(builtin compgen -v -X '{_VOLATILE}'); }} 2>&1; "
    "readonly -f _state; readonly PROMPT_COMMAND='_code=$? _busy=; "
    """[[ $(_state "$@") == "$_new" ]] && builtin echo same >&3; builtin echo $_code >&3'; """
    "readonly _new=$(_state)\n"
)
_LINE = _TRAP + (
    "_busy=1; builtin echo begun >&3; builtin eval -- {} </dev/null >&4 2>&4 3>&- 4>&-\n"
)
_NOT_RUN = (
    b"The command was not run, because the shell was lost with its folder and its variables. "
    b"Set allow_new_shell to run a command in a new shell, which starts in the top folder.\n"
)


def _read(path: str) -> bytes:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.readall()
    return b""


def _threads(pid: int) -> list[str]:
    with suppress(OSError):
        return os.listdir(f"/proc/{pid}/task")
    return []


def _descendants(but: Collection[int] = ()) -> Iterator[int]:
    """Without those of `but`, and theirs."""
    parents = [os.getpid()]
    for parent in parents:
        for thread in _threads(parent):
            for pid in map(int, _read(f"/proc/{parent}/task/{thread}/children").split()):
                if pid not in but:
                    parents.append(pid)
                    yield pid


def _signal(pids: Collection[int], number: int) -> None:
    for pid in pids:
        with suppress(OSError):
            os.kill(pid, number)


def _kill_everything() -> None:
    _signal([-1] if _CONFINED else list(_descendants()), signal.SIGKILL)


def _memory(pid: int, file: str, *fields: bytes) -> int:
    lines = _read(f"/proc/{pid}/{file}").split(b"\n")
    return 1024 * sum(int(line.split()[1]) for line in lines if line.startswith(fields))


def _limit_passed(processes: int, memory_bytes: int) -> str:
    pids = list(_descendants())
    if sum(len(_threads(pid)) for pid in pids) > processes:
        return "processes"
    for scratch in map(os.statvfs, ("/tmp", "/dev/shm") if _CONFINED else ()):
        memory_bytes -= (scratch.f_blocks - scratch.f_bfree) * scratch.f_frsize
    resident = {pid: _memory(pid, "status", b"RssAnon", b"RssShmem") for pid in pids}
    if sum(resident.values()) <= memory_bytes:
        return ""
    # That counted a page once for each fork that shares it. This does not, but is far slower.
    shares = (_memory(p, "smaps_rollup", b"Pss_Anon", b"Pss_Shmem") or resident[p] for p in pids)
    return "memory" if sum(shares) > memory_bytes else ""


def _write(descriptor: int, data: bytes, close: bool = False) -> None:
    with suppress(BrokenPipeError), open(descriptor, "wb", closefd=close) as file:
        file.write(data)


def _say(value: object) -> None:
    _write(0, json.dumps(value).encode() + b"\n")


def _spawn(words: Collection[str], *descriptors: int) -> int:
    """The program gets the descriptors as its 0, 1, 2 and so on."""
    moves = [(os.POSIX_SPAWN_DUP2, each, 100 + to) for to, each in enumerate(descriptors)]
    moves += [(os.POSIX_SPAWN_DUP2, 100 + to, to) for to in range(len(descriptors))]
    closes = [(os.POSIX_SPAWN_CLOSE, 100 + to) for to in range(len(descriptors))]
    return os.posix_spawnp(
        "bash", [*words], os.environ, file_actions=[*moves, *closes], setsid=True, setsigmask=(),
        setsigdef=(signal.SIGPIPE, signal.SIGXFSZ, signal.SIGTERM, signal.SIGQUIT, signal.SIGHUP),
    )  # fmt: skip


class _Command:
    """Its output so far, and how it stands."""

    def __init__(self, kept_bytes: int, shown: bool, older: set[int]) -> None:
        self.older = older
        """The processes that stopping it spares, with their descendants."""
        self.pid = self.output = -1
        self.begun = False
        self.changed = True
        """It has left the shell with another folder, variables or functions than a new one has."""
        self.exit_code: int | None = None
        self.stopped = ""
        self.kill_at: float | None = None
        self._kept_bytes, self._shown = kept_bytes, shown
        self._head, self._tail, self._size = b"", b"", 0
        self._unshown, self._show_at = b"", 0.0
        self._decode = codecs.getincrementaldecoder("utf-8")("replace").decode

    def add(self, data: bytes) -> None:
        half, self._size = self._kept_bytes // 2, self._size + len(data)
        room = half - len(self._head)
        self._head += data[:room]
        self._tail = (self._tail + data[room:])[half - self._kept_bytes :]
        if self._shown:
            self._unshown = (self._unshown + data)[-SHOWN_BYTES_MAX - 1 :]

    def show(self, last: bool = False) -> bool:
        """Whether some output has yet to be shown."""
        if self._unshown and (last or time.monotonic() >= self._show_at):
            _say("\n[...]\n" * (len(self._unshown) > SHOWN_BYTES_MAX) + self._decode(self._unshown))
            self._unshown, self._show_at = b"", time.monotonic() + SHOW_S
        return bool(self._unshown)

    def outcome(self) -> dict[str, Any]:
        omitted = self._size - len(self._head) - len(self._tail)
        gap = b"\n[%d bytes left out]\n" % omitted if omitted else b""
        data = (self._head + gap + self._tail).decode("latin-1")
        ending = {"exit_code": self.exit_code, "stopped": self.stopped, "changed": self.changed}
        return {"data": data, "omitted": omitted, **ending}


class _Init:
    def __init__(self) -> None:
        self._command: _Command | None = None
        self._shell = self._to_shell = self._marks = self._shell_output = -1
        self._unasked, self._heard = b"", bytearray()
        self._in_use = threading.Event()
        self._deaths, wake = os.pipe()
        os.set_blocking(wake, False)
        signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        # With no terminal for its prompts, bash complains whenever a signal ends a program.
        prompts, self._terminal = os.openpty()
        self._watched = {0, self._deaths, prompts}

    def serve(self) -> None:
        while 0 in self._watched:
            command = self._command
            is_timed = command is not None and (command.show() or command.stopped)
            self._listen(SHOW_S / 2 if is_timed else None)
            if command is not None and command.exit_code is not None:
                self._finish(command)
            elif command is not None and command.stopped and command.begun:
                self._stop(command)

    def _listen(self, wait_s: float | None) -> None:
        for descriptor in select.select(self._watched, [], [], wait_s)[0]:
            command = self._command
            if not (data := os.read(descriptor, _READ_BYTES)):
                self._watched.remove(descriptor)
            elif descriptor == 0:
                self._heard += data
            elif descriptor == self._deaths:
                self._reap()
            elif command is not None and descriptor == command.output:
                command.add(data)
            elif descriptor == self._shell_output:
                self._unasked = (self._unasked + data)[-UNASKED_BYTES_MAX:]
            elif descriptor == self._marks and command and command.output == self._shell_output:
                for mark in data.split():
                    if command.begun and mark.isdigit():
                        command.exit_code = int(mark)
                    command.changed &= not (command.begun and mark == b"same")
                    command.begun |= mark == b"begun"
        if self._heard.endswith(b"\n"):
            lines, self._heard = self._heard.splitlines(), bytearray()
            for line in lines:
                self._obey(json.loads(line))

    def _obey(self, order: dict[str, Any] | None) -> None:
        if order is None:
            if self._command is not None:
                self._command.stopped = self._command.stopped or "time"
        elif "command" in order:
            self._begin(**order)
        else:
            os.environ.clear()
            os.environ.update(order.pop("env"))
            if _CONFINED:  # This holds between two checks. The kernel exempts the machine's root.
                with suppress(ValueError):
                    resource.setrlimit(resource.RLIMIT_NPROC, (2 * order["processes"] + 4,) * 2)
            threading.Thread(target=self._enforce, kwargs=order, daemon=True).start()
            _say("")

    def _enforce(self, **limits: int) -> None:
        """It sleeps while nothing runs but an idle shell. No command outlives it."""
        try:
            while self._in_use.wait():
                time.sleep(CHECK_S)
                self._in_use.clear()
                if passed := _limit_passed(**limits):
                    if (command := self._command) is None:
                        return
                    command.stopped = passed
                    _kill_everything()
                if self._command is not None or set(_descendants()) - {self._shell}:
                    self._in_use.set()
        finally:
            _kill_everything()
            os._exit(1)

    def _begin(
        self, command: str, in_shell: bool, stdin: str, kept: int, shown: bool, needs_state: bool
    ) -> None:
        self._command = begun = _Command(kept, shown, set(_descendants()) - {self._shell})
        self._in_use.set()
        if in_shell:
            if self._shell < 0 and needs_state:
                begun.add(_NOT_RUN)
                begun.exit_code, self._command = 125, None
                return _say(begun.outcome() | {"has_shell": False})
            if self._shell < 0:
                self._start_shell()
            begun.pid, begun.output = self._shell, self._shell_output
            begun.add(self._unasked)
            self._unasked = b""
            _write(self._to_shell, _LINE.format(shlex.quote(command)).encode())
            return
        (given, feed), (begun.output, output) = os.pipe(), os.pipe()
        begun.pid, begun.begun = _spawn(["bash", "-c", "--", command], given, output, output), True
        self._watched.add(begun.output)
        self._close(given, output)
        if stdin:
            threading.Thread(target=_write, args=(feed, stdin.encode(), True), daemon=True).start()
        else:
            os.close(feed)

    def _start_shell(self) -> None:
        if self._marks >= 0:
            self._close(self._to_shell, self._marks, self._shell_output)
        (lines, self._to_shell), (self._marks, marks) = os.pipe(), os.pipe()
        self._shell_output, output = os.pipe()
        self._shell = _spawn(_SHELL, lines, output, self._terminal, marks, output)
        self._close(lines, marks, output)
        self._watched |= {self._marks, self._shell_output}
        _write(self._to_shell, _SET_UP.encode())

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                code = os.waitstatus_to_exitcode(ended[1])
                if self._command is not None and ended[0] == self._command.pid:
                    self._command.exit_code = code if code >= 0 else 128 - code
                if ended[0] == self._shell:
                    self._shell = -1

    def _started_by(self, command: _Command) -> list[int]:
        return [pid for pid in _descendants(command.older) if pid != self._shell]

    def _stop(self, command: _Command) -> None:
        if command.kill_at is None:
            command.kill_at = time.monotonic() + GRACE_S
            if command.pid == self._shell and command.exit_code is None:
                os.kill(self._shell, signal.SIGUSR1)
            _signal(self._started_by(command), signal.SIGTERM)
        elif time.monotonic() >= command.kill_at:
            _signal(self._started_by(command), signal.SIGKILL)

    def _finish(self, command: _Command) -> None:
        """Only a command of the shell that ran its course may leave programs running."""
        may_leave = command.pid == self._shell and not command.stopped
        while not may_leave and self._started_by(command):
            self._stop(command)
            self._listen(0.001)
        self._listen(0)  # One read empties a pipe.
        if command.output != self._shell_output:
            self._close(command.output)
        command.show(last=True)
        self._command = None
        _say(command.outcome() | {"has_shell": self._shell > 0})

    def _close(self, *descriptors: int) -> None:
        for each in descriptors:
            self._watched.discard(each)
            os.close(each)


def main() -> None:
    # Commands cannot send a namespace's first process a signal that it does not handle, and cannot
    # trace one that is not dumpable. So they cannot lift their limits.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if sys.platform == "linux":
        for option, value in (_PR_SET_DUMPABLE, 0), (_PR_SET_CHILD_SUBREAPER, 1):
            ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value))
    if _CONFINED and not os.path.exists("/proc/1/task/1/children"):
        sys.exit("this kernel lacks CONFIG_PROC_CHILDREN, without which no limit would hold")
    try:
        _Init().serve()
    finally:
        _kill_everything()


if __name__ == "__main__":
    main()
