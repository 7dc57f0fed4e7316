"""A run on real processes on this machine: Stoker's cluster or a peer's router, and the harness."""

import asyncio
import os
import time
from collections.abc import Mapping
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from ssl import SSLContext

import aiohttp

from stoker.bench.faults import Injector
from stoker.bench.faults.deploys import deploy
from stoker.bench.faults.drains import drain
from stoker.bench.faults.recovery import recovery
from stoker.bench.kit import Setup
from stoker.bench.planning.layout import (
    PlannedFault,
    ProcessLayout,
    model_specs,
    role_of,
    setup_for,
    shared_tier,
)
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import Course, RunRequest
from stoker.bench.staging.conductor import Conductor, Say
from stoker.bench.staging.standins import Standins, drop_caches, place_standins
from stoker.bench.staging.usage import Meter, Scraper
from stoker.bench.users.clients import add_tenants
from stoker.bench.users.generator import LoadGenerators, LoadSpec, Spawned, generating
from stoker.bench.users.load import Progress
from stoker.client import AsyncClient
from stoker.cluster.configuration.credentials import secure
from stoker.cluster.machine.local import LocalCluster
from stoker.net.tls import client_context
from stoker.standins.sharing import sharing


def write_app(setup: Setup, path: Path) -> None:
    """Nodes load the workload as they would any app: from a file."""
    path.write_text(
        "from stoker.bench.kit import Kit, Setup\n"
        "from stoker.bench.workload.app import Workload\n\n"
        f"app = Workload(Kit({setup!r})).app\n",
        encoding="utf-8",
    )


def directories_in(folder: Path) -> str:
    """Where workspaces go, so that they end with the run."""
    (folder / "directories").mkdir(exist_ok=True)
    return str((folder / "directories").resolve())


class RealRun:
    """Everything that one run starts. `folder` gets their data, logs and records."""

    def __init__(
        self, job: RunRequest, plan: WorkPlan, layout: ProcessLayout, folder: Path, say: Say
    ) -> None:
        self._job = job
        self._plan = plan
        self._layout = layout
        self._folder = folder
        self._data = folder / "cluster" if job.scenario.load.secure else folder
        """A secure cluster hides its folder from agents, which need the app and the records."""
        self._data.mkdir(exist_ok=True)
        self._say = say
        self._setup = setup_for(plan, job.speed, str(folder / "records"))
        self._injector = Injector(
            layout.planned_faults, layout.names(job), job.scenario.seed, self._data
        )
        self._cluster: LocalCluster | None = None
        self._token = ""
        self._generators = LoadGenerators[Spawned]()

    async def run(self) -> Course:
        job, injector = self._job, self._injector
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(injector)
            specs = model_specs(self._plan, job.speed)
            fleets, self._urls = place_standins(self._layout.standin_groups, specs, injector.ip_of)
            if tier := shared_tier(job):
                address = stack.enter_context(sharing(tier))
                for fleet in fleets.values():
                    fleet.tier = address
            self._standins = Standins(fleets, self._setup, self._folder, injector.launch)
            stack.callback(self._standins.stop)
            for name in fleets:
                self._standins.start(name)
            await self._standins.wait_ready(self._urls)
            urls = await (self._start_peer(stack) if job.peer else self._start_cluster(stack))
            tls = self._cluster.config.tls if self._cluster else None
            charges = [
                LoadSpec(job, self._setup, crowd, urls, tls, self._token or None)
                for crowd in self._layout.crowds
            ]
            self._generators = await stack.enter_async_context(
                generating(charges, injector.launch, self._folder / "logs")
            )
            return await self._play()

    async def _start_peer(self, stack: AsyncExitStack) -> list[str]:
        from stoker.bench.peers import routing

        job = self._job
        assert job.peer is not None
        router = routing(job.peer, job.scenario, job.speed, self._urls, self._folder)
        return [await stack.enter_async_context(router)]

    async def _start_cluster(self, stack: AsyncExitStack) -> list[str]:
        job, layout, app = self._job, self._layout, self._folder / "workload.py"
        write_app(self._setup, app)
        config = layout.cluster(job, str(app), self._data, self._urls, self._injector.ip_of)
        config.directories = directories_in(self._folder)
        if job.scenario.load.secure:
            self._token = secure(config)
            add_tenants(config, self._token, job.scenario)
        launches = {name: self._injector.launch(name) for name in layout.names(job)}
        cluster = LocalCluster(config, launches=launches, logs=self._folder / "logs")
        self._cluster = await stack.enter_async_context(cluster)
        return self._cluster.urls

    async def _play(self) -> Course:
        course, cluster, meter = Course(job=self._job), self._cluster, Meter(self._roles)
        if cluster:
            await self._injector.begin(cluster, self._standins)
        course.samples = meter.samples
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._ssl() or True)
        ) as http:
            urls = {name: cluster.url(name) for name in cluster.nodes} if cluster else {}
            scraper = Scraper(http, urls, self._token)
            watching = [asyncio.create_task(watcher.run()) for watcher in (meter, scraper)]
            await self._generators.begin(course)
            try:
                recovered = partial(recovery, cluster) if cluster else None
                conductor = Conductor(course, time.time, self._progress, self._say, recovered)
                await conductor.conduct(self._layout.planned_faults, self._planned_fault)
            finally:
                for task in watching:
                    task.cancel()
            if cluster:
                course.extras |= await scraper.figures()
        await self._generators.finish(course)
        return course

    def _ssl(self) -> SSLContext | None:
        tls = self._cluster.config.tls if self._cluster else None
        return client_context(tls) if tls else None

    def _progress(self) -> list[Progress]:
        """Raises if any process has died by itself."""
        self._standins.check()
        if self._cluster:
            self._cluster.check()
        return self._generators.progress()

    async def _planned_fault(self, planned_fault: PlannedFault, for_s: float | None) -> list[str]:
        if planned_fault.fault.do == "drop-cache":
            await drop_caches(self._urls[n] for n in planned_fault.models)
            return []
        assert self._cluster is not None
        if planned_fault.fault.do == "deploy":
            restart = partial(self._injector.restart, self._cluster, planned_fault.fault.in_place)
            return await deploy(self._layout.deployed(), restart, for_s or 0.0)
        if planned_fault.fault.do == "drain":
            operator = AsyncClient(self._cluster.urls, token=self._token or None, ssl=self._ssl())
            return await drain(operator, planned_fault.names, for_s)
        return await self._injector.planned_fault(
            planned_fault, self._cluster, self._standins, for_s
        )

    def _roles(self) -> Mapping[int, str]:
        """With a peer, the harness's other children are the router."""
        roles = {child.pid: "standins" for child in self._standins.children.values()}
        roles |= {generator.process.pid: "load" for generator in self._generators}
        if not self._cluster:
            return roles | {os.getpid(): "router"}
        cluster = self._cluster
        ending = (each for each in cluster.replaced if each[1].exit_code is None)
        children = *cluster.children.items(), *ending
        return roles | {child.pid: role_of(name, cluster.config) for name, child in children}
