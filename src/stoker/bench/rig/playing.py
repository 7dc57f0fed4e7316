"""A run in the rig: the benchmark's users and records, on the virtual clock."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random

from stoker.bench.analysis.losses import LOSSES
from stoker.bench.faults.slowing import slow
from stoker.bench.kit import Kit, model_name
from stoker.bench.planning.layout import PlannedFault, ProcessLayout, setup_for, shared_tier
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import RowWriter
from stoker.bench.rig.hosts import RigHost
from stoker.bench.rig.instances import NODE, Instances
from stoker.bench.rig.kv_router import KvDispatcher, KvRouter
from stoker.bench.rig.sessions import RigService
from stoker.bench.runs import KV_ROUTER, Course, RunRequest
from stoker.bench.staging.conductor import Conductor, Say
from stoker.bench.users.load import Crowd, Users
from stoker.control.global_controller import LatestSignals
from stoker.membership import EnrolledNode
from stoker.policy.interface import Dispatcher, Planner, Setting
from stoker.policy.registry import load_policy
from stoker.protocol.steps import Summarise
from stoker.sim.loop import running_loop
from stoker.standins.core import EngineCore

_GLOBAL = "global-0"
_TICK_S = 0.25
"""A real node's, at speed 1."""
_COMMIT_EVERY_MS, _WRITE_MS = 10.0, 5.0
"""A commit waits half a host's tick, and then for the ledger and the messages to and fro."""
_WALL_START_S = 1e6


async def play(
    job: RunRequest, plan: WorkPlan, layout: ProcessLayout, records: Path, say: Say
) -> Course:
    scenario, policy = job.scenario, load_policy(job.runtime_policy)
    kit = Kit(setup_for(plan, 1.0, str(records)), running_loop().clock_from(_WALL_START_S))

    def setting(node: str) -> Setting:
        return Setting(
            node, Random(f"{scenario.seed} {node}"), 1.0, scenario.cluster.policy_options
        )

    def core_of(index: int) -> EngineCore:
        return instances.runners[model_name(index)].core

    async def strike(fault: PlannedFault, for_s: float | None) -> list[str]:
        if fault.fault.do == "slow":
            return await slow(fault, core_of, kit.setup, for_s)
        for index in fault.models:
            core_of(index).drop_cache()
        return []

    local = setting(NODE)
    instances = Instances(
        plan, kit, shared_tier(job), layout.hosts, lambda each: policy.scheduler(each, local)
    )
    commit_s = ((scenario.cluster.commit_every_ms or _COMMIT_EVERY_MS) / 2 + _WRITE_MS) / 1000
    dispatcher: Callable[[Setting], Dispatcher] = policy.dispatcher
    if job.policy == KV_ROUTER:
        router = KvRouter(instances.runners, scenario.cluster.policy_options)
        dispatcher = partial(KvDispatcher, router=router)
    hosts = [
        RigHost(name := f"host-{n}", n, dispatcher(setting(name)), instances, commit_s)
        for n in range(layout.hosts)
    ]
    lost = RowWriter(records, LOSSES)
    service = RigService(hosts, kit, scenario.models.spec(), lost, scenario.load.secure)
    users = Users(plan, kit, service, Crowd(list(range(scenario.load.sessions)), job.cap))
    async with asyncio.TaskGroup() as group:
        ticking = group.create_task(_tick(policy.planner(setting(_GLOBAL)), hosts, instances))
        await asyncio.sleep(2 * _TICK_S)
        await users.prepare()
        course = Course(job=job, epoch_at=kit.wall())
        playing = group.create_task(users.play(course.epoch_at))
        conductor = Conductor(course, kit.wall, lambda: [users.progress()], say)
        await conductor.conduct(layout.planned_faults, strike)
        service.record_unfinished()
        playing.cancel()
        ticking.cancel()
    course.invalid += ["a session failed"] if course.errors else []
    course.extras["events"] = dict(sorted(instances.board.counters.items()))
    return course


async def _tick(planner: Planner, hosts: Sequence[RigHost], instances: Instances) -> None:
    """Pass round loads, summaries and directives. A directive rests on the last tick's word."""
    overview, now = LatestSignals(), asyncio.get_running_loop().time
    instances.listeners[_GLOBAL] = lambda message: overview.on_message(message, now())
    members = [instances.member, EnrolledNode(_GLOBAL, "global", _GLOBAL, "")]
    members += [EnrolledNode(host.name, "host", host.name, "") for host in hosts]
    instances.board.on_membership(members, ())
    overview.on_membership(members, ())
    while True:
        instances.tick()
        for host in hosts:
            host.tick()
            summary = host.policy.summary(1 / len(hosts), len(host.leases), now())
            overview.on_message(Summarise(summary), now())
        await asyncio.sleep(_TICK_S)
        publish = overview.plan(planner, 1, now())
        instances.receive(_GLOBAL, publish)
        for host in hosts:
            host.receive(publish)
