"""The agent workers of one tenant, or of the tenants that have none of their own.

Runs share one worker, which then gets a whole commit's entries at once. A tenant whose agent has
held that up or ended it is given others, and the kernel shares the time between those.
See journal/agents-in-workers.md.
"""

import os
import sys
from collections.abc import Callable
from operator import attrgetter

from stoker.host.execution.incidents import Incidents
from stoker.host.execution.process import WorkerProcess
from stoker.host.execution.wire import WorkerKind

_CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
WORKERS_A_TENANT = {
    WorkerKind.ORDINARY: 4,
    WorkerKind.DOUBTFUL: 4,
    WorkerKind.HEAVY: min(max(_CORES // 2, 2), 4),
}
"""A tenant gets a further ordinary worker while those are stalled, and others while busy."""
RUNS_A_HEAVY_WORKER = 16
"""A framework's new runs wait their turn in a worker that has fewer. Each further worker takes
25 MB, and every fan-out would otherwise start all that its tenant may have."""
WORKERS_MAX = 32
"""Besides one for each crew. Beyond this a crew makes do with one worker of each kind."""
RESCUE_WORKERS = min(max(_CORES - 1, 1), 8)
"""The runs of a stalled or lost worker are replayed in this many."""
REPLAY_WORKERS = min(_CORES, 4)
REPLAY_ENTRIES = 300
"""A worker that is replaying this many is given no more while another could be started."""


class Crew:
    """`start` makes a worker of it. `extra_workers` counts those under `WORKERS_MAX`."""

    def __init__(
        self,
        incidents: Incidents,
        start: Callable[["Crew", str | None, WorkerKind], WorkerProcess],
        extra_workers: Callable[[], int],
    ) -> None:
        self.workers: list[WorkerProcess] = []
        self._incidents, self._start, self._extra_workers = incidents, start, extra_workers

    def add(self, tenant: str | None, place: WorkerKind) -> WorkerProcess:
        self.workers.append(worker := self._start(self, tenant, place))
        return worker

    def dismiss(self, worker: WorkerProcess) -> None:
        self.workers.remove(worker)
        worker.end()

    @property
    def main(self) -> WorkerProcess | None:
        """The worker that new runs go to, unless their tenant has held one up."""
        return next((each for each in reversed(self.workers) if each.tenant is None), None)

    def is_idle_since(self, since_s: float) -> bool:
        return all(not worker.jobs and worker.used_s < since_s for worker in self.workers)

    def choose(
        self, tenant: str, agent: str, place: WorkerKind, rescue: bool = False, replay: bool = False
    ) -> WorkerProcess:
        """A worker at this place or beyond. `replay`: for a run that has a journal. `rescue`: for
        a long one whose worker is held up or lost."""
        owner: str | None = tenant
        if place is WorkerKind.ORDINARY:
            if tenant not in self._incidents.suspects:
                owner = None
            elif self._incidents.is_suspect(tenant, agent):
                place = WorkerKind.DOUBTFUL
        alike = [worker for worker in self.workers if worker.place is place]
        own = [worker for worker in alike if worker.tenant == owner]
        if rescue and owner is None:
            free = [worker for worker in own if not worker.stalled]
            has_room = len(free) < RESCUE_WORKERS and self._extra_workers() < WORKERS_MAX
            if (has_room or not free) and all(worker.busy for worker in free):
                return self.add(owner, place)
            return min(free, key=lambda worker: (worker.busy, len(worker.jobs)))
        is_calm = not (replay or self._incidents.is_suspect(tenant, agent))
        room = RUNS_A_HEAVY_WORKER if place is WorkerKind.HEAVY and is_calm else 0
        for worker in reversed(own):  # The older ones empty, and end.
            may_queue = place is WorkerKind.ORDINARY or len(worker.jobs) < room
            if not (worker.stalled if may_queue else worker.busy):
                crowded = replay and owner is None and worker.replay_entries >= REPLAY_ENTRIES
                return self._choose_for_replay(own) if crowded else worker
        if owner is None:
            return self.add(owner, place)
        alike = [worker for worker in alike if worker.tenant is not None]
        if len(own) < WORKERS_A_TENANT[place]:
            idle = [each for each in alike if not each.jobs and not each.stalled]
            if unused := next((each for each in idle if not each.is_used), None):
                unused.tenant = owner
                return unused
            # Half of the room is kept for each tenant's first worker.
            if not alike or self._extra_workers() < (WORKERS_MAX // 2 if own else WORKERS_MAX):
                return self.add(owner, place)
            if idle and not own:  # Its globals hold what another tenant's agents put there.
                self.dismiss(idle[0])
                return self.add(owner, place)
        return min(own or alike, key=lambda worker: (worker.stalled, worker.busy, len(worker.jobs)))

    def _choose_for_replay(self, shared: list[WorkerProcess]) -> WorkerProcess:
        """A takeover is spread over several. They count as older, so they get no new runs."""
        least = min(shared, key=lambda worker: (worker.stalled, worker.replay_entries))
        is_full = len(shared) >= REPLAY_WORKERS or self._extra_workers() >= WORKERS_MAX
        if least.replay_entries < REPLAY_ENTRIES or is_full:
            helpers = [worker for worker in shared[:-1] if not worker.stalled]
            return min(helpers, key=attrgetter("replay_entries"), default=least)
        self.add(None, WorkerKind.ORDINARY)
        self.workers.insert(0, self.workers.pop())
        return self.workers[0]

    def must_make_way(self, worker: WorkerProcess) -> bool:
        """Whether a stalled worker must make way, since its tenant may have no more of its kind.
        Its culprit is then replayed in a heavy worker, and holds up only others like itself."""
        kind = worker.tenant, WorkerKind.DOUBTFUL
        alike = [each for each in self.workers if (each.tenant, each.place) == kind]
        return worker in alike and len(alike) >= WORKERS_A_TENANT[WorkerKind.DOUBTFUL]
