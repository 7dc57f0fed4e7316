"""Who is in a cell. Nodes enrol here; whether they are alive is learnt from their traffic."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from math import inf
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from stoker.config import NodeConfig, Role
from stoker.errors import ConfigError
from stoker.ledger.interface import Guard, Items, Ledger, LedgerUnavailable, Put, Range, Write
from stoker.ledger.replica import Replica
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.protocol.signals import Instance
from stoker.settings import PLACEMENT, SERVER, AddedServer, InstancePlacement, decoded, server_of

POLL_S = 0.5
TOLD_S = 1.5
"""A node polls only if it has not been told the version for this long. A host reads it with each
heartbeat, and passes it on in each `Sync`."""

VERSION = b"directory/version"
MEMBERS = b"directory/member/"
DRAINING = b"directory/draining/"
SETTINGS = b"settings/"
TICKET_KEY = b"door/secret"
"""It signs the tickets of refused sessions, and is the same in every cell."""
LINEAGE = b"cluster/lineage"
"""A token that each restore draws. A cluster that was never restored has none."""


class EnrolledNode(Struct, frozen=True):
    stored_format: ClassVar[int] = 6
    name: str
    role: Role
    address: str
    incarnation: str
    instances: tuple[Instance, ...] = ()
    versions: tuple[str, ...] = ()
    """The versions of the app that it can run, newest first. Empty if it runs no user code."""
    serial: int = 0
    """Above that of every node that had enrolled before this one started."""
    added: tuple[str, ...] = ()
    """The instances that it carries for a `InstancePlacement`, and not for its file."""
    grace_s: float = 0.0
    """How long its sandboxes' lease may last on hosts' promises. See `protocol.grace`."""
    code: str = ""
    """The digest of the app that its sandboxes run."""
    stopping: bool = False
    """It drains, because it has been asked to stop. Unlike an operator's drain, that ends with
    this incarnation, so calls that only this node could serve wait for it to come back."""
    joined: bool = False
    """No file lists it, so its entry is removed once it has stopped."""


def _current(
    entries: Iterable[EnrolledNode], placed: Mapping[str, InstancePlacement]
) -> dict[str, EnrolledNode]:
    """Entries outlive their nodes, so an address or an instance belongs to its latest claimant,
    unless it has been placed on another."""
    members: dict[str, EnrolledNode] = {}
    addresses: set[str] = set()
    instances: set[str] = set()
    for entry in sorted(entries, key=lambda entry: (entry.serial, entry.name), reverse=True):
        if entry.address not in addresses:
            addresses.add(entry.address)
            moved = {it for it in entry.added if it in placed and placed[it].node != entry.name}
            own = tuple(
                it for it in entry.instances if not (it.name in instances or it.name in moved)
            )
            instances.update(each.name for each in own)
            members[entry.name] = replace(entry, instances=own)
    return dict(sorted(members.items()))


def _keys_of(name: str) -> list[Range]:
    return [Range.key(prefix + name.encode()) for prefix in (MEMBERS, DRAINING)]


class Membership:
    """A node's copy of the membership. It is read again only when its version has changed."""

    def __init__(
        self, ledger: Ledger, incarnation: str, on_change: Callable[[], None] = lambda: None
    ) -> None:
        self._ledger = ledger
        self._incarnation = incarnation
        self._on_change = on_change
        self._changes = 0
        self._settings_stamp: Items = []
        self.version: bytes | None = None
        self._told_s = -inf
        self._outdated = asyncio.Event()
        self._entries: dict[str, EnrolledNode] = {}
        self.members: dict[str, EnrolledNode] = {}
        self.draining: frozenset[str] = frozenset()
        """Names of nodes and of instances."""
        self.drained_by_hand: frozenset[str] = frozenset()
        """The others are added instances that have lost their placements, or whose entry drains."""
        self.servers: dict[str, AddedServer] = {}
        self.placements: dict[str, InstancePlacement] = {}
        self.settings = Replica(ledger, SETTINGS, self._new_version)
        """The cluster's settings that change while it runs. Hosts pass them between cells."""

    async def keep(self, describe: Callable[[], EnrolledNode]) -> None:
        """Stay enrolled and up to date until cancelled. The entry is compared on each poll, since
        an earlier incarnation's write of it may land late. Raises if a later one has enrolled."""
        serial = 0

        def is_enrolled() -> bool:
            member = replace(describe(), serial=serial)
            return self._entries.get(member.name) == member

        while True:
            self._outdated.clear()
            with suppress(LedgerUnavailable):
                await self.refresh()
                serial = serial or 1 + max((e.serial for e in self._entries.values()), default=0)
                member = replace(describe(), serial=serial)
                entry = self._entries.get(member.name)
                if entry is not None and entry.serial > serial:
                    raise ConfigError(f"{entry.name} has been started again, at {entry.address}")
                if entry != member:
                    await self.enrol(member)
                    await self.refresh()
            while await self._is_still_current() and is_enrolled():
                pass

    @property
    def leaving(self) -> frozenset[str]:
        """The names of all that takes no new work: what is `draining`, and nodes that stop."""
        return self.draining.union(name for name, it in self.members.items() if it.stopping)

    def with_joined_hosts(self, listed: Iterable[NodeConfig], cell: int) -> list[NodeConfig]:
        """Add to a file's nodes the hosts that have joined, and that are not leaving."""
        nodes, leaving = {it.name: it for it in listed}, self.leaving
        for name, it in self.members.items():
            if it.joined and it.role == "host" and name not in leaving:
                nodes[name] = NodeConfig(name=name, role="host", cell=cell, address=it.address)
        return list(nodes.values())

    def enrol_soon(self) -> None:
        """What `keep` describes has changed."""
        self._outdated.set()

    def on_version(self, version: bytes) -> None:
        """Someone has just read it. That is only a hint: the entries come from the ledger."""
        self._told_s = asyncio.get_running_loop().time()
        if version != self.version:
            self._outdated.set()

    async def _is_still_current(self) -> bool:
        """Wait for the next poll, and say whether it can be left out."""
        with suppress(TimeoutError):
            async with asyncio.timeout(POLL_S):
                await self._outdated.wait()
        lately = asyncio.get_running_loop().time() - self._told_s < TOLD_S
        return lately and not self._outdated.is_set()

    async def enrol(self, member: EnrolledNode) -> None:
        await self._change([], Put(MEMBERS + member.name.encode(), stored.encode(member)))

    async def announce(self, *writes: Write) -> None:
        """Make these with a new version, at which every node looks again."""
        await self._change([], *writes)

    async def set_draining(
        self, name: str, draining: bool, still_wanted: Callable[[], bool] = lambda: True
    ) -> None:
        """Guarded, so that a request that timed out cannot land after its own undoing."""
        key = DRAINING + name.encode()
        write = Put(key, stored.encode(name)) if draining else Range.key(key)
        while still_wanted() and not await self._change([Guard(VERSION, self.version)], write):
            await self.refresh()
        await self.refresh()

    async def forget(self, name: str) -> None:
        """Remove a node's entry and its drain. If it runs again, it enrols again."""
        while not await self._change([Guard(VERSION, self.version)], *_keys_of(name)):
            await self.refresh()
        await self.refresh()

    async def retire(self, name: str) -> None:
        """Remove a drained node's entry, unless anything has changed. If it runs again, it enrols
        again, and is still drained."""
        await self._change([Guard(VERSION, self.version)], Range.key(MEMBERS + name.encode()))

    @property
    def superseded(self) -> list[EnrolledNode]:
        """The entries whose addresses later nodes have taken."""
        return [it for name, it in self._entries.items() if name not in self.members]

    async def dismiss(self, name: str) -> None:
        """Remove a node's entry and its drain, unless anything has changed."""
        await self._change([Guard(VERSION, self.version)], *_keys_of(name))

    async def presume_stopping(self, member: EnrolledNode) -> None:
        """Unless anything has changed. If it still runs, it puts its entry right."""
        entry = stored.encode(replace(member, stopping=True))
        await self._change(
            [Guard(VERSION, self.version)], Put(MEMBERS + member.name.encode(), entry)
        )

    def settings_guard(self) -> Guard:
        """It holds for as long as no setting differs from this copy's."""
        stamp = self._settings_stamp
        return Guard(self.settings.stamp.start, stamp[0][1] if stamp else None)

    async def change_settings(
        self, values: Mapping[str, bytes | None], at: float, guard: Guard | None = None
    ) -> bool:
        """They supersede those last read. Under a hundred land together. Returns False, with
        nothing changed, if `guard` does not hold."""
        known, stored_all = self.settings.entries, True
        at_us = max([int(at * 1e6), *(known[name].at_us + 1 for name in values if name in known)])
        entries = {name: TableEntry(at_us, it or b"") for name, it in values.items()}
        if guard is None:
            await self.settings.merge(entries)
        else:
            stored_all = await self.settings.put_if(guard, entries)
        await self.refresh()
        return stored_all

    async def _change(self, guards: list[Guard], *writes: Write) -> bool:
        return (await self._ledger.txn(guards, [*writes, self._new_version()])).ok

    def _new_version(self) -> Put:
        self._changes += 1
        return Put(VERSION, stored.encode((self._incarnation, self._changes)))

    async def refresh(self) -> None:
        """Catch up. Raises `LedgerUnavailable`."""
        known = self.version
        found, stamp = await self._ledger.read([Range.key(VERSION), self.settings.stamp])
        version = found[0][1] if found else None
        if version == self.version:
            return
        spans = [Range.prefix(MEMBERS), Range.prefix(DRAINING)]
        if not stamp or stamp != self._settings_stamp:  # There may be thousands of tenants.
            spans.append(self.settings.span)
        members, drains, *settings = await self._ledger.read(spans)
        if self.version != known:  # another refresh overtook this one, and may be the older
            await self.refresh()
            return
        entries = (stored.decode(value, EnrolledNode) for _, value in members)
        self._entries = {member.name: member for member in entries}
        self._settings_stamp = stamp
        if settings:
            self.settings.on_read(settings[0])
        self.servers = decoded(self.settings, SERVER, AddedServer)
        self.placements = placed = decoded(self.settings, PLACEMENT, InstancePlacement)
        self.members = _current(self._entries.values(), placed)
        self.drained_by_hand = frozenset(stored.decode(value, str) for _, value in drains)
        carried = {name for member in self.members.values() for name in member.added}
        with_entry = {name for name in placed if server_of(name) in self.drained_by_hand}
        self.draining = self.drained_by_hand | with_entry | (carried - placed.keys())
        self.version = version
        self._on_change()
