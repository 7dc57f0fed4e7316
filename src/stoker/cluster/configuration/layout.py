"""Lays a cluster out on one machine: names, roles and free ports."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from stoker.cluster.configuration.validation import listeners
from stoker.config import (
    ClusterConfig,
    InstanceConfig,
    LedgerConfig,
    LedgerMember,
    NodeConfig,
    Role,
)
from stoker.net.ports import LOOPBACK, PortPool

free_port = PortPool().take


def plan(
    base: ClusterConfig,
    groups: Sequence[Sequence[InstanceConfig]] = (),
    *,
    hosts: int = 2,
    globals: int = 2,
    ledgers: int = 1,
    members: int = 3,
    ip_of: Callable[[str], str] = lambda name: LOOPBACK,
) -> ClusterConfig:
    """Fill in `base.nodes`, and add to `base.ledgers`. Each group of instances is one process.

    The names are `host-N`, `global-N`, `instances-N` (in the order of `groups`) and
    `ledger-CELL-MEMBER`, all from 0. `ip_of` gives each its address. Each ledger is a cell,
    and the nodes of each role are dealt among the cells in turn.
    """

    cells = len(base.ledgers) + ledgers or 1
    taken = {listener.port for listener in listeners(base)}
    ports = (port for port in iter(free_port, None) if port not in taken)

    def address(name: str) -> str:
        return f"{ip_of(name)}:{next(ports)}"

    def member(name: str) -> LedgerMember:
        return LedgerMember(
            name=name, client=address(name), peer=address(name), supervisor=address(name)
        )

    def node(role: Role, index: int, instances: Sequence[InstanceConfig] = ()) -> NodeConfig:
        name = f"{role}-{index}"
        return NodeConfig(
            name=name,
            role=role,
            cell=index % cells,
            address=address(name),
            http=address(name),
            instances=[*instances],
        )

    return replace(
        base,
        ledgers=base.ledgers
        + [
            LedgerConfig(cell=cell, members=[member(f"ledger-{cell}-{n}") for n in range(members)])
            for cell in range(len(base.ledgers), len(base.ledgers) + ledgers)
        ],
        nodes=[
            *(node("host", n) for n in range(hosts)),
            *(node("global", n) for n in range(globals)),
            *(node("instances", n, group) for n, group in enumerate(groups)),
        ],
    )
