"""Model servers that are added while the cluster runs. See journal/added-servers.md.

Operators say which servers there should be. One host of the cell turns those into instances, by DNS
if need be, and places each on a node. An instance with no placement drains, and its node drops it.
"""

import asyncio
import re
from collections import Counter
from contextlib import suppress
from math import inf

from msgspec.structs import replace
from yarl import URL

from stoker.config import SANDBOX_POOL, InstanceConfig
from stoker.context import NodeContext
from stoker.errors import BadRequest, Conflict, NotFound
from stoker.host.core.fleet import FleetHealth
from stoker.membership import EnrolledNode, Membership
from stoker.net.names import begin_look_up
from stoker.protocol import stored
from stoker.protocol.operations import (
    AddServer,
    Carried,
    OfServers,
    ReadServers,
    RemoveServer,
    ServerList,
    ServerView,
)
from stoker.settings import (
    DNS_SCHEME,
    FIRST_LIST,
    PLACEMENT,
    SERVER,
    AddedServer,
    InstancePlacement,
    receipt_for,
    server_of,
)

LOOK_UP_S = 5.0
TAKE_UP_S = 8.0
"""A placement that its node has not taken up in this time moves to another."""
PASSED_OVER_S = 60.0
"""For so long afterwards, that node comes last."""
INTERIM, INTERIM_AFTER_S = "@interim", 3.0
"""An instance that must finish its requests before it is placed anew may take long. After this
time a second one, whose name ends so, serves in its place."""
ADDRESSES_MAX = 1000
_SILENT = "DNS does not answer for {}, so its servers are kept."
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")


async def look_up(host: str) -> list[str]:
    """Its IPv4 addresses, or else its IPv6 ones. Raises `OSError` if DNS gives no answer."""
    found = await asyncio.wrap_future(begin_look_up(host))
    return sorted([each for each in found if ":" not in each] or found)[:ADDRESSES_MAX]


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
        self._asking: dict[str, asyncio.Task[None]] = {}
        self._stuck_s: dict[tuple[str, str], float] = {}
        """Since when each instance has waited for a node to take it up, or with none to drain."""
        self._deaf_s: dict[str, float] = {}
        """When each node last failed to take up a placement."""
        self._now = asyncio.get_running_loop().time

    def on_membership(self) -> None:
        """A session may live in any cell, so its calls wait for a pool that only another has."""
        pools = {it.config.pool for it in self._membership.servers.values()}
        self._fleet.expect_pools(pools, self._now())
        here = {it.config.pool for it in self._own().values()}
        self._fleet.added_here = set(here)
        here |= {it.pool for member in self._membership.members.values() for it in member.instances}
        self._ctx.warnings.pop("pools", None)
        if lacking := ", ".join(sorted(pools - here)):
            self._ctx.warnings["pools"] = (
                f"Cell {self._ctx.node.cell} has no server of {lacking}, so those calls wait. "
                "Run `stoker server add` at one of its hosts."
            )

    # Requests

    async def answer(self, request: OfServers) -> ServerList:
        """Answer a request about this cell's servers."""
        if isinstance(request, ReadServers):
            if request.to_share:
                self._require_shareable()
            return ServerList([*map(self._view, self._own().values())])
        name = request.config.name if isinstance(request, AddServer) else request.name
        while True:  # Another host may change what the checks have read.
            unchanged = self._membership.settings_guard()
            receipt = receipt_for(self._membership.settings, SERVER + name, request.request_id)
            if receipt is None:
                if name not in self._own():
                    raise NotFound(f"the change was made, and the server {name!r} is gone")
                return ServerList([self._view(self._own()[name])])
            server = await self._checked(request)
            if seen := self._membership.settings.under(prefix := f"{FIRST_LIST}{name}/"):
                # The operator vouches for whatever is at that address now.
                await self._set(dict.fromkeys(prefix + digest for digest in seen))
                continue
            value = {SERVER + name: stored.encode(server), **receipt}
            if await self._membership.change_settings(value, self._ctx.wall(), unchanged):
                return ServerList([self._view(server)])

    async def _checked(self, request: AddServer | RemoveServer) -> AddedServer:
        if isinstance(request, AddServer):
            await self._check(request.config)
            before = self._own().get(request.config.name)
            if before and before.config.pool != request.config.pool:
                self._require_pool_to_outlast(before)
            server = AddedServer(self._ctx.node.cell, request.config)
        elif request.name in self._own():
            self._require_pool_to_outlast(server := self._own()[request.name])
            server = replace(server, removing=True)
        else:
            self._require_unused(request.name)
            raise NotFound(f"no server named {request.name!r} has been added, or it is gone")
        return server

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
        staying = (it.config for it in self._own().values() if not it.removing)
        for other in (*self._ctx.cluster.instances, *staying):
            if other.name != config.name and other.target == config.target:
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

    def _require_shareable(self) -> None:
        """A server of no stated kind that has not answered may be a hosted API."""
        known, draining = self._fleet.servers, self._membership.draining
        nodes = (it for it in self._ctx.cluster.nodes if it.cell == self._ctx.node.cell)
        listed = [each for node in nodes if node.name not in draining for each in node.instances]
        listed += (it.config for it in self._own().values() if not it.removing)
        answered = set(map(server_of, known))
        for it in listed:
            is_stated = it.shared_cache or it.engine not in ("", "openai")
            if it.url and not (is_stated or it.name in answered or it.name in draining):
                raise Conflict(
                    f"{it.name} has not answered, so it is not known to keep tenants' caches "
                    "apart. Wait for it, drain it, or give it `shared_cache` first"
                )
        for name, server in known.items():
            if server.instance.one_tenant and not server.drained:
                raise Conflict(
                    f"{name} is not known to keep tenants' caches apart, so with a second tenant "
                    "all its calls would fail. Give it `shared_cache` first"
                )

    def _require_unused(self, name: str) -> None:
        cluster, known = self._ctx.cluster, {*self._fleet.servers}
        for member in (members := self._membership.members).values():
            # A node that was lost still lists the added servers that it had.
            known -= {it for it in member.added if server_of(it) == it}
        known |= members.keys()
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
            if it.drained or it.lost or it.load:
                found[name] = Carried(
                    name, it.node.member.name,
                    "draining" if it.drained else "lost" if it.lost else "up",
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
        for asking in self._asking.values():
            asking.cancel()
        self._addresses, self._asked_s, self._asking, self._stuck_s = {}, {}, {}, {}

    async def look_up_names(self) -> None:
        urls = (_dns_url(it.config) for it in self._own().values() if not it.removing)
        hosts, warnings = sorted({url.host or "" for url in urls if url}), self._ctx.warnings
        for host in self._asked_s.keys() - hosts:
            del self._asked_s[host]
            self._asking.pop(host).cancel()
            self._addresses.pop(host, None)
            warnings.pop(f"dns {host}", None)
        for host in hosts:
            if self._now() < self._asked_s.get(host, -inf) + LOOK_UP_S:
                continue
            if host in self._asking and not self._asking[host].done():
                warnings[f"dns {host}"] = _SILENT.format(host)
            else:
                self._asked_s[host] = self._now()
                self._asking[host] = asyncio.create_task(self._ask(host))

    async def _ask(self, host: str) -> None:
        warnings, topic = self._ctx.warnings, f"dns {host}"
        with suppress(OSError, UnicodeError):
            found = self._addresses[host] = await look_up(host)
            warnings.pop(topic, None)
            if not found:
                warnings[topic] = f"{host} has no address in DNS, so it gives no server."
            return
        warnings[topic] = _SILENT.format(host)

    async def place(self) -> None:
        """Raises `LedgerUnavailable`."""
        membership, own, cell = self._membership, self._own(), self._ctx.node.cell
        running = self._fleet.running(self._now())
        leaving = membership.leaving
        carriers = {it.name: it for it in running if it.name not in leaving}
        carried = {name for member in running for name in member.added}
        placed = {name: it for name, it in membership.placements.items() if it.cell == cell}
        wanted = {it.name: it for server in own.values() for it in self._instances(server, placed)}
        changes: dict[str, AddedServer | InstancePlacement | None] = {}
        now = self._now()
        stuck = [(name, "") for name in wanted if name in carried and name not in placed]
        stuck += (
            (name, it.node)
            for name, it in placed.items()
            if it.node in carriers and name not in carriers[it.node].added
        )
        self._stuck_s = {key: self._stuck_s.get(key, now) for key in stuck}
        wanted |= {
            name + INTERIM: replace(config, name=name + INTERIM)
            for name, config in wanted.items()
            if self._needs_interim(name)
        }
        for name, placement in placed.items():
            since_s = self._stuck_s.get((name, placement.node), now)
            if unheard := now - since_s > TAKE_UP_S and len(carriers) > 1:
                self._deaf_s[placement.node] = now
            must_move = unheard or (carriers and placement.node not in carriers)
            if must_move or placement.config != wanted.get(name):
                changes[PLACEMENT + name] = None
        self._deaf_s = {node: at for node, at in self._deaf_s.items() if now - at < PASSED_OVER_S}
        able = [it for it in carriers.values() if it.name not in self._deaf_s] or carriers.values()
        counts = Counter(each.node for each in placed.values())
        for name in sorted(wanted.keys() - placed.keys() - carried) if carriers else ():
            node = min(able, key=lambda member: _burden(member, counts)).name
            changes[PLACEMENT + name] = InstancePlacement(cell, node, wanted[name])
            counts[node] += 1
        in_use = set(map(server_of, (*placed, *carried)))
        await self._set(changes)
        for name in sorted(own.keys() - in_use):
            if (server := membership.servers.get(name)) and server.removing:
                unchanged = membership.settings_guard()  # It may have been added again just now.
                # With no time of its own, it cannot supersede an addition that is on its way.
                await membership.change_settings({SERVER + name: None}, 0, unchanged)
        gone = (placed.keys() - wanted.keys()) | {n for n, it in own.items() if it.removing}
        for name in sorted(gone & membership.drained_by_hand):
            await membership.set_draining(name, False)  # or the name would come back drained
        self._ctx.warnings.pop("carriers", None)
        if wanted and not carriers:
            self._ctx.warnings["carriers"] = "Added servers need an instance node that is serving."

    def _needs_interim(self, name: str) -> bool:
        membership, servers = self._membership, self._fleet.servers
        if name in membership.drained_by_hand:
            return False
        if name + INTERIM not in membership.placements:
            return self._now() - self._stuck_s.get((name, ""), inf) >= INTERIM_AFTER_S
        up = {it for it in (name, name + INTERIM) if it in servers and servers[it].up}
        return name not in membership.placements or up == {name + INTERIM}

    def _instances(
        self, server: AddedServer, placed: dict[str, InstancePlacement]
    ) -> list[InstanceConfig]:
        config = server.config
        if server.removing or (url := _dns_url(config)) is None:
            return [] if server.removing else [config]
        if (addresses := self._addresses.get(url.host or "")) is None:
            # The placements are the only record of the last answer, and may be about to go.
            own = (it.config for name, it in placed.items() if server_of(name) == config.name)
            addresses = sorted({URL(it.url).host or "" for it in own})
            if addresses:
                self._addresses[url.host or ""] = addresses
        return [
            replace(config, name=f"{config.name}@{address}", url=str(url.with_host(address)))
            for address in addresses
        ]


def _burden(member: EnrolledNode, placed: Counter[str]) -> tuple[bool, int, str]:
    """A node that runs tools comes last, since they compete with it for its machine."""
    in_file = [each for each in member.instances if each.name not in member.added]
    runs_tools = any(each.pool == SANDBOX_POOL for each in in_file)
    return runs_tools, len(in_file) + placed[member.name], member.name
