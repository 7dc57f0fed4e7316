"""Where every request arrives: it is served here, sent to its owner or its cell, or put to all."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import cast

import msgspec
from msgspec.structs import replace

from stoker.context import NodeContext
from stoker.errors import BadRequest, Conflict, NotFound, Stale, StokerError, Unavailable
from stoker.frames.messages import JournalState
from stoker.host.cluster.cells import ANSWER_WAIT_S, Cells
from stoker.host.cluster.peers import Peers
from stoker.host.runtime import Runtime
from stoker.host.serving import overview
from stoker.host.serving.authority import Authority
from stoker.host.serving.forwarding import CHASE_S, Forwarder
from stoker.host.serving.service import SessionService, ShardMoved
from stoker.host.shards.owned import OwnedShards
from stoker.host.shards.ownership import Ownership
from stoker.host.shards.shard import Shard
from stoker.ledger.interface import Health
from stoker.limits import NAME_CHARS_MAX
from stoker.membership import EnrolledNode, Membership
from stoker.protocol import requests as rq
from stoker.protocol.cells import Compare
from stoker.protocol.direct import Called, CallFor
from stoker.protocol.pinning import Change, Poll, generation_in, pin_change, poll_one_session
from stoker.protocol.sharding import id_in, shard_of
from stoker.settings import receipt_for

OWNER_WAIT_S = 5.0
"""How long a request waits for its shard to have an owner that serves."""
GATHER_WAIT_S = 1.5
SECOND_OPINION_S = 2.0
"""How long the drain of a node that runs in this cell waits for the other cells."""
LIST_ROUND_SESSIONS = 500
"""The most that a host sends at once of a listing by id."""
RETRY_S = 0.02
RETRY_MAX_S = 0.4

_NAME = rf"[A-Za-z0-9._:@-]{{1,{NAME_CHARS_MAX}}}"
_SESSION_ID = re.compile(rf"({_NAME},)?{_NAME}")


class InAnotherCell(StokerError):
    """The shard is not open in this cell. The text is the cell to ask, if there is a guess."""

    code, http_status = "another_cell", 503


class RequestRouter:
    def __init__(
        self,
        ctx: NodeContext,
        runtime: Runtime,
        *,
        service: SessionService,
        authority: Authority,
        owned_shards: OwnedShards,
        ownership: Ownership,
        peers: Peers,
        membership: Membership,
        forwarder: Forwarder,
        cells: Cells,
        call_for: Callable[[CallFor], Awaitable[Called]],
        cluster_stats: Callable[[], rq.ClusterStats],
    ) -> None:
        self._ctx = ctx
        self._rt = runtime
        self._service = service
        self._authority = authority
        self._owned_shards = owned_shards
        self._ownership = ownership
        self._peers = peers
        self._membership = membership
        self._forwarder = forwarder
        self._cells = cells
        self._call_for = call_for
        self._cluster_stats = cluster_stats

    async def ask(self, request: rq.Request) -> rq.Reply:
        if isinstance(request, rq.ListSessions):
            if request.group:
                return await self._route(rq.ListGroup(request.group, request.tenant, request))
            return await self._list(request)
        if isinstance(request, rq.ReadStats):
            return await self._read_stats(request)
        if isinstance(request, rq.Drain | rq.Forget):
            return await self._ask_its_cell(request)
        assert isinstance(request, rq.SessionRequest)
        id = request.session if isinstance(request, rq.Open) else id_in(request.session)
        if not _SESSION_ID.fullmatch(id):
            raise BadRequest(
                f"a session id has 1 to {NAME_CHARS_MAX} letters, digits or characters of ._:@-"
            )
        if isinstance(request, Poll):
            return await poll_one_session(self._route, request)
        if isinstance(request, rq.Cancel | rq.Resume | rq.FilesChange) and not request.request_id:
            # This host may route it more than once.
            request = replace(request, request_id=self._rt.rng.randbytes(16).hex())
        if isinstance(request, Change) and not request.generation:
            return await self._change_one_session(request)
        return await self._route(request)

    async def answer_other_cell(self, request: rq.Question) -> rq.Answer:
        if isinstance(request, Compare):
            self._require_ledger()
            return await self._cells.on_compare(request)
        if isinstance(request, CallFor):
            return await self._call_for(request)
        answer = await self._answer_for_cell(request)
        if isinstance(request, rq.ListSessions):  # The asker has every cell's list to merge.
            del cast(rq.SessionList, answer).sessions[request.limit :]
        return answer

    async def _answer_for_cell(self, request: rq.Request) -> rq.Reply:
        """Answer from this cell's shards alone."""
        match request:
            case rq.ListSessions():
                found = overview.merge_lists(request, *await self._gather(request))[0]
                try:
                    await self._authority.confirm()
                except Unavailable:
                    return rq.SessionList([], complete=False)
                return found
            case rq.ReadStats():
                return await self._stats_of_cell(request)
            case rq.Drain():
                await self._set_draining(request)
                drained = overview.merge_drains(request, *await self._gather(request))
                return replace(drained, running=self._runs_here(request.name))
            case rq.Forget():
                return await self._forget(request.name)
        assert isinstance(request, rq.SessionRequest)
        return await self._route(request, for_cell=True)

    async def _change_one_session(self, change: Change) -> rq.Reply:
        """A change may be routed more than once, so it gets a generation first. The owner commits
        before it gives one, which leaves us time to read that the sender has left."""
        opening = isinstance(change, rq.Open)
        # A gateway client can name no generation, and a late opening of its session runs nothing.
        strict = not (isinstance(change, rq.Open) and change.agent == rq.GATEWAY_AGENT)
        question = rq.ReadGeneration(change.session, change.tenant, opening, for_change=strict)
        question.caller, question.waking = change.caller, isinstance(change, rq.Send)
        while True:
            generation = generation_in(await self._route(question))
            with suppress(Stale):
                return await self._route(pin_change(change, generation))

    async def _route(self, request: rq.OfSession, for_cell: bool = False) -> rq.Reply:
        shard = shard_of(request.session, self._ctx.cluster.shards)
        wait_s = request.wait_s if isinstance(request, Poll) else 0.0
        hints = self._cells.atlas.hints
        due_s, retry_s = self._rt.now() + wait_s, RETRY_S
        while self._rt.now() < due_s + OWNER_WAIT_S:
            cell = self._ownership.cell_of(shard)
            try:
                if cell == self._ctx.node.cell:
                    self._require_ledger()
                    address = self._ownership.owner_address(shard)
                    if shard in self._owned_shards.managers:
                        return await self.answer(request)
                    if address is not None and address != self._ctx.endpoint.address:
                        return cast(rq.Reply, await self._forwarder.ask(address, request, shard))
                elif for_cell:
                    cell = self._other(cell, hints.get(shard))
                    raise InAnotherCell("" if cell is None else str(cell))
                elif (cell := self._guess(shard, cell)) is not None:
                    return cast(rq.Reply, await self._cells.ask(cell, request))
            except InAnotherCell as pointer:
                if for_cell:
                    raise
                self._ctx.counters["requests_misdirected"] += 1
                hints[shard] = int(str(pointer) or self._ctx.node.cell)
            except ShardMoved:
                self._ctx.counters["requests_rerouted"] += 1
            # Thousands of polls may be here at once, while the hosts are at their busiest.
            await asyncio.sleep(retry_s * self._rt.rng.uniform(0.5, 1))
            retry_s = min(2 * retry_s, RETRY_MAX_S)
            if wait_s:
                request = replace(request, wait_s=max(due_s - self._rt.now(), 0))
        raise Unavailable("the session's shard has no owner that serves yet")

    def _other(self, *cells: int | None) -> int | None:
        return next(filter(self._cells.is_other, cells), None)

    def _guess(self, shard: int, went_to: int | None) -> int | None:
        """With no hint, any cell may have one."""
        if (cell := self._other(self._cells.atlas.hints.get(shard), went_to)) is not None:
            return cell
        self._cells.stir()
        return self._rt.rng.choice(others) if (others := self._cells.others()) else None

    def own_work(self) -> int:
        """The shards and the gateway's requests that a drain of this host waits for."""
        callers = (step.session.caller for step in self._rt.state.steps.values())
        requests = max(sum(map(bool, callers)), self._rt.gateway_requests)
        return len(self._owned_shards.held()) + requests

    async def answer(self, request: rq.Question, own: bool = False) -> rq.Reply:
        """Answer from this host's shards alone."""
        match request:
            case rq.ListSessions():
                return await overview.list_sessions(
                    self._rt, self._ownership, request, self._rt.shards.values()
                )
            case rq.ReadStats():
                stats = self._cluster_stats()
                stats.instances = overview.instance_stats(self._rt) if own else []
                return stats
            case rq.Drain():
                own_work = self.own_work() if request.name == self._ctx.node.name else 0
                known = (shard.number for shard in overview.accounted_for(self._rt.shards.values()))
                served = list(known) if self._peers.confirmed else []
                return rq.Drained(own_work + overview.still_held(self._rt, request.name), served)
        assert isinstance(request, rq.SessionRequest)
        shard = shard_of(request.session, self._ctx.cluster.shards)
        manager = self._owned_shards.managers.get(shard)
        if manager is None or not self._peers.confirmed:
            raise ShardMoved("this host does not serve the session's shard now")
        # A token is confirmed before it changes anything, and after it has read anything.
        if changes := isinstance(request, Change):
            await self._authority.confirm()
        if isinstance(request, rq.ListGroup):
            reply: rq.Reply = await self._list_group(manager.shard, request.query)
        else:
            reply = await self._service.serve(manager, request)
        if not changes:
            await self._authority.confirm()
        self._require_ledger()
        if isinstance(request, rq.Close) and request.delete and isinstance(reply, rq.SessionStatus):
            reply.result = None  # A large reply may have to be asked for again, and this cannot.
        return reply

    async def _list_group(self, shard: Shard, query: rq.ListSessions) -> rq.SessionList:
        found = await overview.list_sessions(self._rt, self._ownership, query, [shard])
        if not found.shards:
            raise ShardMoved("this host does not serve the group's shard now")
        found.complete = not found.unreadable
        return found

    async def watch_hosts(self) -> None:
        """Chase forwarded requests, and learn whether most hosts are out of this one's reach."""
        now = self._rt.now
        while True:
            slept_s = now()
            await asyncio.sleep(CHASE_S)
            counts = {heartbeat.address: heartbeat.count for heartbeat in self._peers.others()}
            unreached = self._forwarder.chase(counts, stalled=now() - slept_s > 2 * CHASE_S)
            self._peers.cut_off = unreached > len(counts) - unreached + 1

    def _require_ledger(self) -> None:
        if not (monitor := self._peers.monitor).confirmed:
            raise Unavailable(monitor.trouble)

    async def _list(self, query: rq.ListSessions) -> rq.SessionList:
        """A long page takes several rounds. Asked at once, every host would send a whole one."""
        if query.order != "id":
            return (await self._list_once(query))[0]
        whole, after, more = rq.SessionList([]), query.after, True
        while more and (wanted := query.limit - len(whole.sessions)) > 0:
            part = replace(query, after=after, limit=min(wanted, LIST_ROUND_SESSIONS))
            found, more = await self._list_once(part)
            whole.sessions += found.sessions[:wanted]
            whole.complete &= found.complete
            whole.unreadable = sorted({*whole.unreadable, *found.unreadable})
            after = found.sessions[-1].id if more else ""
        return whole

    async def _list_once(self, query: rq.ListSessions) -> tuple[rq.SessionList, bool]:
        parts = [it for it in (await self._ask_cells(query)).values() if type(it) is rq.SessionList]
        return overview.merge_lists(query, parts, self._ctx.cluster.shards)

    async def _read_stats(self, request: rq.ReadStats) -> rq.ClusterStats:
        answers = await self._ask_cells(request)
        parts = [it for it in answers.values() if type(it) is rq.ClusterStats]
        for cell, answer in answers.items():
            if isinstance(answer, StokerError):
                parts[0].cells.append(rq.CellStats(cell, answered=False))
        return overview.merge_stats(parts)

    async def _stats_of_cell(self, request: rq.ReadStats) -> rq.ClusterStats:
        ctx, ledger = self._ctx, b""

        async def health() -> Health:
            with suppress(Unavailable):
                return await ctx.ledger.health()
            return Health([], 0)

        async def frames() -> dict[str, JournalState | None]:
            """A member starts its frame server when it is first asked."""
            return await ctx.ledger.frames.states() if ctx.cluster.frame_log else {}

        async with asyncio.TaskGroup() as group:
            gathering = group.create_task(self._gather(request))
            if request.of_ledgers:
                ledger = msgspec.msgpack.encode(
                    await asyncio.gather(health(), ctx.ledger.blobs.members(), frames())
                )
        stats = overview.merge_stats(gathering.result()[0])
        own = rq.CellStats(ctx.node.cell, True, stats.global_controller, stats.directive)
        own.nodes = self._membership.with_joined_hosts(ctx.cluster.nodes, ctx.node.cell)
        own.ledger, stats.cells = ledger, [own]
        return stats

    async def _ask_its_cell(self, request: rq.Drain | rq.Forget) -> rq.Reply:
        """Whichever has the node or instance. A cell that it has left may still list it, and for
        a moment believe that it runs there, so a drain goes to every cell."""
        own: rq.Reply | StokerError
        try:
            own = await self._answer_for_cell(request)
            if isinstance(request, rq.Forget):
                return own
        except (NotFound, Unavailable) as error:
            own = error
        wait_s = SECOND_OPINION_S if self._runs_here(request.name) else ANSWER_WAIT_S
        best = max([own, *(await self._cells.ask_all(request, wait_s)).values()], key=_tells_most)
        if isinstance(best, StokerError):
            raise best
        return replace(best, running=False)

    async def _ask_cells(self, request: rq.Request) -> dict[int, rq.Reply | StokerError]:
        """Each cell's answer, this one's first."""
        own, rest = await asyncio.gather(
            self._answer_for_cell(request), self._cells.ask_all(request)
        )
        return {self._ctx.node.cell: own, **rest}

    async def _gather(self, request: rq.Request) -> tuple[list[rq.Reply], int | None]:
        """The hosts' replies, this one's first, and how many shards they should cover."""
        answers = await asyncio.gather(
            self.answer(request, own=True),
            *(self._ask_host(heartbeat.address, request) for heartbeat in self._peers.others()),
        )
        replies = [answer for answer in answers if answer is not None]
        return replies, len(self._ownership.here) if all(answers) else None

    async def _ask_host(self, address: str, request: rq.Request) -> rq.Reply | None:
        try:
            async with asyncio.timeout(GATHER_WAIT_S):
                return cast(rq.Reply, await self._forwarder.ask(address, request))
        except (StokerError, TimeoutError):
            return None

    async def _forget(self, name: str) -> rq.Drained:
        membership = self._membership
        await membership.refresh()
        self._ctx.tenants.verify(rq.CREDENTIAL.get())
        if (member := membership.members.get(name)) is not None:
            if self._is_heard(member):
                raise Conflict(f"{name} is still running: drain it and stop it first")
        elif name not in membership.draining or name in {
            *self._rt.fleet.servers,
            *membership.servers,
        }:
            raise NotFound(f"there is no node named {name!r}, or it has been forgotten already")
        await membership.forget(name)
        return rq.Drained(0)

    def _is_heard(self, member: EnrolledNode) -> bool:
        node = self._rt.fleet.nodes.get(member.address)
        heard = node is not None and (node.heard or node.reports(self._rt.now()))
        return heard or member.incarnation in self._peers.hosts

    def _runs_here(self, name: str) -> bool:
        """A global controller that stands by is silent, but it has no work to drain anywhere."""
        return self._was_added_here(name) or any(
            self._is_heard(member) or member.role == "global"
            for member in self._membership.members.values()
            if name in (member.name, *(instance.name for instance in member.instances))
        )

    def _was_added_here(self, name: str) -> bool:
        server = self._membership.servers.get(name)
        return server is not None and server.cell == self._ctx.node.cell

    def _is_of_this_cell(self, name: str) -> bool:
        listed = name in self._membership.members or name in self._rt.fleet.servers
        return listed or self._was_added_here(name)

    async def _set_draining(self, request: rq.Drain) -> None:
        membership, name = self._membership, request.name
        await membership.refresh()
        self._ctx.tenants.verify(rq.CREDENTIAL.get())
        if not (self._is_of_this_cell(name) or name in membership.draining):
            raise NotFound(f"there is no node or instance named {name!r}")
        if request.only_ask:
            if name not in membership.draining:
                raise Conflict(f"{name} is not draining: its drain has been undone")
            return
        subject = f"drain/{self._ctx.node.cell}/{name}"
        receipt = partial(receipt_for, membership.settings, subject, request.request_id)
        if request.undo or name not in membership.draining:
            await membership.set_draining(name, not request.undo, lambda: receipt() is not None)
        if setting := receipt():
            await membership.change_settings(setting, self._ctx.wall())


def _tells_most(answer: rq.Reply | StokerError) -> tuple[int, int]:
    """Rank the cells' answers about one node. If no cell hears from it, it may be at work in one
    that failed to answer."""
    if isinstance(answer, rq.Drained):
        return (3 if answer.running or answer.remaining else 1), answer.remaining
    return (0 if isinstance(answer, NotFound) else 2), 0
