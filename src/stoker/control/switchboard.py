"""The synchronous half of a node: it hands each message to one of many local controllers."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.control.controller import Controller
from stoker.control.effects import Outbox, SendMessage
from stoker.control.election import supersedes
from stoker.control.mover import Mover
from stoker.control.owners import Owners
from stoker.control.peers import peers_of
from stoker.limits import SILENCE_S
from stoker.membership import EnrolledNode
from stoker.policy.interface import Scheduler
from stoker.protocol.messages import Message
from stoker.protocol.moves import Offer, OfferAnswer
from stoker.protocol.signals import Instance, Load
from stoker.protocol.steps import (
    Advise,
    Departed,
    Drop,
    Drops,
    Fetch,
    Follow,
    Holding,
    Publish,
    Report,
    Returned,
    Run,
    Sync,
)

_Kin = tuple[str, tuple[str, ...]]


def _kin(instance: Instance, versions: tuple[str, ...]) -> _Kin:
    """Steps move within a pool, and only between sandboxes that have the same code."""
    return instance.pool, versions if instance.pool == SANDBOX_POOL else ()


class Switchboard:
    """Fences off deposed hosts, tracks the membership and the policy, and makes the Reports."""

    def __init__(
        self,
        node: str,
        incarnation: str,
        shards: int,
        scheduler_for: Callable[[Instance], Scheduler],
        counters: Counter[str],
        token: str = "",
    ) -> None:
        """`token` names this process in its offers, if that is not the incarnation's first."""
        self._token = token or incarnation
        self.outbox: Outbox = deque()
        self.owners = Owners(shards)
        self.controllers: dict[str, Controller] = {}
        self._node = node
        self._incarnation = incarnation
        self._scheduler_for = scheduler_for
        self.counters = counters
        self.published: Publish | None = None
        self._loads: dict[str, Load] = {}
        self._listeners: dict[str, None] = {}
        """Hosts and global controllers, by address."""
        self._peer_nodes: dict[str, dict[str, None]] = {}
        """For each node that carries a peer, the instances here that it wants to hear of."""
        self._watchers: dict[str, list[Mover]] = {}
        """For each peer, the controllers here that may offer it steps."""
        self._heard_s: dict[str, float] = {}
        """When each of those peers last reported."""

    def equip(self, instance: Instance, now: float) -> Controller:
        """The instance's controller: a new one, unless it is described just as before."""
        old = self.controllers.get(instance.name)
        if old is not None and old.instance == instance:
            return old
        if old is not None:
            old.retire(now)
        scheduler = self._scheduler_for(instance)
        controller = self.controllers[instance.name] = Controller(
            instance, scheduler, self._token, self.owners, self.outbox, self.counters
        )
        if self.published is not None:
            controller.on_directive(self.published.directive, now)
        return controller

    def remove(self, name: str, now: float) -> None:
        self._loads.pop(name, None)
        if (controller := self.controllers.pop(name, None)) is not None:
            controller.retire(now)

    def on_message(self, sender: str, message: Message, now: float) -> None:
        if type(message) is Run:
            if not self.admits(message.shard, message.epoch, sender):
                return
            if (controller := self.controllers.get(message.instance)) and controller.fits(message):
                controller.on_run(message, now)
            else:
                returned = Returned(message.instance, message.key, message.shard, message.attempt)
                self.outbox.append(SendMessage(sender, returned))
        elif type(message) is Drops:
            self._on_drops(sender, message.drops, now)
        elif type(message) is Drop:
            self._on_drops(sender, (message,), now)
        elif type(message) is Advise:
            if controller := self.controllers.get(message.instance):
                controller.on_advise(message, now)
        elif type(message) is Report:
            for load in message.loads:
                self._heard_s[load.instance] = now
                for mover in self._watchers.get(load.instance, ()):
                    mover.on_load(load, now)
        elif type(message) is Offer:
            if controller := self.controllers.get(message.run.instance):
                controller.on_offer(message, sender, now)
        elif type(message) is OfferAnswer:
            if controller := self.controllers.get(message.source):
                controller.on_answer(message, now)
        elif type(message) is Sync:
            self._on_sync(sender, message, now)
        elif type(message) is Fetch:
            controller = self.controllers.get(message.instance)
            if self.admits(message.shard, message.epoch, sender) and controller:
                controller.on_fetch(message, now)
        elif type(message) is Follow:
            controller = self.controllers.get(message.instance)
            if self.admits(message.shard, message.epoch, sender) and controller:
                controller.on_follow(message)
        elif type(message) is Departed:
            known = self.owners.epochs
            ended = {shard: e + 1 for shard, e in message.epochs.items() if known[shard] <= e}
            known |= ended
            self._drop_steps(ended, now)
        elif type(message) is Publish:
            self._on_publish(message, now)

    def admits(self, shard: int, epoch: int, sender: str) -> bool:
        if epoch == self.owners.epochs[shard] or self.owners.admits(shard, epoch, sender):
            return True
        self.counters["stale_epochs"] += 1
        return False

    def _on_drops(self, sender: str, drops: Iterable[Drop], now: float) -> None:
        for drop in drops:
            controller = self.controllers.get(drop.instance)
            if self.admits(drop.shard, drop.epoch, sender) and controller:
                controller.on_drop(drop, now)

    def _on_sync(self, sender: str, sync: Sync, now: float) -> None:
        self._listeners[sender] = None  # a host that joined while this node had no ledger
        self.owners.synced_s[sender] = now if sync.hears_you else -inf
        known = self.owners.epochs
        shards = {
            shard
            for shard, epoch in sync.epochs.items()
            if epoch == known[shard] or self.admits(shard, epoch, sender)
        }
        self.owners.private_s.update({shard: now for shard in shards if shard < 0})
        for controller in self.controllers.values() if sync.takeover is not None else ():
            controller.on_takeover(shards)
        keys = {
            name: held
            for name, controller in self.controllers.items()
            if shards and (held := controller.on_sync(shards, now))
        }
        queued = [key for name in keys for key in self.controllers[name].queued(keys[name])]
        self.outbox.append(SendMessage(sender, Holding(sync.round, keys, sync.takeover, queued)))

    def _on_publish(self, publish: Publish, now: float) -> None:
        if supersedes(publish, self.published):
            self.published = publish
            for controller in self.controllers.values():
                controller.on_directive(publish.directive, now)

    def on_membership(self, members: Iterable[EnrolledNode], draining: Collection[str]) -> None:
        self._listeners = {}
        pools: defaultdict[_Kin, dict[str, str]] = defaultdict(dict)
        leaving: list[tuple[str, _Kin, str]] = []
        own: tuple[str, ...] = ()
        for member in members:
            if member.name == self._node:
                own = member.versions
            if member.role != "instances":
                self._listeners[member.address] = None
                continue
            for instance in member.instances:
                kin = _kin(instance, member.versions)
                if member.name not in draining and instance.name not in draining:
                    pools[kin][instance.name] = member.address
                elif instance.pool != SANDBOX_POOL:
                    leaving.append((instance.name, kin, member.address))
        rings = {pool: sorted(addresses) for pool, addresses in pools.items()}
        self._peer_nodes, self._watchers = {}, {}
        # A draining server takes no work, but may still hang or fail what it has.
        helpers: dict[str, list[str]] = {}
        for name, kin, address in leaving:
            with_it = sorted([name, *rings.get(kin, ())])
            helpers[name] = peers_of(with_it.index(name), with_it)
            for peer in filter(self.controllers.__contains__, helpers[name]):
                self._peer_nodes.setdefault(address, {})[peer] = None
        for name, controller in self.controllers.items():
            controller.draining = name in draining or self._node in draining
            kin = _kin(controller.instance, own)
            addresses, ring = pools[kin], rings.get(kin)
            peers = helpers.get(name, [])
            if ring and name in addresses:
                peers = peers_of(ring.index(name), ring)
            peers = [peer for peer in peers if peer in addresses]  # Its pool may have changed.
            controller.mover.set_peers({peer: addresses[peer] for peer in peers})
            for peer in peers:
                self._peer_nodes.setdefault(addresses[peer], {})[name] = None
                self._watchers.setdefault(peer, []).append(controller.mover)

    def survey(self, names: Iterable[str], now: float) -> None:
        """Tick these controllers, and keep their loads for the next report."""
        for name in filter(self.controllers.__contains__, names):
            if (load := self.controllers[name].tick(now)) is not None:
                self._loads[name] = load
            else:
                self._loads.pop(name, None)

    def report(
        self,
        now: float,
        warnings: Iterable[str] = (),
        runs_tools: bool = False,
    ) -> None:
        """Send the loads, and forget the peers that have stopped sending theirs."""
        for name in [name for name, heard_s in self._heard_s.items() if now - heard_s > SILENCE_S]:
            del self._heard_s[name]
            for mover in self._watchers.get(name, ()):
                mover.loads.pop(name, None)
        self._drop_orphans(now)
        loads = self._loads
        report = Report(self._node, self._incarnation, [*loads.values()], [*warnings], runs_tools)
        for address in self._listeners:
            self.outbox.append(SendMessage(address, report))
        for address, names in self._peer_nodes.items():
            wanted = [loads[name] for name in names if name in loads]
            self.outbox.append(SendMessage(address, Report(self._node, self._incarnation, wanted)))

    def _drop_orphans(self, now: float) -> None:
        for shard in self.owners.orphaned(now):
            self._drop_steps([shard], now)
            self.owners.forget(shard)

    def _drop_steps(self, shards: Collection[int], now: float) -> None:
        for name, controller in self.controllers.items() if shards else ():
            steps = [step for step in controller.steps() if step.run.shard in shards]
            for step in reversed(steps):  # Or the queued would start as the running end.
                controller.on_drop(Drop(name, step.key, step.run.shard, 0), now)

    def drop_all(self, name: str, now: float) -> None:
        if controller := self.controllers.get(name):
            for step in reversed([*controller.steps()]):
                controller.on_drop(Drop(name, step.key, step.run.shard, 0), now)

    def held(self) -> int:
        return sum(1 for controller in self.controllers.values() for _ in controller.steps())

    def check_invariants(self) -> None:
        for controller in self.controllers.values():
            controller.check_invariants()
