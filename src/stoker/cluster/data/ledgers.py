"""Opens the ledgers that a configuration names."""

import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Ledger
from stoker.ledger.sqlite import SqliteLedger


@contextlib.asynccontextmanager
async def open_ledgers(config: ClusterConfig) -> AsyncIterator[list[Ledger]]:
    """Open them in the order of their cells. With none configured, use `stoker dev`'s SQLite."""
    tables = sorted(config.ledgers, key=lambda ledger: ledger.cell)
    ledgers: list[Ledger] = [EtcdLedger(ledger, config.tls) for ledger in tables]
    ledgers = ledgers or [SqliteLedger(Path(config.data) / "ledger.sqlite")]
    try:
        yield ledgers
    finally:
        for ledger in ledgers:
            await ledger.close()
