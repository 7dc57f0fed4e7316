"""The first process inside a workspace's confinement. It runs the commands, one at a time.

As a program it needs only the standard library. Its standard input is a socket that carries lines
of JSON: first the settings, then orders, each of which a `null` may stop. It answers an order with
strings of output and last with an object. An `end` kills what an earlier command has left running,
and has no answer. See journal/one-jail-for-each-workspace.md.
"""

from __future__ import annotations

import _socket
import binascii
import codecs
import ctypes
import fcntl
import json
import os
import re
import resource
import select
import shlex
import signal
import stat
import sys
import termios
import threading
import time
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress

TYPE_CHECKING = False  # Importing `typing` would add a tenth to its start.
if TYPE_CHECKING:
    from typing import Any

SHOW_S, SHOWN_BYTES_MAX = 0.05, 64_000
GRACE_S = 0.3
"""The time from asking a command's processes to end until they are killed."""
CHECK_S = 0.1
NOT_RUN_CODE = 125
NOT_RUN = (
    b"The command was not run, because the shell was lost with its folder and its variables. "
    b"Set allow_new_shell to run a command in a new shell, which starts in the top folder.\n"
)

_PR_SET_DUMPABLE, _PR_SET_CHILD_SUBREAPER = 4, 36
_RLIMIT_LOCKS, _FIRST_NUMBER = 10, 1 << 30
"""Linux ignores this limit, and every process inherits it. So it carries a command's number to all
that the command starts, even to a daemon that has left its parent, session and variables."""
_CONFINED = os.getpid() == 1
# Only an interactive bash gives up a whole command line and lives on. It does so on a SIGINT that
# comes while it waits for no program, so the trap sends one once that program has ended.
_SHELL = "bash", "--norc", "--noprofile", "--noediting", "+H", "-i"
_TRAP = "trap 'builtin test $_busy && trap - INT && kill -INT $$' USR1; "
_LATER = "stoker_later_lines"
"""The array that holds the parts of a command after its first."""
_VOLATILE = (
    f"@(_|_busy|_code|_new|{_LATER}|BASHPID|BASH_@(COMMAND|LINENO|REMATCH|CMDS|SOURCE)|FUNCNAME"
    "|EPOCH@(REALTIME|SECONDS)|HISTCMD|LINENO|PIPESTATUS|?(S)RANDOM|SECONDS)"
)
"""The variables that change though no command assigns them."""
_FOLDER_GONE = (
    "The command was not run, because its folder $1 is gone. The next one starts in the top folder."
)
_SET_UP = _TRAP + (
    "set +o history; unset HISTFILE; shopt -u checkwinsize; _state() { "
    'builtin echo $# "$@"; for _busy in pwd umask alias trap shopt; do builtin $_busy; done; '
    "builtin set +o; builtin ulimit -Sx hard; builtin ulimit -a; builtin declare -f; "
    "builtin shopt -s extglob; "
    f"builtin declare -p $(builtin compgen -v -X '{_VOLATILE}'); }} 2>&1; "
    # After an error inside `[[`, bash fails to parse another, so the prompt calls a function.
    # It passes the options on, since a command substitution turns some of them off.
    """_ended() { [[ $(_state "$@") == "$_new" ]] && builtin echo same; """
    """builtin printf ' %q' at "${DIRSTACK-$(builtin pwd)}" "${OLDPWD-}" """
    '"${DIRSTACK[@]:1}"; builtin echo; '
    'builtin echo "$_code"; }; '
    # These two take a place as `_ended` reports it: the folder, the one before, and the stack.
    # A `cd` that cannot set its variables fails, but has arrived.
    '_move_to() { builtin cd -- "$1" || builtin test . -ef "$1" || builtin return; '
    "builtin dirs -c; builtin unset OLDPWD; "
    'builtin test -z "$2" || builtin export OLDPWD="$2"; builtin shift 2; '
    'while (($#)); do builtin pushd -n -- "${!#}"; builtin set -- "${@:1:$#-1}"; done; } >&2; '
    f'_refuse() {{ builtin echo "{_FOLDER_GONE}"; builtin return {NOT_RUN_CODE}; }}; '
    '_recall() { builtin return "$_code"; }; readonly -f _state _ended _move_to _refuse _recall; '
    """readonly PROMPT_COMMAND='_code=$? _busy=; _ended $- "$@" >&0'; """
    "PS2= _code=$-; readonly _new=$(_state $_code)\n"
)
# The shell reports on its standard input, a socket, so descriptors from 3 up are the commands' own.
# The `&&` keeps `set -e` from acting on the status of `eval` itself. It still acts inside.
_LINE = _TRAP + (
    "builtin eval '[[ 1 ]]' && builtin :; "  # If the next `[[` is to fail, let it be this one.
    "_busy=1; builtin echo begun >&0; _recall && builtin :; "
    "builtin eval -- {} </dev/null 2>&1 >&2 && builtin :"
)
_ELSEWHERE = (
    "if _move_to {place}; then {line}; "
    "else _move_to {top} && builtin :; builtin echo begun >&0; _refuse {place} && builtin :; fi"
)
_CHANGES_PARSING = r"(^|[;&|({]|then|do|else|builtin)\s*(alias|unalias|shopt|source|\.|eval)\s(?!=)"
_STATEMENT_LINES_MAX = 40
"""How far past such a line its statement's end is looked for. Each line starts a bash."""


def _read(path: str) -> bytes:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.readall()
    return b""


def _threads(pid: int) -> list[str]:
    with suppress(OSError):
        return os.listdir(f"/proc/{pid}/task")
    return []


def _descendants() -> Iterator[int]:
    parents = [os.getpid()]
    for parent in parents:
        for thread in _threads(parent):
            for pid in map(int, _read(f"/proc/{parent}/task/{thread}/children").split()):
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


def _is_read_only(path: str) -> bool:
    return bool(os.statvfs(path).f_flag & os.ST_RDONLY)


def _limit_passed(processes: int, memory_bytes: int) -> str:
    pids = list(_descendants())
    if sum(len(_threads(pid)) for pid in pids) > processes:
        return "processes"
    # One that is read-only is the machine's, shown in place of the workspace's own.
    scratch = [each for each in ("/tmp", "/dev/shm") if _CONFINED and not _is_read_only(each)]
    for each in map(os.statvfs, scratch):
        memory_bytes -= (each.f_blocks - each.f_bfree) * each.f_frsize
    files = {file.st_ino: file.st_blocks * 512 for pid in pids for file in _memory_files(pid)}
    memory_bytes -= sum(files.values())
    resident = {pid: _memory(pid, "status", b"RssAnon", b"RssShmem") for pid in pids}
    if sum(resident.values()) <= memory_bytes:
        return ""
    # That counted a page once for each fork that shares it, and again if it is a file's. This does
    # not, but is far slower.
    devices = {os.stat(each).st_dev for each in scratch}
    for pid in pids:
        counted = _mapped_share(pid, devices, files)
        share = _memory(pid, "smaps_rollup", b"Pss_Anon", b"Pss_Shmem")
        share = share or _memory(pid, "status", b"RssAnon", b"RssShmem")
        memory_bytes -= max(0, share - max(counted, _mapped_share(pid, devices, files)))
    return "memory" if memory_bytes < 0 else ""


def _memory_files(pid: int) -> Iterator[os.stat_result]:
    """The files from `memfd_create` that it has open."""
    with suppress(OSError):
        for name in os.listdir(folder := f"/proc/{pid}/fd/"):
            with suppress(OSError):
                if os.readlink(folder + name).startswith("/memfd:"):
                    yield os.stat(folder + name)


def _mapped_share(pid: int, devices: Collection[int], memory_files: Collection[int]) -> int:
    """Its share of the pages of these devices and files."""
    mapping = rb"(?ms)^\S+ ...s \w+ (\w+):(\w+) (\d+) +(/memfd:)?.*?^Pss: +(\d+)"
    return sum(
        1024 * int(share)
        for major, minor, inode, memfd, share in re.findall(mapping, _read(f"/proc/{pid}/smaps"))
        if os.makedev(int(major, 16), int(minor, 16)) in devices
        or (memfd and int(inode) in memory_files)
    )


def _set_number(pid: int, number: int) -> None:
    if sys.platform == "linux":
        with suppress(OSError):
            resource.prlimit(pid, _RLIMIT_LOCKS, (number, resource.RLIM_INFINITY))


def _number_of(pid: int) -> int:
    """That of the command that started it. What is beyond our reach counts as older than all."""
    try:
        return resource.prlimit(pid, _RLIMIT_LOCKS)[0]
    except OSError:
        return _FIRST_NUMBER


def _drain(descriptor: int) -> bytes:
    """All that it holds, though a program may have made its pipe larger."""
    held = int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)
    with suppress(ConnectionError):
        return os.read(descriptor, max(held, 1 << 16))
    return b""


def _write(descriptor: int, data: bytes, close: bool = False) -> None:
    with suppress(ConnectionError), open(descriptor, "wb", closefd=close) as file:
        file.write(data)


def _feed(descriptor: int, text: str) -> None:
    """Write and close it in a thread, since its reader may be waiting for us to read."""
    threading.Thread(target=_write, args=(descriptor, text.encode(), True), daemon=True).start()


def _say(value: object) -> None:
    _write(0, json.dumps(value).encode() + b"\n")


def _spawn(words: Sequence[str], env: Mapping[str, str], *descriptors: int) -> int:
    """The program gets the descriptors as its 0, 1, 2 and so on. Some builds of Python cannot
    start a session with `posix_spawn`, and `subprocess` cannot number descriptors."""
    if pid := os.fork():
        return pid
    try:
        os.setsid()
        copies = [fcntl.fcntl(each, fcntl.F_DUPFD_CLOEXEC, 100) for each in descriptors]
        for to, each in enumerate(copies):
            os.dup2(each, to)
        for each in signal.SIGPIPE, signal.SIGXFSZ, signal.SIGTERM, signal.SIGQUIT, signal.SIGHUP:
            signal.signal(each, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        os.execvpe(words[0], [*words], env)
    except OSError as error:
        os.write(3 if len(descriptors) > 3 else 1, f"{words[0]}: {error.strerror}\n".encode())
    finally:
        os._exit(127)


def _complaints(lines: str) -> str:
    heard, said = os.pipe()
    words = ["bash", "-O", "extglob", "-nc", "--", lines]
    check = _spawn(words, {"PATH": os.environ["PATH"]}, heard, said, said)
    os.close(said)
    with open(heard, errors="replace") as file:
        complaints = file.read()
    os.waitpid(check, 0)
    return complaints


def _parts(command: str) -> list[str]:
    """Cut it after each statement that may change how the next ones parse."""
    parts, lines, start, tries, delimiter = list[str](), command.split("\n"), 0, 0, ""
    code = [number for number, line in enumerate(lines) if line.strip()[:1] not in ("", "#")]
    for number in code[:-1]:
        if delimiter and lines[number].strip() != delimiter:
            continue  # A here-document goes on.
        delimiter, tries = "", max(0, tries - 1)
        if re.search(_CHANGES_PARSING, lines[number]):
            tries = _STATEMENT_LINES_MAX
        if tries and not lines[number].endswith("\\"):
            if not (complaints := _complaints(part := "\n".join(lines[start : number + 1]))):
                parts.append(part)
                start, tries = number + 1, 0
            elif wanted := re.search(r"\(wanted `(.*)'\)", complaints):
                delimiter = wanted[1].strip()
    return [*parts, "\n".join(lines[start:])]


def _as_one(command: str) -> str:
    """After an error such as an unset variable, an interactive bash goes on to the next line. In
    braces it gives up all of them. Each part ends by evaluating the next, so that no command comes
    between them to change `$_` or `PIPESTATUS`. Lines that do not parse are left to run in turn."""
    if "\n" not in command or _complaints((parts := _parts(command))[-1]):
        return command
    parts[0] = f"{{ _recall && builtin :; }} 2>/dev/null; {parts[0]}"
    onward = [f'builtin eval -- "${{{_LATER}[{n}]?}}" && builtin :' for n in range(len(parts) - 1)]
    first, *later = (f"{{ {a}\n\n{b}\n}}" for a, b in zip(parts, [*onward, ""], strict=True))
    return f"{{ {_LATER}=({shlex.join(later)}); }} 2>/dev/null; {first}" if later else first


class _Command:
    """Its output so far, and how it stands."""

    def __init__(self, kept_bytes: int, shown: bool) -> None:
        self.pid = self.output = -1
        self.begun = self.is_new_shell = False
        self.draft = self.agent = ""
        self.changed = True
        """It has left the shell with another folder, variables or functions than a new one has."""
        self.exit_code: int | None = None
        self.stopped = ""
        self.kill_at: float | None = None
        self._kept_bytes, self._shown = kept_bytes, shown
        self._head, self._tail, self._size = bytearray(), bytearray(), 0
        self._unshown, self._show_at = b"", 0.0
        self._decode = codecs.getincrementaldecoder("utf-8")("replace").decode

    def add(self, data: bytes) -> None:
        half, self._size = self._kept_bytes // 2, self._size + len(data)
        room = half - len(self._head)
        self._head += data[:room]
        self._tail += data[room:]
        del self._tail[: half - self._kept_bytes]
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
        data = binascii.b2a_base64(self._head + gap + self._tail, newline=False).decode()
        ending = {"exit_code": self.exit_code, "stopped": self.stopped, "changed": self.changed}
        return {"data": data, "omitted": omitted, "is_new_shell": self.is_new_shell, **ending}


class _Places:
    """Where each agent has left the shell. A place is the shell's own words for its folders."""

    def __init__(self) -> None:
        self._top = self._current = self._last_agent = ""
        self._of_agents: dict[str, str] = {}

    def report(self, place: str, agent: str | None) -> None:
        """A new shell reports once before any agent's command."""
        self._top, self._current = self._top or place, place
        if agent is not None:
            self._of_agents[agent] = place

    @property
    def have_changed(self) -> bool:
        return any(place != self._top for place in self._of_agents.values())

    def line_for(self, agent: str, line: str) -> str:
        """An agent's first command starts where its nearest ancestor to have used the shell is.
        After another's command it enters its folder again, since that may have been replaced."""
        is_same_agent, self._last_agent = agent == self._last_agent, agent
        while agent and agent not in self._of_agents:
            agent = agent.rpartition(".")[0]
        place = self._of_agents.get(agent, self._top)
        if place == self._current and (is_same_agent or place == self._top):
            return line
        return _ELSEWHERE.format(place=place, line=line, top=self._top)


class _Init:
    def __init__(self) -> None:
        self._command: _Command | None = None
        self._shell = self._shell_link = self._shell_output = -1
        self._next_in_shell: _Command | None = None
        """It takes what the shell's background programs print until it begins."""
        self._places, self._reported = _Places(), b""
        self._number, self._heard = _FIRST_NUMBER, bytearray()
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
            if not (data := _drain(descriptor)):
                self._watched.remove(descriptor)
            elif descriptor == 0:
                self._heard += data
            elif descriptor == self._deaths:
                self._reap()
            elif command is not None and descriptor == command.output:
                command.add(data)
            elif descriptor == self._shell_output and self._next_in_shell:
                self._next_in_shell.add(data)
            elif (
                descriptor == self._shell_link and command and command.output == self._shell_output
            ):
                *reports, self._reported = (self._reported + data).split(b"\n")
                for report in reports:
                    self._on_report(command, report)
        if self._heard.endswith(b"\n"):
            lines, self._heard = self._heard.splitlines(), bytearray()
            for line in lines:
                self._obey(json.loads(line))

    def _on_report(self, command: _Command, line: bytes) -> None:
        if line.startswith(b" at "):
            place = line[4:].decode(errors="replace")
            self._places.report(place, command.agent if command.begun else None)
            command.changed |= self._places.have_changed
            return
        for mark in line.split():
            if command.begun and mark.isdigit():
                command.exit_code = int(mark)
            command.changed &= not (command.begun and mark == b"same")
            command.begun |= mark == b"begun"

    def _obey(self, order: dict[str, Any] | None) -> None:
        if order is None:
            if self._command is not None:
                self._command.stopped = self._command.stopped or "time"
        elif "command" in order:
            self._begin(**order)
        elif "end" in order:
            self._end_programs(_FIRST_NUMBER + order["end"])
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
        self, command: str, in_shell: bool, stdin: str, kept: int, shown: bool, needs_state: bool,
        words: list[str], draft: str, agent: str, number: int,
    ) -> None:  # fmt: skip
        self._command = begun = (in_shell and self._next_in_shell) or _Command(kept, shown)
        self._number = _FIRST_NUMBER + number
        self._in_use.set()
        if in_shell:
            self._next_in_shell = _Command(kept, shown)
            if self._shell < 0 and needs_state:
                begun.add(NOT_RUN)
                begun.exit_code, self._command = NOT_RUN_CODE, None
                return _say(begun.outcome() | {"has_shell": False})
            if self._shell < 0:
                self._start_shell()
                begun.is_new_shell = True
            begun.pid, begun.output = self._shell, self._shell_output
            _set_number(self._shell, self._number)
            begun.agent, line = agent, _LINE.format(shlex.quote(_as_one(command)))
            return _feed(os.dup(self._shell_link), self._places.line_for(agent, line) + "\n")
        (given, feed), (begun.output, output) = os.pipe(), os.pipe()
        if words:
            begun.draft = os.path.join(os.path.dirname(os.path.realpath(command)), draft)
            begun.pid = _spawn(words, {}, given, self._terminal, self._terminal, output)
        else:
            begun.pid = _spawn(["bash", "-c", "--", command], os.environ, given, output, output)
        begun.begun = True
        self._watched.add(begun.output)
        self._close(given, output)
        _feed(feed, stdin)

    def _start_shell(self) -> None:
        if self._shell_link >= 0:
            self._close(self._shell_link, self._shell_output)
        self._shell_link, link = (end.detach() for end in _socket.socketpair())
        self._shell_output, output = os.pipe()
        self._places, self._reported = _Places(), b""
        self._shell = _spawn(_SHELL, os.environ, link, output, self._terminal)
        self._close(link, output)
        self._watched |= {self._shell_link, self._shell_output}
        _write(self._shell_link, _SET_UP.encode())

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                code = os.waitstatus_to_exitcode(ended[1])
                if self._command is not None and ended[0] == self._command.pid:
                    self._command.exit_code = code if code >= 0 else 128 - code
                if ended[0] == self._shell:
                    self._shell = -1

    def _commands_processes(self) -> list[int]:
        older = range(_FIRST_NUMBER, self._number)
        pids = _descendants()
        return [pid for pid in pids if pid != self._shell and _number_of(pid) not in older]

    def _end_programs(self, number: int) -> None:
        """It waits a little for their deaths, since the next command may need their ports."""
        until = time.monotonic() + GRACE_S
        while pids := [
            it for it in _descendants() if it != self._shell and _number_of(it) == number
        ]:
            _signal(pids, signal.SIGKILL)
            if time.monotonic() > until:
                return
            time.sleep(0.001)
            self._reap()

    def _stop(self, command: _Command) -> None:
        if command.kill_at is None:
            command.kill_at = time.monotonic() + GRACE_S
            if command.pid == self._shell and command.exit_code is None:
                os.kill(self._shell, signal.SIGUSR1)
            _signal(self._commands_processes(), signal.SIGTERM)
        elif time.monotonic() >= command.kill_at:
            _signal(self._commands_processes(), signal.SIGKILL)

    def _finish(self, command: _Command) -> None:
        """Only a command of the shell that ran its course may leave programs running."""
        may_leave = command.pid == self._shell and not command.stopped
        while not may_leave and self._commands_processes():
            self._stop(command)
            self._listen(0.001)
        self._listen(0)  # One read empties a pipe.
        if command.output != self._shell_output:
            self._close(command.output)
        if command.draft and command.exit_code:
            with suppress(OSError):
                os.unlink(command.draft)
        command.show(last=True)
        self._command = None
        _say(command.outcome() | {"has_shell": self._shell > 0})

    def _close(self, *descriptors: int) -> None:
        for each in descriptors:
            self._watched.discard(each)
            os.close(each)


def _enter(folder: str) -> None:
    """Even if a command has taken away the right to, since only a command can give that back."""
    mode = os.stat(folder).st_mode
    os.chmod(folder, mode | stat.S_IXUSR)
    os.chdir(folder)
    os.chmod(folder, mode)


def main() -> None:
    # Commands cannot send a namespace's first process a signal that it does not handle, and cannot
    # trace one that is not dumpable. So they cannot lift their limits.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if sys.platform == "linux":
        for option, value in (_PR_SET_DUMPABLE, 0), (_PR_SET_CHILD_SUBREAPER, 1):
            ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value))
    if _CONFINED and not os.path.exists("/proc/1/task/1/children"):
        sys.exit("this kernel lacks CONFIG_PROC_CHILDREN, without which no limit would hold")
    warnings.simplefilter("ignore")  # They would go to the socket. A fork here only calls `exec`.
    _set_number(0, resource.RLIM_INFINITY)  # Stoker itself may be running in a workspace.
    _enter(sys.argv[1])
    try:
        _Init().serve()
    finally:
        _kill_everything()
