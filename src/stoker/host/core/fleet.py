"""A host's view of the instances: which may be given work, and which are lost."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.host.core.failure_detector import FailureDetector
from stoker.host.core.grace import Promises
from stoker.limits import SILENCE_S
from stoker.membership import POLL_S, EnrolledNode
from stoker.policy.interface import Dispatcher
from stoker.protocol.signals import Instance, Load
from stoker.protocol.steps import Report

UNANSWERED_S = 3.5
"""A node that is heard but answers no `Sync` for this long cannot hear us."""
BACKLOG_S = 0.1
"""A report that is read this soon after a stall may be as old as the stall."""
REFUSING_S = 10.0
"""A shorter refusal is waited out. Moving a shard starts its sessions' long methods again."""
ENROLMENT_S = 8 * POLL_S
"""A forgotten node's pools stay known for this long. If it still runs, it enrols again by then."""


@dataclass(slots=True, eq=False)
class NodeState:
    member: EnrolledNode
    joined_s: float
    answered_s: float
    answered_round: int = 0
    servers: list["InstanceState"] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    reported_s: float = -inf

    @property
    def heard(self) -> bool:
        return any(not server.lost for server in self.servers)

    def reports(self, now: float) -> bool:
        """It runs, though none of its instances may serve."""
        return now - self.reported_s < UNANSWERED_S


@dataclass(slots=True, eq=False)
class InstanceState:
    """An instance in one incarnation of its node."""

    instance: Instance
    node: NodeState
    heard_s: float
    load: Load | None = None
    """None if the node's last report left it out."""
    draining: bool = False
    """It takes no new work, because it is `drained` or its node is stopping."""
    drained: bool = False
    """An operator has taken it out of use, so no call waits for it to come back."""
    lost: bool = False
    up: bool = False
    """What the policy was last told."""
    stateless_only: bool = False
    """It is a sandbox with no lease, and so counts as lost, but it would run stateless calls."""

    @property
    def usable(self) -> bool:
        return not (self.lost or self.draining)

    def can_run(self, version: str) -> bool:
        versions = self.node.member.versions
        return version in versions or not versions or self.instance.pool != SANDBOX_POOL


class FleetHealth:
    def __init__(self, policy: Dispatcher) -> None:
        self.servers: dict[str, InstanceState] = {}
        self.code = ""
        """The digests of the apps that the sandboxes run."""
        self.nodes: dict[str, NodeState] = {}
        """The node at each address."""
        self.pools: set[str] = set()
        self.added_here: set[str] = set()
        """The pools of the servers that were added in this cell, with or without an instance."""
        self.slots: Counter[str] = Counter()
        """The slots of all the instances in the membership, by pool."""
        self.promises = Promises()
        self._expected: set[str] = set()
        self._policy = policy
        self._detector = FailureDetector(SILENCE_S)
        self._newly_lost: set[str] = set()
        self._last_resorts: list[InstanceState] = []
        self._excused_s = -inf
        self._forgotten_s: dict[str, float] = {}
        """When a node of each pool was forgotten."""
        self._wanted_s: dict[str, float] = {}
        """When a call last found no sandbox with its version of the app."""
        self._refusing_s: dict[str, float] = {}
        """Since when all the servers of a pool that this host reaches have refused work."""
        self._missed: dict[str, list[InstanceState]] = {}
        """For each pool that has done so for long, the servers that were out of reach."""

    def on_membership(
        self, members: Mapping[str, EnrolledNode], draining: frozenset[str], now: float
    ) -> None:
        current = {m.address: m for m in members.values() if m.role == "instances"}
        self.code = " ".join(sorted({member.code for member in current.values()} - {""}))
        for address, node in list(self.nodes.items()):
            member = current.get(address)
            if member is None or member.incarnation != node.member.incarnation:
                if member is None and node.member.name not in members:  # It has been forgotten.
                    self._forgotten_s |= {server.instance.pool: now for server in node.servers}
                self._remove(self.nodes.pop(address).servers[:], now)
        for address, member in current.items():
            node = self.nodes.setdefault(address, NodeState(member, now, now))
            node.member, listed = member, {instance.name for instance in member.instances}
            if gone := [server for server in node.servers if server.instance.name not in listed]:
                self._forgotten_s |= {server.instance.pool: now for server in gone}
                self._remove(gone, now)
            for instance in member.instances:
                server = self._server(node, instance, now)
                server.drained = instance.name in draining or member.name in draining
                server.draining = server.drained or member.stopping
                self._tell(server, now)
        self.slots.clear()
        for server in self.servers.values():
            self.slots[server.instance.pool] += server.instance.slots
        self.pools.update(self.slots)

    def expect_pools(self, pools: set[str], now: float) -> None:
        """Note the added servers' pools. Their calls wait while they have no instance."""
        self._forgotten_s |= dict.fromkeys(self._expected - pools, now)
        self._expected = pools
        self.pools |= pools

    def running(self, now: float) -> list[EnrolledNode]:
        """The nodes that report, or have not had the time to."""
        since_s = now - UNANSWERED_S
        nodes = self.nodes.values()
        return [
            it.member for it in nodes if max(it.reported_s, it.joined_s, self._excused_s) > since_s
        ]

    def on_report(self, address: str, report: Report, now: float) -> None:
        node = self.nodes.get(address)
        if node is None or node.member.incarnation != report.incarnation:
            return
        node.warnings, node.reported_s = report.warnings, now
        loads = {load.instance: load for load in report.loads}
        hears_us = now - node.answered_s < UNANSWERED_S
        for server in node.servers:
            server.load = load = loads.get(server.instance.name)
            is_a_sandbox = server.instance.pool == SANDBOX_POOL
            server.stateless_only = load is None and is_a_sandbox and report.runs_tools and hears_us
            if load is None:
                self._tell(server, now)
                continue
            if hears_us:
                if server.heard_s > node.joined_s:
                    self._detector.heard_after(inf if server.lost else now - server.heard_s, now)
                server.heard_s = now
                server.lost = False
            if load.refusing or not server.up:
                self._tell(server, now)
            if server.up:
                self._policy.on_load(load, now)

    def excuse(self, now: float) -> None:
        """The silence was ours, or the ledger's: start every wait again."""
        self._excused_s = now
        for node in self.nodes.values():
            if node.heard:
                node.answered_s = now
        for server in self.servers.values():
            if not server.lost:
                server.heard_s = now

    def take_lost(self, now: float) -> set[str]:
        """The instances that were lost since the last call."""
        servers = self.servers.values()
        if silent := [s for s in servers if now - s.heard_s > SILENCE_S and not s.lost]:
            patient_s = self._detector.limit_s(now)
            for server in silent:
                if now - server.heard_s > patient_s:
                    server.lost = True
                    self._newly_lost.add(server.instance.name)
                    self._tell(server, now)
        unleased = [s for s in servers if s.stateless_only]
        self._last_resorts = unleased if unleased and SANDBOX_POOL not in self.reach() else []
        for server in unleased:
            if now - server.node.reported_s > self._detector.limit_s(now):
                server.stateless_only = False
        lost, self._newly_lost = self._newly_lost, set()
        self._drop_forgotten_pools(now)
        return lost

    def _drop_forgotten_pools(self, now: float) -> None:
        for pool, since_s in list(self._forgotten_s.items()):
            if now - max(since_s, self._excused_s) > ENROLMENT_S:
                del self._forgotten_s[pool]
                if pool not in self.slots and pool not in self._expected:
                    self.pools.discard(pool)

    def reach(self) -> dict[str, int]:
        """How many instances of each pool are neither lost nor drained."""
        return dict(Counter([s.instance.pool for s in self.servers.values() if s.usable]))

    def proven_reach(self, now: float) -> dict[str, int]:
        """Count, by pool, the instances that have just reported. A host that is new, was away or
        has longer timeouts has yet to miss the instances that the other hosts know to be dead."""
        since_s = max(now - SILENCE_S, self._excused_s + BACKLOG_S)
        heard = [s for s in self.servers.values() if s.heard_s > since_s and s.load is not None]
        return dict(Counter([s.instance.pool for s in heard if s.usable]))

    def starved_pools(self, now: float) -> list[str]:
        """Those in which all that this host reaches has refused work, while it missed a server.
        One stays so until such a server is heard, or each end of a rate limit would move shards."""
        servers = self.servers.values()
        refusing = self.reach().keys() - {s.instance.pool for s in servers if s.up}
        self._refusing_s = {pool: self._refusing_s.get(pool, now) for pool in sorted(refusing)}
        for pool, since_s in self._refusing_s.items():
            if now - since_s > REFUSING_S:
                self._missed[pool] = [s for s in servers if s.lost and s.instance.pool == pool]
        for pool, missed in list(self._missed.items()):
            if not (missed and all(s.lost and s in s.node.servers for s in missed)):
                del self._missed[pool]
        return list(self._missed)

    def _absent_pools(self) -> dict[str, NodeState]:
        """Map each pool whose every instance is lost to a node that had one."""
        servers = self.servers.values()
        heard = {
            server.instance.pool for server in servers if not server.lost or server.stateless_only
        }
        return {s.instance.pool: s.node for s in servers if s.instance.pool not in heard}

    def warnings(self, now: float) -> list[str]:
        heard = (node for node in self.nodes.values() if node.reports(now))
        advice = " If its node has been removed for good, run `stoker forget {}`."
        absent = [
            f"No instance of {pool} is serving, so its calls wait."
            + ("" if node.reports(now) else advice.format(node.member.name))
            for pool, node in self._absent_pools().items()
        ]
        if not self.serves(SANDBOX_POOL) and any(
            s.lost and s.stateless_only for s in self.servers.values()
        ):
            absent.append("No sandbox reaches every ledger, so calls of stateful objects wait.")
        return [*(warning for node in heard for warning in node.warnings), *absent] + [
            f"Calls are waiting for a sandbox that has version {version!r} of the app."
            for version, wanted_s in self._wanted_s.items()
            if now - wanted_s < UNANSWERED_S
        ]

    def sandboxes_with(self, version: str, now: float) -> list[InstanceState]:
        sandboxes = (s for s in self.servers.values() if s.up and s.instance.pool == SANDBOX_POOL)
        if not (found := [server for server in sandboxes if server.can_run(version)]):
            self._wanted_s[version] = now
        return found

    def last_resorts(self, version: str) -> list[InstanceState]:
        """The sandboxes for a stateless call when all are lost or drained."""
        able = (s for s in self._last_resorts if self.servers.get(s.instance.name) is s)
        return [s for s in able if s.stateless_only and not s.draining and s.can_run(version)]

    def serves(self, pool: str) -> bool:
        return any(s.up and s.instance.pool == pool for s in self.servers.values())

    def _server(self, node: NodeState, instance: Instance, now: float) -> InstanceState:
        server = self.servers.get(instance.name)
        if server is not None and server.node is node and server.instance == instance:
            return server
        if server is not None:
            server.load = None
            self._tell(server, now)
            server.node.servers.remove(server)
        server = self.servers[instance.name] = InstanceState(instance, node, now)
        node.servers.append(server)
        return server

    def _remove(self, servers: list[InstanceState], now: float) -> None:
        for server in servers:
            server.lost = True
            self._tell(server, now)
            self._newly_lost.add(server.instance.name)
            del self.servers[server.instance.name]
            server.node.servers.remove(server)

    def _tell(self, server: InstanceState, now: float) -> None:
        willing = server.load is not None and not server.load.refusing
        # A step that went to a restarted instance before its loss was handled would be sent again.
        up = willing and server.usable and server.instance.name not in self._newly_lost
        if up != server.up:
            server.up = up
            if up:
                self._policy.instance_up(server.instance, now)
            else:
                self._policy.instance_down(server.instance.name, now)
