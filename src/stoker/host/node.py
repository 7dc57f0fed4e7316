"""The host's shell: it wires the parts together, and feeds them messages and time."""

import asyncio
import hmac
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Container, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import cast

from msgspec.structs import replace

from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.cluster.cells import Cells
from stoker.host.cluster.heartbeat import HEARTBEAT_S
from stoker.host.cluster.partings import Partings
from stoker.host.cluster.peers import Peers
from stoker.host.cluster.presence import Presence
from stoker.host.cluster.standing import objection_to
from stoker.host.cluster.stopping import LEDGER_PATIENCE_S, Stopping
from stoker.host.core import events
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.outline import Outline
from stoker.host.files.borrowing import Borrower
from stoker.host.files.service import FileService
from stoker.host.moving.cleanup import Cleanup
from stoker.host.moving.exporter import Exporter
from stoker.host.moving.plan import plan_in
from stoker.host.operations.service import Operations
from stoker.host.runtime import Runtime
from stoker.host.serving.admission import AdmissionControl
from stoker.host.serving.authority import Authority
from stoker.host.serving.direct import DirectService
from stoker.host.serving.forwarding import Forwarder
from stoker.host.serving.live import LivePusher
from stoker.host.serving.router import RequestRouter
from stoker.host.serving.service import SessionService
from stoker.host.serving.spreading import Spreader
from stoker.host.serving.views import timeline_with
from stoker.host.shards.maintenance import ShardMaintenance
from stoker.host.shards.owned import OwnedShards
from stoker.host.shards.ownership import Ownership
from stoker.host.shards.space import SpaceMonitor
from stoker.host.standby.feeder import Feeder
from stoker.host.standby.follower import Follower
from stoker.host.stats import host_stats
from stoker.host.storage.privacy import record_private
from stoker.host.storage.records import Head
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range
from stoker.limits import SILENCE_S
from stoker.membership import LINEAGE, TICKET_KEY, EnrolledNode, Membership
from stoker.protocol import requests as rq
from stoker.protocol import steps, stored
from stoker.protocol.direct import Homed, Streamed
from stoker.protocol.grace import Counted
from stoker.protocol.messages import Message
from stoker.protocol.operations import CatchUp, Operation
from stoker.protocol.signals import Summary
from stoker.protocol.standby import Copied, Copying
from stoker.settings import REMOVED_PRIVATE
from stoker.system.stopping import STOP_S, wait_while

TICK_MAX_S = 0.1
_FROM_CONTROLLERS = frozenset(
    (steps.Done, steps.Kept, steps.Need, steps.Returned, steps.Moved, steps.Texts, steps.Trial,
     steps.Released)
)  # fmt: skip


class Host:
    """Satisfies `protocol.requests.Sessions`."""

    def __init__(
        self,
        ctx: NodeContext,
        program: Outline,
        builtin: Outline | None = None,
        workers: AgentForker | None = None,
    ) -> None:
        """`builtin` has agents of Stoker's own, which no deploy of the app touches."""
        self._ctx = ctx
        self._program = program
        self._builtin = builtin
        self._membership = Membership(ctx.ledger, ctx.incarnation, self._on_membership)
        self._forwarder = Forwarder(
            ctx.endpoint,
            first_id=ctx.rng.getrandbits(48),
            shared=len(ctx.tenants) > 1 or ctx.tenants.has_tokens,
        )
        self._group = asyncio.TaskGroup()
        self._running = False
        self._summary = Summary(ctx.node.name)
        self._published: steps.Publish | None = None
        self._publisher = ""
        self._published_s = 0.0
        self._poke_due = False
        self._presence = Presence(ctx, self._membership, program)

        ours = builtin.versions() if builtin else {}
        self._rt = rt = Runtime(ctx, {**program.versions(), **ours}, workers)
        rt.state.code = program.code
        rt.state.previous = frozenset(program.versions()) - {program.version}
        self._partings = Partings(ctx.ledger, rt)
        self._space = SpaceMonitor(ctx, lambda *pauses: rt.handle(events.TenantsPaused(*pauses)))
        rt.judge_space = self._space.review_growth
        self._admission = AdmissionControl(rt, self._space.quotas)
        self._maintenance = ShardMaintenance(ctx, self._space)
        self._owned_shards = OwnedShards(
            ctx, rt, self._spawn, self._draining, self._poke_hosts, self._maintenance
        )
        self._peers = peers = Peers(
            ctx, self._owned_shards, self._membership, tuple(program.versions()), rt.budget
        )
        self._stopping = Stopping(ctx.incarnation, peers)
        self._owned_shards.reconciler.membership_version = peers.membership_version
        self._owned_shards.reconciler.blob_shares = self._space.blob_shares
        self._exporter = Exporter(
            ctx, rt, self._owned_shards, self._open_ledger, program.versions()
        )
        self._cleanup = Cleanup(ctx, rt, peers, self._open_ledger)
        self._feeder = Feeder(rt, ctx.incarnation, peers.heirs, ctx.cpu_s)
        self._ownership = Ownership(
            ctx, peers, self._owned_shards, self._feeder, self._stopping.must_leave, self._on_moved
        )
        self._follower = Follower(rt, self._owned_shards.takeovers, peers, self._ownership)
        rt.wall = peers.wall
        rt.budget.copies, rt.budget.lag_s = self._follower.sessions, peers.lag_s
        peers.prepared = lambda: (
            self._presence.is_informed() and rt.executor.ready and self._space.is_informed()
        )
        self.cells = Cells(ctx, self._membership, peers, self._ownership, self._forwarder)
        self._authority = Authority(ctx, self._membership, peers.monitor, self.cells)
        ctx.tenants.catch_up = self._authority.catch_up
        rt.state.new_sessions_version = lambda: self._presence.newest_common_program().version
        self._operations = Operations(ctx, rt, self._membership, peers, self.cells, self._forwarder)
        self.direct = DirectService(
            rt,
            self._admission,
            lambda: [b.address for b in peers.others()],
            self._draining,
            partial(Spreader, ctx, self.cells),
            self._operations.budgets,
            self._operations.biller,
        )
        self._live = LivePusher(ctx, rt, self._authority.hold_lease)
        managers = self._owned_shards.managers
        borrower = Borrower(ctx, rt, managers, self.ask, self._open_ledger, self._spawn)
        self._files = FileService(ctx, rt, borrower)
        self._router = RequestRouter(
            ctx,
            rt,
            service=SessionService(
                rt, self._admission, self._program_for, peers, ctx.tenants, self._live, self._files
            ),
            authority=self._authority,
            owned_shards=self._owned_shards,
            ownership=self._ownership,
            peers=peers,
            membership=self._membership,
            forwarder=self._forwarder,
            cells=self.cells,
            call_for=self.direct.spreader.answer,
            cluster_stats=self._cluster_stats,
        )

    async def run(self) -> None:
        try:
            async with self._group:
                self._running = True
                await self._ctx.endpoint.listen(self._receive)
                await self._prepare()
                self._presence.on_listening()
                self._spawn(self._rt.executor.run())
                self._spawn(self._owned_shards.committer.run())
                self._spawn(self._owned_shards.reconciler.ask())
                self._spawn(self._owned_shards.reconciler.read())
                self._spawn(self._membership.keep(self._member))
                self._spawn(self._maintenance.run(self._owned_shards.managers))
                self._spawn(self._operations.run())
                self._spawn(self._owned_shards.takeovers.replayer.run())
                self._spawn(self._ownership.run())
                self._spawn(self._authority.run())
                for part, run in self._chores().items():
                    self._spawn(self._ctx.errors.keep_running(part, run))
                try:
                    await self._tick()
                finally:
                    self._running = False
        finally:
            self._running = False
            self._owned_shards.stop_all()
            self._rt.stop()

    def _chores(self) -> dict[str, Callable[[], Awaitable[None]]]:
        plan, monitor = partial(plan_in, self._membership.settings), self._peers.monitor
        return {
            "retiring nodes": partial(self._presence.retire_silent, monitor),
            "feeding standbys": self._feeder.run,
            "standing by": self._follower.run,
            "keeping to its budget": partial(
                self._rt.budget.run, self._peers.gauges, self._is_moving_shards
            ),
            "pushing live text": self._live.run,
            "committing stopped sandboxes' saves": self._partings.run,
            "watching the other hosts": self._router.watch_hosts,
            "comparing with other cells": self.cells.run,
            "moving shards": partial(self._exporter.run, plan),
            "cleaning up after moves": partial(self._cleanup.run, plan),
        }

    def _is_moving_shards(self) -> bool:
        return self._owned_shards.recovering() or self._peers.has_surplus or self._follower.busy

    async def drain(self) -> None:
        """While `run` goes on: hand the shards over, and finish the gateway's requests."""
        ends_s = self._rt.now() + STOP_S
        await self._stopping.drain(self._router.own_work)
        if self._ctx.joined:  # Its entry must say that it has not been lost.
            membership, name = self._membership, self._ctx.node.name
            membership.enrol_soon()
            until_s = min(self._rt.now() + LEDGER_PATIENCE_S, ends_s)
            await wait_while(lambda: name not in membership.leaving, until_s)

    async def close(self) -> None:
        """After `run` has ended, and while the ledger is still open."""
        await self._operations.biller.close()

    async def ask(self, request: rq.Request) -> rq.Reply:
        if not self._running:
            raise Unavailable("this host is not running")
        if isinstance(request, Operation):
            await self._authority.confirm()
            return await self._operations.ask(request)
        if type(request) is rq.Open and (tenant := self._ctx.tenants.get(request.tenant or "")):
            refusal = await self._operations.budgets.refusal(request.tenant or "")
            request = replace(request, private=tenant.private_cache, over_budget=refusal)
        if type(request) is rq.ReadEvents and request.listener is not None:
            with self._live.listening(request) as pushed:
                return await self._router.ask(pushed)
        return await self._router.ask(request)

    @property
    def ready(self) -> bool:
        is_apart = self._peers.cut_off or self._stopping.has_begun
        return self._ownership.all_owned and self._peers.prepared() and not is_apart

    @property
    def shards(self) -> Container[int]:
        """Those that it owns, now and later."""
        return self._rt.shards

    @property
    def work(self) -> int:
        """A rough measure of what it holds in memory."""
        resident = sum(len(shard.sessions) for shard in self._rt.shards.values())
        return resident + len(self._rt.state.steps) + self._follower.count

    def stats(self) -> rq.HostStats:
        committer, reachable = self._owned_shards.committer, self._peers.confirmed
        return host_stats(self._ctx.node.name, self._rt, committer, reachable, self._summary)

    def observe_turns(self, observer: Callable[[Callable[[], rq.TimelineReply]], None]) -> None:
        rt = self._rt
        rt.on_turn_finished = lambda *turn: observer(partial(timeline_with, rt, *turn))

    def _cluster_stats(self) -> rq.ClusterStats:
        program, config = self._presence.newest_common_program(), self._ctx.cluster
        acting = self._published is not None and self._rt.now() - self._published_s < SILENCE_S
        names = (m.name for m in self._membership.members.values() if m.address == self._publisher)
        return rq.ClusterStats(
            program.name, program.version, program.agent_names(), config.policy, config.shards,
            [replace(self.stats(), cell=self._ctx.node.cell)],
            [], next(names, None) if acting else None,
            self._published.directive if self._published else None,
        )  # fmt: skip

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Future[None]:
        try:
            return self._group.create_task(work)
        except RuntimeError:  # The host is stopping, so the work ends as its other tasks do.
            work.close()
            (never := asyncio.Future[None]()).cancel()
            return never

    def _on_moved(self, heads: dict[int, Head]) -> None:
        self._forwarder.on_moved(heads)
        self._cleanup.on_moved(heads)
        self._space.on_moved(heads)

    @asynccontextmanager
    async def _open_ledger(self, cell: int) -> AsyncIterator[Ledger]:
        card = self.cells.atlas.cards.get(cell)
        if card is None or self._ctx.open_ledger is None:
            raise Unavailable("none of its hosts has been heard from")
        ledger = self._ctx.open_ledger(card.ledger)
        try:
            if objection := await objection_to(ledger, cell, self._ctx.ledger):
                raise Unavailable(objection)
            yield ledger
        finally:
            await ledger.close()

    # Messages

    def _receive(self, address: str, message: Message) -> None:
        if not self._running:
            return
        if type(message) in _FROM_CONTROLLERS:
            self._rt.handle(cast(events.Event, message))
            return
        match message:
            case steps.Report():
                self._rt.handle(events.Reported(address, message))
                self._presence.on_heard([message.incarnation], self._rt.now())
            case steps.Holding():
                self._owned_shards.reconciler.on_holding(address, message)
            case Counted():
                self._rt.fleet.promises.on_counted(message)
            case steps.Publish():
                self._on_publish(address, message)
            case rq.Pushed():
                self._live.on_pushed(message)
            case Homed():
                self.direct.homes.hear(message)
            case Streamed():
                self.direct.spreader.on_streamed(message)
            case rq.Forwarded(of_cell=True):
                serve = partial(self._answer_other_cell, message.credential)
                self._spawn(self._forwarder.answer(address, message, serve))
            case rq.Forwarded(request=CatchUp()):
                self._spawn(self._forwarder.answer(address, message, self._operations.answer))
            case rq.Forwarded():
                serve = partial(self._answer_own_cell, message.credential)
                self._spawn(self._forwarder.answer(address, message, serve))
            case rq.Told():
                self._forwarder.on_told(address, message)
            case rq.Chase():
                self._forwarder.on_chase(address, message)
            case rq.Chased():
                self._forwarder.on_chased(address, message)
                self._peers.monitor.on_answer(address)
            case Copying():
                self._follower.on_copying(address, message)
            case Copied():
                self._feeder.on_copied(message)
            case rq.Poke():
                self._ownership.poke()

    async def _answer_own_cell(
        self, credential: rq.Credential | None, request: rq.Question
    ) -> rq.Answer:
        rq.CREDENTIAL.set(credential)
        return await self._router.answer(request)

    async def _answer_other_cell(
        self, credential: rq.Credential | None, request: rq.Question
    ) -> rq.Answer:
        self._ctx.tenants.verify(credential)
        rq.CREDENTIAL.set(credential)
        if isinstance(request, Operation | CatchUp):
            return await self._operations.answer(request)
        return await self._router.answer_other_cell(request)

    def _on_publish(self, address: str, publish: steps.Publish) -> None:
        last = self._published
        if last is None or (publish.election, publish.counter) > (last.election, last.counter):
            self._published, self._publisher, self._published_s = publish, address, self._rt.now()
            self._rt.handle(events.Directed(publish.directive))

    def _poke_hosts(self) -> None:
        def poke() -> None:
            self._poke_due = False
            for heartbeat in self._peers.others():
                self._rt.send(heartbeat.address, rq.Poke())

        if not self._poke_due:
            self._poke_due = True
            self._rt.clock.call_later(0.005, poke)

    # The membership

    def _member(self) -> EnrolledNode:
        ctx, versions = self._ctx, tuple(self._program.versions())
        return EnrolledNode(
            ctx.node.name, "host", ctx.endpoint.address, ctx.incarnation, (), versions,
            stopping=ctx.joined and self._stopping.has_begun, joined=ctx.joined,
        )  # fmt: skip

    async def _prepare(self) -> None:
        """Learn the membership, and the key that signs tickets, before taking any shard."""
        secret = Put(TICKET_KEY, stored.encode(secrets.token_bytes(32)))
        while True:
            with suppress(LedgerUnavailable):
                ledger = self._ctx.ledger
                reads = [Range.key(TICKET_KEY), Range.key(LINEAGE)]
                reply = await ledger.txn([Guard(TICKET_KEY, None)], [secret], reads)
                for _, lineage in reply.reads[1]:
                    self._rt.state.lineage = stored.decode(lineage, str)
                self._admission.secret = stored.decode(reply.reads[0][0][1], bytes)
                self._ctx.tenants.signing_key = hmac.digest(
                    self._admission.secret, b"users", "sha256"
                )
                self._note_private(await record_private(ledger, self._ctx.cluster))
                await self._operations.biller.recover()
                await self._membership.refresh()
                return
            await asyncio.sleep(HEARTBEAT_S)

    def _on_membership(self) -> None:
        if self._running:
            membership, rt = self._membership, self._rt
            self._note_private(membership.settings.under(REMOVED_PRIVATE))
            code = rt.fleet.code
            rt.handle(events.MembershipChanged(membership.members, membership.draining))
            for manager in self._owned_shards.managers.values() if code != rt.fleet.code else ():
                manager.retry_parked()
            for manager in self._owned_shards.managers.values() if membership.leaving else ():
                manager.review_warm_soon()
            self._presence.on_membership()
            nodes = membership.with_joined_hosts(self._ctx.cluster.nodes, self._ctx.node.cell)
            self._exporter.hosts = hosts = sum(node.role == "host" for node in nodes)
            self._space.count_hosts(hosts)
            self._partings.on_membership()
            self.cells.stir()
            self._operations.on_membership()
            self._owned_shards.reconciler.announce_membership()

    def _note_private(self, tenants: Iterable[str]) -> None:
        self._rt.state.ever_private |= frozenset(tenants)

    def _program_for(self, agent: str) -> Outline:
        if self._builtin is not None and agent in self._builtin.agent_names():
            return self._builtin
        return self._presence.newest_common_program()

    def _draining(self) -> bool:
        return self._stopping.has_begun or self._ctx.node.name in self._membership.draining

    # Time

    async def _tick(self) -> None:
        rt, period_s = self._rt, min(self._ctx.tick_s, TICK_MAX_S)
        summarised_s = 0.0
        while True:
            slept_s = rt.now()
            await asyncio.sleep(period_s)
            now = rt.now()
            stalled = now - slept_s > SILENCE_S / 2 or self._peers.monitor.overdue
            self._presence.on_heard(self._peers.known_alive(), now)
            for shard in () if self._peers.confirmed else rt.shards.values():
                shard.interrupt()
            late_s = now - slept_s - period_s
            self._peers.on_tick(late_s)
            self._peers.viewed_at = rt.live.note_viewer(self._peers.viewed_at)
            is_replaying = self._owned_shards.takeovers.busy or self._follower.busy
            if not is_replaying:  # A replay takes all that is spare.
                self._admission.on_tick(late_s)
            self._claim_in_transit()
            rt.handle(events.Tick(stalled))
            members = self._membership.members.values()
            for contact in rt.fleet.promises.tick(self._ctx.incarnation, members, stalled, now):
                rt.send(*contact)
            if now - summarised_s > self._ctx.tick_s - period_s / 2:
                summarised_s = now
                self._summarise(now)
                self._files.stored.forget_old(now)

    def _claim_in_transit(self) -> None:
        """A node cannot list a step that has yet to reach it, so the link does."""
        state = self._rt.state
        for _, run in self._ctx.endpoint.in_transit():
            if type(run) is not steps.Run:
                continue
            if (step := state.steps.get(run.key)) is not None and step.attempt == run.attempt:
                self._rt.handle(events.Claimed(run.instance, {run.shard: [run.key]}, state.round))

    def _summarise(self, now: float) -> None:
        rt = self._rt
        live = sum([shard.live for shard in rt.state.shards.values()])
        share = len(rt.shards) / (len(self._ownership.here) or 1)
        self._summary = rt.policy.summary(share, live, now)
        for member in self._membership.members.values():
            if member.role == "global":
                rt.send(member.address, steps.Summarise(self._summary))
