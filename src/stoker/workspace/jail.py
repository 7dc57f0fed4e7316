"""A worker's side of a workspace's confinement: one bubblewrap, in which all its commands run."""

import asyncio
import os
import re
import socket
import subprocess
import sys
import weakref
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, Literal

import msgspec

from stoker.errors import ConfigError
from stoker.workflow.keeping import IF_FAILED, IS_OWN_PROGRAM, IfFailed
from stoker.workflow.showing import show
from stoker.workspace import network
from stoker.workspace.confinement import WAYS_OUT, Confinement
from stoker.workspace.firewall import Firewall

STOP_S = 1.5
"""If a command is not over this long after it was stopped, the whole jail is killed. That must be
done within the grace that a cancelled call has."""
SEND_S = 30.0
_SEAL = Path(__file__).with_name("seal_main.py")
_OF_A_PATH = re.compile(r"Can't (find source path|mkdir|create file|make symlink)")
_ABOUT_PATHS = (
    "Each path in `readable` must exist on the sandbox's machine. With an `image`, it must exist "
    "there too, or lie below a top-level folder that the image leaves empty or lacks"
)

Limit = Literal["", "time", "memory", "processes"]


class JailCommand(msgspec.Struct):
    command: str
    in_shell: bool
    stdin: str
    kept: int
    """How many bytes of its output."""
    shown: bool
    needs_state: bool = False
    """It must not run in a new shell."""
    words: list[str] = []
    """A program of Stoker's own, to run in place of the command and with none of its variables."""
    draft: str = ""
    """The name of a file that this program makes beside the file `command`, and must not leave."""
    agent: str = ""
    """Whose folder a command of the shell runs in."""
    number: int = 0
    """Counts the jail's commands."""


class JailOutcome(msgspec.Struct):
    exit_code: int
    data: bytes
    """The output. It travels in base64."""
    omitted: int
    stopped: Limit
    has_shell: bool
    changed: bool = True
    """Of a shell's command: that shell is no longer as a new one would be."""
    is_new_shell: bool = False


_decode = msgspec.json.Decoder(str | JailOutcome).decode


class Jail:
    """Its processes end when it is closed or dropped, or when this process dies."""

    def __init__(self, confinement: Confinement, directory: Path) -> None:
        self._confinement = confinement
        is_open = confinement.network and confinement.bubblewrap
        self._firewall = Firewall(confinement.hosts) if confinement.hosts else None
        self._needs_uplink = bool(is_open or self._firewall)
        with ExitStack() as stack:
            settings = network.settings() if is_open else {}
            files = {path: _in_memory(data, stack) for path, data in settings.items()}
            names = {"/etc/hosts": self._firewall.names_path} if self._firewall else {}
            words = confinement.command_line(directory, {**files, **names})
            self._socket, theirs = socket.socketpair()
            end = stack.enter_context(theirs).fileno()
            self._process = _start_own(
                words,
                stdin=end,
                stdout=end,
                stderr=end,
                cwd="/",
                env={},
                pass_fds=[*files.values()],
            )
        self._uplinks: list[network.Uplink] = []
        IF_FAILED.get(IfFailed()).spared.add(self._process.pid)
        self._socket.settimeout(SEND_S)
        self._numbers = count(1)
        self._heard = bytearray()
        self._is_ready = False
        self._ended: JailOutcome | None = None
        self.close = weakref.finalize(
            self, _end, self._process, self._socket, self._uplinks, self._firewall
        )

    @property
    def alive(self) -> bool:
        processes = self._process, *(each.process for each in self._uplinks)
        return all(each.poll() is None for each in processes)

    async def run(self, order: JailCommand, timeout_s: float) -> JailOutcome:
        """Cancelling it stops only this command."""
        await self.start()
        if self._firewall and not order.words:
            await self._firewall.refresh()
        self._ended, order.number = None, next(self._numbers)
        if order.in_shell:
            IF_FAILED.get(IfFailed()).endings.append(partial(self._end_programs, order.number))
        try:
            self._send(order)
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        await self._await_outcome()
            finally:
                if self._ended is None:
                    self._send(None)
                    await self._await_stop(asyncio.get_running_loop().time() + STOP_S)
        finally:
            if self._ended is None or self._ended.stopped in ("memory", "processes"):
                self.close()  # That also frees its temporary files.
        return self._ended or JailOutcome(137, b"", 0, "time", has_shell=False)

    async def start(self) -> None:
        """Wait until it can run a command. If that fails or is cancelled, it is closed."""
        try:
            if not self._is_ready:
                await self._set_up()
        except BaseException:
            self.close()
            raise

    def _end_programs(self, number: int) -> None:
        """What that command has left running is killed before the next one begins."""
        if self.alive:
            self._send({"end": number})

    async def _set_up(self) -> None:
        limits = self._confinement
        sizes = {"processes": limits.processes, "memory_bytes": limits.memory_bytes}
        self._send({"env": limits.environment(), **sizes})
        if (line := await self._line()) != b'""' or (line := self._seal()):
            said = line.decode(errors="replace").strip()
            advice = _ABOUT_PATHS if _OF_A_PATH.search(said) else WAYS_OUT
            raise ConfigError(f"commands cannot be confined ({said}). {advice}")
        if self._firewall:
            await self._firewall.raise_around(self._first_pid())
        if self._needs_uplink:
            self._uplinks.append(uplink := network.Uplink(self._first_pid()))
            IF_FAILED.get(IfFailed()).spared.add(uplink.process.pid)
            await uplink.wait_until_up()
        self._is_ready = True

    def _first_pid(self) -> int:
        """That of bubblewrap's only child."""
        return int(Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children").read_text())

    def _seal(self) -> bytes:
        """Returns why it has failed, if it has. It blocks while a Python starts."""
        if not self._confinement.bubblewrap:
            return b""
        words = [sys.executable, "-IS", str(_SEAL), str(self._first_pid())]
        with _start_own(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={}) as helper:
            said: bytes = helper.communicate()[0]
        return (said or b"a helper was killed") if helper.returncode else b""

    async def _await_stop(self, deadline: float) -> None:
        """A cancellation waits for it, since the whole jail would have to be killed otherwise."""
        try:
            with suppress(TimeoutError, ChildProcessError):
                async with asyncio.timeout_at(deadline):
                    await self._await_outcome()
        except asyncio.CancelledError:
            await self._await_stop(deadline)
            raise

    async def _await_outcome(self) -> None:
        while True:
            try:
                said: str | JailOutcome = _decode(line := await self._line())
            except msgspec.DecodeError:
                last = (line + self._heard).decode(errors="replace")
                raise ChildProcessError(f"the workspace's processes were lost. {last}") from None
            if isinstance(said, JailOutcome):
                self._ended = said
                return
            show(said)

    def _send(self, value: object) -> None:
        with suppress(ConnectionError):  # The next line says why.
            self._socket.sendall(msgspec.json.encode(value) + b"\n")

    async def _line(self) -> bytes:
        """`sock_recv` could lose what it had read if it were cancelled."""
        loop, readable, searched = asyncio.get_running_loop(), asyncio.Event(), 0
        while (end := self._heard.find(b"\n", searched)) < 0:
            searched = len(self._heard)
            loop.add_reader(self._socket, readable.set)
            try:
                await readable.wait()
                self._heard += self._socket.recv(1 << 18) or b"\n"
            except ConnectionError:
                self._heard += b"\n"
            finally:
                loop.remove_reader(self._socket)
                readable.clear()
        line = bytes(self._heard[:end])
        del self._heard[: end + 1]
        return line


def _start_own(words: list[str], **options: Any) -> "subprocess.Popen[bytes]":
    token = IS_OWN_PROGRAM.set(True)
    try:
        return subprocess.Popen(words, **options)
    finally:
        IS_OWN_PROGRAM.reset(token)


def _in_memory(data: bytes, stack: ExitStack) -> int:
    stack.callback(os.close, descriptor := os.memfd_create("settings"))
    os.pwrite(descriptor, data, 0)
    return descriptor


def _end(
    process: "subprocess.Popen[bytes]",
    link: socket.socket,
    uplinks: list[network.Uplink],
    firewall: Firewall | None,
) -> None:
    """Its first process kills the others when the socket closes."""
    link.close()
    for uplink in uplinks:
        uplink.close()
    if firewall:
        firewall.close()
    with suppress(subprocess.TimeoutExpired):
        process.wait(0.2)
    process.kill()
    process.wait()
