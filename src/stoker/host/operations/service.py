"""Answers operators' requests, and does the background work behind them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import UTC, date, datetime
from functools import partial

from msgspec.structs import replace

from stoker.context import NodeContext
from stoker.errors import Conflict, StokerError, Unavailable
from stoker.host.cluster.cells import Cells
from stoker.host.cluster.peers import Peers
from stoker.host.operations.budgets import CELLS_WAIT_S, Budgets
from stoker.host.operations.deploy_watch import DeployWatch
from stoker.host.operations.direct_bills import DirectBiller
from stoker.host.operations.servers import ServerAdmin
from stoker.host.operations.tenants import TenantAdmin
from stoker.host.operations.totals import Adder, read_totals, summed
from stoker.host.operations.usage_copies import UsageCopies
from stoker.host.runtime import Runtime
from stoker.host.serving.forwarding import Forwarder
from stoker.limits import RIGHTS_LEASE_S
from stoker.membership import Membership
from stoker.protocol import operations as op
from stoker.protocol.requests import CALLER_WAITS, CREDENTIAL, Question

ROUND_S, COUNTERS_S = 1.0, 10.0
CATCH_UP_S = 1.0
"""A host that takes longer learns of a change with its next heartbeat. This must be over twice
`RIGHTS_LEASE_S`."""


@contextmanager
def _as_host() -> Iterator[None]:
    """What a host asks for its own use does not depend on its caller's token."""
    before = CREDENTIAL.set(None)
    try:
        yield
    finally:
        CREDENTIAL.reset(before)


def _sum(parts: list[object]) -> list[op.Used]:
    return summed([row for part in parts if isinstance(part, op.UsageReport) for row in part.rows])


class Operations:
    def __init__(
        self,
        ctx: NodeContext,
        runtime: Runtime,
        membership: Membership,
        peers: Peers,
        cells: Cells,
        forwarder: Forwarder,
    ) -> None:
        self.budgets = Budgets(ctx.tenants, self._read_month, self._today, lambda: peers.confirmed)
        unbilled = runtime.private_shard.unbilled
        self.biller = DirectBiller(
            ctx.ledger, ctx.node.name, ctx.incarnation, unbilled, ctx.unsent_bills
        )
        self._ctx = ctx
        self._rt = runtime
        self._membership = membership
        self._peers = peers
        self._cells = cells
        self._forwarder = forwarder
        self._tenants = TenantAdmin(ctx, membership, self._require_shareable_servers)
        self._servers = ServerAdmin(ctx, membership, runtime.fleet)
        self._copies = UsageCopies(ctx.ledger, ctx.tenants, self._month_elsewhere, self._month_here)
        self._changing = asyncio.Lock()

    # Requests

    async def ask(self, request: op.Operation) -> op.OperationReply:
        """Answer for the whole cluster."""
        if isinstance(request, op.ReadUsage):
            return await self._read_usage(request)
        await self._membership.refresh()
        if isinstance(request, op.ReadServers):
            parts = await self._ask_cells(request)
            found = (it for part in parts if type(part) is op.ServerList for it in part.servers)
            return op.ServerList(sorted(found, key=lambda server: server.config.name))
        if isinstance(request, op.AddServer | op.RemoveServer):
            name = request.config.name if isinstance(request, op.AddServer) else request.name
            if (known := self._membership.servers.get(name)) and self._cells.is_other(known.cell):
                reply = await self._cells.ask(known.cell, request)
                assert isinstance(reply, op.ServerList)
                return reply
        return await self.answer(request)

    async def answer(self, request: Question) -> op.OperationReply:
        """Answer for this cell."""
        if isinstance(request, op.CatchUp):
            self._ctx.tenants.hear(request.settings)
            hosts = self._other_hosts() if request.whole_cell else ()
            for_cell = request.whole_cell and self._cells.others()
            asking = (self._forwarder.ask(it, replace(request, whole_cell=False)) for it in hosts)
            copying = [self._copies.renew(request.tenant)] if for_cell else []
            telling = self._membership.refresh(), *asking, *copying
            await _outwait_failures(await asyncio.gather(*telling, return_exceptions=True))
            return op.TenantList([])
        assert isinstance(request, op.Operation)
        if isinstance(request, op.ReadUsage):
            since, until = request.since, request.until
            assert since and until
            rows = await read_totals(self._ctx.ledger, request.tenant, since, until, request.by_day)
            return op.UsageReport(since, until, rows)
        if isinstance(request, op.ReadTenants):
            return await self._tenants.answer(request)
        if isinstance(request, op.ReadServers):
            return await self._servers.answer(request)
        # The change will reach every cell, so first learn what they know of the caller's token.
        tentative = True
        with _as_host(), suppress(TimeoutError):
            tentative = bool(await asyncio.wait_for(self._cells.spread(), CATCH_UP_S))
        async with self._changing:
            await self._membership.refresh()
            self._ctx.tenants.verify(CREDENTIAL.get())
            if not CALLER_WAITS.get()():  # It may have gone on to another host, and later changes.
                raise Unavailable("the request's sender has left")
            reply = await (
                self._tenants.answer(request, tentative)
                if isinstance(request, op.OfTenants)
                else self._servers.answer(request)
            )
        if save_note := self._ctx.tenants.save_note:
            await save_note()  # A restore relies on some host's having noted each revocation.
        with _as_host(), suppress(TimeoutError):
            missed, catch_up = await self._cells.spread(), op.CatchUp(whole_cell=True)
            if isinstance(request, op.OfTenants):
                catch_up = op.CatchUp(True, self._tenants.settings_of(request.name), request.name)
            async with asyncio.timeout(CATCH_UP_S):
                _, told = await asyncio.gather(self.answer(catch_up), self._cells.ask_all(catch_up))
                if not missed:
                    await _outwait_failures(told.values())
        if missed and isinstance(request, op.OfTenants):
            raise Unavailable(f"the change is stored, and cell {missed[0]} gets it when it answers")
        return reply

    async def _require_shareable_servers(self) -> None:
        """A cell that does not answer is passed over. At worst, its sessions park."""
        await self._servers.answer(request := op.ReadServers(to_share=True))
        with _as_host():
            replies = await self._cells.ask_all(request, CATCH_UP_S)
        for reply in replies.values():
            if isinstance(reply, Conflict):
                raise reply

    def _other_hosts(self) -> list[str]:
        """List their addresses. One that has lost the ledger has no heartbeat, but still serves."""
        enrolled = (it for it in self._membership.members.values() if it.role == "host")
        addresses = {it.address for it in enrolled} | {it.address for it in self._peers.others()}
        return sorted(addresses - {self._ctx.endpoint.address})

    async def _ask_cells(self, request: op.Operation) -> list[object]:
        own, others = await asyncio.gather(self.answer(request), self._cells.ask_all(request))
        for part in others.values():
            if isinstance(part, StokerError):
                raise part
        return [own, *others.values()]

    def _with_dates(self, request: op.ReadUsage) -> op.ReadUsage:
        until = request.until or self._today()
        return replace(request, since=request.since or until.replace(day=1), until=until)

    async def _read_usage(self, request: op.ReadUsage) -> op.UsageReport:
        request = self._with_dates(request)
        assert request.since and request.until
        return op.UsageReport(request.since, request.until, _sum(await self._ask_cells(request)))

    async def _read_month(self, tenant: str) -> list[op.Used]:
        own, others = await asyncio.gather(self._month_here(tenant), self._month_elsewhere(tenant))
        silent = [cell for cell, part in others.items() if isinstance(part, StokerError)]
        copied = await self._copies.rows(tenant, silent, answers := [own, *others.values()])
        return _sum(answers) + copied

    async def _month_here(self, tenant: str) -> object:
        return await self.answer(self._with_dates(op.ReadUsage(tenant, by_day=True)))

    async def _month_elsewhere(self, tenant: str) -> Mapping[int, object]:
        request = self._with_dates(op.ReadUsage(tenant, by_day=True))
        with _as_host():
            return await self._cells.ask_all(request, CELLS_WAIT_S)

    def _today(self) -> date:
        return datetime.fromtimestamp(self._peers.wall(), UTC).date()

    # In the background

    async def run(self) -> None:
        ctx = self._ctx
        adder = Adder(ctx.ledger, ctx.node.cell, self._today)
        async with asyncio.TaskGroup() as group:
            watch = DeployWatch(self._rt, ctx.node.name)
            group.create_task(ctx.errors.keep_running("checking a deploy", watch.run))
            group.create_task(self._keep_counters())
            billing = partial(self.biller.run, lambda: len(self._peers.hosts))
            group.create_task(ctx.errors.keep_running("billing gateway calls", billing))
            group.create_task(ctx.errors.keep_running("saving bills", self.biller.keep_saving))
            for work in (adder.add_up, self._servers.look_up_names, self._servers.place):
                group.create_task(self._repeat(work, self._leads))
            group.create_task(self._repeat(self._copies.renew_next, self._leads_among_cells))
            group.create_task(self._repeat(self._end_replaced_tokens, lambda: True))

    async def _end_replaced_tokens(self) -> None:
        await self._membership.settings.merge(self._ctx.tenants.revocations_due())

    async def _keep_counters(self) -> None:
        while True:
            await asyncio.sleep(COUNTERS_S)
            self._rt.earlier_counters.append(self._rt.counters.copy())

    def on_membership(self) -> None:
        self._ctx.tenants.follow(self._membership.settings)
        self._servers.on_membership()

    def _leads(self) -> bool:
        """Whether it does the work that one host of a cell does. Two at once do no harm."""
        peers = self._peers
        fit = (name for name, heartbeat in peers.hosts.items() if not heartbeat.draining)
        first = min(fit, default="") or min(peers.hosts, default="")
        if not (leads := peers.confirmed and first == self._ctx.incarnation):
            self._servers.stand_down()
        return leads

    def _leads_among_cells(self) -> bool:
        return bool(self._cells.others()) and self._leads()

    async def _repeat(self, work: Callable[[], Awaitable[None]], due: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            try:
                if due():
                    await work()
            except Unavailable:
                pass
            except Exception:  # Each round starts afresh from what the ledger holds.
                self._ctx.errors.report(work.__qualname__, "it tries that work again")


async def _outwait_failures(outcomes: Iterable[object]) -> None:
    """A host that has not heard of a change may push live text until its lease runs out."""
    if any(isinstance(each, BaseException) for each in outcomes):
        await asyncio.sleep(2 * RIGHTS_LEASE_S)
