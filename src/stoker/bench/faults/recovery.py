"""When a fault's victims serve and vote again."""

import asyncio
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress

from msgspec.structs import replace

from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.members import describe
from stoker.config import ClusterConfig, LedgerConfig
from stoker.errors import Unavailable
from stoker.ledger.etcd import EtcdLedger

_LOOK_S = 0.2


async def recovery(cluster: LocalCluster, victims: Sequence[str]) -> None:
    """A node has recovered once it is ready. A ledger member must vote, be level with the others,
    and have copied the blobs and frames that it missed."""
    for ledger in cluster.config.ledgers:
        if names := {member.name for member in ledger.members}.intersection(victims):
            await _level(cluster.config, ledger, names)
    await cluster.wait_ready(None, victims)


async def _level(config: ClusterConfig, ledger: LedgerConfig, names: set[str]) -> None:
    async with AsyncExitStack() as stack:
        client = EtcdLedger(ledger, config.tls)
        stack.push_async_callback(client.close)
        newest: int | None = None
        while True:
            with suppress(Unavailable):
                statuses = zip(ledger.members, await client.statuses(), strict=True)
                revisions = {member.name: it.header.revision for member, it in statuses if it}
                if newest is not None and all(revisions.get(n, -1) >= newest for n in names):
                    lines = (await describe(replace(config, ledgers=[ledger]))).splitlines()
                    if names <= {it.partition(":")[0] for it in lines if it.endswith("; running")}:
                        return
                newest = max(revisions.values(), default=None)
            await asyncio.sleep(_LOOK_S)
