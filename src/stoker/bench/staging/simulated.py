"""A run on the virtual clock: the same nodes, workload and users, all in this process."""

import asyncio
from contextlib import AsyncExitStack
from pathlib import Path

from stoker import sim
from stoker.bench.faults.deploys import deploy
from stoker.bench.faults.drains import drain
from stoker.bench.faults.slowing import slow
from stoker.bench.kit import Kit, instance_index
from stoker.bench.planning.layout import (
    PlannedFault,
    ProcessLayout,
    generator_name,
    model_specs,
    setup_for,
    shared_tier,
)
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import Course, RunRequest
from stoker.bench.staging.conductor import Conductor, Say
from stoker.bench.users.load import Users
from stoker.bench.users.service import StokerService
from stoker.bench.workload.app import Workload
from stoker.config import InstanceConfig, LedgerConfig
from stoker.errors import ConfigError
from stoker.standins.engine import IdleChats, StandinEngine
from stoker.system import hugepages

_FOR_EVER_S = 1e9
_STARTING_S = 2.0
"""A simulated deploy takes a node to be ready this long after its start."""


async def simulate(
    job: RunRequest, plan: WorkPlan, layout: ProcessLayout, records: Path, say: Say
) -> Course:
    scenario, specs = job.scenario, model_specs(plan, job.speed)
    kit = Kit(setup_for(plan, job.speed, str(records)), life=sim.current_node)
    kit.setup.places = []
    engines: dict[int, StandinEngine] = {}
    shared, chats = shared_tier(job), IdleChats(specs)

    def open_engine(instance: InstanceConfig) -> StandinEngine:
        index = instance_index(instance.name)
        spec = specs[index]
        engines[index] = StandinEngine(
            instance, spec, kit.wall, kit.record_model, shared, chats, kit.record_made
        )
        return engines[index]

    async def restart(names: list[str]) -> None:
        await asyncio.gather(*(cluster.stop(name) for name in names if name in cluster.running))
        for name in names:
            cluster.start(name)
        await asyncio.sleep(_STARTING_S)

    async def planned_fault(planned_fault: PlannedFault, for_s: float | None) -> list[str]:
        fault = planned_fault.fault
        if fault.do == "drop-cache":
            for index in planned_fault.models:
                engines[index].drop_cache()
            return []
        if fault.do == "slow":
            return await slow(planned_fault, lambda index: engines[index].core, kit.setup, for_s)
        if fault.in_place:
            raise ConfigError("a deploy with `in_place` needs real processes")
        if fault.do == "deploy":
            return await deploy(layout.deployed(), restart, for_s or 0.0)
        if fault.do == "drain":
            return await drain(cluster.client("operator"), planned_fault.names, for_s)
        names = [name for name in planned_fault.names if not name.startswith("standins")]
        ledger, members = cluster.ledgers[0], fault.victims(fault.ledger_candidates)
        were_up = set(ledger.up)
        async with asyncio.TaskGroup() as group:
            lasts_s = _FOR_EVER_S if for_s is None else for_s
            group.create_task(cluster.fault(fault.do, fault.target or "", names, lasts_s, members))
            await asyncio.sleep(0)
            names += [f"ledger-0-{member}" for member in sorted(were_up - set(ledger.up))]
        return names

    config = sim.layout(
        hosts=layout.hosts,
        globals_=layout.globals,
        instances=layout.instances(job, [""] * len(specs)),
        app="bench",
        **layout.settings(job),
    )
    config.ledgers = [LedgerConfig(cell=cell, members=[]) for cell in range(layout.cells)]
    weather = sim.Weather(member_disks=config.frame_log, frame_servers=config.frame_log)
    cluster = sim.SimCluster(
        layout.with_cells(config), Workload(kit).app, open_engine, scenario.seed, weather=weather
    )
    kit.wall = cluster.wall
    async with cluster, AsyncExitStack() as stack:
        crowds = []
        for index, crowd in enumerate(layout.crowds):
            client = cluster.client(generator_name(index), timeout_s=None)
            await stack.enter_async_context(client)
            crowds.append(Users(plan, kit, StokerService(client, kit), crowd))
            await crowds[-1].prepare()
        course = Course(job=job, epoch_at=kit.wall())
        conductor = Conductor(course, kit.wall, lambda: [c.progress() for c in crowds], say)
        async with asyncio.TaskGroup() as group:
            playing = [group.create_task(users.play(course.epoch_at)) for users in crowds]
            playing.append(group.create_task(_keep_on_huge_pages()))
            await conductor.conduct(layout.planned_faults, planned_fault)
            for task in playing:
                task.cancel()
        for users in crowds:
            await users.audit()
        course.extras["events"] = dict(sorted(cluster.counters().items()))
    return course


async def _keep_on_huge_pages() -> None:
    """The virtual loop has no threads, and needs none."""
    while True:
        await asyncio.sleep(hugepages.EVERY_S)
        hugepages.move_to_huge_pages()
