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


def spread(app: str, machines: Sequence[str], models: Sequence[InstanceConfig]) -> ClusterConfig:
    """Ledger members go on the first three machines and global controllers on the first two.
    Every machine gets a host, a sandbox, and a share of the model servers' controllers."""
    if len(set(machines)) < max(3, len(machines)):
        raise ConfigError("name at least 3 machines, each once. For one machine, use `stoker up`")
    members = [
        LedgerMember(
            name=f"ledger-{index}",
            client=_at(machine, 10),
            peer=_at(machine, 11),
            supervisor=_at(machine, 12),
        )
        for index, machine in enumerate(machines[:3])
    ]
    models = [replace(each, timeout_s=each.timeout_s or MODEL_TIMEOUT_S) for each in models]
    nodes = []
    for index, machine in enumerate(machines):
        nodes.append(_node(f"host-{index}", "host", machine, 0))
        if index < 2:
            nodes.append(_node(f"global-{index}", "global", machine, 2))
        sandbox = InstanceConfig(name=f"sandbox-{index}", slots=SANDBOX_SLOTS)
        nodes.append(_node(f"sandboxes-{index}", "instances", machine, 4, sandbox))
        if share := models[index :: len(machines)]:
            nodes.append(_node(f"models-{index}", "instances", machine, 6, *share))
    ledgers = [LedgerConfig(members=members)]
    return ClusterConfig(
        app=app, shards=SHARDS_MAX, lease_grace_s=LEASE_GRACE_S, ledgers=ledgers, nodes=nodes
    )


def model_name(pool: str, index: int) -> str:
    return f"model-{re.sub(r'[^A-Za-z0-9_.-]', '_', pool)[:48]}-{index}"


def _at(machine: str, port_offset: int) -> str:
    return f"{f'[{machine}]' if ':' in machine else machine}:{DEFAULT_PORT + port_offset}"


def _node(
    name: str, role: Role, machine: str, port_offset: int, *instances: InstanceConfig
) -> NodeConfig:
    http, address = _at(machine, port_offset), _at(machine, port_offset + 1)
    return NodeConfig(name=name, role=role, address=address, http=http, instances=[*instances])
