"""All that a node is given. Real processes and the simulator differ only in what is in here."""

import time
from asyncio import Future
from collections import Counter
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from random import Random

from stoker.config import ClusterConfig, LedgerConfig, NodeConfig
from stoker.containment import InternalErrors
from stoker.ledger.interface import Ledger
from stoker.net.interface import Endpoint
from stoker.policy.interface import Policy, Setting
from stoker.protocol.sharding import born_in
from stoker.settings import ChangeChecks, Tenants


class Outbox:
    """One value that outlasts its node's process. This one is for simulations, and is in memory."""

    _value = b""

    def read(self) -> bytes:
        """Return what an earlier process wrote last, if anything."""
        return self._value

    async def write(self, value: bytes) -> None:
        self._value = value


@dataclass(frozen=True, slots=True)
class NodeContext:
    """Nodes read durations from `loop.time()`, dates from `wall`, and chance from `rng`."""

    cluster: ClusterConfig
    """With the ledger and nodes of this node's cell alone."""
    node: NodeConfig
    incarnation: str
    """Unique to this start of the node. No slash in it."""
    endpoint: Endpoint
    ledger: Ledger
    policy: Policy
    rng: Random = field(default_factory=Random)
    wall: Callable[[], float] = time.time
    cpu_s: Callable[[], float] = float
    """The CPU time that the node's event loop has used. Always 0 in a simulation."""
    counters: Counter[str] = field(default_factory=Counter)
    """Events by name, rare paths above all. Metrics show them, and fault tests demand them."""
    warnings: dict[str, str] = field(default_factory=dict)
    """What an operator should know now, as whole sentences by topic. Whoever sets one removes it
    when it is over. Those of hosts and instance nodes are shown by `stoker status` and the page."""
    hidden: tuple[str, ...] = ()
    """The folders that its workers must not read."""
    pending_mounts: Callable[[], Future[None] | None] | None = None
    """With `hidden`: what a call must wait for, if its worker lacks one of the node's mounts."""
    joined: bool = False
    """The cluster's file does not list it, so it leaves the cluster when it stops."""
    founders: int = 1
    """How many cells the cluster began with. 0 if this node's was not one of them."""
    other_hosts: Mapping[int, Sequence[str]] = field(default_factory=dict)
    """The addresses that the file gives for the hosts of the other cells."""
    open_ledger: Callable[[LedgerConfig], Ledger] | None = None
    """Opens another cell's ledger. The caller closes it."""
    earlier_ids: Mapping[int, Set[str]] = field(default_factory=dict)
    """What the ledger holds under the gateway's `SPARES_KEY`."""
    note_departures: Callable[[Mapping[int, int]], None] | None = None
    """Keeps, outside the ledger, how many moves some shards had made before they left the cell."""
    unsent_bills: Outbox | None = None
    """Where a host keeps its gateway's bills while the ledger cannot take them."""

    @property
    def born(self) -> range:
        """The shards that this node's cell began with. Once a shard has a head, that decides."""
        return born_in(self.node.cell, self.founders, self.cluster.shards)

    process: str = ""
    """Set if the process replaces another in place, and so has that one's incarnation."""

    @property
    def token(self) -> str:
        """Unique to this process."""
        return self.incarnation + self.process

    vetting: ChangeChecks = field(default_factory=ChangeChecks)
    tenants: Tenants = field(init=False)
    """As they are now. `cluster` has only the file's."""
    errors: InternalErrors = field(init=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "tenants", Tenants(self.cluster.tenants))
        errors = InternalErrors(self.node.name, self.counters, self.warnings)
        object.__setattr__(self, "errors", errors)

    @property
    def tick_s(self) -> float:
        """The period of loads, summaries and directives."""
        return max(0.25 / self.cluster.speed, 0.04)

    @property
    def setting(self) -> Setting:
        cluster, weights = self.cluster, self.tenants.weights
        return Setting(self.node.name, self.rng, cluster.speed, cluster.policy_options, weights)
