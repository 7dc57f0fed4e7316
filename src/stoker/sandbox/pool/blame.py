"""Who pays when a worker dies: the culprit fails, and its neighbours run again for free."""

import signal
from typing import TypeVar

from stoker.protocol.outcomes import Result, Retry, failed
from stoker.sandbox.jobs import SandboxJob
from stoker.sandbox.pool.process import ToolUser, ToolWorker

STRIKES_TO_ISOLATE = 2
SUSPECTS_MAX = 100_000
"""The oldest are forgotten first."""
ALONE_MAX = 64
"""Of the calls that are only suspected, at most this many run alone at once. The rest share."""

T = TypeVar("T")


class Suspects:
    """Calls that asked to share a worker, and get one of their own since they may have ended one.

    Blame falls on one session at most, so that no single call changes how a tool runs for others.
    """

    def __init__(self) -> None:
        self._strikes: dict[str, int] = {}
        self._sigkilled: dict[str, None] = {}
        """Calls whose worker has had SIGKILL from outside. A strike can have other causes."""
        self._guilty: dict[ToolUser, None] = {}
        self._alone: list[SandboxJob] = []

    def convict(self, caller: ToolUser) -> None:
        _remember(self._guilty, caller)

    def includes(self, job: SandboxJob) -> bool:
        is_struck = self._strikes.get(job.run.key, 0) >= STRIKES_TO_ISOLATE
        return is_struck or caller_of(job) in self._guilty

    def sets_apart(self, job: SandboxJob) -> bool:
        """Whether a job that is about to begin gets a worker of its own."""
        if self._guilty and caller_of(job) in self._guilty:
            return True
        if self._strikes.get(job.run.key, 0) < STRIKES_TO_ISOLATE:
            return False
        self._alone = [each for each in self._alone if each.running]
        if has_room := len(self._alone) < ALONE_MAX:
            self._alone.append(job)
        return has_room

    def strike(self, job: SandboxJob, strikes: int = 1) -> None:
        self._strikes[job.run.key] = self._strikes.pop(job.run.key, 0) + strikes
        if len(self._strikes) > SUSPECTS_MAX:
            self._strikes = dict(list(self._strikes.items())[-SUSPECTS_MAX // 2 :])

    def had_sigkill(self, job: SandboxJob) -> bool:
        return job.run.key in self._sigkilled

    def culprit(self, worker: ToolWorker, exit_code: int) -> SandboxJob | None:
        """SIGKILL comes from outside, from an operator or for memory, so once proves nothing.
        Nor does twice, if the second worker died before it had read the call."""
        jobs, on_loop = worker.jobs.values(), worker.on_loop
        alone = next(iter(jobs)) if len(jobs) == 1 else None
        if exit_code != -signal.SIGKILL:
            found = alone or (None if worker.threads_busy else on_loop)
        else:
            found = alone if alone and alone.number in worker.acknowledged else None
            for job in jobs:
                _remember(self._sigkilled, job.run.key)
        if found is None:
            for job in jobs:
                self.strike(job, STRIKES_TO_ISOLATE if job is on_loop else 1)
        return found


def _remember(suspects: dict[T, None], suspect: T) -> None:
    suspects[suspect] = None
    if len(suspects) > SUSPECTS_MAX:
        del suspects[next(iter(suspects))]


def caller_of(job: SandboxJob) -> ToolUser:
    name = job.invoke.name
    return ToolUser(job.run.session, name.rpartition(".")[0] if job.invoke.target else name)


def crashed(job: SandboxJob, exit_code: int) -> Result:
    how = signal.strsignal(-exit_code) if exit_code < 0 else f"exit code {exit_code}"
    return failed("Crashed", f"{job.invoke.name} ended its worker ({how})", Retry.COUNTED)


def worker_lost() -> Result:
    return failed("WorkerLost", "the worker died, through no fault of this call", Retry.FREE)
