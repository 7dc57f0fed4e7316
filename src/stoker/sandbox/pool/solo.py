"""Workers that run one call at a time."""

from stoker.sandbox.jobs import SandboxJob
from stoker.sandbox.pool.crew import Crew, Handed
from stoker.sandbox.pool.process import ToolWorker

COSTLY_MAX = 10_000


class SoloCrew(Crew):
    """A worker can serve anyone until it has run a call, and then only that call's tenant. One
    that holds an object, or in which a stateless call left something running, is kept for that
    object or session alone."""

    shared = False

    def __init__(self, stateful: bool, slots: int) -> None:
        super().__init__(stateful, slots)
        self._by_tenant: dict[str, dict[ToolWorker, None]] = {}
        """The spares again."""
        self._by_session: dict[str, dict[ToolWorker, None]] = {}
        """The kept workers of stateless calls again."""
        self._cramped = False
        """Jobs wait, and no worker could be added for them."""
        self._costly: dict[str, None] = {}
        """Sessions whose last call cost a worker. They wait for a new one, and take no spare."""

    def take(self, job: SandboxJob, tenant: str) -> ToolWorker | None:
        session = job.run.session
        if own := self._by_session.get(session):
            return next(iter(own))
        if session not in self._costly and (spare := self._spare_for(tenant)):
            return spare
        self.waiting[job.number] = job
        return None

    def _spare_for(self, tenant: str) -> ToolWorker | None:
        return next(reversed(self._by_tenant.get(tenant) or self._new), None)

    def joined(self, worker: ToolWorker) -> Handed:
        self._cramped = False
        if job := self._next_job(None) or next(iter(self.waiting.values()), None):
            return [(self.waiting.pop(job.number), worker)]
        self._new[worker] = None
        return ()

    def finished(self, worker: ToolWorker, job: SandboxJob, now: float) -> Handed:
        self._costly.pop(job.run.session, None)
        worker.tenant = tenant = job.invoke.tenant
        if self.stateful or not worker.quiet:
            self._rest(worker, now, keep=True)
            if not self.stateful:
                worker.session = job.run.session
                self._by_session.setdefault(worker.session, {})[worker] = None
        elif self._cramped and next(iter(self.waiting.values()), job).invoke.tenant != tenant:
            self.dismiss(worker)  # Or a busy tenant could keep all the room for ever.
        elif waiting := self._next_job(tenant):
            return [(self.waiting.pop(waiting.number), worker)]
        else:
            self._by_tenant.setdefault(tenant, {})[worker] = None
            self._rest(worker, now, keep=False)
        return ()

    def cost_a_worker(self, job: SandboxJob, did: bool) -> None:
        self._costly.pop(job.run.session, None)
        if did:
            self._costly[job.run.session] = None
        if len(self._costly) > COSTLY_MAX:
            del self._costly[next(iter(self._costly))]

    def make_do(self) -> Handed:
        """Whoever waits may have a spare after all, or else its room."""
        for job in list(self.waiting.values()) if self._spare or self._new else ():
            if worker := self._spare_for(job.invoke.tenant):
                yield self.waiting.pop(job.number), worker
        self._dismiss_spares(len(self.waiting))
        self._cramped = bool(self.waiting)

    def occupy(self, worker: ToolWorker) -> None:
        super().occupy(worker)
        for index, key in (self._by_tenant, worker.tenant), (self._by_session, worker.session):
            if own := index.get(key):
                own.pop(worker, None)
                if not own:
                    del index[key]

    @property
    def lacking(self) -> int:
        return len(self.waiting) + max(0, self.wanted - len(self._new))

    def _next_job(self, tenant: str | None) -> SandboxJob | None:
        for job in self.waiting.values():
            if job.run.session not in self._costly and tenant in (None, job.invoke.tenant):
                return job
        return None
