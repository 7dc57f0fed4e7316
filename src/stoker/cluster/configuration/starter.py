"""A first configuration for several machines, for an operator to edit."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from stoker.cluster.configuration.validation import SHARDS_MAX
from stoker.config import (
    DEFAULT_PORT,
    ClusterConfig,
    InstanceConfig,
    LedgerConfig,
    LedgerMember,
    NodeConfig,
    Role,
)
from stoker.errors import ConfigError

SANDBOX_SLOTS = 32
MODEL_TIMEOUT_S = 900.0
LEASE_GRACE_S = 30.0


def spread(
    app: str, machines: Sequence[str], models: Sequence[InstanceConfig], cells: int = 1
) -> ClusterConfig:
    """Give each cell some of the machines, in order, and a share of the model servers."""
    if len(set(machines)) < max(3 * cells, len(machines)):
        raise ConfigError(
            f"name at least {3 * cells} machines, each once. For one machine, use `stoker up`"
        )
    config = ClusterConfig(app=app, shards=SHARDS_MAX, lease_grace_s=LEASE_GRACE_S)
    for cell, share in enumerate(deal(models, cells)):
        start, end = (len(machines) * n // cells for n in (cell, cell + 1))
        ledger, nodes = lay_out_cell(cell, machines[start:end], share, start)
        config.ledgers.append(ledger)
        config.nodes += nodes
    return config


def deal(models: Sequence[InstanceConfig], cells: int) -> list[list[InstanceConfig]]:
    """Give each pool's servers to the cells in turn. If they are fewer, cells share their slots."""
    shares: list[list[InstanceConfig]] = [[] for _ in range(cells)]
    for pool in dict.fromkeys(each.pool for each in models):
        servers = [each for each in models if each.pool == pool]
        for index, server in enumerate(servers):
            sharers = range(index % cells, cells, len(servers))
            for cell in sharers:
                name = server.name if len(sharers) == 1 else f"{server.name}.{cell}"
                shares[cell].append(
                    replace(server, name=name, slots=server.slots // len(sharers) or 1)
                )
    return shares


def lay_out_cell(
    cell: int, machines: Sequence[str], models: Sequence[InstanceConfig], first: int
) -> tuple[LedgerConfig, list[NodeConfig]]:
    """Ledger members go on the first three machines and global controllers on the first two.
    Every machine gets a host, a sandbox, and a share of the model servers' controllers. The names
    are numbered from `first`."""
    members = [
        LedgerMember(
            name=f"ledger-{index}",
            client=_at(machine, 10),
            peer=_at(machine, 11),
            supervisor=_at(machine, 12),
        )
        for index, machine in enumerate(machines[:3], first)
    ]
    models = [replace(each, timeout_s=each.timeout_s or MODEL_TIMEOUT_S) for each in models]
    nodes = []
    for index, machine in enumerate(machines, first):
        nodes.append(_node(f"host-{index}", "host", machine, 0))
        if index < first + 2:
            nodes.append(_node(f"global-{index}", "global", machine, 2))
        sandbox = InstanceConfig(name=f"sandbox-{index}", slots=SANDBOX_SLOTS)
        nodes.append(_node(f"sandboxes-{index}", "instances", machine, 4, sandbox))
        if share := models[index - first :: len(machines)]:
            nodes.append(_node(f"models-{index}", "instances", machine, 6, *share))
    return LedgerConfig(cell=cell, members=members), [replace(it, cell=cell) for it in nodes]


def model_name(pool: str, index: int) -> str:
    return f"model-{re.sub(r'[^A-Za-z0-9_.-]', '_', pool)[:48]}-{index}"


def _at(machine: str, port_offset: int) -> str:
    return f"{f'[{machine}]' if ':' in machine else machine}:{DEFAULT_PORT + port_offset}"


def _node(
    name: str, role: Role, machine: str, port_offset: int, *instances: InstanceConfig
) -> NodeConfig:
    http, address = _at(machine, port_offset), _at(machine, port_offset + 1)
    return NodeConfig(name=name, role=role, address=address, http=http, instances=[*instances])
