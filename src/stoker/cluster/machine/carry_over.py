"""Carries what a folder's file says of its nodes into the layout of the next start."""

from collections.abc import Iterator

from msgspec.structs import asdict, replace

from stoker.config import (
    SANDBOX_POOL,
    STANDIN_ENGINE,
    ClusterConfig,
    InstanceConfig,
    NodeConfig,
    split_address,
)
from stoker.errors import ConfigError
from stoker.net.ports import check_free


def sandboxes_of(config: ClusterConfig) -> list[InstanceConfig]:
    return [each for each in config.instances if each.pool == SANDBOX_POOL]


def real_models_of(config: ClusterConfig) -> list[InstanceConfig]:
    return [i for i in config.instances if i.pool != SANDBOX_POOL and i.engine != STANDIN_ENGINE]


def carry_nodes(earlier: list[NodeConfig], planned: list[NodeConfig]) -> list[NodeConfig]:
    """Each planned node keeps the settings of its namesake, and its addresses if they are free."""
    namesakes = {(node.name, node.role): node for node in earlier}
    nodes = []
    for node in planned:
        if old := namesakes.get((node.name, node.role)):
            address = old.address if _is_free(old.address) else node.address
            http = old.http if _is_free(old.http) else node.http
            node = replace(
                old, cell=node.cell, address=address, http=http, instances=node.instances
            )
        nodes.append(node)
    return nodes


def port_if_free(url: str) -> int:
    """Return the port of a stand-in's earlier URL if it is free, or else 0 for any port."""
    address = url.removeprefix("http://")
    return split_address(address)[1] if _is_free(address) else 0


def _is_free(address: str) -> bool:
    try:
        check_free("", address)
    except (ConfigError, ValueError):
        return False
    return True


def differences(earlier: ClusterConfig, config: ClusterConfig) -> Iterator[str]:
    """A phrase for each thing in the earlier file that the new one does not keep."""
    before, after = _settings(earlier), _settings(config)
    for owner, settings in before.items():
        if owner not in after:
            yield f"{owner} is left out"
            continue
        for key, value in settings.items():
            if value not in ("", now := after[owner].get(key)):
                yield f"`{key}` of {owner} was {value!r}, and is now {now!r}"


def _settings(config: ClusterConfig) -> dict[str, dict[str, object]]:
    """List the settings by owner, but for the ledgers', which `folder.ledgers` always keeps."""
    found = {"the cluster": asdict(replace(config, ledgers=[], nodes=[]))}
    for node in config.nodes:
        found[node.name] = asdict(replace(node, instances=[]))
        found |= {each.name: asdict(each) | {"node": node.name} for each in node.instances}
    return found
