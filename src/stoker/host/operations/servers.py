"""Model servers that are added while the cluster runs. See journal/added-servers.md.

Operators say which servers there should be. One host of the cell turns those into instances, by DNS
if need be, and places each on a node. An instance with no placement drains, and its node drops it.
"""

import asyncio
import re
import socket
from collections import Counter
from contextlib import suppress

from msgspec.structs import replace
from yarl import URL

from stoker.config import SANDBOX_POOL, InstanceConfig
from stoker.context import NodeContext
from stoker.errors import BadRequest, Conflict, NotFound
from stoker.host.core.fleet import FleetHealth
from stoker.membership import EnrolledNode, Membership
from stoker.protocol import stored
from stoker.protocol.operations import (
    AddServer,
    Carried,
    OfServers,
    ReadServers,
    ServerList,
    ServerView,
)
from stoker.settings import DNS_SCHEME, PLACEMENT, SERVER, AddedServer, InstancePlacement, server_of

LOOK_UP_S = 5.0
ADDRESSES_MAX = 1000
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
_NO_ADDRESS = (socket.EAI_NONAME, socket.EAI_NODATA)


async def look_up(host: str) -> list[str]:
    """Its IPv4 addresses, or else its IPv6 ones. Raises `OSError` if DNS gives no answer."""
    try:
        found = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        if error.errno not in _NO_ADDRESS:
            raise
        return []
    found = [each for each in found if each[0] == socket.AF_INET] or found
    return sorted({str(each[4][0]) for each in found})[:ADDRESSES_MAX]


def _dns_url(config: InstanceConfig) -> URL | None:
    return URL(config.url.removeprefix(DNS_SCHEME)) if config.url.startswith(DNS_SCHEME) else None


class ServerAdmin:
    def __init__(self, ctx: NodeContext, membership: Membership, fleet: FleetHealth) -> None:
        self._ctx = ctx
        self._membership = membership
        self._fleet = fleet
        self._addresses: dict[str, list[str]] = {}
        """The last answer for each DNS name."""
        self._asked_s: dict[str, float] = {}
        self._now = asyncio.get_running_loop().time

    def on_membership(self) -> None:
        self._fleet.expect_pools({it.config.pool for it in self._own().values()}, self._now())

    # Requests

    async def answer(self, request: OfServers) -> ServerList:
        """Answer a request about this cell's servers."""
        if isinstance(request, ReadServers):
            return ServerList([*map(self._view, self._own().values())])
        if isinstance(request, AddServer):
            await self._check(request.config)
            server = AddedServer(self._ctx.node.cell, request.config)
        elif request.name in self._own():
            self._require_pool_to_outlast(server := self._own()[request.name])
            server = replace(server, removing=True)
        else:
            self._require_unused(request.name)
            raise NotFound(f"no server named {request.name!r} has been added, or it is gone")
        await self._set({SERVER + server.config.name: server})
        return ServerList([self._view(server)])

    async def _check(self, config: InstanceConfig) -> None:
        if config.pool in ("", SANDBOX_POOL):
            raise BadRequest("a model server needs the `pool` that it serves")
        if not _NAME.fullmatch(config.name):
            raise BadRequest(
                "a server's name is 1 to 63 letters, digits, dots, dashes or underscores"
            )
        if config.url.startswith(DNS_SCHEME) and not config.url.startswith(f"{DNS_SCHEME}http://"):
            raise BadRequest("instances that DNS finds are called by address, so use dns+http://")
        if config.name not in self._own():
            self._require_unused(config.name)
        staying = (it.config for it in self._membership.servers.values() if not it.removing)
        for other in (*self._ctx.cluster.instances, *staying):
            if other.name != config.name and _target(other) == _target(config):
                raise Conflict(
                    f"{other.name} is already that server in the pool {config.pool!r}, and Stoker "
                    f"would take the two for separate machines. Raise the slots of {other.name}"
                )
        await self._ctx.vetting.server(replace(config, url=config.url.removeprefix(DNS_SCHEME)))

    def _require_pool_to_outlast(self, server: AddedServer) -> None:
        """A call to a pool that does not exist fails at once, and with it most agents."""
        name, pool, membership = server.config.name, server.config.pool, self._membership
        others = [it.config for it in self._own().values() if not it.removing]
        others += (each for node in self._ctx.cluster.nodes for each in node.instances)
        pools = {it.pool for it in others if it.name != name}
        for member in membership.members.values():
            pools.update(it.pool for it in member.instances if it.name not in member.added)
        if pool not in pools and not server.removing and name not in membership.drained_by_hand:
            raise Conflict(
                f"{name} is the last server of the pool {pool!r}, whose calls would then fail. Add "
                f"its replacement first. To end the pool, run `stoker drain {name}` and remove it"
            )

    def _require_unused(self, name: str) -> None:
        cluster, known = self._ctx.cluster, {*self._fleet.servers, *self._membership.members}
        known |= {each.name for each in cluster.nodes} | {each.name for each in cluster.instances}
        if name in known:
            raise Conflict(
                f"{name} comes from a cluster's file or from DNS, so change it there. "
                f"`stoker drain {name}` takes it out of use at once"
            )

    def _own(self) -> dict[str, AddedServer]:
        return {
            n: it for n, it in self._membership.servers.items() if it.cell == self._ctx.node.cell
        }

    def _view(self, server: AddedServer) -> ServerView:
        placed = self._membership.placements.items()
        found = {name: Carried(name, placement.node, "starting") for name, placement in placed}
        for name, it in self._fleet.servers.items():
            if it.draining or it.lost or it.load:
                found[name] = Carried(
                    name, it.node.member.name,
                    "draining" if it.draining else "lost" if it.lost else "up",
                )  # fmt: skip
        own = [found[name] for name in sorted(found) if server_of(name) == server.config.name]
        return ServerView(server.config, server.removing, own)

    async def _set(self, values: dict[str, AddedServer | InstancePlacement | None]) -> None:
        if values:
            encoded = {name: stored.encode(it) if it else None for name, it in values.items()}
            await self._membership.change_settings(encoded, self._ctx.wall())

    # The work of one host of the cell

    def stand_down(self) -> None:
        """Its answers would be old by the time that it next did this work."""
        for host in self._asked_s:
            self._ctx.warnings.pop(f"dns {host}", None)
        self._ctx.warnings.pop("carriers", None)
        self._addresses, self._asked_s = {}, {}

    async def look_up_names(self) -> None:
        urls = (_dns_url(it.config) for it in self._own().values() if not it.removing)
        hosts, warnings = sorted({url.host or "" for url in urls if url}), self._ctx.warnings
        for host in self._asked_s.keys() - hosts:
            del self._asked_s[host]
            self._addresses.pop(host, None)
            warnings.pop(f"dns {host}", None)

        async def ask(host: str) -> None:
            self._asked_s[host] = self._now()
            with suppress(OSError, UnicodeError):
                self._addresses[host] = await asyncio.wait_for(look_up(host), LOOK_UP_S)
                warnings.pop(f"dns {host}", None)
                return
            warnings[f"dns {host}"] = f"DNS does not answer for {host}, so its servers are kept."

        due_s = self._now() - LOOK_UP_S
        await asyncio.gather(*(ask(it) for it in hosts if self._asked_s.get(it, due_s) <= due_s))

    async def place(self) -> None:
        """Raises `LedgerUnavailable`."""
        membership, own, cell = self._membership, self._own(), self._ctx.node.cell
        running = self._fleet.running(self._now())
        carriers = {it.name: it for it in running if it.name not in membership.draining}
        carried = {name for member in running for name in member.added}
        placed = {name: it for name, it in membership.placements.items() if it.cell == cell}
        wanted = {it.name: it for server in own.values() for it in self._instances(server, placed)}
        changes: dict[str, AddedServer | InstancePlacement | None] = {}
        for name, placement in placed.items():
            if placement.config != wanted.get(name) or (
                carriers and placement.node not in carriers
            ):
                changes[PLACEMENT + name] = None
        counts = Counter(each.node for each in placed.values())
        for name in sorted(wanted.keys() - placed.keys() - carried) if carriers else ():
            node = min(carriers.values(), key=lambda member: _burden(member, counts)).name
            changes[PLACEMENT + name] = InstancePlacement(cell, node, wanted[name])
            counts[node] += 1
        in_use = set(map(server_of, (*placed, *carried)))
        changes |= {SERVER + n: None for n, it in own.items() if it.removing and n not in in_use}
        await self._set(changes)
        gone = (placed.keys() - wanted.keys()) | {n for n, it in own.items() if it.removing}
        for name in sorted(gone & membership.drained_by_hand):
            await membership.set_draining(name, False)  # or the name would come back drained
        self._ctx.warnings.pop("carriers", None)
        if wanted and not carriers:
            self._ctx.warnings["carriers"] = "Added servers need an instance node that is serving."

    def _instances(
        self, server: AddedServer, placed: dict[str, InstancePlacement]
    ) -> list[InstanceConfig]:
        config = server.config
        if server.removing or (url := _dns_url(config)) is None:
            return [] if server.removing else [config]
        if (addresses := self._addresses.get(url.host or "")) is None:
            return [it.config for name, it in placed.items() if server_of(name) == config.name]
        return [
            replace(config, name=f"{config.name}@{address}", url=str(url.with_host(address)))
            for address in addresses
        ]


def _target(config: InstanceConfig) -> tuple[object, ...]:
    """One address can serve several models, ranks or accounts."""
    url = config.url.rstrip("/").removesuffix("/v1")
    return url, config.pool, config.model or config.pool, config.rank, config.api_key_env


def _burden(member: EnrolledNode, placed: Counter[str]) -> tuple[bool, int, str]:
    """A node that runs tools comes last, since they compete with it for its machine."""
    in_file = [each for each in member.instances if each.name not in member.added]
    runs_tools = any(each.pool == SANDBOX_POOL for each in in_file)
    return runs_tools, len(in_file) + placed[member.name], member.name
