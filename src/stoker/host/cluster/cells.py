"""A host's dealings with the other cells: asking them, and passing on the tables that all share.

A host asks the host of its own rank in each other cell, so it needs one connection for each, and
only once it has something to ask. The first host of each cell compares its tables with the next
cell's, round a ring. So the steady work is the same for any number of cells. See journal/cells.md.
"""

import asyncio
from contextlib import suppress
from math import inf
from typing import cast

from stoker.context import NodeContext
from stoker.errors import StokerError, Unauthorized, Unavailable
from stoker.host.cluster.atlas import Atlas
from stoker.host.cluster.peers import Peers
from stoker.host.cluster.standing import RETIREMENT_KEY, is_replaced
from stoker.host.serving.forwarding import Forwarder
from stoker.host.serving.service import ShardMoved
from stoker.host.shards.ownership import Ownership
from stoker.ledger.interface import read_key
from stoker.ledger.replica import newer
from stoker.membership import Membership
from stoker.protocol.cells import Card, Compare, Compared
from stoker.protocol.requests import Answer, Question, Reply, Request
from stoker.protocol.sharding import encode_owned

COMPARE_S, ALONE_S, GAP_S = 1.0, 10.0, 0.05
"""Between two looks at the tables: at most, at most in a cluster of one cell, and at least."""
ANSWER_WAIT_S = 4.0
"""For a cell's part of a question to all. It allows for one silent host on the way."""
HOSTS_TRIED = 3
SHUN_S = 30.0


class Cells:
    def __init__(
        self,
        ctx: NodeContext,
        membership: Membership,
        peers: Peers,
        ownership: Ownership,
        forwarder: Forwarder,
    ) -> None:
        self.atlas = Atlas(ctx.ledger)
        self._ctx = ctx
        self._membership = membership
        self._peers = peers
        self._ownership = ownership
        self._forwarder = forwarder
        self._tables = membership.settings, self.atlas.table
        self._failed_s: dict[str, float] = {}
        self._stirred = asyncio.Event()
        self._now = asyncio.get_running_loop().time

    def others(self) -> list[int]:
        """List the other cells in the order of the ring, from the next one."""
        own, known = self._ctx.node.cell, {*self._ctx.other_hosts, *self.atlas.cards}
        return sorted(known - self.atlas.removed - {own}, key=lambda cell: (cell < own, cell))

    def is_other(self, cell: int | None) -> bool:
        known = cell in self.atlas.cards or cell in self._ctx.other_hosts
        return known and cell != self._ctx.node.cell and cell not in self.atlas.removed

    def is_up(self, cell: int) -> bool:
        """Whether it has a host that has not failed this one lately."""
        since_s = self._now() - SHUN_S
        return any(self._failed_s.get(it, -inf) < since_s for it in self._hosts_of(cell)[:1])

    def stir(self) -> None:
        """A table may have changed."""
        self._stirred.set()

    async def ask(self, cell: int, request: Question, tries: int = HOSTS_TRIED) -> Answer:
        """One of its hosts answers for it. Another is tried if that one cannot."""
        trouble = "it has no host"
        for address in self._hosts_of(cell)[:tries]:
            try:
                return await self._forwarder.ask(address, request, of_cell=True)
            except Unauthorized as error:
                # Either cell may be the one that is behind, so the client should try another host.
                raise Unavailable(f"in cell {cell}, {error}") from None
            except Unavailable as error:
                self._failed_s[address], trouble = self._now(), str(error)
        raise Unavailable(f"in cell {cell}, {trouble}")

    async def ask_all(
        self, request: Request, wait_s: float = ANSWER_WAIT_S
    ) -> dict[int, Reply | StokerError]:
        """The reply of every other cell, or what went wrong."""

        async def ask(cell: int) -> tuple[int, Reply | StokerError]:
            try:
                async with asyncio.timeout(wait_s):
                    return cell, cast(Reply, await self.ask(cell, request))
            except (ShardMoved, TimeoutError):
                return cell, Unavailable(f"cell {cell} did not answer")
            except StokerError as error:
                return cell, error

        return dict(await asyncio.gather(*map(ask, self.others())))

    async def spread(self) -> list[int]:
        """Give every other cell this one's settings now. Returns those that were not reached,
        which get them by way of the ring when they are back."""
        others = self.others()
        reached = await asyncio.gather(*map(self._compare_with, others))
        return sorted(cell for cell, done in zip(others, reached, strict=True) if not done)

    async def on_compare(self, request: Compare) -> Compared:
        for table, entries in zip(self._tables, request.entries, strict=False):
            await table.merge(entries)
        if request.entries or request.digests != self._digests():
            await self._refresh()
            self.stir()
        pairs = zip(self._tables, request.digests, strict=True)
        return Compared([None if it.digest == digest else it.entries for it, digest in pairs])

    async def run(self) -> None:
        comparing: dict[int, asyncio.Task[bool]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                self._stirred.clear()
                with suppress(Unavailable):
                    await self.atlas.refresh()
                    if self.others() and self._own_hosts()[:1] == [self._ctx.endpoint.address]:
                        await self._keep_card()
                        await self._pass_on(group, comparing)
                await asyncio.sleep(GAP_S)
                with suppress(TimeoutError):
                    async with asyncio.timeout(COMPARE_S if self.others() else ALONE_S):
                        await self._stirred.wait()

    async def _keep_card(self) -> None:
        ctx, cell, here = self._ctx, self._ctx.node.cell, self._ownership.here
        shards = encode_owned(here, ctx.cluster.shards)
        card = Card(ctx.cluster.ledgers[0], self._own_hosts(), shards)
        retired = cell in self.atlas.removed
        if card != self.atlas.cards.get(cell) and self._ownership.all_owned and not retired:
            closed = await read_key(ctx.ledger, RETIREMENT_KEY)
            if not (closed or await is_replaced(ctx.ledger, cell, ctx.ledger)):
                await self.atlas.set_card(cell, card, self._peers.wall())

    async def _pass_on(
        self, group: asyncio.TaskGroup, tasks: dict[int, asyncio.Task[bool]]
    ) -> None:
        """Compare with the next cell that answers. A slow one does not hold up those beyond it."""
        for cell in self.others():
            if cell not in tasks or tasks[cell].done():
                task = tasks[cell] = group.create_task(self._compare_with(cell))
                await asyncio.wait([task], timeout=COMPARE_S / 2)
                if task.done() and task.result():
                    return

    async def _compare_with(self, cell: int) -> bool:
        """Each learns what the other knows. Returns whether that was done."""
        with suppress(StokerError, TimeoutError):
            async with asyncio.timeout(ANSWER_WAIT_S):
                reply = await self.ask(cell, Compare(self._digests(), []))
                assert isinstance(reply, Compared)
                if all(theirs is None for theirs in reply.tables):
                    return True
                news = []
                for table, theirs in zip(self._tables, reply.tables, strict=True):
                    news.append({} if theirs is None else newer(table.entries, theirs))
                    await table.merge(theirs or {})
                await self._refresh()
                if any(news):
                    await self.ask(cell, Compare(self._digests(), news))
                return True
        return False

    async def _refresh(self) -> None:
        await self._membership.refresh()
        await self.atlas.refresh()

    def _digests(self) -> list[bytes]:
        return [table.digest for table in self._tables]

    def _own_hosts(self) -> list[str]:
        """One that drains is left out, unless all do."""
        heartbeats = self._peers.hosts.values()
        return sorted(
            [it.address for it in heartbeats if not it.draining]
            or [it.address for it in heartbeats]
        )

    def _hosts_of(self, cell: int) -> list[str]:
        """The best first. The file's come after the card's, which may all have moved since."""
        hosts = list(card.hosts if (card := self.atlas.cards.get(cell)) else ())
        me, since_s = self._ctx.endpoint.address, self._now() - SHUN_S
        rank = sum(heartbeat.address < me for heartbeat in self._peers.hosts.values()) % (
            len(hosts) or 1
        )
        order = dict.fromkeys([*hosts[rank:], *hosts[:rank], *self._ctx.other_hosts.get(cell, ())])
        refused = self._ctx.endpoint.refused
        return sorted(
            order, key=lambda it: (refused(it), max(self._failed_s.get(it, -inf), since_s))
        )
