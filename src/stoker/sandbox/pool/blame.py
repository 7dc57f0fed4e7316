"""Who pays when a worker dies: the culprit fails, and its neighbours run again for free."""

import signal

from stoker.protocol.outcomes import Result, Retry, failed
from stoker.sandbox.jobs import Job
from stoker.sandbox.pool.process import Worker

STRIKES_TO_ISOLATE = 2
SUSPECTS_MAX = 100_000
"""The oldest are forgotten first."""


def _is_watched(job: Job) -> bool:
    """Whether its session's rules have a shared worker compare the globals."""
    return job.invoke.rules not in (1, 2)


class Suspects:
    """Steps that were in a worker when it died of no known cause. They end up running alone."""

    def __init__(self) -> None:
        self._strikes: dict[str, int] = {}
        self.unstoppable: set[str] = set()
        """Tools and classes that a shared worker was once killed for. They share none again."""
        self._apart: set[str] = set()
        """Classes that changed a global. Sessions before rules 3 count on sharing that."""

    def set_apart(self, code: str, cause: Job | None) -> None:
        (self._apart if cause and _is_watched(cause) else self.unstoppable).add(code)

    def must_run_alone(self, job: Job) -> bool:
        if self._apart and _is_watched(job) and code_of(job) in self._apart:
            return True
        if self.unstoppable and code_of(job) in self.unstoppable:
            return True
        return self._strikes.get(job.run.key, 0) >= STRIKES_TO_ISOLATE

    def strike(self, job: Job, strikes: int = 1) -> None:
        self._strikes[job.run.key] = self._strikes.pop(job.run.key, 0) + strikes
        if len(self._strikes) > SUSPECTS_MAX:
            self._strikes = dict(list(self._strikes.items())[-SUSPECTS_MAX // 2 :])

    def culprit(self, worker: Worker, exit_code: int) -> Job | None:
        """SIGKILL comes from outside, from an operator or for memory, so once proves nothing."""
        jobs, on_loop = worker.jobs.values(), worker.on_loop
        alone = next(iter(jobs)) if len(jobs) == 1 else None
        if exit_code != -signal.SIGKILL:
            found = alone or (None if worker.threads_busy else on_loop)
        else:
            found = alone if alone and alone.run.key in self._strikes else None
        if found is None:
            for job in jobs:
                self.strike(job, STRIKES_TO_ISOLATE if job is on_loop else 1)
        return found


def code_of(job: Job) -> str:
    """The name of its tool, or of its object's class."""
    name = job.invoke.name
    return name.rpartition(".")[0] if job.invoke.target else name


def crashed(job: Job, exit_code: int) -> Result:
    how = signal.strsignal(-exit_code) if exit_code < 0 else f"exit code {exit_code}"
    return failed("Crashed", f"{job.invoke.name} ended its worker ({how})", Retry.COUNTED)


def worker_lost() -> Result:
    return failed("WorkerLost", "the worker died, through no fault of this call", Retry.FREE)
