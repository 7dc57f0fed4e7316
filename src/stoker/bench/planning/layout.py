"""How a scenario's instances and users are dealt out to processes, and whom each fault hits."""

import os
import sys
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import islice
from math import ceil, inf
from pathlib import Path
from random import Random
from statistics import fmean
from typing import Any, NamedTuple

from msgspec.structs import replace

from stoker.bench.kit import MODEL_POOL, Setup, instance_index, model_name, sandbox_name
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import FRAMEWORK_PACKAGES, LEDGER_MEMBERS, MODEL, Fault
from stoker.bench.planning.work import TurnWork
from stoker.bench.runs import POOLED, RunRequest
from stoker.bench.users.load import Crowd
from stoker.cluster.configuration import layout as cluster_layout
from stoker.cluster.configuration.starter import LEASE_GRACE_S
from stoker.cluster.configuration.validation import SHARDS_MAX
from stoker.config import SANDBOX_POOL, ClusterConfig, InstanceConfig, shards_for
from stoker.errors import ConfigError
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import HostTier, PooledTier, Tier, TierWithDisks

_SAMPLE_SESSIONS, _SAMPLE_TURNS = 40, 10
_STEP_OVERHEAD_S = 0.005
_SEATS_PER_GENERATOR = 10_000
_INSTANCES_PER_CELL = 650
DEPLOY_WAVES = 10


class PlannedFault(NamedTuple):
    """A fault and its victims. Those of `global` and the ledger are found when it is due."""

    fault: Fault
    names: list[str]
    """Processes: nodes, stand-in model servers and load generators."""
    models: list[int]
    sandboxes: Sequence[int] = ()


@dataclass(slots=True)
class ProcessLayout:
    hosts: int
    globals: int
    workers: int
    model_groups: list[list[int]]
    """The model servers of `instances-0`, `instances-1` and so on."""
    sandbox_groups: list[list[int]]
    """Those of the nodes that follow."""
    standin_groups: list[list[int]]
    crowds: list[Crowd]
    planned_faults: list[PlannedFault]
    cells: int = 1
    """Hosts, global controllers and instances are dealt among them in turn."""

    def counts(self, job: RunRequest) -> dict[str, int]:
        """The number of processes, by the stem of their names."""
        nodes = len(self.model_groups) + len(self.sandbox_groups)
        cluster = {"host": self.hosts, "global": self.globals, "instances": nodes}
        for index in range(job.scenario.cluster.ledgers * self.cells):
            cluster[f"ledger-{index}"] = LEDGER_MEMBERS
        harness = {"standins": len(self.standin_groups), "load": len(self.crowds)}
        return harness if job.peer else cluster | harness

    def names(self, job: RunRequest) -> list[str]:
        return [f"{stem}-{n}" for stem, count in self.counts(job).items() for n in range(count)]

    def deployed(self) -> list[list[str]]:
        """The hosts, the model nodes and the sandbox nodes."""
        models = len(self.model_groups)
        nodes = [f"instances-{n}" for n in range(models + len(self.sandbox_groups))]
        return [[f"host-{n}" for n in range(self.hosts)], nodes[:models], nodes[models:]]

    def cluster(
        self,
        job: RunRequest,
        app: str,
        data: Path,
        urls: Sequence[str],
        ip_of: Callable[[str], str],
    ) -> ClusterConfig:
        """`urls` are those of the model servers."""
        config = cluster_layout.plan(
            ClusterConfig(app=app, data=str(data), **self.settings(job)),
            self.instances(job, urls),
            hosts=self.hosts,
            globals=self.globals,
            ledgers=job.scenario.cluster.ledgers * self.cells,
            ip_of=ip_of,
        )
        for node in config.nodes:
            node.workers = self.workers if node.instances else 0
        for ledger in config.ledgers:
            ledger.quota_bytes = job.scenario.cluster.quota_bytes or ledger.quota_bytes
            ledger.blob_quota_bytes = job.scenario.cluster.blob_quota_bytes
        return self.with_cells(config)

    def with_cells(self, config: ClusterConfig) -> ClusterConfig:
        for node in config.nodes:
            node.cell = (
                instance_index(node.instances[0].name if node.instances else node.name) % self.cells
            )
        return config

    def settings(self, job: RunRequest) -> dict[str, Any]:
        """Fields of the cluster's configuration."""
        chosen = job.scenario.cluster
        shards = SHARDS_MAX if chosen.ledgers and not job.sim else shards_for(self.hosts)
        grace_s = LEASE_GRACE_S if chosen.lease_grace_s is None else chosen.lease_grace_s
        return {
            "policy": job.runtime_policy,
            "speed": job.speed,
            "policy_options": chosen.policy_options,
            "shards": chosen.shards or shards,
            "lease_grace_s": grace_s,
            "frame_log": chosen.frame_log,
            "stream_unwatched": chosen.stream_unwatched,
        } | ({"commit_every_ms": chosen.commit_every_ms} if chosen.commit_every_ms else {})

    def instances(self, job: RunRequest, urls: Sequence[str]) -> list[list[InstanceConfig]]:
        models, sandboxes = job.scenario.models, job.scenario.sandboxes

        def model(n: int) -> InstanceConfig:
            return InstanceConfig(
                name=model_name(n),
                pool=MODEL_POOL,
                slots=models.slots,
                url=urls[n],
                engine="vllm" if models.spec().poses_as_vllm else "standin",
                store_tokens=models.store_tokens,
            )

        def sandbox(n: int) -> InstanceConfig:
            return InstanceConfig(name=sandbox_name(n), slots=sandboxes.slots)

        return [
            *([model(n) for n in group] for group in self.model_groups),
            *([sandbox(n) for n in group] for group in self.sandbox_groups),
        ]


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def standins_name(index: int) -> str:
    return f"standins-{index}"


def generator_name(index: int) -> str:
    return f"load-{index}"


def role_of(name: str, config: ClusterConfig) -> str:
    """What a process's cost is counted under."""
    for node in config.nodes:
        if node.name == name and node.instances:
            return "sandboxes" if node.instances[0].pool == SANDBOX_POOL else "models"
    return name.partition("-")[0]


def model_specs(plan: WorkPlan, speed: float) -> list[ModelSpec]:
    """Viewers and tool calls need a stream of tokens, whichever adapter reads it."""
    scenario = plan.scenario
    specs = [scenario.models.spec(factor / speed) for factor in plan.model_factors()]
    by_token = scenario.load.watched or any(kind.offered_tools for kind in scenario.kinds)
    return [replace(spec, by_token=True) for spec in specs] if by_token else specs


def shared_tier(job: RunRequest) -> Tier | None:
    if job.policy == POOLED:
        return PooledTier()
    models = job.scenario.models
    blocks = models.shared_host_blocks
    if on_disks := models.instances * ((models.store_disk_tokens or 0) // models.block_tokens):
        return TierWithDisks(blocks, on_disks)
    return HostTier(blocks) if blocks else None


def setup_for(plan: WorkPlan, speed: float, records: str) -> Setup:
    scenario = plan.scenario
    kinds = [kind for kind in scenario.kinds if kind.share]
    slow = {sandbox_name(n): f for n, f in enumerate(plan.sandbox_factors()) if f != 1}
    bytes_per_token, boxes = scenario.models.bytes_per_token, scenario.sandboxes
    return Setup(
        plan.tools(),
        bytes_per_token,
        speed,
        boxes.restore_s,
        slow,
        records,
        boxes.shared,
        boxes.source_text,
        scenario.models.source_text,
        max((kind.offered_tools for kind in scenario.kinds), default=0),
        bool(scenario.load.watched),
        sorted({it.runs_in for kind in kinds for it in kind.tools.values() if it.runs_in}),
        sorted({(it.style, it.offered_tools) for it in kinds if it.style in FRAMEWORK_PACKAGES}),
    )


def _sample(plan: WorkPlan) -> list[TurnWork]:
    """Some turns. Raises `ConfigError` if a model server could never serve one of them."""
    scenario, turns = plan.scenario, list[TurnWork]()
    for number in range(min(_SAMPLE_SESSIONS, 2 * scenario.load.sessions)):
        session, planned = plan.session(number)
        turns += islice(planned, session.has_history, _SAMPLE_TURNS)
    check_fits(turns, scenario.models.spec())
    return turns


def check_fits(turns: Iterable[TurnWork], spec: ModelSpec) -> None:
    steps = (step for turn in turns for agent in turn.agents for step in agent.steps)
    longest = max((s.prompt_tokens + s.tokens for s in steps if s.name == MODEL), default=0)
    if spec.blocks_in(longest) * spec.block_tokens > spec.cache_tokens:
        raise ConfigError(f"a chat reaches {longest:,} tokens, which is over models.cache_tokens")


def step_rates(plan: WorkPlan, speed: float) -> tuple[float, float]:
    """A rough guess at the model steps and the tool steps in a real second.

    Zeros if only the runtime's own speed limits them: then no number of processes is enough, and
    the fewest do the most work for their CPU.
    """
    scenario = plan.scenario
    model_steps = tool_steps = 0
    life_s = overhead_s = model_s = tool_s = 0.0
    for turn in _sample(plan):
        life_s += turn.floor_s + turn.think_s
        overhead_s += max(len(agent.steps) for agent in turn.agents) * _STEP_OVERHEAD_S * speed
        for step in (step for agent in turn.agents for step in agent.steps):
            if step.name == MODEL:
                model_steps, model_s = model_steps + 1, model_s + step.warm_s
            else:
                tool_steps, tool_s = tool_steps + 1, tool_s + step.warm_s
    if life_s < overhead_s:
        return 0.0, 0.0
    models, sandboxes = scenario.models, scenario.sandboxes
    bottleneck_s = max(
        (life_s + overhead_s) / scenario.load.sessions,
        model_s / (models.instances * models.slots),
        tool_s / (sandboxes.instances * sandboxes.slots),
    )
    return model_steps * speed / bottleneck_s, tool_steps * speed / bottleneck_s


def _watched_tokens(plan: WorkPlan) -> float:
    """A rough guess at the tokens that viewers get for each model step."""
    if not (share := plan.scenario.load.watched):
        return 0.0
    steps = (step for turn in _sample(plan) for agent in turn.agents for step in agent.steps)
    return share * fmean([step.tokens for step in steps if step.name == MODEL] or [0])


def lay_out(job: RunRequest, plan: WorkPlan, cores: int) -> ProcessLayout:
    """Few processes at small sizes: a step is cheap when it shares its commit and its frames."""
    scenario, chosen = job.scenario, job.scenario.cluster
    model_rate, tool_rate = step_rates(plan, job.speed)

    token_rate = 0.0 if job.sim or job.peer else model_rate * _watched_tokens(plan)

    def sized(rate: float, per_process: float, share_of_cores: float, tokens: float = inf) -> int:
        """`tokens` is how many watched ones a process can take in a second."""
        wanted = ceil(rate / per_process + token_rate / tokens)
        return max(1, min(wanted, int(cores * share_of_cores)))

    steps_a_host = 850 if scenario.faults else 1700  # Survivors need room for a takeover.
    hosts = chosen.hosts or max(
        3 if scenario.faults else 2, sized(model_rate + tool_rate, steps_a_host, 0.35, 25_000)
    )
    seats, models, sandboxes = scenario.load.sessions, scenario.models, scenario.sandboxes
    fitting = ceil((models.instances + sandboxes.instances) / _INSTANCES_PER_CELL)
    cells = chosen.cells or min(fitting, models.instances, sandboxes.instances)
    cells = cells if chosen.ledgers and not (job.rig or job.peer) else 1
    hosts = cells * max(ceil(hosts / cells), 1 if chosen.hosts else 2)
    pools = {"host": hosts, "model": models.instances, "sandbox": sandboxes.instances}
    drawn = [_draw(job, number, pools | {"seat": seats}) for number in range(len(scenario.faults))]

    def dealt(pool: str, size: int, processes: int) -> list[list[int]]:
        apart = (
            hit for f, hit in zip(scenario.faults, drawn, strict=True) if not f.spares_processes
        )
        parts = 1 if pool == "seat" else cells
        return _deal(size, processes, [hit.get(pool, set()) for hit in apart], parts)

    generators = 1 if job.cap or job.peer or job.sim else ceil(seats / _SEATS_PER_GENERATOR)
    generators = 1 if job.cap else max(generators, sized(0, 1, 0.3, 15_000))
    deployed = DEPLOY_WAVES if any(fault.do == "deploy" for fault in scenario.faults) else 1
    model_nodes = chosen.model_nodes or max(deployed, sized(model_rate, 1200, 0.2, 30_000))
    sandbox_nodes = chosen.sandbox_nodes or max(deployed, sized(tool_rate, 2500, 0.1))
    layout = ProcessLayout(
        hosts,
        cells * (ceil((chosen.globals or 0) / cells) or (2 if scenario.faults else 1)),
        chosen.workers or 1,
        dealt("model", models.instances, model_nodes),
        dealt("sandbox", sandboxes.instances, sandbox_nodes),
        dealt("model", models.instances, chosen.standins or sized(model_rate, 700, 0.3, 28_000)),
        [
            Crowd(group, job.cap and ceil(job.cap * len(group) / seats), bool(scenario.faults))
            for group in dealt("seat", seats, 1 if job.peer else chosen.generators or generators)
        ],
        [],
        cells,
    )
    for index, crowd in enumerate(layout.crowds):
        crowd.stored = list(plan.stored()[index :: len(layout.crowds)])
    layout.planned_faults = [
        _planned_fault(layout, *pair) for pair in zip(scenario.faults, drawn, strict=True)
    ]
    return layout


def _draw(job: RunRequest, number: int, pools: dict[str, int]) -> dict[str, set[int]]:
    fault = job.scenario.faults[number]
    rng = Random(repr((job.scenario.seed, "fault", number)))
    return {
        pool: set(rng.sample(range(size), fault.victims(size)))
        for pool, size in pools.items()
        if fault.target == pool or fault.do == "split"
    }


def _deal(size: int, processes: int, victims: Sequence[set[int]], cells: int) -> list[list[int]]:
    """Only those of one cell that the very same faults hit share a process."""
    alike: dict[tuple[int, ...], list[int]] = {}
    for member in range(size):
        alike.setdefault((member % cells, *(member in hit for hit in victims)), []).append(member)
    groups = []
    for (cell, *_), members in sorted(alike.items()):
        in_cell = len(range(cell, size, cells))
        parts = min(len(members), ceil(ceil(processes / cells) * len(members) / in_cell))
        groups += [members[part::parts] for part in range(parts)]
    return groups


def _planned_fault(layout: ProcessLayout, fault: Fault, hit: dict[str, set[int]]) -> PlannedFault:
    def holding(groups: Iterable[list[int]], pool: str, first: int = 0) -> list[int]:
        return [n for n, group in enumerate(groups, first) if group[0] in hit.get(pool, ())]

    nodes = holding(layout.model_groups, "model")
    nodes += holding(layout.sandbox_groups, "sandbox", len(layout.model_groups))
    names = [
        *(f"host-{n}" for n in sorted(hit.get("host", ()))),
        *(f"instances-{n}" for n in nodes),
        *map(standins_name, holding(layout.standin_groups, "model")),
        *map(generator_name, holding((crowd.seats for crowd in layout.crowds), "seat")),
    ]
    models, sandboxes = (sorted(hit.get(pool, ())) for pool in ("model", "sandbox"))
    return PlannedFault(fault, [] if fault.spares_processes else names, models, sandboxes)
