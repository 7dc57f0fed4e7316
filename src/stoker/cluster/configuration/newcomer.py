"""A node that joins a cluster whose file does not list it. See journal/joining-nodes.md."""

from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from stoker.cluster.configuration.validation import check_newcomer
from stoker.config import ClusterConfig, InstanceConfig, NodeConfig
from stoker.errors import ConfigError

Kind = Literal["host", "sandbox", "models"]


@dataclass(frozen=True)
class Newcomer:
    """What the command line says in place of a `[[nodes]]` table."""

    kind: Kind
    address: str
    http: str
    cell: int | None
    slots: int
    memory_bytes: int

    def added_to(self, config: ClusterConfig, name: str) -> ClusterConfig:
        """Return the configuration as this one node sees it. Raises `ConfigError`."""
        if self.cell is None and len(config.cells) > 1:
            raise ConfigError("this cluster has several cells, so say which to join with --cell")
        node = NodeConfig(
            name=name,
            role="host" if self.kind == "host" else "instances",
            cell=config.cells[0] if self.cell is None else self.cell,
            address=self.address,
            http=self.http,
            memory_bytes=self.memory_bytes,
        )
        if self.kind == "sandbox":
            node.instances = [InstanceConfig(name=name, slots=self.slots)]
        check_newcomer(config, node)
        return replace(config, nodes=[*config.nodes, node])
