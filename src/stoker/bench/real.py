"""A run on real processes on this machine: Stoker's cluster or a peer's router, and the harness."""

import asyncio
import os
import time
from collections.abc import Mapping
from contextlib import AsyncExitStack
from pathlib import Path

from stoker.bench.conductor import Conductor, Say
from stoker.bench.faults import Injector
from stoker.bench.generator import Charge, Generator
from stoker.bench.kit import Setup
from stoker.bench.layout import Layout, Strike, generator_name, model_specs, setup_for
from stoker.bench.load import Progress
from stoker.bench.plan import Plan
from stoker.bench.runs import Course, Job
from stoker.bench.standins import Standins
from stoker.bench.usage import Meter, scrape
from stoker.cluster import layout as cluster_layout
from stoker.cluster.local import LocalCluster
from stoker.config import SANDBOX_POOL, ClusterConfig
from stoker.errors import StokerError

_HEAD_START_S = 0.2


def write_app(setup: Setup, path: Path) -> None:
    """Nodes load the workload as they would any app: from a file."""
    path.write_text(
        "from stoker.bench.kit import Kit, Setup\n"
        "from stoker.bench.workload import Workload\n\n"
        f"app = Workload(Kit({setup!r})).app\n",
        encoding="utf-8",
    )


class Rig:
    """Everything that one run starts. `folder` gets their data, logs and records."""

    def __init__(self, job: Job, plan: Plan, layout: Layout, folder: Path, say: Say) -> None:
        self._job = job
        self._plan = plan
        self._layout = layout
        self._folder = folder
        self._say = say
        self._setup = setup_for(plan, job.speed, str(folder / "records"))
        self._injector = Injector(layout.strikes, layout.names(job), job.scenario.seed, folder)
        self._cluster: LocalCluster | None = None
        self._generators: list[Generator] = []

    async def run(self) -> Course:
        job, layout, injector = self._job, self._layout, self._injector
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(injector)
            specs = model_specs(self._plan, job.speed)
            self._standins = await stack.enter_async_context(
                Standins(
                    layout.standin_groups,
                    specs,
                    self._setup,
                    self._folder,
                    injector.ip_of,
                    injector.launch,
                )
            )
            urls = await (self._start_peer(stack) if job.peer else self._start_cluster(stack))
            for index, crowd in enumerate(layout.crowds):
                name = generator_name(index)
                generator = await Generator.start(
                    Charge(job, self._setup, crowd, urls),
                    injector.launch(name),
                    self._folder / "logs" / f"{name}.log",
                )
                stack.push_async_callback(generator.kill)
                self._generators.append(generator)
            return await self._play()

    async def _start_peer(self, stack: AsyncExitStack) -> list[str]:
        from stoker.bench.peers import routing

        job = self._job
        assert job.peer is not None
        router = routing(job.peer, job.scenario, job.speed, self._standins.urls, self._folder)
        return [await stack.enter_async_context(router)]

    async def _start_cluster(self, stack: AsyncExitStack) -> list[str]:
        job, layout, app = self._job, self._layout, self._folder / "workload.py"
        write_app(self._setup, app)
        config = cluster_layout.plan(
            ClusterConfig(app=str(app), data=str(self._folder), **layout.settings(job)),
            layout.instances(job, self._standins.urls),
            hosts=layout.hosts,
            globals=layout.globals,
            ledgers=job.scenario.cluster.ledgers,
            ip_of=self._injector.ip_of,
        )
        for node in config.nodes:
            node.workers = layout.workers if node.instances else 0
        launches = {name: self._injector.launch(name) for name in layout.names(job)}
        self._cluster = await stack.enter_async_context(LocalCluster(config, launches=launches))
        return self._cluster.urls

    async def _play(self) -> Course:
        generators, cluster = self._generators, self._cluster
        await asyncio.gather(*(generator.ready() for generator in generators))
        if cluster:
            await self._injector.begin(cluster)
        course = Course(job=self._job, epoch_at=time.time() + _HEAD_START_S)
        meter = Meter(self._roles)
        metering = asyncio.create_task(meter.run())
        for generator in generators:
            generator.tell(course.epoch_at)
        conductor = Conductor(course, time.time, self._progress, self._strike, self._say)
        try:
            await conductor.conduct(self._layout.strikes)
        except* StokerError as failures:
            course.invalid += map(str, failures.exceptions)
        finally:
            metering.cancel()
        course.samples = meter.samples
        if cluster:
            course.extras |= await scrape({name: cluster.url(name) for name in cluster.nodes})
        if not course.invalid:
            await asyncio.gather(*(generator.finish() for generator in generators))
        course.generator_lag_s = max(generator.bulletin.lag_s for generator in generators)
        course.errors = [error for each in generators for error in each.bulletin.progress.errors]
        return course

    def _progress(self) -> list[Progress]:
        """Raises if any process has died by itself."""
        self._standins.check()
        if self._cluster:
            self._cluster.check()
        return [generator.progress() for generator in self._generators]

    async def _strike(self, strike: Strike, for_s: float | None) -> list[str]:
        if strike.fault.do == "drop-cache":
            await self._standins.drop_caches(strike.models)
            return []
        assert self._cluster is not None
        return await self._injector.strike(strike, self._cluster, self._standins, for_s)

    def _roles(self) -> Mapping[int, str]:
        """With a peer, the harness's other children are the router."""
        roles = {child.pid: "standins" for child in self._standins.children.values()}
        roles |= {generator.process.pid: "load" for generator in self._generators}
        if not self._cluster:
            return roles | {os.getpid(): "router"}
        pools = {n.name: n.instances[0].pool for n in self._cluster.config.nodes if n.instances}
        for name, child in self._cluster.children.items():
            controllers = "sandboxes" if pools.get(name) == SANDBOX_POOL else "models"
            roles[child.pid] = controllers if name in pools else name.partition("-")[0]
        return roles
