"""A host's note of the shards that it has seen leave its cell.

A ledger's members cannot tell that all their disks have gone back. This note can, where it matters:
the ledger then has a shard open that the host saw leave.
"""

from pathlib import Path

from stoker.cluster.data.notes import Note
from stoker.config import ClusterConfig
from stoker.host.moving.stale import heads_in, read_holdings
from stoker.host.storage.records import head_key
from stoker.ledger.interface import Ledger


class Departures(Note[int, int]):
    """How many moves each shard had made before it last left."""

    def __init__(self, config: ClusterConfig, host: str, cluster: str) -> None:
        super().__init__(Path(config.data, host, "departures"), cluster, dict[int, int])

    async def are_undone_in(self, ledger: Ledger) -> bool:
        """Whether it has a shard open as it was before it left. Raises `LedgerUnavailable`."""
        if not (left := self.entries):
            return False
        here = heads_in((await read_holdings(ledger))[1], "open")
        return any((it := here.get(head_key(n))) and it.moves <= left[n] for n in left)
