"""The durable directories of a node's objects. It stands between the sandbox state and the runner.

Files are put back before a call that constructs or restores its object, when the state has already
ended all that the object had running. They are saved after a call succeeds, and its result is
reported only once they are durable. The result's `state_version` names their manifest, so the
value, the snapshot and the files commit together or not at all. They are saved once more before an
idle object leaves, since its programs may have written since. See
journal/bugs/background-work-was-lost.md.
"""

import asyncio
import logging
import os
import shutil
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from errno import EAGAIN, EBUSY, EDQUOT, EMFILE, ENFILE, ENOSPC
from functools import partial
from math import inf
from typing import Any, NamedTuple, TypeVar
from weakref import WeakValueDictionary

from stoker.blobs.interface import BlobMissing
from stoker.blobs.names import layer_prefix, leaving_key
from stoker.context import NodeContext
from stoker.errors import TooLarge
from stoker.protocol.outcomes import OK, Holds, Result, Retry, Saved, Timing, failed, manifest_in
from stoker.sandbox.jobs import LeasedRunner, Prepare, SandboxJob
from stoker.sandbox.pool.blame import worker_lost
from stoker.sandbox.pool.crew import TIGHT_IDLE_S, UNSAVED_IDLE_S
from stoker.sandbox.pool.room import TIGHT_BYTES_MAX, TIGHT_SHARE, Headroom
from stoker.sandbox.save_room import Claim, SaveRoom
from stoker.sandbox.spares import Spares
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.tooling import result_of
from stoker.workspace.bases import COST_MIN, Bases
from stoker.workspace.directory import (
    Admits,
    DurableDirectory,
    Need,
    NoRoom,
    under_quota,
)
from stoker.workspace.folders import path_for
from stoker.workspace.threads import RunInThread

T = TypeVar("T")

ROOM_GAP_S, ROOM_GAP_MAX_S = 1.0, 60.0
SAVE_GAP_MAX_S = 8.0
"""The save of a failed call gives up after this gap, since the next call may be what frees room."""
_PASSING = ENOSPC, EDQUOT, EMFILE, ENFILE, EBUSY, EAGAIN

_threads = ThreadPoolExecutor(32, "stoker-files")

log = logging.getLogger(__name__)


async def in_a_thread(work: Callable[..., T], /, *args: Any) -> T:
    done = asyncio.wrap_future(_threads.submit(work, *args))
    try:
        return await asyncio.shield(done)
    finally:
        while not done.done():
            with suppress(asyncio.CancelledError):
                await asyncio.wait([done])


class _Owner(NamedTuple):
    """What a save with no call needs to know of the object's last call."""

    session: str
    tenant: str
    epoch: int
    fence: int
    warm_s: float


@dataclass(slots=True, eq=False)
class _Held:
    files: DurableDirectory
    owner: _Owner
    stays_until_s: float = 0.0
    """It is not evicted before then."""
    job: SandboxJob | None = None
    copying: asyncio.Task[None] | None = None
    """Set while the job waits for its files to be put back or saved."""
    leaving: asyncio.Task[None] | None = None
    """Set while its files are saved with no job."""


class Directories:
    def __init__(
        self,
        ctx: NodeContext,
        runner: LeasedRunner,
        offload: RunInThread,
        ended: Callable[[SandboxJob, Result], None],
        saved: Callable[[str, Saved | None], None],
    ) -> None:
        self.forget, self.lapse = runner.forget, runner.lapse
        self._ctx, self._runner, self._offload, self._ended = ctx, runner, offload, ended
        self._saved = saved
        self._held: dict[str, _Held] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        """A lock for each path. A job is reported stopped at once, while its copying goes on."""
        self._room = Headroom()
        self._bases = Bases(offload, ctx.cluster.directories if offload is in_a_thread else "")
        self._spares = Spares(self._remove_spare)
        self._setting_aside: dict[asyncio.Task[None], str] = {}
        """The session of each directory that is about to be a spare."""
        self.save_room = SaveRoom()

    # What the sandbox state asks for.

    def begin(self, job: SandboxJob) -> None:
        if (target := job.invoke.target) is None or not (keeping := self._runner.keeping(job)):
            return self._runner.begin(job)
        job.keeps, root = keeping.failures, manifest_in(target.state_version)
        if keeping.directory is None:
            return self._runner.begin(job)
        run = job.run
        owner = _Owner(run.session, job.invoke.tenant, run.epoch, target.fence, keeping.warm_s)
        if (held := self._held.get(target.object)) is None:
            path = path_for(self._ctx.cluster.directories, target.object)
            blobs, rules, lineage = self._ctx.ledger.blobs, job.invoke.rules, job.invoke.lineage
            files = DurableDirectory(
                path,
                keeping.directory,
                blobs,
                run.shard,
                self._offload,
                rules or LOOP_RULES,
                lineage,
                self._bases,
            )
            held = self._held[target.object] = _Held(files, owner)
        held.job, held.owner, job.directory = job, owner, held.files.path
        held.copying = self._in_turn(held, partial(self._prepare, held, job, root))

    def stop(self, job: SandboxJob) -> None:
        if not job.directory or (held := self._held[_object(job)]).copying is None:
            return self._runner.stop(job)
        held.copying.cancel()
        held.job = held.copying = None
        job.intact |= job.prepare is Prepare.REUSE
        _keep_for(held, UNSAVED_IDLE_S if job.keeps and job.intact else TIGHT_IDLE_S)
        asyncio.get_running_loop().call_soon(self._ended, job, worker_lost())

    def remove(self, object_id: str, may_be_spare: bool = False) -> None:
        if (held := self._held.pop(object_id, None)) is None:
            return
        if may_be_spare and sum(layer.cost for layer in held.files.layers) >= COST_MIN:
            task = self._in_turn(held, partial(self._set_aside, held))
            self._setting_aside[task] = held.owner.session
            task.add_done_callback(lambda done: self._setting_aside.pop(done, None))
        else:
            self._in_turn(held, lambda: held.files.remove())

    def drop_spares(self, session: str) -> None:
        self._spares.drop(session)
        for task in [task for task, its in self._setting_aside.items() if its == session]:
            del self._setting_aside[task]

    def save(self, object_id: str, version: str) -> bool:
        if (held := self._held.get(object_id)) is None:
            return False
        found: list[Saved] = []

        async def work() -> None:
            resume = self._runner.pause(object_id)  # So the files are a picture of one moment.
            try:
                if saved := await self._save_idle(held, object_id, version):
                    self._ctx.counters["sandbox_directories_saved_idle"] += 1
                    found.append(saved)
            finally:
                resume()

        def answer(_: object) -> None:
            held.leaving = None
            self._saved(object_id, found[0] if found else None)

        held.leaving = self._in_turn(held, work)
        held.leaving.add_done_callback(answer)
        return True

    def stop_saving(self, object_id: str) -> None:
        if (held := self._held.get(object_id)) and held.leaving and not held.leaving.cancelling():
            held.leaving.cancel()

    # What the node asks for.

    def ended(self, job: SandboxJob, result: Result) -> None:
        """The runner has ended a job that has a directory."""
        held = self._held[_object(job)]
        if result.status is OK and job.verdict is None:
            held.copying = self._in_turn(held, partial(self._save, held, job, result))
        else:
            self._finish(held, job, result if held.files.is_in_place else self._displaced(job))

    def surplus(self) -> list[str]:
        """The idle objects that must go, since the disk or the memory is nearly full. Spares and
        bases go before any does."""
        self._spares.drop_older(now := asyncio.get_running_loop().time())
        self._bases.drop_older(now)
        has_extras = self._spares or self._bases
        if not (self._held or has_extras) or not (self._room.tight(0) or self._disk_is_tight()):
            return []
        if has_extras:
            self._spares.drop_older(inf)
            self._bases.drop_older(inf)
            return []
        idle = sorted(
            (held.stays_until_s, object_id)
            for object_id, held in self._held.items()
            if not (held.job or held.leaving) and held.stays_until_s < now
        )
        return [object_id for _, object_id in idle[: 1 + len(idle) // 10]]

    async def close(self) -> None:
        """The workers are dead."""
        for object_id, held in list(self._held.items()):
            if held.copying:
                held.copying.cancel()
            self.stop_saving(object_id)
            self.remove(object_id)
        self._setting_aside.clear()
        self._spares.drop_older(inf)
        if self._tasks:
            await asyncio.wait(self._tasks)
        self._bases.drop_older(inf)

    async def _set_aside(self, held: _Held) -> None:
        """It leaves its object's path, where a call may yet restore that object."""
        with suppress(OSError):
            if held.files.layers:
                await held.files.move_to(path_for(self._ctx.cluster.directories))
                if asyncio.current_task() in self._setting_aside:
                    now = asyncio.get_running_loop().time()
                    return self._spares.add(held.owner.session, held.files, now)
        await held.files.remove()

    def _remove_spare(self, files: DurableDirectory) -> None:
        self._tasks.add(task := asyncio.create_task(files.remove()))
        task.add_done_callback(self._tasks.discard)

    async def _from_a_spare(self, held: _Held, root: str) -> bool:
        """Whether an ended object's directory has been made into this one, with these files."""
        session, empty = held.owner.session, held.files
        if coming := [task for task, its in self._setting_aside.items() if its == session]:
            await asyncio.wait(coming)
        if empty.is_in_place or not self._spares.has(session):
            return False
        if (
            spare := self._spares.take(session, empty.kind, stack := await empty.load(root))
        ) is None:
            return False
        try:
            await spare.move_to(os.path.dirname(empty.path))
        except BaseException:
            await spare.remove()
            raise
        held.files = spare
        self._ctx.counters["sandbox_directories_switched"] += 1
        await spare.switch_to(stack)
        return True

    def _disk_is_tight(self) -> bool:
        with suppress(OSError):
            disk = shutil.disk_usage(self._ctx.cluster.directories)
            return disk.free < min(TIGHT_SHARE * disk.total, TIGHT_BYTES_MAX)
        return False

    def _in_turn(self, held: _Held, work: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        async def take_turn(lock: asyncio.Lock) -> None:
            async with lock:
                try:
                    await work()
                except Exception:
                    self._ctx.errors.report("copying a directory", "its call runs again")
                    if held.job and held.copying is task:
                        self._finish(held, held.job, self._displaced(held.job))

        lock = self._locks.setdefault(held.files.path, asyncio.Lock())
        self._tasks.add(task := asyncio.create_task(take_turn(lock)))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _prepare(self, held: _Held, job: SandboxJob, root: str) -> None:
        began_s = asyncio.get_running_loop().time()
        if job.prepare is Prepare.REUSE:
            if not held.files.resume(root):
                return self._finish(held, job, self._displaced(job))
        else:
            try:
                await self._put_back(held, job, root)
            except Exception as error:
                await held.files.remove()
                return self._finish(held, job, self._cannot_prepare(job, error))
            self._ctx.warnings.pop("directories", None)
            if root:
                self._ctx.counters["sandbox_directories_restored"] += 1
                job.copied_s = asyncio.get_running_loop().time() - began_s
        held.copying = None
        self._runner.begin(job)

    async def _put_back(self, held: _Held, job: SandboxJob, root: str) -> None:
        assert job.invoke.target is not None
        if checkpoint := job.invoke.target.files:
            if not await self._from_a_spare(held, checkpoint):
                await held.files.rewind(root, checkpoint)
            return
        await held.files.prepare(job.newer_files or root)
        if job.newer_files:  # No host knows of their blobs, so no result may need them.
            await held.files.rebase(root)

    def _cannot_prepare(self, job: SandboxJob, error: Exception) -> Result:
        """The call has not begun, so its agent never hears of this."""
        why = f"the directory {job.directory} cannot be made on {job.run.instance}: {error}"
        if isinstance(error, OSError):
            why += ". Make room there, or set `directories` in the cluster's file"
            self._ctx.warnings["directories"] = f"Calls move, wait or are parked, because {why}."
        elif not isinstance(error, BlobMissing):
            log.error("%s", why, exc_info=error)
        may_pass = isinstance(error, OSError) and error.errno in _PASSING
        result = failed("Unavailable", why, Retry.FREE if may_pass else Retry.PARK)
        # A busy folder is still held by the object's last holder, and not a fault of the disk.
        result.unsound = isinstance(error, OSError) and error.errno != EBUSY
        return result

    async def _save(self, held: _Held, job: SandboxJob, result: Result) -> None:
        claim = Claim(job.invoke.tenant)
        # A clean-up must be able to finish while its tenant is paused.
        admits = under_quota if job.run.clean_up else partial(self.save_room.admits, claim)
        try:
            await self._save_within(held, job, result, claim, admits)
        finally:
            self.save_room.settle(claim)

    async def _save_within(
        self, held: _Held, job: SandboxJob, result: Result, claim: Claim, admits: Admits
    ) -> None:
        run, files, gap_s = job.run, held.files, ROOM_GAP_S
        while True:
            prefix = layer_prefix(run.session, run.epoch, self._ctx.rng.getrandbits(64), run.key)
            try:
                await files.save(result, prefix, self._runner.programs(_object(job)), admits)
            except NoRoom as lack:
                claim.size = 0
                if job.only_saves and gap_s > SAVE_GAP_MAX_S:
                    return self._finish(held, job, failed("TooLarge", "the blob store has no room"))
                await self._await_room(files, job, lack.need, admits, gap_s)
                gap_s = min(2 * gap_s, ROOM_GAP_MAX_S)
                continue
            except Exception as error:
                job.intact, result = False, result_of(error)
            return self._finish(held, job, result if files.is_in_place else self._displaced(job))

    async def _save_idle(self, held: _Held, object_id: str, version: str) -> Saved | None:
        """It gives up as the save of a failed call does, and the changes are then lost."""
        owner, files, gap_s = held.owner, held.files, ROOM_GAP_S
        key, claim = leaving_key(owner.session, owner.fence), Claim(owner.tenant)
        programs, admits = self._runner.programs(object_id), partial(self.save_room.admits, claim)
        result = Result(OK, b"", Timing(), holds=Holds(owner.warm_s))
        result.state_version = version.partition(" ")[0]
        try:
            while files.resume(manifest_in(version)):
                number = self._ctx.rng.getrandbits(64)
                prefix = layer_prefix(owner.session, owner.epoch, number, key)
                try:
                    await files.save(result, prefix, programs, admits)
                except NoRoom:
                    if gap_s > SAVE_GAP_MAX_S:
                        raise TooLarge("the blob store has no room") from None
                    claim.size = 0
                    await asyncio.sleep(gap_s * self._ctx.rng.uniform(0.5, 1))
                    gap_s *= 2
                else:
                    if result.holds and result.holds.added and files.is_in_place:
                        return Saved(version, result.state_version, result.holds)
                    break
        except (TooLarge, OSError) as error:
            self._ctx.counters["sandbox_idle_saves_failed"] += 1
            log.warning("what %s wrote after its last call cannot be saved: %s", object_id, error)
        finally:
            self.save_room.settle(claim)
        return None

    async def _await_room(
        self, files: DurableDirectory, job: SandboxJob, need: Need, admits: Admits, gap_s: float
    ) -> None:
        """Saves that have crowded each other out try again at different times."""
        self._ctx.warnings[topic := f"save {job.number}"] = (
            f"A call of {job.invoke.name} in session {job.run.session.partition('~')[0]} waits, "
            f"because its directory needs at least {need.more:,} bytes of its tenant's share of "
            "the blob store. Delete sessions, cancel that one, or give the ledger's members more "
            "room."
        )
        try:
            while True:
                await asyncio.sleep(gap_s * self._ctx.rng.uniform(0.5, 1))
                if job.only_saves or await files.has_room(need, admits):
                    return
        finally:
            del self._ctx.warnings[topic]

    def _displaced(self, job: SandboxJob) -> Result:
        """Something has removed the folder or taken its path, so the call runs again."""
        self._ctx.counters["sandbox_directories_displaced"] += 1
        job.intact = False
        return worker_lost()

    def _finish(self, held: _Held, job: SandboxJob, result: Result) -> None:
        held.job = held.copying = None
        _keep_for(held, UNSAVED_IDLE_S if job.leaves_unsaved(result) else TIGHT_IDLE_S)
        result.timing.recompute_s += job.copied_s
        self._ended(job, result)


def _keep_for(held: _Held, seconds: float) -> None:
    held.stays_until_s = asyncio.get_running_loop().time() + seconds


def _object(job: SandboxJob) -> str:
    assert job.invoke.target is not None
    return job.invoke.target.object
