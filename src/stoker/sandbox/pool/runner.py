"""Runs jobs in worker processes, and ends them by force when they do not stop."""

import asyncio
import logging
import signal
from collections.abc import Callable
from contextlib import closing
from functools import partial

from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.errors import ConfigError
from stoker.protocol.outcomes import Result, Retry, Status, failed
from stoker.sandbox.jobs import Job, Prepare, RunnerEvents
from stoker.sandbox.killing.kill_switch import KERNEL_KILL_SWITCHES
from stoker.sandbox.killing.timer import watchdog_clock
from stoker.sandbox.killing.watchdog import LeaseWatchdog, program
from stoker.sandbox.pipe import (
    GRACE_S,
    Begin,
    Broken,
    Catalog,
    Ended,
    Forget,
    FromWorker,
    Gone,
    Prepared,
    Saving,
    Stop,
    Stopped,
    Traits,
    Unstoppable,
)
from stoker.sandbox.pool.blame import STRIKES_TO_ISOLATE, Suspects, caller_of, crashed, worker_lost
from stoker.sandbox.pool.crew import CORES, SHARED_SPARES, SPARES, STARTING_MAX, Crew, Handed
from stoker.sandbox.pool.forker import Forker
from stoker.sandbox.pool.process import Caller, Worker
from stoker.sandbox.pool.room import Room
from stoker.sandbox.pool.shared import EVERYONE, SharedCrew
from stoker.sandbox.pool.snapshots import Snapshots
from stoker.sandbox.pool.solo import SoloCrew
from stoker.workflow.objects.commons import CANNOT_SHARE

GRACE_STEPS = 4
"""The grace is counted in steps, so that a pause of the whole node uses up only one."""
TEND_S = 0.5
SLOTS_PER_WORKER = 2048
LOAD_KILLS_MAX = 5
"""SIGKILL comes from outside, so it shows an app to be unloadable only this often in a row."""
START_LEAST_S, START_FACTOR = 60.0, 10
"""A worker may take this long to start, or this many times as long as the first one did."""

_UNKNOWN = Traits()

log = logging.getLogger(__name__)


class WorkerPool:
    def __init__(self, ctx: NodeContext) -> None:
        self._ctx = ctx
        slots = sum(each.slots for each in ctx.node.instances if each.pool == SANDBOX_POOL)
        width = ctx.node.workers or min(CORES, 4, 1 + slots // SLOTS_PER_WORKER)
        self._solo = [SoloCrew(stateful, slots) for stateful in (False, True)]
        self._shared = [SharedCrew(stateful, slots, width) for stateful in (False, True)]
        self._solo[False].wanted = 1
        self._crews: list[Crew] = [*self._shared, *self._solo]
        self._crew_of: dict[Worker, Crew] = {}
        self._one_tenant = ""
        """As in `Catalog`."""
        self._first_tenant: str | None = None
        self._snapshots = Snapshots()
        self._routines: dict[str, dict[str, Traits]] = {}
        self._early: dict[int, Job] = {}
        """Jobs that came before the first worker had said what the app's routines are."""
        self._after_death: dict[int, Job] = {}
        """Jobs whose object's last worker is still being killed."""
        self._placed: dict[int, Worker] = {}
        self._homes: dict[str, Worker] = {}
        self._lives: dict[Worker, asyncio.Task[int]] = {}
        self._forker = Forker(ctx.cluster, ctx.hidden, ctx.sources)
        self._suspects = Suspects()
        self._untidy: set[str] = set()
        """Tools whose leftovers have been logged."""
        self._room = Room()
        self._watchdog: LeaseWatchdog | None = None
        self._watchdog_program = program()
        self._allowed_until = 0.0
        self._running = False
        self._broken = ""
        """Why the last worker did not start. Until one does, one is tried each round."""
        self._may_retry = False
        self._may_squeeze_in = False
        self._load_kills = 0
        self._first_start_s = 0.0

    @property
    def versions(self) -> tuple[str, ...]:
        return tuple(self._routines)

    @property
    def ready(self) -> bool:
        """Jobs wait for a worker that is being started, but not for one that cannot be."""
        stranded = self._broken and any(crew.stranded for crew in self._crews)
        return bool(self._routines) and not stranded

    async def run(self, events: RunnerEvents) -> None:
        self._events, self._running = events, True
        self._now = asyncio.get_running_loop().time
        if not KERNEL_KILL_SWITCHES:
            log.warning("off Linux, the tools of a paused sandbox can outlive its lease")
        try:
            while True:
                if self._broken and not self._routines:
                    raise ConfigError(self._broken)
                self._tend()
                await asyncio.sleep(TEND_S)
        finally:
            self._running = False
            self.lapse()
            for worker in self._lives:
                worker.kill()
            self._forker.resume()
            with closing(self._forker):
                self._interrupt_import()
                await asyncio.gather(*self._lives.values())

    def clock(self) -> float:
        return watchdog_clock() if KERNEL_KILL_SWITCHES else 0.0

    def allow(self, until: float) -> None:
        if not KERNEL_KILL_SWITCHES or not self._running:
            return
        self._allowed_until = until
        if self._watchdog:
            self._watchdog.set(until)
        self._tend_watchdog()

    def _tend_watchdog(self) -> None:
        wanted = any(crew.stateful and crew.lacking > 0 for crew in self._crews)
        if wanted and self._allowed_until and self._running and self._watchdog is None:
            self._watchdog = LeaseWatchdog(
                self._watchdog_program, self._allowed_until, self._watchdog_changed
            )

    def _watchdog_changed(self) -> None:
        if self._watchdog and self._watchdog.blown:
            self._events.watchdog_fired()
            self.lapse()
        self._replenish_all()

    def lapse(self) -> None:
        for worker, crew in self._crew_of.items():
            if crew.stateful:
                crew.dismiss(worker)
        if self._watchdog:
            self._watchdog.close()
            self._watchdog = None

    # What the sandbox state asks for.

    def begin(self, job: Job) -> None:
        if not self._routines:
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
        shares = traits.shared and not self._suspects.sets_apart(job)
        crew = (self._shared if shares else self._solo)[target is not None]
        tenant = EVERYONE if shares and traits.across_tenants else job.invoke.tenant
        if worker := crew.take(job, tenant):
            self._hand(job, worker)
        if not worker or len(worker.jobs) == 1:
            self._replenish(crew)

    def _is_of_a_second_tenant(self, job: Job) -> bool:
        """An operator can name tenants that the cluster's file does not have."""
        if self._first_tenant is None:
            self._first_tenant = job.invoke.tenant
        return job.invoke.tenant != self._first_tenant

    def stop(self, job: Job) -> None:
        worker, target = self._placed.get(job.number), job.invoke.target
        if worker is None:
            queues = (self._early, self._after_death, *(crew.waiting for crew in self._crews))
            if any(queue.pop(job.number, None) for queue in queues):
                self._soon(self._events.ended, job, worker_lost())
        elif self._traits(job).isolated:
            self._dismiss(worker)
        elif job.number not in worker.results:
            worker.send(Stop(job.number, target.object if target else None))
            self._insist(worker, lambda: job.number in worker.jobs, caller_of(job))

    def forget(self, object_id: str) -> None:
        self._snapshots.take(object_id)
        worker = self._homes.get(object_id)
        if worker is None:
            self._soon(self._events.gone, object_id)
        elif object_id not in worker.forgetting:
            if not worker.shared:
                self._crew_of[worker].retire(worker)
            worker.forgetting.add(object_id)
            worker.send(Forget(object_id))
            self._insist(worker, lambda: object_id in worker.forgetting, worker.objects[object_id])

    def _traits(self, job: Job) -> Traits:
        routines = self._routines.get(job.invoke.version)
        return routines.get(job.invoke.name, _UNKNOWN) if routines else _UNKNOWN

    def _soon(self, event: Callable[..., None], *args: object) -> None:
        asyncio.get_running_loop().call_soon(event, *args)

    def _hand(self, job: Job, worker: Worker) -> None:
        if not worker.jobs:
            self._crew_of[worker].occupy(worker)
        worker.jobs[job.number], self._placed[job.number] = job, worker
        worker.send(Begin(job.number, job.prepare, job.run, job.saved))
        if job.prepare is Prepare.REUSE:
            return self._events.started(job)
        assert job.invoke.target is not None
        object_id = job.invoke.target.object
        worker.objects[object_id], self._homes[object_id] = caller_of(job), worker
        traits = self._traits(job)
        if worker.shared and not traits.rebuilt:
            worker.quiet = False
        self._events.preparing(job, traits.restore_timeout_s)

    def _hand_all(self, pairs: Handed) -> None:
        for job, worker in pairs:
            self._hand(job, worker)

    # Ending workers.

    def _dismiss(self, worker: Worker) -> None:
        self._crew_of[worker].dismiss(worker)

    def _insist(
        self, worker: Worker, pending: Callable[[], bool], caller: Caller, steps: int = GRACE_STEPS
    ) -> None:
        """A shared worker may be behind with its work, so it counts the grace itself while its
        loop turns, and answers `Unstoppable`."""
        if worker.killed or not pending():
            return
        if steps > 0 or (worker.shared and worker.blocked_rounds * TEND_S < GRACE_S):
            loop = asyncio.get_running_loop()
            loop.call_later(GRACE_S / GRACE_STEPS, self._insist, worker, pending, caller, steps - 1)
        elif worker.shared:
            self._kill_shared(worker, caller)
        else:
            self._dismiss(worker)

    def _kill_shared(self, worker: Worker, caller: Caller | None) -> None:
        """That caller is blamed, unless another is seen to block the loop."""
        if worker.blocked_rounds and (blocker := worker.on_loop):
            caller = caller_of(blocker)
        self._blame(worker, caller, 1, "had to be killed to stop {}. Remove its `shared`.")
        code = caller.code if caller else "no known tool"
        log.warning("killing a shared worker that is stuck in %s", code)
        self._ctx.counters["sandbox_workers_killed"] += 1
        self._dismiss(worker)

    def _blame(self, worker: Worker, caller: Caller | None, strikes: int, warning: str) -> None:
        """Bystanders get strikes too, or a series of such callers could keep them from ending."""
        for job in worker.jobs.values():
            self._suspects.strike(job, strikes)
        if caller:
            self._suspects.convict(caller)
            self._ctx.warnings[f"shared {caller.code}"] = (
                f"A shared worker {warning.format(caller.code)}"
            )

    def _tend(self) -> None:
        self._forker.resume()
        if self._watchdog:
            self._watchdog.resume()
        now, tight = self._now(), self._room.tight(len(self._lives))
        for shared in self._shared:
            for worker in shared.tend(TEND_S):
                self._kill_shared(worker, None)
            self._hand_all(shared.resume())
        for crew in self._crews:
            for worker in crew.surplus(now, tight):
                unsaved = [each for each in worker.objects if each not in self._snapshots]
                for object_id in unsaved:
                    self._ctx.counters["sandbox_objects_evicted"] += 1
                    self.forget(object_id)
                if not unsaved:
                    crew.dismiss(worker)
        self._give_up_slow_starts(now)
        self._ctx.warnings.pop("workers", None)
        self._may_retry = not any(crew.starting for crew in self._crews)
        self._may_squeeze_in = self._may_retry
        self._replenish_all()

    def _give_up_slow_starts(self, now: float) -> None:
        limit_s = max(START_LEAST_S, START_FACTOR * self._first_start_s)
        for crew in self._crews:
            for worker in crew.workers if crew.starting and self._routines else ():
                if not worker.ready and now > worker.idle_since + limit_s:
                    self._cannot_start(f"it was still loading the app after {limit_s:.0f} s")
                    crew.dismiss(worker)
                    self._interrupt_import()

    def _interrupt_import(self) -> None:
        """With no worker ready, the forker may be importing the app, for any length of time."""
        if not any(worker.ready for worker in self._lives):
            self._end_import()

    def _end_import(self) -> int | None:
        """Gives the forker's exit code, if that is known."""
        return None if self._running and self._forker.is_the_last else self._forker.stop()

    # Starting workers.

    def _replenish_all(self) -> None:
        for crew in self._crews:
            self._replenish(crew)

    def _replenish(self, crew: Crew) -> None:
        while crew.starting < min(crew.lacking, STARTING_MAX):
            if lack := self._room.lacks(len(self._lives)):
                self._hand_all(crew.make_do())
                if crew.waiting:
                    self._ctx.warnings["workers"] = (
                        f"Tool calls wait for a worker process, for lack of {lack}. Give the "
                        "sandbox fewer slots, or give tools that only wait shared=True."
                    )
                if not self._may_have_one(crew):
                    return
            if not self._spawn(crew):
                return

    def _may_have_one(self, crew: Crew) -> bool:
        """Even with no room, so that calls go on. A shared worker may never fall idle, so tenants
        that have none get one each round between them."""
        if not (crew.workers and crew.shared):
            return not crew.workers
        if may := self._may_squeeze_in and bool(crew.waiting):
            self._may_squeeze_in = False
        return may

    def _spawn(self, crew: Crew) -> bool:
        watchdog = self._watchdog if crew.stateful else None
        unwatched = crew.stateful and KERNEL_KILL_SWITCHES and not (watchdog and watchdog.armed)
        if unwatched or (self._broken and not self._may_retry) or not self._running:
            return False
        self._may_retry = False
        try:
            worker = Worker(self._forker.fork, crew.stateful, crew.shared, watchdog, self._receive)
        except OSError as error:
            self._cannot_start(str(error))
            return False
        crew.workers[worker], self._crew_of[worker] = None, crew
        crew.starting += 1
        self._lives[worker] = asyncio.create_task(worker.live())
        self._lives[worker].add_done_callback(partial(self._died, worker))
        return True

    def _cannot_start(self, reason: str) -> None:
        reason = f"a tool worker cannot start: {reason}"
        if self._routines and reason != self._broken:
            log.error("%s", reason)
            self._ctx.warnings["import"] = f"On this node, {reason.rstrip('.')}."
        self._broken = reason

    # What workers report.

    def _receive(self, worker: Worker, message: FromWorker) -> None:
        if worker.killed:
            return
        if isinstance(message, Ended):
            self._ended(worker, message)
        elif isinstance(message, Prepared):
            self._events.started(worker.jobs[message.number])
        elif isinstance(message, Saving):
            job = worker.jobs[message.number]
            self._events.saving(job, self._traits(job).restore_timeout_s)
        elif isinstance(message, Catalog):
            self._joined(worker, message)
        elif isinstance(message, Broken):
            self._cannot_start(message.reason)
            self._dismiss(worker)
        elif not worker.shared:
            self._dismiss(worker)  # It has cleaned up. Whatever it has left goes with it.
        elif isinstance(message, Stopped):
            result = worker.results.pop(message.number, None) or worker_lost()
            self._finish(worker, worker.jobs[message.number], result)
        elif isinstance(message, Gone):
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

    def _ended(self, worker: Worker, ended: Ended) -> None:
        job = worker.jobs.get(ended.number)
        if job is None or job.verdict is not None:
            return  # It has been told to stop, and is over only when the worker says so.
        if worker.stateful and not worker.shared and self._traits(job).rebuilt:
            worker.results[job.number] = ended.result
            return self._dismiss(worker)  # Nothing but the snapshot outlives the call.
        if ended.left and not worker.stateful:
            if ended.result.status is not Status.OK:  # No retry may run beside what it has left.
                if worker.shared:
                    self.stop(job)
                else:
                    self._dismiss(worker)
                worker.results[job.number] = ended.result
                return
            if not worker.shared and (name := job.invoke.name) not in self._untidy:
                self._untidy.add(name)
                log.info("%s left %s, so only its session reuses its worker", name, ended.left)
        if ended.left or not worker.shared:
            worker.quiet = not ended.left
        self._finish(worker, job, ended.result)

    def _finish(self, worker: Worker, job: Job, result: Result) -> None:
        """The worker lives on."""
        del worker.jobs[job.number], self._placed[job.number]
        if worker.stateful and worker.tenant != EVERYONE:
            self._keep_snapshot(job, result)
        if not worker.jobs:
            self._hand_all(self._crew_of[worker].finished(worker, job, self._now()))
        self._events.ended(job, result)

    def _keep_snapshot(self, job: Job, result: Result) -> None:
        if (target := job.invoke.target) and result.state and self._traits(job).rebuilt:
            for object_id in self._snapshots.keep(target.object, result.state):
                if object_id not in self._homes:
                    self._ctx.counters["sandbox_objects_evicted"] += 1
                    self._events.gone(object_id)

    def _joined(self, worker: Worker, catalog: Catalog) -> None:
        if lacking := [version for version in self._routines if version not in catalog.routines]:
            self._cannot_start(f"the app has lost version {lacking[0]}: restart this node")
            return self._dismiss(worker)
        if catalog.one_tenant and len(self._ctx.cluster.tenants) > 1:
            self._cannot_start(catalog.one_tenant)
            return self._dismiss(worker)
        crew = self._crew_of[worker]
        self._one_tenant = self._one_tenant or catalog.one_tenant
        self._broken, self._load_kills, worker.ready = "", 0, True
        self._ctx.warnings.pop("import", None)
        crew.starting -= 1
        took_s = self._now() - worker.idle_since
        self._hand_all(crew.joined(worker))
        if not self._routines:
            self._first_start_s = took_s
            self._learn(catalog)
        self._replenish_all()

    def _learn(self, catalog: Catalog) -> None:
        self._routines = catalog.routines
        kinds = {(t.shared, t.stateful) for code in self._routines.values() for t in code.values()}
        for crew in self._crews:
            spares = SHARED_SPARES if crew.shared else SPARES
            crew.wanted = spares * ((crew.shared, crew.stateful) in kinds)
        self._tend_watchdog()
        while self._early:
            self.begin(self._early.pop(next(iter(self._early))))

    def _died(self, worker: Worker, life: asyncio.Task[int]) -> None:
        del self._lives[worker]
        if not self._running or life.cancelled():
            del self._crew_of[worker]
            return worker.close()
        exit_code, crew, culprit = life.result(), self._crew_of[worker], None
        if worker.stateful and self._watchdog and self._watchdog.blown:
            self._watchdog_changed()
        if not worker.ready:
            self._died_loading(worker, exit_code)
        elif exit_code == CANNOT_SHARE and worker.shared and worker.stateful:
            self._set_apart(worker)
        elif not worker.killed:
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
        del self._crew_of[worker]
        for job in list(self._after_death.values()):
            if job.invoke.target and job.invoke.target.object in worker.objects:
                self.begin(self._after_death.pop(job.number))
        self._replenish_all()

    def _set_apart(self, dead: Worker) -> None:
        """It ended so that no object could read another's data. Its calls run again, alone, where
        the one that changes the app is refused."""
        changed = "ended because {} changed a global or a setting. The node's log names it."
        caller = caller_of(dead.on_loop) if dead.on_loop else None
        self._blame(dead, caller, STRIKES_TO_ISOLATE, changed)

    def _died_loading(self, worker: Worker, exit_code: int) -> None:
        if worker.killed and not self._broken:
            return
        # The next forker will import the app again. What that needs may be back by then.
        forkers_code = None if self._lives else self._end_import()
        if not worker.killed:
            if exit_code == -signal.SIGKILL:  # As it seems also when it was the forker that died.
                exit_code = forkers_code or exit_code
            self._load_kills += 1
            if exit_code != -signal.SIGKILL or self._load_kills >= LOAD_KILLS_MAX:
                self._cannot_start(f"it ended with code {exit_code} while loading the app")

    def _is_suspect_to_keep(self, job: Job, dead: Worker) -> bool:
        """Sent back, it could go to a node that does not suspect it, and stall a worker there.

        A stateful call comes back to this node anyway, with its object's state.
        """
        if not dead.shared or dead.stateful or job.verdict is not None:
            return False
        return self._suspects.includes(job)
