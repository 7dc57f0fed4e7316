"""Refuses a change to a running cluster that would be refused in its file."""

import asyncio

from msgspec.structs import replace

from stoker.cluster.configuration.validation import check_instance
from stoker.cluster.data.served_with import record_served_with
from stoker.cluster.nodes.dryrun import check_engines
from stoker.config import STANDIN_ENGINE, ClusterConfig, InstanceConfig, NodeConfig
from stoker.errors import ConfigError
from stoker.ledger.interface import Ledger
from stoker.sandbox.tenancy import check_tenants_may_share_import
from stoker.settings import ChangeChecks

KEY_PREFIX = "STOKER_KEY_"


class NodeVetting(ChangeChecks):
    def __init__(self, cluster: ClusterConfig, ledger: Ledger) -> None:
        self._cluster = cluster
        self._ledger = ledger
        self._import_check: asyncio.Future[None] | None = None

    async def second_tenant(self) -> None:
        """An import may outlast a request, so a repeat waits for the same one."""
        self._import_check = self._import_check or asyncio.get_running_loop().run_in_executor(
            None, check_tenants_may_share_import, self._cluster
        )
        await asyncio.shield(self._import_check)

    async def server(self, config: InstanceConfig) -> None:
        in_file, key = self._cluster.instances, config.api_key_env
        check_instance(config)
        if key and not key.startswith(KEY_PREFIX) and all(key != it.api_key_env for it in in_file):
            raise ConfigError(
                f"the value of {key} would be sent to that URL. Name a variable that begins with "
                f"{KEY_PREFIX}, or one that a server in the cluster's file uses"
            )
        engines = {each.engine for each in in_file if each.pool == config.pool}
        if STANDIN_ENGINE in engines - {config.engine}:
            raise ConfigError(
                f"stand-ins make up the replies of the pool {config.pool}. Start with a --model"
            )
        node = NodeConfig(name="", role="instances", address="", instances=[config])
        await check_engines(alone := replace(self._cluster, nodes=[node]))
        await record_served_with(self._ledger, alone, serves_clients=False)
