"""Which cluster a ledger holds, and which cluster a node belongs to.

The identity is drawn when a ledger is first used. It is not in a backup, so a restored copy is
another cluster. Nodes show it in their greeting, and demand it of every ledger member.
See journal/cluster-identity.md.
"""

import logging
import secrets
from collections.abc import Collection, Iterable
from pathlib import Path

from msgspec import Struct

from stoker.config import ClusterConfig
from stoker.control.election import TERM_KEY
from stoker.errors import ConfigError
from stoker.host.cluster.atlas import ATLAS
from stoker.ledger.interface import Range
from stoker.membership import MEMBERS, VERSION, EnrolledNode
from stoker.system.durable import durable_file

log = logging.getLogger(__name__)

RUNNING_NODES = (
    Range.prefix(MEMBERS),
    Range.key(VERSION),
    Range.prefix(b"beat/"),
    Range.key(TERM_KEY),
    ATLAS,
)
"""The keys that say which processes run, and where. They are untrue of any copy of the ledger."""


class ClusterIdentity(Struct, frozen=True):
    id: str
    nodes: dict[str, str]
    """The addresses, by name, in the file that it was drawn for. Beyond cell 0, only of hosts."""
    predecessor: str | None
    """The cluster that those nodes may have belonged to before. None: any."""

    @classmethod
    def draw(cls, config: ClusterConfig, predecessor: str | None = None) -> "ClusterIdentity":
        nodes = {
            node.name: node.address for node in config.nodes if node.role == "host" or not node.cell
        }
        return cls(secrets.token_hex(8), nodes, predecessor)

    def admit(
        self,
        config: ClusterConfig,
        mark: "Mark",
        enrolled: Iterable[EnrolledNode],
        hosts: Collection[str] = (),
    ) -> None:
        """Raise unless a node with this file and this past belongs to the cluster. `hosts` are
        the addresses of all cells' hosts, which count since the founders may have been retired."""
        if mark.cluster == self.id:
            return
        if mark.cluster and self.predecessor not in (None, mark.cluster):
            raise ConfigError(
                "the ledger in this file holds another cluster than the one that this node belongs "
                f"to. Correct [[ledgers]], or to move the node to that cluster, delete {mark.path}"
            )
        if any(node.address in hosts for node in config.nodes):
            return
        known = [(member.name, member.address) for member in enrolled] + [*self.nodes.items()]
        if known and set(known).isdisjoint((node.name, node.address) for node in config.nodes):
            name, address = known[0]
            raise ConfigError(
                "the ledger in this file holds another cluster: none of its nodes, "
                f"such as {name} at {address}, is in the file. Correct [[ledgers]], or to join "
                "that cluster, add this node to that cluster's file"
            )


class Mark:
    """A file in a node's data folder that names the cluster that it last joined."""

    def __init__(self, config: ClusterConfig, name: str) -> None:
        self.path = Path(config.data) / name / "cluster-id"
        try:
            self.cluster = self.path.read_text(errors="replace").strip()
        except OSError:
            self.cluster = ""

    def set(self, cluster: str) -> None:
        """A node needs no disk, so one that cannot write goes on. Its file still has to fit."""
        if cluster == self.cluster:
            return
        try:
            self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with durable_file(self.path) as file:
                file.write(f"{cluster}\n".encode())
        except OSError as error:
            log.warning("cannot note this node's cluster in %s: %s", self.path, error.strerror)
