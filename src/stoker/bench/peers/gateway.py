"""Stoker as a mere router: the plain driver's requests go to its OpenAI routes."""

from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, ClassVar

from stoker.bench.peers.peer import Peer, RoutingHints
from stoker.bench.planning.layout import lay_out, usable_cores
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import RunRequest
from stoker.cluster.machine.local import LocalCluster
from stoker.net.ports import LOOPBACK


class Gateway(Peer):
    """It sees model calls only: no tools, no ends of agents, and no turns."""

    tuned: ClassVar[dict[str, Any]] = {"policy": "aware", "names_agents": True}
    has_admission_control = True

    @asynccontextmanager
    async def routing(self, urls: Sequence[str], folder: Path) -> AsyncIterator[str]:
        app = folder / "empty.py"
        app.write_text('import stoker\n\napp = stoker.App("empty")\n', encoding="utf-8")
        job = RunRequest(scenario=self.scenario, speed=self.speed, policy=self.options["policy"])
        layout = lay_out(job, WorkPlan(self.scenario), usable_cores())
        layout.sandbox_groups = []
        config = layout.cluster(job, str(app), folder, urls, lambda _: LOOPBACK)
        async with LocalCluster(config) as cluster:
            yield " ".join(cluster.urls)
            cluster.check()

    def headers(self, caller: RoutingHints) -> dict[str, str]:
        agent = {"X-Agent-ID": caller.agent} if self.options["names_agents"] else {}
        return {"X-Session-ID": str(caller.session), **agent}
