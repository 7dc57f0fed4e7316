"""Runs a rehearsal's methods, and keeps their objects, files and programs as a sandbox would."""

from __future__ import annotations

import os
import subprocess
import tempfile
from collections.abc import Collection, Iterable
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache, wraps
from itertools import count
from typing import Any

import psutil

from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix
from stoker.errors import BadRequest, NotFound, TooLarge
from stoker.limits import CHECKPOINTS_MAX
from stoker.protocol.attachments import Manifests, attachments_in, may_have_any, names_in
from stoker.protocol.outcomes import OK, NewFile, Result, Timing, manifest_in
from stoker.testing.clock import living_children
from stoker.testing.isolation import Isolation
from stoker.workflow import keeping
from stoker.workflow.calls import Call
from stoker.workflow.checkpoints import (
    Checkpoint,
    checkpoint_in,
    is_checkpoint,
    is_held_by,
    is_rewind,
    is_take_up,
    source_of,
    why_absent,
    why_not_droppable,
)
from stoker.workflow.files import CallFiles
from stoker.workflow.tooling import Routine, Step
from stoker.workspace.attaching import Attachments, pack_file
from stoker.workspace.directory import DurableDirectory
from stoker.workspace.folders import path_for, sweep
from stoker.workspace.threads import on_the_spot

SESSION = "rehearsal"
"""The id of every rehearsed session."""
_MARK = "STOKER_REHEARSED"


@dataclass(eq=False)
class _RehearsedObject:
    held: Any = None
    versions: tuple[str, ...] = ()
    """A call may go on with `held` if it asks for one of these."""
    files: DurableDirectory | None = None
    pids: set[int] = field(default_factory=set)

    def programs(self) -> list[psutil.Process]:
        """List the processes that the object started, and orphans of theirs that kept its mark."""
        found = []
        for pid in living_children() if self.pids else ():
            with suppress(psutil.Error):
                child = psutil.Process(pid)
                if pid in self.pids or child.environ().get(_MARK) == str(id(self)):
                    found += [child, *child.children(recursive=True)]
        return found

    def kill_programs(self, spared: Collection[psutil.Process] = ()) -> None:
        for program in self.programs():
            with suppress(psutil.Error):
                if not any(each in spared for each in (program, *program.parents())):
                    program.kill()


_CURRENT: ContextVar[_RehearsedObject | None] = ContextVar("stoker.rehearsed", default=None)


@cache
def _mark_programs() -> None:
    start: Any = subprocess.Popen.__init__

    @wraps(start)
    def marked(process: Any, *args: Any, **options: Any) -> Any:
        if (owner := _CURRENT.get()) is None:
            return start(process, *args, **options)
        given = options.pop("env", None)
        env = {**(os.environ if given is None else given), _MARK: str(id(owner))}
        start(process, *args, **options, env=env)
        owner.pids.add(process.pid)

    subprocess.Popen.__init__ = marked  # type: ignore[method-assign, assignment]


class Objects:
    def __init__(self, crash: bool, isolation: Isolation) -> None:
        """With `crash`, an object's sandbox is lost after each call that succeeds."""
        self._crash, self._isolation = crash, isolation
        self._objects: dict[str, _RehearsedObject] = {}
        self._blobs, self._layers = MemoryBlobs(), count()
        self._files = Attachments(self._blobs)
        self._checkpoints: dict[str, str] = {}
        """The manifest of each, by its name."""
        self._followed: dict[str, str] = {}
        """The object that each name follows."""

    def drop(self, checkpoint: Checkpoint) -> None:
        if why := why_not_droppable(checkpoint, SESSION):
            raise NotFound(why)
        if self._has(checkpoint):
            del self._checkpoints[checkpoint.name]
            self._followed.pop(checkpoint.name, None)

    def _has(self, checkpoint: Checkpoint) -> bool:
        manifest = self._checkpoints.get(checkpoint.name, "") * (checkpoint.session == SESSION)
        return bool(manifest) and is_held_by(checkpoint, manifest)

    def _manifests(self, names: Iterable[str]) -> Manifests:
        return {name: self._checkpoints[name] for name in names if name in self._checkpoints}

    async def files_for(self, call: Call) -> CallFiles:
        names = names_in(call.args + (call.object.init_args if call.object else b""))
        return CallFiles(await self._files.for_a_tool(0, self._manifests(names)))

    async def fill(self, messages: list[bytes]) -> list[bytes]:
        named = (each for it in messages if may_have_any(it) for each in attachments_in(it))
        own = self._manifests(each.name for each in named if each.session == SESSION)
        return await self._files.fill(0, own, messages)

    async def keep(self, files: list[NewFile]) -> None:
        if len(self._checkpoints.keys() | {each.name for each in files}) > CHECKPOINTS_MAX:
            raise TooLarge(f"a session may keep {CHECKPOINTS_MAX:,} checkpoints and files")
        for file in files:
            layer = next(self._layers)
            kept, blobs = await pack_file(file, 0, layer_prefix("", 0, layer), layer, 0.0)
            await self._blobs.put(blobs)
            self._checkpoints[kept.name] = kept.manifest

    def _move_names(self, call: Call, object: str, manifest: str) -> None:
        if is_checkpoint(call):
            self._checkpoints[name := checkpoint_in(call).name] = manifest
            if is_take_up(call):
                self._followed[name] = object
            elif self._followed.get(name) != object:
                self._followed.pop(name, None)
        self._checkpoints |= {name: manifest for name, it in self._followed.items() if it == object}

    async def call(self, routine: Routine, call: Call, step: Step) -> Result:
        assert call.object is not None and step.object is not None
        kept, root = routine.keeping or keeping.Keeping(), manifest_in(call.object.state_version)
        own, rewinds_to = self._objects.setdefault(step.object, _RehearsedObject()), ""
        if is_rewind(call) and (wanted := source_of(call, self._checkpoints)):
            if not self._has(wanted):
                raise NotFound(why_absent(wanted))
            own.held, rewinds_to = None, self._checkpoints[wanted.name]
        is_new = is_checkpoint(call) and checkpoint_in(call).name not in self._checkpoints
        if is_new and len(self._checkpoints) >= CHECKPOINTS_MAX:
            raise TooLarge(f"a session may keep {CHECKPOINTS_MAX:,} checkpoints: drop some")
        if kept.directory and not own.files:
            sweep(base := tempfile.gettempdir())
            own.files = DurableDirectory(
                path_for(base), kept.directory, self._blobs, 0, on_the_spot
            )
        held, own.held = own.held if call.object.state_version in own.versions else None, None
        own.versions = (call.object.state_version,) * kept.failures
        if held is None:
            own.kill_programs()
        with ExitStack() as stack:
            if own.files or kept.failures:
                _mark_programs()
                stack.enter_context(self._isolation.of_a_call(()))
                stack.callback(_CURRENT.reset, _CURRENT.set(own))
                stack.callback(lambda: None if own.held else own.kill_programs())
            if own.files:
                stack.callback(keeping.CURRENT.reset, keeping.CURRENT.set(own.files.path))
                if rewinds_to:
                    await own.files.rewind(root, rewinds_to)
                elif not (held and own.files.resume(root)):
                    held = None
                    await own.files.prepare(root)
            held = held or await routine.open(call.object.init_args, call.object.state, bool(root))
            older, if_failed = own.programs(), keeping.IfFailed()
            stack.callback(keeping.IF_FAILED.reset, keeping.IF_FAILED.set(if_failed))
            try:
                value = await routine.call(call.args, held)
                state = await routine.snapshot(held)
            except BaseException:
                if kept.failures:
                    own.held = held
                    spared = [it for it in own.programs() if it.pid in if_failed.spared]
                    own.kill_programs(older + spared)
                    if_failed.end()
                raise
            if why := routine.why_parked(state):
                raise BadRequest(f"the snapshot after {call.name} cannot be loaded again: {why}")
            result = Result(OK, value, Timing(), state=state, state_version=step.key)
            if own.files:
                pids = [os.getpid(), *(program.pid for program in own.programs())]
                await own.files.save(result, layer_prefix("", 0, next(self._layers)), lambda: pids)
                self._move_names(call, step.object, manifest_in(result.state_version))
            own.held = None if self._crash else held
            own.versions += (result.state_version,)
        if own.files and self._crash:
            own.files.remove_now()
        return result

    def end(self, agent: str | None = None, carried: Collection[int] = ()) -> None:
        """The objects that an agent has made and does not carry through a restart, or all."""
        made = (it for it in self._objects if agent in (None, it.rpartition("#")[0]))
        for name in [it for it in made if int(it.rpartition("#")[2]) not in carried]:
            (own := self._objects.pop(name)).kill_programs()
            if own.files:
                own.files.remove_now()
