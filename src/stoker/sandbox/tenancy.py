"""Tries an app's import before a cluster gets its second tenant, as a sandbox would after it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.sandbox.pipe import Catalog, FromWorker
from stoker.sandbox.pool.forker import Forker
from stoker.sandbox.pool.process import Worker


def check_tenants_may_share_import(config: ClusterConfig) -> None:
    """Raises `ConfigError`. An app that this machine cannot load is left for its nodes to judge."""
    with ThreadPoolExecutor(1) as thread:  # The caller may be in an event loop, or not.
        if refusal := thread.submit(asyncio.run, _ask_a_worker(config)).result():
            raise ConfigError(refusal)


async def _ask_a_worker(config: ClusterConfig) -> str:
    refusal = ""

    def hear(worker: Worker, message: FromWorker) -> None:
        nonlocal refusal
        refusal = message.one_tenant if isinstance(message, Catalog) else ""
        worker.kill()

    with closing(Forker(config, hidden=(), silent=True)) as forker:
        await Worker(forker.fork, False, False, None, hear).live()
    return refusal
