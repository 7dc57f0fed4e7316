"""When a fault's victims serve and vote again."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress

from msgspec.structs import replace

from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.members import describe
from stoker.config import ClusterConfig, LedgerConfig
from stoker.errors import Unavailable
from stoker.ledger.etcd import EtcdLedger

_LOOK_S = 0.2


async def recovery(cluster: LocalCluster, victims: Sequence[str]) -> None:
    """A node has recovered once it is ready, and a ledger member once it is sound."""
    for ledger in cluster.config.ledgers:
        if names := {member.name for member in ledger.members}.intersection(victims):
            async with aclosing(sound_members(cluster.config, ledger, _LOOK_S)) as looks:
                while not names <= await anext(looks):
                    pass
    await cluster.wait_ready(None, victims)


async def sound_members(
    config: ClusterConfig, ledger: LedgerConfig, gap_s: float
) -> AsyncGenerator[set[str], None]:
    """At each look, the members that vote, have applied all that any had at the look before, and
    have copied the blobs and frames that they missed."""
    client, newest = EtcdLedger(ledger, config.tls), None
    try:
        while True:
            revisions, running = dict[str, int](), set[str]()
            with suppress(Unavailable):
                statuses = zip(ledger.members, await client.statuses(), strict=True)
                revisions = {member.name: it.header.revision for member, it in statuses if it}
                lines = (await describe(replace(config, ledgers=[ledger]))).splitlines()
                running = {line.partition(":")[0] for line in lines if line.endswith("; running")}
            if newest is not None:
                yield {name for name in running if revisions.get(name, -1) >= newest}
            newest = max(revisions.values(), default=newest)
            await asyncio.sleep(gap_s)
    finally:
        await client.close()
