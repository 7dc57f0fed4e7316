"""A host's note, on its own disk, of the shards that it has seen leave its cell.

A ledger's members cannot tell that all their disks have gone back. This note can, where it matters:
the ledger then has a shard open that the host saw leave.
"""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from stoker.config import ClusterConfig
from stoker.host.moving.stale import heads_in, read_holdings
from stoker.host.storage.records import head_key
from stoker.ledger.interface import Ledger
from stoker.system.durable import durable_file

log = logging.getLogger(__name__)


class Departures:
    def __init__(self, config: ClusterConfig, host: str, cluster: str) -> None:
        self._path = Path(config.data, host, "departures")
        self._cluster = cluster
        self._moves: dict[int, int] = {}
        """How many moves each shard had made before it last left."""
        self._changed = asyncio.Event()

    def note(self, moves: Mapping[int, int]) -> None:
        self._moves |= moves
        self._changed.set()

    async def keep_saving(self) -> None:
        while await self._changed.wait():
            self._changed.clear()
            await asyncio.to_thread(self.save, dict(self._moves))

    def save(self, moves: dict[int, int]) -> None:
        """A node needs no disk, so one that cannot write goes on."""
        try:
            with durable_file(self._path) as file:
                file.write(msgspec.json.encode({self._cluster: moves}))
        except OSError as error:
            log.warning("cannot note this cell's moves in %s: %s", self._path, error.strerror)

    async def are_undone_in(self, ledger: Ledger) -> bool:
        """Whether it has a shard open as it was before it left. Raises `LedgerUnavailable`."""
        if not (saved := self._saved()):
            return False
        here = heads_in((await read_holdings(ledger))[1], "open")
        return any((it := here.get(head_key(n))) and it.moves <= saved[n] for n in saved)

    def _saved(self) -> dict[int, int]:
        with suppress(OSError, msgspec.DecodeError):
            notes = msgspec.json.decode(self._path.read_bytes(), type=dict[str, dict[int, int]])
            return notes.get(self._cluster, {})
        return {}
