"""Finds the victims that are known only when a fault is due: whoever leads at that moment."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from random import Random

from stoker.bench.planning.layout import PlannedFault
from stoker.client import AsyncClient
from stoker.cluster.machine.local import LocalCluster
from stoker.errors import StokerError

_LOOK_S = 10.0
"""If nobody leads for this long, as under another fault, the seed decides."""


async def find_victims(
    planned_fault: PlannedFault, cluster: LocalCluster, rng: Random
) -> list[str]:
    fault = planned_fault.fault
    if fault.target == "global":
        names = [node.name for node in cluster.config.nodes if node.role == "global"]
        acting = await _whoever(lambda: _acting_global(cluster), names, rng)
        return sorted(names, key=lambda name: name != acting)[: fault.victims(len(names))]
    if fault.target in ("model", "sandbox", "host"):
        return planned_fault.names
    ledger = rng.randrange(len(cluster.config.ledgers))
    members = [member.name for member in cluster.config.ledgers[ledger].members]
    if fault.target != "ledger":
        leader = await _whoever(lambda: cluster.ledger_leader(ledger), members, rng)
        if fault.target != "ledger-follower":
            return [*planned_fault.names, leader]
        members.remove(leader)
    return rng.sample(members, fault.victims(len(members)))


async def _whoever(ask: Callable[[], Awaitable[str | None]], names: list[str], rng: Random) -> str:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LOOK_S):
            while True:
                with contextlib.suppress(StokerError):
                    if name := await ask():
                        return name
                await asyncio.sleep(0.1)
    return rng.choice(names)


async def _acting_global(cluster: LocalCluster) -> str | None:
    async with AsyncClient(cluster.urls) as client:
        return (await client.stats()).global_controller
