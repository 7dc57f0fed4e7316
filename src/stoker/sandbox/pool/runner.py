"""Runs jobs in worker processes, and ends them by force when they do not stop."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.errors import ConfigError
from stoker.protocol.outcomes import OutcomeStatus, Result, Retry, failed
from stoker.sandbox.jobs import Prepare, RunnerEvents, SandboxJob
from stoker.sandbox.killing.kill_switch import KERNEL_KILL_SWITCHES
from stoker.sandbox.killing.timer import watchdog_clock
from stoker.sandbox.killing.trees import pause_all
from stoker.sandbox.pipe import (
    CLOSING_S,
    GRACE_S,
    AppBroken,
    BeginCall,
    CallEnded,
    Catalog,
    ForgetObject,
    FromWorker,
    ObjectGone,
    Prepared,
    Received,
    Saving,
    Shown,
    StopCall,
    Stopped,
    Traits,
    Unstoppable,
)
from stoker.sandbox.pool.blame import STRIKES_TO_ISOLATE, Suspects, caller_of, crashed, worker_lost
from stoker.sandbox.pool.crew import CORES, SHARED_SPARES, SPARES, Crew, Handed
from stoker.sandbox.pool.process import ToolUser, ToolWorker
from stoker.sandbox.pool.shared import EVERYONE, SharedCrew
from stoker.sandbox.pool.snapshots import Snapshots
from stoker.sandbox.pool.solo import SoloCrew
from stoker.sandbox.pool.spawner import Spawner
from stoker.sandbox.pool.temporary import TemporaryFolders
from stoker.workflow.keeping import Keeping
from stoker.workflow.objects.commons import CANNOT_SHARE
from stoker.workflow.objects.leftovers import Programs
from stoker.workflow.rules import CONTRACT_RULES

GRACE_STEPS = 4
"""The grace is counted in steps, so that a pause of the whole node uses up only one."""
TEND_S = 0.5
SLOTS_PER_WORKER = 2048

_UNKNOWN = Traits()

log = logging.getLogger(__name__)


class ToolWorkerPool:
    def __init__(self, ctx: NodeContext) -> None:
        self._ctx = ctx
        slots = sum(each.slots for each in ctx.node.instances if each.pool == SANDBOX_POOL)
        width = ctx.node.workers or min(CORES, 4, 1 + slots // SLOTS_PER_WORKER)
        self._solo = [SoloCrew(stateful, slots) for stateful in (False, True)]
        self._shared = [SharedCrew(stateful, slots, width) for stateful in (False, True)]
        self._solo[False].wanted = 1
        self._crews: list[Crew] = [*self._shared, *self._solo]
        self._one_tenant = ""
        """As in `Catalog`."""
        self._first_tenant: str | None = None
        self._snapshots = Snapshots()
        self._temporary = TemporaryFolders(ctx.cluster.directories)
        self._routines: dict[str, dict[str, Traits]] = {}
        self._early: dict[int, SandboxJob] = {}
        """Jobs that came before the first worker had said what the app's routines are, or
        before workers had a new mount."""
        self._after_death: dict[int, SandboxJob] = {}
        """Jobs whose object's last worker is still being killed."""
        self._placed: dict[int, ToolWorker] = {}
        self._homes: dict[str, ToolWorker] = {}
        self._suspects = Suspects()
        self._logged: set[str] = set()
        """Advice, and the tools that leave something. Each is logged once."""
        self.code = ""
        self._spawner = Spawner(ctx, self._crews, self)
        self._crew_of = self._spawner.crew_of

    @property
    def versions(self) -> tuple[str, ...]:
        return tuple(self._routines)

    @property
    def ready(self) -> bool:
        """Jobs wait for a worker that is being started, but not for one that cannot be."""
        stranded = self._spawner.broken and any(crew.stranded for crew in self._crews)
        return bool(self._routines) and not stranded

    async def run(self, events: RunnerEvents) -> None:
        self._events = events
        self._spawner.start()
        self._now = asyncio.get_running_loop().time
        if not KERNEL_KILL_SWITCHES:
            log.warning("off Linux, the tools of a paused sandbox can outlive its lease")
        try:
            while True:
                if self._spawner.fatal or (self._spawner.broken and not self._routines):
                    raise ConfigError(self._spawner.fatal or self._spawner.broken)
                self._tend()
                await asyncio.sleep(TEND_S)
        finally:
            await self._spawner.stop()
            await self._temporary.close()

    def keeping(self, job: SandboxJob) -> Keeping | None:
        return self._traits(job).keeping

    def programs(self, object_id: str) -> Programs:
        return home.programs if (home := self._homes.get(object_id)) else tuple

    def pause(self, object_id: str) -> Callable[[], None]:
        return pause_all(self.programs(object_id))

    def clock(self) -> float:
        return watchdog_clock() if KERNEL_KILL_SWITCHES else 0.0

    def allow(self, until: float) -> None:
        self._spawner.allow(until)

    def lapse(self) -> None:
        self._spawner.lapse()

    def watchdog_fired(self) -> None:
        self._events.watchdog_fired()

    # What the sandbox state asks for.

    def begin(self, job: SandboxJob) -> None:
        if not self._routines:
            self._early[job.number] = job
            return
        if self._ctx.pending_mounts and (mounts := self._ctx.pending_mounts()):
            if not self._early:
                mounts.add_done_callback(self._begin_early)
            self._early[job.number] = job
            return
        if self._one_tenant and self._is_of_a_second_tenant(job):
            self._ctx.warnings["tenants"] = f"Sessions are parked, because {self._one_tenant}."
            refusal = failed("ConfigError", self._one_tenant, Retry.PARK)
            return self._soon(self._events.ended, job, refusal)
        target = job.invoke.target
        if target and job.prepare is Prepare.REUSE:
            home, saved = self._homes.get(target.object), self._snapshots.take(target.object)
            if home and not home.killed and target.object not in home.forgetting:
                return self._hand(job, home)
            if saved is None:
                return self._soon(self._events.ended, job, worker_lost())
            job.prepare, job.saved = Prepare.RESTORE, saved
            if home:  # Whatever is left of the object there ends first.
                self._after_death[job.number] = job
                return
        traits = self._traits(job)
        if traits.refusal:
            retry = Retry.PARK if 0 < job.invoke.rules < CONTRACT_RULES else Retry.NEVER
            return self._soon(self._events.ended, job, failed("BadRequest", traits.refusal, retry))
        shares = traits.shared and not self._suspects.sets_apart(job)
        crew = (self._shared if shares else self._solo)[target is not None]
        tenant = EVERYONE if shares and traits.across_tenants else job.invoke.tenant
        if shares and target and not traits.rebuilt:
            tenant += "/live"  # These may change globals, which would end a plain class's worker.
        if worker := crew.take(job, tenant):
            self._hand(job, worker)
        if not worker or len(worker.jobs) == 1:
            self._spawner.replenish(crew)

    def _is_of_a_second_tenant(self, job: SandboxJob) -> bool:
        """An operator can name tenants that the cluster's file does not have."""
        if self._first_tenant is None:
            self._first_tenant = job.invoke.tenant
        return job.invoke.tenant != self._first_tenant

    def stop(self, job: SandboxJob) -> None:
        worker, target = self._placed.get(job.number), job.invoke.target
        if worker is None:
            queues = (self._early, self._after_death, *(crew.waiting for crew in self._crews))
            if any(queue.pop(job.number, None) for queue in queues):
                self._soon(self._events.ended, job, worker_lost())
        elif job.number in worker.results:
            pass  # It has ended, and what it has left is being stopped.
        elif job.keeps and target:
            worker.send(StopCall(job.number, target.object, keeps=True))
            self._insist(worker, partial(self._interrupt, worker, job), caller_of(job))
        elif self._traits(job).isolated:
            self._dismiss(worker)
        else:
            self._ask_to_stop(worker, job)

    def _ask_to_stop(self, worker: ToolWorker, job: SandboxJob) -> None:
        """Its object, if it has one, ends with it."""
        target = job.invoke.target
        worker.send(StopCall(job.number, target.object if target else None))
        self._insist(worker, lambda: job.number in worker.jobs, caller_of(job))

    def _interrupt(self, worker: ToolWorker, job: SandboxJob) -> bool:
        """False if it has ended."""
        if (runs := job.number in worker.jobs) and self._traits(job).isolated:
            worker.interrupt()
        return runs

    def forget(self, object_id: str) -> None:
        self._snapshots.take(object_id)
        worker = self._homes.get(object_id)
        if worker is None:
            self._soon(self._events.gone, object_id)
        elif object_id not in worker.forgetting:
            if not worker.shared:
                self._crew_of[worker].retire(worker)
            worker.forgetting.add(object_id)
            worker.send(ForgetObject(object_id))
            self._insist(worker, lambda: object_id in worker.forgetting, worker.objects[object_id])

    def _traits(self, job: SandboxJob) -> Traits:
        routines = self._routines.get(job.invoke.version)
        return routines.get(job.invoke.name, _UNKNOWN) if routines else _UNKNOWN

    def _soon(self, event: Callable[..., None], *args: object) -> None:
        asyncio.get_running_loop().call_soon(event, *args)

    def _hand(self, job: SandboxJob, worker: ToolWorker) -> None:
        if not worker.jobs:
            self._crew_of[worker].occupy(worker)
        worker.jobs[job.number], self._placed[job.number] = job, worker
        asks = self._suspects.had_sigkill(job)
        begin = BeginCall(
            job.number, job.prepare, job.run, job.saved, asks, job.directory, job.keeps
        )
        if job.prepare is Prepare.REUSE:
            worker.send(begin)
            return self._events.started(job)
        assert job.invoke.target is not None
        object_id = job.invoke.target.object
        worker.objects[object_id], self._homes[object_id] = caller_of(job), worker
        traits = self._traits(job)
        worker.closes = traits.closes
        if worker.shared and not traits.rebuilt:
            worker.quiet = False
        elif traits.keeping:
            begin.temporary, worker.remove_temporary = self._temporary.make(str(job.number))
        worker.send(begin)
        self._events.preparing(job, traits.restore_timeout_s)

    def hand_all(self, pairs: Handed) -> None:
        for job, worker in pairs:
            self._hand(job, worker)

    # Ending workers.

    def _dismiss(self, worker: ToolWorker) -> None:
        self._crew_of[worker].dismiss(worker)

    def _insist(
        self,
        worker: ToolWorker,
        pending: Callable[[], bool],
        caller: ToolUser,
        steps: int = GRACE_STEPS,
    ) -> None:
        """A shared worker may be behind with its work, so it counts the grace itself while its
        loop turns, and answers `Unstoppable`."""
        if worker.killed or not pending():
            return
        left_s = steps * GRACE_S / GRACE_STEPS + CLOSING_S * worker.closes
        if left_s > 0 or (worker.shared and worker.blocked_rounds * TEND_S < GRACE_S):
            loop = asyncio.get_running_loop()
            loop.call_later(GRACE_S / GRACE_STEPS, self._insist, worker, pending, caller, steps - 1)
        elif worker.shared:
            self._kill_shared(worker, caller)
        else:
            self._dismiss(worker)

    def _kill_shared(self, worker: ToolWorker, caller: ToolUser | None) -> None:
        """That caller is blamed, unless another is seen to block the loop."""
        if worker.blocked_rounds and (blocker := worker.on_loop):
            caller = caller_of(blocker)
        self._blame(worker, caller, 1, "had to be killed to stop {}. Remove its `shared`.")
        code = caller.code if caller else "no known tool"
        log.warning("killing a shared worker that is stuck in %s", code)
        self._ctx.counters["sandbox_workers_killed"] += 1
        self._dismiss(worker)

    def _blame(
        self, worker: ToolWorker, caller: ToolUser | None, strikes: int, warning: str
    ) -> None:
        """Bystanders get strikes too, or a series of such callers could keep them from ending."""
        for job in worker.jobs.values():
            self._suspects.strike(job, strikes)
        if caller:
            self._suspects.convict(caller)
            self._ctx.warnings[f"shared {caller.code}"] = (
                f"A shared worker {warning.format(caller.code)}"
            )

    def _tend(self) -> None:
        now, tight = self._now(), self._spawner.tight
        for shared in self._shared:
            for worker in shared.tend(TEND_S):
                self._kill_shared(worker, None)
            self.hand_all(shared.resume())
        for crew in self._crews:
            for worker in crew.surplus(now, tight):
                unsaved = [each for each in worker.objects if each not in self._snapshots]
                if [each for each in unsaved if self._events.evict(each)] and not worker.shared:
                    crew.retire(worker)
                if not unsaved:
                    crew.dismiss(worker)
        self._spawner.tend(now)
        self._temporary.tend(now)

    # What workers report.

    def receive(self, worker: ToolWorker, message: FromWorker) -> None:
        if worker.killed:
            return
        if isinstance(message, CallEnded):
            self._ended(worker, message)
        elif isinstance(message, Prepared):
            self._events.started(worker.jobs[message.number])
        elif isinstance(message, Saving):
            job = worker.jobs[message.number]
            self._events.saving(job, self._traits(job).restore_timeout_s)
        elif isinstance(message, Shown):
            if message.number in worker.jobs:
                self._events.shown(worker.jobs[message.number], message.text)
        elif isinstance(message, Received):
            worker.acknowledged.add(message.number)
        elif isinstance(message, Catalog):
            self._joined(worker, message)
        elif isinstance(message, AppBroken):
            self._spawner.cannot_start(message.reason)
            self._dismiss(worker)
        elif isinstance(message, Stopped) and message.intact:
            (job := worker.jobs[message.number]).intact, worker.quiet = True, False
            self._finish(worker, job, worker_lost())
        elif not worker.shared:
            self._dismiss(worker)  # It has cleaned up. Whatever it has left goes with it.
        elif isinstance(message, Stopped):
            result = worker.results.pop(message.number, None) or worker_lost()
            self._finish(worker, worker.jobs[message.number], result)
        elif isinstance(message, ObjectGone):
            worker.forgetting.remove(message.object)
            del worker.objects[message.object], self._homes[message.object]
            if not (worker.jobs or worker.objects):
                self._shared[True].rest(worker, self._now())
            self._events.gone(message.object)
        elif isinstance(message, Unstoppable):
            if message.object is None:
                self._kill_shared(worker, caller_of(worker.jobs[message.number or 0]))
            else:
                self._kill_shared(worker, worker.objects[message.object])

    def _ended(self, worker: ToolWorker, ended: CallEnded) -> None:
        job = worker.jobs.get(ended.number)
        if job is None or job.verdict is not None:
            return  # It has been told to stop, and is over only when the worker says so.
        if worker.stateful and not worker.shared and self._traits(job).rebuilt:
            for line in sorted(set(ended.advice) - self._logged):
                self._logged.add(line)
                log.warning("%s", line)
            worker.results[job.number] = ended.result
            return self._dismiss(worker)  # Nothing but the snapshot outlives the call.
        if worker.stateful and ended.result.status is not OutcomeStatus.OK and not ended.intact:
            worker.results[job.number] = ended.result  # It is reported once it has been undone.
            self._events.saving(job, None)
            return self._ask_to_stop(worker, job)
        if ended.left and not worker.stateful:
            if (
                ended.result.status is not OutcomeStatus.OK
            ):  # No retry may run beside what it has left.
                if worker.shared:
                    self.stop(job)
                else:
                    self._dismiss(worker)
                worker.results[job.number] = ended.result
                return
            if not worker.shared and (name := job.invoke.name) not in self._logged:
                self._logged.add(name)
                log.info("%s left %s, so only its session reuses its worker", name, ended.left)
        if ended.left or not worker.shared:
            worker.quiet, job.intact = not ended.left, ended.intact
        self._finish(worker, job, ended.result)

    def _finish(self, worker: ToolWorker, job: SandboxJob, result: Result) -> None:
        """The worker lives on."""
        del worker.jobs[job.number], self._placed[job.number]
        worker.unsaved = job.leaves_unsaved(result)
        if worker.stateful and worker.tenant != EVERYONE:
            self._keep_snapshot(job, result)
        if not worker.jobs:
            self.hand_all(self._crew_of[worker].finished(worker, job, self._now()))
        self._events.ended(job, result)

    def _keep_snapshot(self, job: SandboxJob, result: Result) -> None:
        if (target := job.invoke.target) and result.state and self._traits(job).rebuilt:
            for object_id in self._snapshots.keep(target.object, result.state):
                if object_id not in self._homes:
                    self._ctx.counters["sandbox_objects_evicted"] += 1
                    self._events.gone(object_id)

    def _joined(self, worker: ToolWorker, catalog: Catalog) -> None:
        if lacking := [version for version in self._routines if version not in catalog.routines]:
            self._spawner.cannot_start(f"the app has lost version {lacking[0]}: restart this node")
            return self._dismiss(worker)
        if catalog.one_tenant and len(self._ctx.tenants) > 1:
            self._spawner.cannot_start(catalog.one_tenant)
            return self._dismiss(worker)
        crew = self._crew_of[worker]
        self._one_tenant = self._one_tenant or catalog.one_tenant
        self._spawner.started(worker, self._now())
        self.hand_all(crew.joined(worker))
        if catalog.routines != self._routines:  # A later import may leave other things open.
            self._learn(catalog)
        self._spawner.replenish_all()

    def _learn(self, catalog: Catalog) -> None:
        self._routines, self.code = catalog.routines, self.code or catalog.code
        self._ctx.warnings.pop("classes", None)
        if refusal := catalog.refusal:
            self._ctx.warnings["classes"] = f"Methods are refused, because {refusal}."
            log.error("%s", refusal)
        routines = (traits for code in self._routines.values() for traits in code.values())
        kinds = {(each.shared, each.stateful) for each in routines if not each.refusal}
        for crew in self._crews:
            spares = SHARED_SPARES if crew.shared else SPARES
            crew.wanted = spares * ((crew.shared, crew.stateful) in kinds)
        self._spawner.tend_watchdog()
        self._begin_early()

    def _begin_early(self, _: object = None) -> None:
        early, self._early = self._early, {}
        for job in early.values():
            self.begin(job)

    def died(self, worker: ToolWorker, exit_code: int) -> None:
        crew, culprit = self._crew_of[worker], None
        if exit_code == CANNOT_SHARE and worker.ready and worker.shared and worker.stateful:
            self._set_apart(worker)
        elif worker.ready and not worker.killed:
            self._ctx.counters["sandbox_worker_crashes"] += 1
            culprit = self._suspects.culprit(worker, exit_code)
            name = culprit.invoke.name if culprit else "no known tool"
            log.warning("a tool worker died with code %d, in %s", exit_code, name)
        crew.left(worker)
        for object_id in worker.objects:
            del self._homes[object_id]
        for object_id in worker.objects:
            if object_id not in self._snapshots:
                self._events.gone(object_id)
        for number, job in worker.jobs.items():
            del self._placed[number]
            result = worker.results.get(number)
            if isinstance(crew, SoloCrew):
                crew.cost_a_worker(job, not (result and worker.stateful))
            if result:
                self._keep_snapshot(job, result)
                self._events.ended(job, result)
            elif job is culprit:
                self._events.ended(job, crashed(job, exit_code))
            elif self._is_suspect_to_keep(job, worker):
                self.begin(job)
            else:
                self._events.ended(job, worker_lost())
        for job in list(self._after_death.values()):
            if job.invoke.target and job.invoke.target.object in worker.objects:
                self.begin(self._after_death.pop(job.number))

    def _set_apart(self, dead: ToolWorker) -> None:
        """It ended so that no object could read another's data. Its calls run again, alone, where
        the one that changes the app is refused."""
        changed = "ended because {} changed a global or a setting. The node's log names it."
        caller = caller_of(dead.on_loop) if dead.on_loop else None
        self._blame(dead, caller, STRIKES_TO_ISOLATE, changed)

    def _is_suspect_to_keep(self, job: SandboxJob, dead: ToolWorker) -> bool:
        """Sent back, it could go to a node that does not suspect it, and stall a worker there.

        A stateful call comes back to this node anyway, with its object's state.
        """
        if not dead.shared or dead.stateful or job.verdict is not None:
            return False
        return self._suspects.includes(job)
