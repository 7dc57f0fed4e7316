"""A node's sandboxes: the shell that connects the sandbox state to the ledger, the clock and a
runner."""

import asyncio
import logging
from collections.abc import Callable, Collection
from contextlib import suppress
from math import ceil, inf
from typing import cast

from stoker.context import NodeContext
from stoker.control.executors import NodeSandboxes, SandboxListener
from stoker.ledger.interface import Items, LedgerUnavailable, Range
from stoker.limits import LEASE_S
from stoker.protocol import stored
from stoker.protocol.bindings import Binding, Parting, binding_key, revocations_prefix
from stoker.protocol.grace import Contact, Counted, Moment
from stoker.protocol.outcomes import OK, Result, Retry, Saved, failed
from stoker.protocol.steps import BlobShares, Discard, Invoke, Release, Run
from stoker.protocol.succession import Estate, Yielded
from stoker.sandbox.attaching import Storing
from stoker.sandbox.directories import Directories, in_a_thread
from stoker.sandbox.grace import NEVER, Grace
from stoker.sandbox.inline import InlineRunner
from stoker.sandbox.jobs import LeasedRunner, Prepare, Refusal, SandboxJob
from stoker.sandbox.pool.runner import ToolWorkerPool
from stoker.sandbox.stalls import Stalls
from stoker.sandbox.state import Freed, SandboxState
from stoker.workflow.app import App
from stoker.workflow.tooling import restore_limit_s
from stoker.workspace.threads import RunInThread, on_the_spot

RENEW_S = 0.4
RETRY_S = 0.02
"""The least time between two tries of a read, for a ledger that refuses at once."""
SWEEP_S, ROOM_S = 30.0, 2.0
SWEEP_SESSIONS, SWEEP_GAP_S = 200, 0.02
"""A sweep goes in slices, so that steps do not wait for it."""
TIMEOUT_TICK_S = 0.02
PAUSED_S = 1.0
"""A timeout that is noticed this late is blamed on the node and not on the tool."""
YIELDS_AT_ONCE = 8
"""How many idle objects a process that has been replaced ends at a time, before they are wanted."""
KEPT_S = 60.0
"""How long it keeps what a failed or cancelled call did, for a save. Hosts wait as long."""

log = logging.getLogger(__name__)


def open_sandboxes(ctx: NodeContext) -> NodeSandboxes:
    """Tools run in worker processes. This process never imports the app."""
    return SandboxNode(ctx, ToolWorkerPool(ctx), in_a_thread)


def inline_sandboxes(ctx: NodeContext, app: App) -> NodeSandboxes:
    """Tools run as tasks, with no isolation, on `loop.time()` alone."""
    return SandboxNode(ctx, InlineRunner(app), on_the_spot)


class SandboxNode:
    def __init__(self, ctx: NodeContext, runner: LeasedRunner, offload: RunInThread) -> None:
        self._ctx = ctx
        self._runner = runner
        self._directories = Directories(ctx, runner, offload, self._report, self._saved)
        self._storing = Storing(ctx, self._directories.save_room, self._finished)
        self.state = SandboxState(ctx.incarnation, self._directories, ctx.token)
        self._listener: SandboxListener | None = None
        self._now: Callable[[], float] = float
        self._reads_wanted = asyncio.Event()
        self._flushing = False
        self._watchdog_until: float | None = None
        """A renewal that the lease watchdog has not had yet. It waits until revoked work is
        dead."""
        self._due: dict[int, tuple[asyncio.TimerHandle, dict[int, SandboxJob]]] = {}
        self._stalls = Stalls()
        self._grace = Grace(ctx.cluster.lease_grace_s)
        self._lease_from = NEVER
        self._ended_s = -inf
        """When a call that keeps its failures last ended."""
        self._lease_timer: asyncio.TimerHandle | None = None

    @property
    def versions(self) -> tuple[str, ...]:
        return self._runner.versions

    @property
    def code(self) -> str:
        return self._runner.code

    @property
    def ready(self) -> bool:
        return self._runner.ready

    @property
    def serving(self) -> bool:
        return self._runner.ready and self._now() < self.state.lease_until

    @property
    def has_bindings(self) -> bool:
        return self.state.has_bindings

    async def run(self, listener: SandboxListener) -> None:
        self._loop = asyncio.get_running_loop()
        self._listener, self._now = listener, self._loop.time
        duties = [self._runner.run(self), self._sweep(), self._renew(), self._read_bindings()]
        tasks = [asyncio.create_task(duty) for duty in (*duties, self._make_room())]
        try:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            ended.pop().result()
        finally:
            self._listener = None
            self._stalls.stop()
            for timer in (self._lease_timer, *(timer for timer, _ in self._due.values())):
                if timer:
                    timer.cancel()
            self._storing.stop()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            await self._directories.close()

    def start(self, run: Run) -> None:
        if not self.state.start(run, self._now()).running or self.state.notices:
            self._flush_soon()

    def abort(self, run: Run) -> None:
        self._storing.abort(run)
        if self.state.abort(run):
            self._flush_soon()

    def discard(self, message: Discard) -> None:
        self.state.discard(message)
        self._flush_soon()

    def release(self, message: Release) -> None:
        self.state.release(message)
        self._flush_soon()

    def leave(self) -> bool:
        is_leaving = self.state.leave()
        self._flush()  # A host that is not told of a release must wait the lease out.
        return is_leaving

    def partings(self) -> list[Parting]:
        return self.state.partings()

    def bequeath(self) -> Estate:
        return Estate(self.state.bequeath(), self._grace.counted)

    def must_serve(self, run: Run) -> bool:
        return self.state.must_serve(run)

    def yield_objects(self, names: Collection[str]) -> list[Yielded]:
        self._flush_soon()
        return self.state.yield_objects(names, YIELDS_AT_ONCE, self._now() > self._ended_s + KEPT_S)

    def inherit(self, estate: Estate) -> None:
        self.state.inherit(estate.sessions)
        self._grace.inherit(estate.counted_hosts)

    def take(self, yielded: Yielded) -> None:
        self.state.take(yielded)
        self._flush_soon()

    def on_shares(self, shares: BlobShares) -> None:
        self._directories.save_room.shares = shares

    def count(self, contact: Contact) -> Counted:
        self._check_lease()
        promised = self._grace.on_contact(contact, self._now())
        if promised > self._lease_from and self.state.lease_until > -inf:
            self._ctx.counters["sandbox_leases_promised"] += 1
            self._extend_lease(promised, [])
        return Counted(contact, self._moment())

    # What the runner reports.

    def preparing(self, job: SandboxJob, restore_timeout_s: float | None) -> None:
        job.restore_limit_s = restore_limit_s(restore_timeout_s, job.run.timeout_s)
        self._time(job, job.restore_limit_s)

    def started(self, job: SandboxJob) -> None:
        job.restore_limit_s = None
        self._stop_timing(job)
        if job.run.timeout_s is not None:
            self._time(job, job.run.timeout_s + self._ctx.cluster.tick_s)  # A result may wait.

    def saving(self, job: SandboxJob, restore_timeout_s: float | None) -> None:
        timeout_s = job.run.timeout_s or 0.0
        self._stop_timing(job)
        job.saving = True
        job.restore_limit_s = max(restore_limit_s(restore_timeout_s, timeout_s), timeout_s)
        self._time(job, job.restore_limit_s)

    def _time(self, job: SandboxJob, allowed_s: float) -> None:
        self._stalls.watch()
        job.stalled_s = self._stalls.total_s
        job.due = ceil((self._now() + allowed_s) / TIMEOUT_TICK_S)
        if job.due not in self._due:
            timer = self._loop.call_at(job.due * TIMEOUT_TICK_S, self._fall_due, job.due)
            self._due[job.due] = (timer, {})
        self._due[job.due][1][job.number] = job

    def shown(self, job: SandboxJob, text: str) -> None:
        if self._listener is not None and job.verdict is None:
            self._listener.shown(job.run, text)

    def ended(self, job: SandboxJob, result: Result) -> None:
        self._stop_timing(job)
        (self._directories.ended if job.directory else self._report)(job, result)

    def _report(self, job: SandboxJob, result: Result) -> None:
        if job.keeps:
            self._note_kept(job, result)
        self.state.ended(job, result)
        self._flush_soon()

    def _note_kept(self, job: SandboxJob, result: Result) -> None:
        self._ended_s = self._now()
        if job.only_saves and job.verdict is None and result.status is not OK:
            why, session = bytes(result.value).decode(), job.run.session
            log.warning("a failed call of %s is undone, as it cannot be saved: %s", session, why)

    def _stop_timing(self, job: SandboxJob) -> None:
        if job.due in self._due:
            timer, jobs = self._due[job.due]
            jobs.pop(job.number, None)
            if not jobs:
                timer.cancel()
                del self._due[job.due]
        if not self._due:
            self._stalls.stop()

    def gone(self, object_id: str) -> None:
        self.state.gone(object_id)
        self._flush_soon()

    def _saved(self, object_id: str, saved: Saved | None) -> None:
        self.state.saved(object_id, saved)
        self._flush_soon()

    def evict(self, object_id: str, with_files: bool = False) -> bool:
        goes = self.state.evict(object_id, with_files)
        self._ctx.counters["sandbox_objects_evicted"] += goes
        return goes

    def watchdog_fired(self) -> None:
        self._ctx.counters["sandbox_fuses_blown"] += 1
        self._check_lease(inf)

    def _fall_due(self, due: int) -> None:
        """A job gets back the time for which the node, and perhaps its worker, stood still."""
        self._stalls.watch()
        late_s, jobs = self._now() - due * TIMEOUT_TICK_S, self._due[due][1]
        for job in list(jobs.values()) if late_s <= PAUSED_S else ():
            if (left_s := self._stalls.total_s - job.stalled_s - max(late_s, 0)) > 0:
                del jobs[job.number]
                self._time(job, left_s + TIMEOUT_TICK_S)
        self._time_out(due)

    def _time_out(self, due: int) -> None:
        paused = self._now() - due * TIMEOUT_TICK_S > PAUSED_S
        for job in self._due.pop(due)[1].values():
            retry = Retry.FREE if paused else Retry.COUNTED
            self._ctx.counters["sandbox_timeouts"] += 1
            self.state.settle(job, failed("Timeout", _too_long(job), retry))

    def _finished(self, run: Run, result: Result) -> None:
        cast(Invoke, run.work).contents = None
        if result.files:
            self._storing.store(run, result)
        elif self._listener is not None:
            self._listener.finished(run, result)

    def _flush_soon(self) -> None:
        if not self._flushing:
            self._flushing = True
            asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        self._flushing = False
        state, listener = self.state, self._listener
        if listener is None:
            return
        if self._watchdog_until is not None and state.work_until == state.lease_until:
            self._runner.allow(self._watchdog_until)
            self._watchdog_until = None
        if state.wants_reads:
            self._reads_wanted.set()
        for _ in range(len(state.notices)):
            notice = state.notices.popleft()
            if isinstance(notice, Freed):
                listener.released(*notice)
            elif not state.claim(notice):
                continue
            elif isinstance(notice.verdict, Result):
                self._finished(notice.run, notice.verdict)
            elif notice.verdict is Refusal.NEEDS_STATE:
                self._ctx.counters["sandbox_needs_state"] += 1
                listener.needs_state(notice.run)
            else:
                self._ctx.counters["sandbox_unbound"] += 1
                listener.unbound(notice.run)

    async def _renew(self) -> None:
        ledger = self._ctx.ledger
        prefix = [Range.prefix(revocations_prefix(self._ctx.incarnation))]
        while True:
            sent = self._moment()
            self._check_lease()
            if sent.loop_s >= self.state.lease_until:
                # Nothing stateful runs, and no lease to come ends sooner: keep workers warm.
                self._watchdog_until = None
                self._runner.allow(sent.watchdog_s + LEASE_S)
            # A transaction has one short try. `read` allows for large answers, and so can still be
            # waiting on a member that is cut off when the lease ends.
            gap_s = RETRY_S
            with suppress(LedgerUnavailable):
                (found,) = (await ledger.txn([], [], prefix)).reads
                self._on_renewal(found, sent)
                gap_s = RENEW_S
            await asyncio.sleep(sent.loop_s + gap_s - self._now())

    def _moment(self) -> Moment:
        return Moment(watchdog_s=self._runner.clock(), loop_s=self._now())

    def _on_renewal(self, found: Items, sent: Moment) -> None:
        revoked = [stored.decode(value, Binding) for _, value in found]
        self._ctx.counters["sandbox_revocations_read"] += len(revoked)
        self._check_lease()
        self._grace.on_read(sent)
        self._extend_lease(max(sent, self._lease_from), revoked)

    def _extend_lease(self, start: Moment, revoked: list[Binding]) -> None:
        self._lease_from = start
        if self.state.renewed(start.loop_s, self._now(), revoked):
            self._watchdog_until = start.watchdog_s + LEASE_S
            self._watch_lease()

    def _watch_lease(self) -> None:
        if self._lease_timer:
            self._lease_timer.cancel()
        until = self.state.work_until
        self._lease_timer = self._loop.call_at(until, self._lease_due, until)
        self._flush_soon()

    def _lease_due(self, at: float) -> None:
        """If the revoked work that brought it forward has died, the lease itself is next."""
        self._check_lease(at)
        if self.state.lease_until > -inf:
            self._watch_lease()

    def _check_lease(self, at: float = -inf) -> None:
        if self.state.check_lease(max(at, self._now())):
            self._ctx.counters["sandbox_lease_lapses"] += 1
            log.warning("the lease has lapsed: stateful work is stopped until it is renewed")
            self._flush_soon()

    async def _read_bindings(self) -> None:
        """One batch at a time, so that an older answer never follows a newer one."""
        ledger, wanted = self._ctx.ledger, self._reads_wanted
        while await wanted.wait():
            wanted.clear()
            reads = self.state.take_reads()
            if not reads:
                continue
            try:
                found = await ledger.read([Range.key(binding_key(it.session)) for it in reads])
            except LedgerUnavailable:
                for read in reads:
                    self.state.read_failed(read)
                await asyncio.sleep(RETRY_S)
            else:
                self._check_lease()
                for read, items in zip(reads, found, strict=True):
                    binding = stored.decode(items[0][1], Binding) if items else None
                    self.state.read(read, binding, self._now())
            self._flush_soon()

    async def _make_room(self) -> None:
        while True:
            await asyncio.sleep(ROOM_S)
            for object_id in self._directories.surplus():
                self.evict(object_id, with_files=True)

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_S)
            sessions = self.state.sessions()
            for at in range(0, len(sessions), SWEEP_SESSIONS):
                self.state.sweep(sessions[at : at + SWEEP_SESSIONS])
                self._flush_soon()
                await asyncio.sleep(SWEEP_GAP_S)


def _too_long(job: SandboxJob) -> str:
    if job.restore_limit_s is None:
        return f"{job.invoke.name} ran for more than {job.run.timeout_s:g} s"
    if job.invoke.target is None:
        return f"checking the result of {job.invoke.name} took more than {job.restore_limit_s:g} s"
    doing = "restoring" if job.prepare is Prepare.RESTORE else "constructing"
    doing = "saving" if job.saving else doing
    limit = f"its restore_timeout of {job.restore_limit_s:g} s"
    return f"{doing} the object of {job.invoke.name} took more than {limit}"
