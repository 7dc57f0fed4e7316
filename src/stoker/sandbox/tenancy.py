"""Tries an app's import as a sandbox would, so that a command can say what sandboxes refuse."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.sandbox.pipe import Catalog, FromWorker
from stoker.sandbox.pool.forker import Forker
from stoker.sandbox.pool.process import ToolWorker


def check_import(config: ClusterConfig) -> None:
    """Raises `ConfigError`. An app that this machine cannot load is left for its nodes to judge."""
    catalog = _try_import(config)
    if refusal := (len(config.tenants) > 1 and catalog.one_tenant) or catalog.refusal:
        raise ConfigError(refusal)


def check_tenants_may_share_import(config: ClusterConfig) -> None:
    """As `check_import`, for what a second tenant would change."""
    if refusal := _try_import(config).one_tenant:
        raise ConfigError(refusal)


def _try_import(config: ClusterConfig) -> Catalog:
    with ThreadPoolExecutor(1) as thread:  # The caller may be in an event loop, or not.
        return thread.submit(asyncio.run, _ask_a_worker(config)).result()


async def _ask_a_worker(config: ClusterConfig) -> Catalog:
    catalog = Catalog({})

    def hear(worker: ToolWorker, message: FromWorker) -> None:
        nonlocal catalog
        catalog = message if isinstance(message, Catalog) else catalog
        worker.kill()

    with closing(Forker(config, hidden=(), silent=True)) as forker:
        await ToolWorker(forker, False, False, None, hear).live()
    return catalog
