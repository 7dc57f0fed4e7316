"""The ready class for a coding agent: a durable directory, with confined commands and a shell."""

import asyncio
import os
from base64 import b64encode
from collections.abc import Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, Any, ClassVar, Self

from stoker.errors import BadRequest, TooLarge
from stoker.limits import CALL_FILES_BYTES_MAX
from stoker.protocol.attachments import guess_media_type
from stoker.workflow.checkpoints import Checkpoint
from stoker.workflow.files import File
from stoker.workflow.keeping import Directory, directory
from stoker.workflow.tooling import step
from stoker.workspace.confinement import TEXT_BYTES_MAX, Confinement
from stoker.workspace.init_main import NOT_RUN, NOT_RUN_CODE
from stoker.workspace.jail import Jail, JailCommand, JailOutcome, Limit

COMMAND_BYTES_MAX = 100_000
"""Linux takes no argument of over 128 KiB."""
_EDIT_TURN: ContextVar[asyncio.Lock] = ContextVar("stoker.edit_turn")
"""An edit holds the workspace's turn, so its own read and write take this in place of that."""


@dataclass(frozen=True, slots=True)
class Output:
    """How a command ended."""

    exit_code: int
    text: str
    """Its standard output and error together. A note stands for any middle that was left out."""
    stopped: Limit = ""
    """The limit that ended it, if one did."""
    restarted: bool = False
    """From `shell`: the earlier shell is gone, with its folder and variables.
    If it had changed those, no command runs without `allow_new_shell`, and `exit_code` is 125."""


class Workspace:
    """Subclass it under `@app.stateful`. Its attributes must be data, and its methods async."""

    confinement: ClassVar[Confinement] = Confinement()
    stateful_options: ClassVar[dict[str, Any]] = {
        "directory": Directory(exclude=["__pycache__"]),
        "on_failure": "keep",
    }

    _jail: Jail | None = None
    _has_shell = _lost_shell = _shell_changed = False
    _shell_users: Sequence[str] = ()
    _untold: Sequence[str] = ()
    """The agents that used a lost shell, and have not been told of its loss."""
    _held_back: Sequence[str] = ()
    """The agents whose lost shell had been changed, and that have not allowed a new one."""

    async def run(self, command: str, stdin: str = "", timeout_s: float | None = None) -> Output:
        """Run a bash command in the workspace's top folder. Whatever it starts ends with it."""
        return await self._command(command, False, stdin, timeout_s)

    async def shell(
        self, command: str, timeout_s: float | None = None, allow_new_shell: bool = False
    ) -> Output:
        """Run a command in a bash that keeps its folder, variables and background programs.
        Set `allow_new_shell` only after a result has said that the shell was lost."""
        return await self._command(command, True, "", timeout_s, allow_new_shell)

    async def read(self, path: str) -> str:
        """Read a text file. The path starts from the workspace's top folder."""
        return (await self._on_file("read", path, TEXT_BYTES_MAX)).decode()

    async def write(self, path: str, text: str) -> None:
        """Write a text file, and make its folders. The path starts from the top folder."""
        await self._on_file("write", path, len(text.encode()), text)

    async def get_file(self, path: str, media_type: str | None = None) -> File:
        """Keep a copy of any file by reference. With no `media_type`, one is guessed."""
        data = await self._on_file("read", path, CALL_FILES_BYTES_MAX)
        return File.save(data, media_type or guess_media_type(path, data), os.path.basename(path))

    async def put_file(self, path: str, file: File) -> None:
        """Write a file that the session keeps by reference, and make its folders."""
        await self._on_file("put", path, len(data := file.read()), b64encode(data).decode())

    async def edit(self, path: str, old: str, new: str) -> None:
        """Replace the text `old`, which must be in the file exactly once, with `new`."""
        async with _EDIT_TURN.get(self._turn):
            token = _EDIT_TURN.set(asyncio.Lock())
            try:
                text = await self.read(path)
                await self.write(path, _replace_once(path, text, old, new))
            finally:
                _EDIT_TURN.reset(token)

    if TYPE_CHECKING:  # Every class with a directory has these, for agents to call.

        async def checkpoint(self, name: str | None = None) -> Checkpoint: ...
        async def rewind(self, checkpoint: Checkpoint) -> None: ...
        @classmethod
        async def fork(cls, checkpoint: Checkpoint, /, *args: Any, **kwargs: Any) -> Self: ...
        @classmethod
        async def kept(
            cls, name: str, /, *args: Any, first: Checkpoint | None = None, **kwargs: Any
        ) -> Self: ...

    def snapshot(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name not in ("_jail", "_turn")}

    def restore(self, saved: dict[str, Any]) -> None:
        vars(self).update(saved)

    @cached_property
    def _turn(self) -> asyncio.Lock:
        return asyncio.Lock()

    async def _command(
        self, command: str, in_shell: bool, stdin: str, timeout_s: float | None, anew: bool = False
    ) -> Output:
        if timeout_s is not None and not timeout_s > 0:
            raise BadRequest(f"`timeout_s` must be above 0, not {timeout_s}")
        order = JailCommand(command, in_shell, stdin, self.confinement.output_bytes, shown=True)
        order.needs_state = not anew
        outcome = await self._obey(order, timeout_s)
        if restarted := in_shell and (self._lost_shell or _calling_agent() in self._untold):
            self._lost_shell = False
            self._untold = sorted({*self._untold} - {_calling_agent()})
        text = outcome.data.decode(errors="replace")
        return Output(outcome.exit_code, text, outcome.stopped, restarted)

    async def _on_file(self, action: str, path: str, size: int, stdin: str = "") -> bytes:
        """It is confined too, so no path or link leads to a file that a command cannot reach.
        `size` is the most to read, or what is to be written."""
        most, size = (size, size + 1) if action == "read" else (TEXT_BYTES_MAX, size)
        order = JailCommand(path, False, stdin, most, shown=False)
        order.draft = f".stoker-{os.urandom(6).hex()}"
        order.words = [
            *self.confinement.python_command("files_main", "-Xutf8"),
            action,
            path,
            str(size),
            order.draft,
        ]
        outcome = await self._obey(order, None)
        data = outcome.data
        if outcome.omitted:
            raise TooLarge(f"the file has over {most:,} bytes: read a part, as with sed")
        if outcome.stopped:
            raise OSError(f"it passed the workspace's limit on {outcome.stopped}")
        if outcome.exit_code:
            raise OSError(data.decode(errors="replace") or f"{path}: the {action} was killed")
        return data

    async def _obey(self, order: JailCommand, timeout_s: float | None) -> JailOutcome:
        if "\0" in order.command:
            raise BadRequest("a command or a path cannot hold a zero byte")
        if len(order.command.encode()) > COMMAND_BYTES_MAX:
            raise TooLarge(f"a command may have {COMMAND_BYTES_MAX:,} bytes: write it to a file")
        longest_s = self.confinement.timeout_s
        async with _EDIT_TURN.get(self._turn):
            if self._jail is None or not self._jail.alive:
                self._note_shell(False)
                if self._jail:
                    self._jail.close()
                self._jail = Jail(self.confinement, directory())
                await self._jail.start()
            run = self._run_in_shell if order.in_shell else Jail.run
            outcome = await run(self._jail, order, min(timeout_s or longest_s, longest_s))
        self._note_shell(outcome.has_shell and self._jail.alive)
        return outcome

    async def _run_in_shell(self, jail: Jail, order: JailCommand, timeout_s: float) -> JailOutcome:
        agent, had_shell, was_changed = _calling_agent(), self._has_shell, self._shell_changed
        if order.needs_state and agent in self._held_back:
            self._untold = sorted({*self._untold, agent})
            return JailOutcome(NOT_RUN_CODE, NOT_RUN, 0, "", had_shell)
        self._held_back = sorted({*self._held_back} - {agent})
        self._shell_users = sorted({*self._shell_users, agent})
        order.agent = agent
        order.needs_state &= was_changed
        self._has_shell = self._shell_changed = True  # A cancelled command may have changed it.
        outcome = await jail.run(order, timeout_s)
        if had_shell and outcome.is_new_shell:  # The last one had died between two commands.
            self._shell_changed = was_changed
            self._note_shell(False)
            self._has_shell, self._shell_users = True, [agent]
        self._shell_changed = outcome.changed
        return outcome

    def _note_shell(self, is_there: bool) -> None:
        if self._has_shell and not is_there:
            users, self._shell_users, self._lost_shell = self._shell_users, [], True
            self._untold = sorted({*self._untold, *users})
            if self._shell_changed:
                self._held_back = sorted({*self._held_back, *users})
        self._has_shell = is_there


def _calling_agent() -> str:
    """A step's key ends with a slash, its agent, a dot and the call."""
    return step().key.rpartition("/")[2].rpartition(".")[0]


def _replace_once(path: str, text: str, old: str, new: str) -> str:
    if (first := text.find(old)) < 0 or first != text.rfind(old):
        how = "more than once: give more of what is around it" if first >= 0 else "nowhere"
        raise BadRequest(f"{path} has that text {how}")
    return text.replace(old, new)
