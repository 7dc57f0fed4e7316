"""The process that carries local controllers: a thin shell round a `Switchboard`."""

import asyncio
import logging
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from typing import TypeVar

from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.control.added import AddedEngines, OpenEngine
from stoker.control.attaching import Fetching
from stoker.control.driver import EngineDriver
from stoker.control.effects import (
    AbortJob,
    InterruptJob,
    Retain,
    SendMessage,
    SendText,
    SetAlarm,
    StartJob,
    StartWarm,
)
from stoker.control.executors import ListingEngine, ModelServer, NodeSandboxes
from stoker.control.first_lists import FirstLists
from stoker.control.owners import IN_TOUCH_S
from stoker.control.replacing.line import Line
from stoker.control.replacing.relay import Relay
from stoker.control.switchboard import Switchboard
from stoker.errors import ConfigError
from stoker.ledger.batching import in_batches
from stoker.ledger.interface import TXN_BYTES_MAX, TXN_OPS_MAX, LedgerUnavailable
from stoker.ledger.retry import with_retries
from stoker.membership import EnrolledNode, Membership
from stoker.net.frames import PIECE_BYTES
from stoker.net.interface import Receiver
from stoker.policy import failsafe
from stoker.protocol import stored
from stoker.protocol.grace import Contact
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import Result, Saved
from stoker.protocol.signals import Instance
from stoker.protocol.steps import (
    Discard,
    Done,
    Invoke,
    Need,
    Noted,
    Release,
    Released,
    Returned,
    Run,
    Sync,
    Texts,
)
from stoker.system.stopping import CALLS_S, NOTICE_S, SAVES_S, STOP_S, wait_while

log = logging.getLogger(__name__)

T = TypeVar("T")

_TIMER_S = 0.001
"""Event loops round timers to this, so a nearer alarm would ring before its time."""
REDRIVE_S = 2.0
GATHER_S = 0.005
"""After a stream's first piece, the pieces of all streams leave together, at most this often. Each
write wakes a host, which costs more than the pieces do. See journal/gateway-direct-calls.md."""
READY_S = 30.0
"""How long a process that is to replace another waits for that one's instances to serve here."""
SURVEY_SLICE = 8
"""Controllers that are ticked in one turn of the loop. Each takes 20 to 250 us."""


class InstanceNode:
    """Serves `engines`, by instance name, and the sandboxes that `ctx.node` lists.
    With `open_engine`, it also serves the added servers that are placed on it."""

    def __init__(
        self,
        ctx: NodeContext,
        engines: Mapping[str, ModelServer],
        sandboxes: NodeSandboxes | None,
        open_engine: OpenEngine | None = None,
    ) -> None:
        self._ctx = ctx
        self._engines = engines
        self._sandboxes = sandboxes
        self._sandbox_names = [i.name for i in ctx.node.instances if i.pool == SANDBOX_POOL]
        self._drivers: dict[str, EngineDriver] = {}
        self._failures: dict[str, asyncio.Future[Exception]] = {}
        """For each driver, the first error of a call on it."""
        self._alarms: dict[str, asyncio.TimerHandle] = {}
        self._membership = Membership(ctx.ledger, ctx.token, self._on_membership)
        self._enrolling: asyncio.Task[None] | None = None
        self.send: Callable[[str, Message], None] = lambda address, message: None
        """It says nothing until it has the node's address."""
        self.listens = asyncio.Event()
        self._first_lists = FirstLists(ctx, self._membership)
        self._fetching = Fetching(ctx, self._on_fetched, self.finished)
        self._changed: list[str] = []
        self._stopping = self._stopped = self._gathering = False
        self._gathered_s = 0.0
        self._runs_tools = False
        self.board = Switchboard(
            ctx.node.name,
            ctx.incarnation,
            ctx.cluster.shards,
            lambda instance: failsafe.scheduler(ctx.policy, instance, ctx.setting, ctx.errors),
            ctx.counters,
            ctx.token,
        )
        self.relay = Relay(self, sandboxes)
        self._added = open_engine and AddedEngines(
            ctx, self._membership, self.board, open_engine, self._drive
        )

    async def run(self, replaced: Line | None = None, serving: Collection[str] = ()) -> None:
        """Serve until cancelled. It takes the place of the process at the end of `replaced`, once
        the instances that are `serving` there do so here."""
        ctx = self._ctx
        self._loop = asyncio.get_running_loop()
        for config in ctx.node.instances:
            if config.pool == SANDBOX_POOL:
                self.board.equip(
                    Instance(config.name, config.pool, config.slots), self._loop.time()
                )
        async with asyncio.TaskGroup() as tasks:
            try:
                self._start(tasks)
                if replaced is None:
                    await self._listen(self.serve, tasks)
                else:
                    tasks.create_task(self._replace(replaced, serving, tasks))
                while True:
                    if self._added:
                        self._added.review(tasks)
                    await self._tick()
                    await asyncio.sleep(ctx.tick_s)
            finally:
                self._stopped = True
                self._fetching.stop()
                for alarm in self._alarms.values():
                    alarm.cancel()
                for driver in self._drivers.values():
                    driver.stop()

    async def drain(self) -> None:
        """While `run` goes on: finish what peers will take over, and save every directory."""
        self._stopping, now = True, self._loop.time
        began_s, name, relay = now(), self._ctx.node.name, self.relay
        if successor := relay.successor:
            await wait_while(lambda: not successor.is_owed_nothing, began_s + STOP_S)
        if successor or not self.listens.is_set():
            return
        self._membership.enrol_soon()
        await wait_while(lambda: name not in self._membership.leaving, began_s + NOTICE_S)
        known_s = now() + NOTICE_S

        def is_worth_waiting() -> bool:
            pools = self._pools_with_heirs() if self._hears_a_host() else ()
            held = [it for it in self.board.controllers.values() if it.instance.pool in pools]
            earlier = relay.predecessor and relay.predecessor.steps
            if held and (
                now() < known_s or earlier or any(True for it in held for _ in it.steps())
            ):
                return True
            return SANDBOX_POOL in pools and bool(self._sandboxes and self._sandboxes.has_bindings)

        await wait_while(is_worth_waiting, began_s + CALLS_S)
        if self._sandboxes is not None:
            self._refuse_bindings()
            relay.leave()
            await wait_while(self._sandboxes.leave, began_s + SAVES_S)
            puts = [(each.key, stored.encode(each)) for each in self._sandboxes.partings()]
            with suppress(LedgerUnavailable):
                for batch in in_batches(puts, TXN_OPS_MAX - 1, TXN_BYTES_MAX):
                    write = partial(self._membership.announce, *batch)
                    await with_retries(write, began_s + STOP_S - now())
                    puts = puts[len(batch) :]
            if puts or self._sandboxes.leave():
                log.error("some files that background programs wrote could not be saved in time")

    def _refuse_bindings(self) -> None:
        """A host that has yet to read that it stops would answer a release with a new binding."""
        for name in self._sandbox_names:
            self.board.controllers[name].refusing = True
        self.board.survey(self._sandbox_names, self._loop.time())
        self._report()

    def _hears_a_host(self) -> bool:
        since_s = self._loop.time() - IN_TOUCH_S
        return any(at_s > since_s for at_s in self.board.owners.synced_s.values())

    def _pools_with_heirs(self) -> set[str]:
        """Any other node can take over the feeding of an added server."""
        leaving = self._membership.leaving | {self._ctx.node.name}
        members = self._membership.members.values()
        others = [it for it in members if it.role == "instances" and it.name not in leaving]
        pools = {each.pool for it in others for each in it.instances if each.name not in leaving}
        added = self._added.carried if self._added and others else ()
        return pools | {
            it.instance.pool for name, it in self.board.controllers.items() if name in added
        }

    def _start(self, tasks: asyncio.TaskGroup) -> None:
        for name, engine in self._engines.items():
            tasks.create_task(self._drive(name, engine))
        if self._sandboxes is not None:
            tasks.create_task(self._sandboxes.run(self))

    async def _listen(self, receiver: Receiver, tasks: asyncio.TaskGroup) -> None:
        self.send = self._ctx.endpoint.send
        await self._ctx.endpoint.listen(receiver)
        self._enrolling = tasks.create_task(self._membership.keep(self._member))
        self.listens.set()

    @property
    def serving(self) -> list[str]:
        return [name for name, controller in self.board.controllers.items() if controller.serving]

    @property
    def may_be_replaced(self) -> bool:
        return not self._stopping

    async def _replace(self, line: Line, theirs: Collection[str], tasks: asyncio.TaskGroup) -> None:
        membership, node = self._membership, self._ctx.node
        await with_retries(membership.refresh)
        placed = (name for name, it in membership.placements.items() if it.node == node.name)
        wanted = {*placed, *(each.name for each in node.instances)}.intersection(theirs)
        await wait_while(lambda: wanted.difference(self.serving), self._loop.time() + READY_S)
        if lacking := sorted(wanted.difference(self.serving)):
            why = " ".join(self._ctx.warnings.values())
            raise ConfigError(
                f"the running {node.name} is not replaced, because {', '.join(lacking)} would not "
                f"serve in the new process. {why}".strip()
            )
        await self.relay.take_over(line)
        await self._listen(self.relay.route, tasks)
        self.board.survey([*self.board.controllers], self._loop.time())
        self._report()
        log.info("took over from the node's last process, which finishes its calls")
        await self.relay.follow(line)

    def hand_over(self, line: Line) -> Receiver:
        """The caller frees the node's address in this same turn of the loop, gives the result all
        that still arrives, and then waits for `relay.finish`."""
        assert self._enrolling is not None
        self._enrolling.cancel()
        self.flush()
        receiver = self.relay.hand_over(line)
        self._on_membership()
        return receiver

    def _add_driver(self, name: str, engine: ModelServer, tasks: asyncio.TaskGroup) -> EngineDriver:
        self._drivers[name] = EngineDriver(
            name,
            engine,
            self.board,
            tasks,
            self.flush,
            self._flush_soon,
            self._on_health,
            self._ctx,
        )
        return self._drivers[name]

    async def _drive(self, name: str, engine: ModelServer) -> None:
        """A server whose driver raises is down, until a new driver has probed it."""
        while True:
            try:
                await self._run_driver(name, engine)
            except Exception:
                consequence = "that server's calls were sent again"
                self._ctx.errors.report(f"the driver of {name}", consequence)
            await asyncio.sleep(REDRIVE_S)

    async def _run_driver(self, name: str, engine: ModelServer) -> None:
        failure = self._failures[name] = self._loop.create_future()
        async with asyncio.TaskGroup() as tasks:
            try:
                if isinstance(engine, ListingEngine):
                    tasks.create_task(self._first_lists.keep(engine))
                tasks.create_task(self._add_driver(name, engine, tasks).watch())
                raise await failure
            finally:
                self.board.remove(name, self._loop.time())
                self.flush()
                self._drivers.pop(name).stop()
                if alarm := self._alarms.pop(name, None):
                    alarm.cancel()
                self._on_membership()

    def _guard(self, name: str, call: Callable[[T], None], argument: T) -> None:
        """Call a driver. If it raises, its own task ends, and not the caller's."""
        try:
            call(argument)
        except Exception as error:
            if not (failure := self._failures[name]).done():
                failure.set_result(error)

    def _member(self) -> EnrolledNode:
        ctx = self._ctx
        instances = tuple(controller.instance for controller in self.board.controllers.values())
        versions = () if self._sandboxes is None else self._sandboxes.versions
        grace_s = 0.0 if self._sandboxes is None else ctx.cluster.lease_grace_s
        place = ctx.endpoint.address, ctx.incarnation
        added = tuple(self._added.carried) if self._added else ()
        code = "" if self._sandboxes is None else self._sandboxes.code
        return EnrolledNode(
            ctx.node.name, "instances", *place, instances, versions,
            added=added, grace_s=grace_s, code=code, stopping=self._stopping, joined=ctx.joined,
        )  # fmt: skip

    def _on_membership(self) -> None:
        membership = self._membership
        self._ctx.tenants.follow(membership.settings)
        self._first_lists.on_membership()
        if self.relay.successor:  # It has no peers, and finishes even what has yet to start.
            return self.board.on_membership((), ())
        self.board.on_membership(membership.members.values(), membership.leaving)

    def _on_health(self, name: str) -> None:
        """Tell the hosts now, once for all the engines that changed in this turn of the loop."""
        if not self._changed:
            self._loop.call_soon(self._report_health)
        self._changed.append(name)

    def _report_health(self) -> None:
        changed, self._changed = self._changed, []
        down = [name for name, held in self.board.controllers.items() if not held.serving]
        log.info("an engine's health changed", extra={"down": down})
        self._on_membership()
        self.board.survey(changed, self._loop.time())
        self._report()

    def _report(self) -> None:
        self.board.report(self._loop.time(), self._ctx.warnings.values(), self._runs_tools)
        self.flush()

    async def _tick(self) -> None:
        if self._sandboxes is not None:
            serving = self._sandboxes.serving
            for name in self._sandbox_names:
                held = self.board.controllers[name]
                # The first tick with no lease gives the queue back, for sandboxes that have one.
                held.stateless_only = self._sandboxes.ready and not (serving or held.serving)
                held.serving = serving
                self._runs_tools = serving or held.stateless_only
        names, since_s = list(self.board.controllers), self._loop.time()
        for start in range(0, len(names), SURVEY_SLICE):
            if start:
                await asyncio.sleep(0)
            if self._loop.time() - since_s > self._ctx.tick_s:
                self._report()  # It is the heartbeat too, so it cannot wait for many slow turns.
                since_s = self._loop.time()
            self.board.survey(names[start : start + SURVEY_SLICE], self._loop.time())
            self.flush()
        now = self._loop.time()
        for name, driver in self._drivers.items():
            self._guard(name, driver.tick, now)
        self._report()

    def serve(self, sender: str, message: Message) -> None:
        if self._stopped:
            return
        if type(message) is Discard:
            if self._sandboxes is not None:
                self._sandboxes.discard(message)
        elif type(message) is Release:
            if self.board.admits(message.shard, message.epoch, sender) and self._sandboxes:
                self._sandboxes.release(message)
        elif type(message) is Noted:
            if driver := self._drivers.get(message.instance):
                driver.on_noted(message.key)
        elif type(message) is Contact:
            if self._sandboxes and message.node == self._ctx.incarnation:
                self.send(sender, self._sandboxes.count(message))
        else:
            if type(message) is Sync:
                self._on_sync(message)
            self.board.on_message(sender, message, self._loop.time())
            self.flush()

    def _on_sync(self, sync: Sync) -> None:
        if sync.membership is not None:
            self._membership.on_version(sync.membership)
        if sync.shares and self._sandboxes:
            self._sandboxes.on_shares(sync.shares)

    def _flush_soon(self) -> None:
        if not self._gathering:
            self._gathering = True
            self._loop.call_at(self._gathered_s + GATHER_S, self._send_gathered)

    def _send_gathered(self) -> None:
        self._gathering, self._gathered_s = False, self._loop.time()
        self.flush()

    def flush(self) -> None:
        outbox, endpoint = self.board.outbox, self._ctx.endpoint
        while outbox and not self._stopped:
            effect = outbox.popleft()
            if type(effect) is SendText:
                self._send_texts(effect)
            elif type(effect) is SendMessage:
                if effect.address == endpoint.address:
                    self.board.on_message(effect.address, effect.message, self._loop.time())
                elif not self._is_on_its_way(effect):
                    self.send(effect.address, effect.message)
            elif type(effect) is StartJob:
                (self._fetching.fetch if effect.run.work.files else self._start_job)(effect)
            elif type(effect) is AbortJob:
                if effect.run.work.files and self._fetching.abort(effect.run):
                    continue
                if driver := self._drivers.get(effect.run.instance):
                    self._guard(effect.run.instance, driver.abort, effect.run)
                else:
                    assert self._sandboxes is not None
                    self._sandboxes.abort(effect.run)
            elif type(effect) is InterruptJob:
                if driver := self._drivers.get(effect.run.instance):
                    self._guard(effect.run.instance, driver.interrupt, effect.run)
            elif type(effect) is Retain:
                order = self._drivers[effect.instance].engine.order
                self._guard(effect.instance, order, effect.orders)
            elif type(effect) is StartWarm:
                self._guard(effect.instance, self._drivers[effect.instance].warm, effect)
            elif type(effect) is SetAlarm:
                self._set_alarm(effect)

    def _start_job(self, job: StartJob) -> None:
        """Its server may have been removed while its files were fetched."""
        if driver := self._drivers.get(job.run.instance):
            self._guard(job.run.instance, driver.start, job)
        elif type(job.run.work) is Invoke:
            assert self._sandboxes is not None
            successor = self.relay.successor
            if not successor or successor.starts(job.run, self._loop.time()):
                self._sandboxes.start(job.run)

    def _on_fetched(self, job: StartJob) -> None:
        self._start_job(job)
        self.flush()

    def _send_texts(self, first: SendText) -> None:
        """It takes along those that follow it at once, so no piece is overtaken by its result."""
        outbox, batches = self.board.outbox, {first.address: [first.tokens]}
        while outbox and type(effect := outbox[0]) is SendText:
            batches.setdefault(effect.address, []).append(effect.tokens)
            outbox.popleft()
        for address, pieces in batches.items():
            self.send(address, Texts(pieces))

    def _is_on_its_way(self, send: SendMessage) -> bool:
        """Repeats of a large result would fill a slow link, and hold up the results behind them."""
        done = send.message
        return (
            type(done) is Done
            and done.result.size > PIECE_BYTES
            and any(
                address == send.address and type(other) is Done and other.result is done.result
                for address, other in self._ctx.endpoint.in_transit()
            )
        )

    def _set_alarm(self, wake: SetAlarm) -> None:
        if alarm := self._alarms.get(wake.instance):
            alarm.cancel()
        at_s = max(wake.at_s, self._loop.time() + _TIMER_S)
        self._alarms[wake.instance] = self._loop.call_at(at_s, self._on_alarm, wake.instance)

    def _on_alarm(self, instance: str) -> None:
        self.board.controllers[instance].on_alarm(self._loop.time())
        self.flush()

    # SandboxListener

    def finished(self, run: Run, result: Result) -> None:
        self.board.controllers[run.instance].on_finished(run, result, self._loop.time())
        self.flush()

    def shown(self, run: Run, text: str) -> None:
        self.board.controllers[run.instance].on_text(run, text)
        self.flush()

    def needs_state(self, run: Run) -> None:
        self.board.controllers[run.instance].on_refused(run, Need, self._loop.time())
        self.flush()

    def unbound(self, run: Run) -> None:
        self.board.controllers[run.instance].on_refused(run, Returned, self._loop.time())
        self.flush()

    def released(
        self, instance: str, session: str, shard: int, fence: int, saved: tuple[Saved, ...]
    ) -> None:
        if owner := self.board.owners.addresses[shard]:
            self.send(owner, Released(instance, self._ctx.incarnation, session, fence, saved))
