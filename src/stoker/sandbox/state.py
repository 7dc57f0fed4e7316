"""Which jobs may run on a node's sandboxes, under its lease and its bindings. No I/O, no clock.

Why a session has one holder at most. A binding is believed only if it was read, and has been
served ever since, under an unbroken lease. Each renewal reads the revocations, which outlast a
lease. So a revoked holder either sees its revocation or lapses, and in both cases its work is
dead before the lease that it held at the revocation ends, which is what the host waits for.
"""

from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from stoker.limits import LEASE_S
from stoker.protocol.bindings import Binding, Parting
from stoker.protocol.outcomes import OK, UNDONE, Result, Retry, Saved, failed, manifest_in
from stoker.protocol.steps import Discard, Invoke, Release, Run, Target
from stoker.protocol.succession import BoundSession, Yielded
from stoker.sandbox.jobs import ObjectRunner, Prepare, Refusal, SandboxJob

UNDOINGS_MAX = 3
"""A call may itself be what ends its object's process between two attempts, each time."""


@dataclass(slots=True, eq=False)
class _Object:
    order: float = -1
    """The order of the latest call, other than a save."""
    save_order: float = -1
    """That of the latest save, which may have gone before calls that were made earlier."""
    saved_last: bool = False
    version: str = ""
    """The version of the copy in memory. Empty from the start of a call until it succeeds."""
    app_version: str = ""
    """That of the class which made the copy."""
    kept: SandboxJob | None = None
    """The last call, if what it did stays although it may not have counted."""
    undoings_left: int = UNDOINGS_MAX
    """How often the latest call may still begin its retries again, because their work was lost."""
    job: SandboxJob | None = None
    next: SandboxJob | None = None
    present: bool = False
    """The runner may hold something of it."""
    doomed: bool = False
    leaving: bool = False
    """Its files go too, once it is gone."""
    is_discarded: bool = False
    """Its agent has ended, so its files may serve another object of the session."""
    saving: bool = False
    """It is doomed, and what its programs wrote after its last call is being saved first. Or the
    node's last process still has it."""
    forgetting: bool = False
    touched: bool = True


@dataclass(slots=True, eq=False)
class _Session:
    id: str
    shard: int
    binding: Binding | None = None
    """As read under the present lease."""
    dead_to: int = -1
    """This fence and all below it are never served again."""
    objects: dict[str, _Object] = field(default_factory=dict)
    owed: dict[int, str] = field(default_factory=dict)
    """Dead fences to announce, with their instances, once no doomed object is left."""
    last: Binding | None = None
    """The last one that it has had, even if that has lapsed or been released."""
    saved: dict[str, Saved] = field(default_factory=dict)
    """What its objects saved as they left, until the ledger shows that `last` is over."""
    unread: int = 0
    """Reads of its binding that are wanted or under way."""
    touched: bool = True

    @property
    def last_fence(self) -> int:
        return self.last.fence if self.last else -1


class Freed(NamedTuple):
    instance: str
    session: str
    shard: int
    fence: int
    saved: tuple[Saved, ...]


class BindingRead(NamedTuple):
    """Only jobs that arrived before a read was sent may be refused on its evidence."""

    session: str
    shard: int
    term: int
    jobs: list[SandboxJob]


class SandboxState:
    """The shell takes from `notices` and `take_reads` after each event."""

    def __init__(self, incarnation: str, runner: ObjectRunner, token: str = "") -> None:
        """`token` names this process in its objects' versions, if the incarnation does not."""
        self._incarnation, self._token = incarnation, token or incarnation
        self._runner = runner
        self._started = 0
        self._jobs: dict[tuple[str, str], SandboxJob] = {}
        self._sessions: dict[str, _Session] = {}
        self._session_of: dict[str, _Session] = {}
        self._wanted: dict[str, list[SandboxJob]] = {}
        self._dying_by: dict[str, float] = {}
        self._term = 0
        self.lease_until = -inf
        self.notices: deque[SandboxJob | Freed] = deque()

    def start(self, run: Run, now: float) -> SandboxJob:
        invoke = run.work
        assert isinstance(invoke, Invoke)
        self._started += 1
        job = SandboxJob(self._started, run, invoke)
        if (key := (run.instance, run.key)) in self._jobs:
            self.abort(run)
        self._jobs[key] = job
        if invoke.target is None:
            job.running = True
            self._runner.begin(job)
            return job
        self.check_lease(now)
        session = self._session(run.session, run.shard)
        if _serves(session, job):
            self._admit(session, job)
        elif invoke.target.fence <= session.dead_to:
            self.settle(job, Refusal.UNBOUND)
        else:
            self._want_read(session).append(job)
        return job

    def abort(self, run: Run) -> SandboxJob | None:
        if job := self._jobs.pop((run.instance, run.key), None):
            self.settle(job, failed("Cancelled", "the step was aborted"))
        return job

    def settle(self, job: SandboxJob, verdict: Result | Refusal) -> None:
        """End a job early. It is reported only when nothing of it runs."""
        if job.verdict is None:
            job.verdict = verdict
            if job.running:
                self._runner.stop(job)
            else:
                self.notices.append(job)

    def claim(self, job: SandboxJob) -> bool:
        """Whether a job from `notices` is still to be reported."""
        key = (job.run.instance, job.run.key)
        if self._jobs.get(key) is not job:
            return False
        del self._jobs[key]
        return True

    def ended(self, job: SandboxJob, result: Result) -> None:
        if job.verdict is None:
            job.verdict = result
        if job.keeps and self._saves_its_failure(job):
            return self._runner.begin(job)
        job.running = False
        self.notices.append(job)
        if target := job.invoke.target:
            session = self._sessions[job.run.session]
            held = session.objects[target.object]
            # What cannot be saved is undone, or it would fail every later call too.
            refused = job.only_saves and job.verdict is result and result.status is not OK
            if job.failed:
                job.become_its_call(result, self._is_wanted(job))
            # So is a rewind that does not count, since no later call could go on from it.
            stays = job.keeps and job.intact and not (refused or target.files)
            held.job, held.kept = None, job if stays else None
            if not stays and _has_failed(job):
                held.undoings_left = 0  # It has undone its own work.
            if job.verdict is result and result.status is OK:
                held.version = f"{self._token}.{job.number}{result.state_version}"
                result.state_version = held.version
                session.saved.pop(target.object, None)  # The result has those files too.
            self._advance(session, target.object, held)

    def _is_wanted(self, job: SandboxJob) -> bool:
        return self._jobs.get((job.run.instance, job.run.key)) is job

    def _saves_its_failure(self, job: SandboxJob) -> bool:
        """A failure that its agent will see is reported only with what the call did, so the two
        commit together. If this is such a failure, the job now goes on as that save."""
        failure, target = job.verdict, _target(job)
        if type(failure) is not Result or failure.status is OK or job.only_saves or target.files:
            return False
        is_final = failure.retry is Retry.NEVER
        is_final |= failure.retry is Retry.COUNTED and target.is_last_try
        held = self._sessions[job.run.session].objects[target.object]
        if not (is_final and job.intact and self._is_wanted(job)) or held.next or held.doomed:
            return False
        job.become_its_save(failure)
        return True

    def gone(self, object_id: str) -> None:
        """The runner holds nothing of this object any more, whether or not it was asked."""
        if session := self._session_of.get(object_id):
            held = session.objects[object_id]
            held.present, held.forgetting, held.version = held.job is not None, False, ""
            held.kept = None
            self._advance(session, object_id, held)

    def saved(self, object_id: str, saved: Saved | None) -> None:
        """None if no file had changed, or if they could not be saved."""
        session = self._session_of[object_id]
        held = session.objects[object_id]
        held.saving = False
        if saved is not None:
            session.saved[object_id] = saved
        self._advance(session, object_id, held)

    def evict(self, object_id: str, with_files: bool) -> bool:
        """Make room by ending an object, if it is idle. Its next call restores it."""
        session = self._session_of.get(object_id)
        if session is None or (held := session.objects[object_id]).job or held.next:
            return False
        if held.doomed and not with_files:
            return False
        self._doom(session, object_id, held, _superseded(), leaving=with_files, saves=True)
        return True

    def discard(self, message: Discard) -> None:
        """Only frees the objects. The sender may have been deposed, so a call can restore one."""
        if session := self._sessions.get(message.session):
            session.touched = True
            for object_id in message.objects:
                if held := session.objects.get(object_id):
                    self._stop_saving(object_id, held)
                    held.is_discarded = True
                    self._doom(session, object_id, held, _superseded())

    def release(self, message: Release) -> None:
        session = self._session(message.session, message.shard)
        self._kill_fence(session, message.fence, message.instance, message.saves)

    def leave(self) -> bool:
        """Release every binding unasked. Returns whether some release is not complete yet."""
        for session in self._sessions.values():
            if (last := session.last) and last.fence > session.dead_to:
                self._kill_fence(session, last.fence, last.instance, saves=True)
        return any(map(_dying, self._sessions.values()))

    def partings(self) -> list[Parting]:
        quiet = (it for it in self._sessions.values() if it.saved and not _dying(it))
        return [Parting(it.last, it.shard, (*it.saved.values(),)) for it in quiet if it.last]

    # When a node is replaced in place, each object passes to the new process by itself.

    def bequeath(self) -> list[BoundSession]:
        for job in self._jobs.values():  # It may be waiting for a read of its binding.
            if (target := job.invoke.target) and job.verdict is None:
                self._object(self._sessions[job.run.session], target.object)
        return [
            BoundSession(it.id, it.shard, it.dead_to, it.last, it.saved, [*it.objects])
            for it in self._sessions.values()
        ]

    def must_serve(self, run: Run) -> bool:
        """It must if the object is busy, or if the call is to go on from one that did not count."""
        target = run.work.target if isinstance(run.work, Invoke) else None
        if target is None or (session := self._session_of.get(target.object)) is None:
            return False
        held = session.objects[target.object]
        if held.job or held.next or (held.kept and _goes_on_from(held.kept, target)):
            return True
        self._end_if_idle(target.object, held)
        return False

    def yield_objects(self, names: Collection[str], at_once: int, ends_kept: bool) -> list[Yielded]:
        """At most `at_once` are being ended unasked. Those that hold what a call did, which may
        yet turn out not to count, stay until `ends_kept`."""
        busy = {it.object for job in self._jobs.values() if (it := job.invoke.target)}
        yielded, idle = list[Yielded](), list[tuple[str, _Object]]()
        for name in names:
            session = self._session_of.get(name)
            held = session.objects[name] if session else _Object()
            held.touched = True
            if held.job or held.next or name in busy:
                continue
            if held.doomed:
                at_once -= held.present
            elif not held.present:
                saved = session.saved.get(name) if session else None
                yielded.append(Yielded(name, saved, held.order, held.save_order, held.saved_last))
            elif ends_kept or not held.kept:
                idle.append((name, held))
        for name, held in idle[: max(at_once, 0)]:
            self._end_if_idle(name, held)
        return yielded

    def _end_if_idle(self, object_id: str, held: _Object) -> None:
        if not held.doomed:
            self.evict(object_id, with_files=True)

    def inherit(self, sessions: Iterable[BoundSession]) -> None:
        for each in sessions:
            session = self._session(each.id, each.shard)
            session.dead_to, session.last, session.saved = each.dead_to, each.last, each.saved
            for name in each.objects:
                held = self._object(session, name)
                held.doomed = held.saving = True

    def take(self, yielded: Yielded) -> None:
        session = self._session_of[name := yielded.object]
        held = session.objects[name]
        held.order, held.save_order = yielded.order, yielded.save_order
        waiting, held.next, held.saved_last = held.next, None, yielded.saved_last
        if waiting and waiting.verdict is None:
            self._admit(session, waiting)  # Only now is it known whether it has been overtaken.
        session.saved.pop(name, None)
        self.saved(name, yielded.saved)

    @property
    def has_bindings(self) -> bool:
        return any(session.binding for session in self._sessions.values())

    def renewed(self, sent_at: float, now: float, revocations: Iterable[Binding]) -> bool:
        """Take the answer to a read of the revocations, and say whether it came in time."""
        self.check_lease(now)
        for revoked in revocations:
            session = self._sessions.get(revoked.session)
            if session is None:
                continue
            if revoked.fence > session.dead_to:
                self._kill_fence(session, revoked.fence, revoked.instance)
            if revoked.fence >= session.last_fence:
                for object_id, held in session.objects.items():
                    self._stop_saving(object_id, held)  # It might outlast the lease.
            if self.lease_until > now and _dying(session):
                self._dying_by.setdefault(session.id, self.lease_until)
        if now < sent_at + LEASE_S:
            self.lease_until = sent_at + LEASE_S
        return now < self.lease_until

    @property
    def work_until(self) -> float:
        """When all stateful work must be dead. Revoked work holds it back until it has died."""
        return min(self.lease_until, min(self._dying_by.values(), default=inf))

    def check_lease(self, now: float) -> bool:
        """Lapse if it is time to, and say whether it was."""
        over = -inf < (self.work_until if self._dying_by else self.lease_until) <= now
        if over:
            self.lapse()
        return over

    def lapse(self) -> None:
        if self.lease_until == -inf:
            return
        self.lease_until = -inf
        self._term += 1
        self._dying_by.clear()
        for session in self._sessions.values():
            session.binding = None
            self._runner.drop_spares(session.id)
            for object_id, held in session.objects.items():
                lost = failed("LeaseLost", "the sandbox could not renew its lease", Retry.FREE)
                self._doom(session, object_id, held, lost, leaving=False)
        self._runner.lapse()

    @property
    def wants_reads(self) -> bool:
        return bool(self._wanted) and self.lease_until > -inf

    def take_reads(self) -> list[BindingRead]:
        """Each must be answered, by `read` or `read_failed`, before more are taken."""
        wanted = [self._sessions[id] for id in self._wanted] if self.wants_reads else []
        return [
            BindingRead(session.id, session.shard, self._term, self._wanted.pop(session.id))
            for session in wanted
        ]

    def read_failed(self, read: BindingRead) -> None:
        session = self._sessions[read.session]
        session.unread -= 1
        self._want_read(session)[:0] = [job for job in read.jobs if job.verdict is None]

    def read(self, read: BindingRead, binding: Binding | None, now: float) -> None:
        self.check_lease(now)
        if read.term != self._term:
            return self.read_failed(read)
        session = self._sessions[read.session]
        session.unread -= 1
        if binding and binding.incarnation != self._incarnation:
            binding = None
        if session.binding and session.binding != binding:
            self._kill_fence(session, session.binding.fence, session.binding.instance)
        if binding is None or binding.fence != session.last_fence:
            session.saved.clear()
        if binding and binding.fence > session.dead_to:
            session.binding = session.last = binding
        for job in read.jobs:
            if job.verdict is None and _serves(session, job):
                self._admit(session, job)
            else:
                self.settle(job, Refusal.UNBOUND)
        ledger_shows_dead_fence = binding is not None and session.binding is None
        is_in_use = session.touched or session.unread or session.objects or session.saved
        if not (is_in_use or ledger_shows_dead_fence):
            del self._sessions[session.id]

    def sessions(self) -> list[str]:
        return list(self._sessions)

    def sweep(self, session_ids: Iterable[str]) -> None:
        """Forget what has been idle since its last sweep, or ask the ledger whether we may."""
        for session in filter(None, map(self._sessions.get, session_ids)):
            for object_id, held in list(session.objects.items()):
                if not (held.touched or held.present or held.saving):
                    del session.objects[object_id], self._session_of[object_id]
                    self._runner.remove(object_id)
                held.touched = False
            if session.touched or session.unread:
                session.touched = False
            elif session.objects or session.saved or session.dead_to >= 0:
                self._want_read(session)
            else:
                del self._sessions[session.id]

    def sizes(self) -> dict[str, int]:
        jobs, sessions, objects = len(self._jobs), len(self._sessions), len(self._session_of)
        return {"jobs": jobs, "sessions": sessions, "objects": objects}

    def check_invariants(self) -> None:
        assert len(self._session_of) == sum(len(s.objects) for s in self._sessions.values())
        for session in self._sessions.values():
            assert not session.binding or session.binding.fence > session.dead_to
            assert not session.binding or self.lease_until > -inf
            assert not session.owed or _dying(session)
            for held in session.objects.values():
                assert not held.job or (held.job.running and held.present and not held.version)
                assert not held.job or held.job.verdict or _serves(session, held.job)
                assert not held.next or held.job or held.forgetting or held.saving
                assert not held.saving or (held.doomed and not held.job)

    def _session(self, session_id: str, shard: int) -> _Session:
        session = self._sessions.get(session_id)
        if session is None:
            session = self._sessions[session_id] = _Session(session_id, shard)
        session.touched = True
        return session

    def _object(self, session: _Session, object_id: str) -> _Object:
        held = session.objects.get(object_id)
        if held is None:
            held = session.objects[object_id] = _Object()
            self._session_of[object_id] = session
        held.touched = True
        return held

    def _want_read(self, session: _Session) -> list[SandboxJob]:
        if session.id not in self._wanted:
            session.unread += 1
        return self._wanted.setdefault(session.id, [])

    def _admit(self, session: _Session, job: SandboxJob) -> None:
        target = _target(job)
        held = self._object(session, target.object)
        latest = held.save_order if job.may_be_early else held.order
        was_followed = target.order == latest and job.may_be_early != held.saved_last
        if target.order < max(held.order, latest) or was_followed:
            return self.settle(job, _superseded())
        for earlier in (held.job, held.next):
            if earlier:
                self.settle(earlier, _superseded())
        if job.may_be_early:
            held.save_order = target.order
        elif held.order != target.order:
            held.order, held.undoings_left = target.order, UNDOINGS_MAX
        held.saved_last, held.next = job.may_be_early, job
        self._advance(session, target.object, held)

    def _kill_fence(
        self, session: _Session, fence: int, instance: str, saves: bool = False
    ) -> None:
        session.dead_to = max(session.dead_to, fence)
        session.touched = True
        if session.binding and session.binding.fence <= fence:
            session.binding = None
            self._runner.drop_spares(session.id)
            for object_id, held in session.objects.items():
                self._doom(session, object_id, held, Refusal.UNBOUND, saves=saves)
        if not saves and fence >= session.last_fence:
            for object_id, held in session.objects.items():
                self._stop_saving(object_id, held)
        session.owed[fence] = instance
        self._announce_if_quiet(session)

    def _doom(
        self,
        session: _Session,
        object_id: str,
        held: _Object,
        verdict: Result | Refusal,
        leaving: bool = True,
        saves: bool = False,
    ) -> None:
        if saves and held.version:  # So its last call succeeded, and left nothing to undo.
            held.saving = self._runner.save(object_id, held.version)
        held.kept, held.leaving = None, held.leaving or leaving
        for job in (held.job, held.next):
            if job:
                job.keeps = False
                self.settle(job, verdict)
        held.next, held.version, held.doomed = None, "", held.present or held.saving
        self._advance(session, object_id, held)

    def _stop_saving(self, object_id: str, held: _Object) -> None:
        if held.saving:
            self._runner.stop_saving(object_id)

    def _advance(self, session: _Session, object_id: str, held: _Object) -> None:
        """One thing at a time happens to an object: a call, a save, or its being forgotten."""
        if held.job or held.saving or held.forgetting:
            return
        if held.doomed:
            if held.present:
                return self._forget(object_id, held)
            held.doomed = False
            self._announce_if_quiet(session)
        if held.leaving:
            self._runner.remove(object_id, held.is_discarded and session.binding is not None)
            held.leaving = held.is_discarded = False
        job, held.next = held.next, None
        if job is None or job.verdict is not None:
            return
        target = _target(job)
        kept, held.kept = held.kept, None
        # Its old class would serve the new methods, or its programs write into a rewind's files.
        if held.app_version != job.invoke.version or target.files:
            kept, held.version, held.app_version = None, "", job.invoke.version
        if kept and _goes_on_from(kept, target):
            job.prepare = Prepare.REUSE
        elif target.is_a_retry and held.undoings_left:
            held.undoings_left -= 1
            return self.settle(job, failed(UNDONE, "its earlier attempts were lost", Retry.FREE))
        elif not target.state_version:
            job.prepare = Prepare.CONSTRUCT
        elif target.state_version != held.version:
            if target.state is None:
                return self.settle(job, Refusal.NEEDS_STATE)
            job.prepare = Prepare.RESTORE
            if (saved := session.saved.get(object_id)) and saved.base == target.state_version:
                job.newer_files = manifest_in(saved.state_version)
        if held.present and job.prepare is not Prepare.REUSE:
            # The copy that is here is of a call that did not count. All that it started ends first.
            held.next, held.version = job, ""
            return self._forget(object_id, held)
        held.job, held.version, held.present, job.running = job, "", True, True
        self._runner.begin(job)

    def _forget(self, object_id: str, held: _Object) -> None:
        held.forgetting = True
        self._runner.forget(object_id)

    def _announce_if_quiet(self, session: _Session) -> None:
        if (session.owed or session.id in self._dying_by) and not _dying(session):
            self._dying_by.pop(session.id, None)
            for fence, instance in session.owed.items():
                saved = tuple(session.saved.values()) if fence == session.last_fence else ()
                self.notices.append(Freed(instance, session.id, session.shard, fence, saved))
            session.owed.clear()


def _target(job: SandboxJob) -> Target:
    assert job.invoke.target is not None
    return job.invoke.target


def _goes_on_from(kept: SandboxJob, target: Target) -> bool:
    """A call that runs again for no fault of its own must not find what it did the first time."""
    is_next = target.order > _target(kept).order or _has_failed(kept) or kept.only_saves
    return is_next and target.state_version == _target(kept).state_version


def _has_failed(job: SandboxJob) -> bool:
    return isinstance(job.verdict, Result) and job.verdict.retry is Retry.COUNTED


def _serves(session: _Session, job: SandboxJob) -> bool:
    binding = session.binding
    if binding is None:
        return False
    return binding.fence == _target(job).fence and binding.instance == job.run.instance


def _dying(session: _Session) -> bool:
    return any(held.doomed for held in session.objects.values())


def _superseded() -> Result:
    return failed("Superseded", "the object has moved on since this call", Retry.FREE)
