"""Drives the host's core: gives it events and the time, and performs its effects."""

import asyncio
from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Any

from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.budget.budget import Budget
from stoker.host.budget.meter import Meter
from stoker.host.core import effects, events
from stoker.host.core.effects import Append, SendToNode
from stoker.host.core.fleet import FleetHealth
from stoker.host.core.machine import BROKEN, HostCore
from stoker.host.core.state import UNJUDGED_BYTES_MAX, HostState, SessionState, ShardState
from stoker.host.execution.executor import open_executor
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.interface import (
    AgentParked,
    AgentRan,
    AgentTask,
    Executor,
    ExtendAgent,
    FeedAgent,
    StartAgent,
    StopAgent,
)
from stoker.host.execution.outline import Outline
from stoker.host.shards.shard import Shard
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Item
from stoker.policy import failsafe
from stoker.protocol.direct import private_shard
from stoker.protocol.requests import Span
from stoker.protocol.steps import Done

_FLUSH = events.Flush()
_REQUESTS = (
    events.Post, events.AnswerRequested, events.CancelRequested, events.CloseRequested,
    events.Unpark, events.DropEventsRequested, events.KeepRequested,
)  # fmt: skip
"""No client may be told that one of these was done, if the core has failed to handle it."""


@dataclass(slots=True, eq=False)
class DryRun(AgentTask):
    """A replay that the core never hears of."""

    hear: Callable[[AgentRan | AgentParked], None]


class Runtime:
    def __init__(
        self,
        ctx: NodeContext,
        programs: Mapping[str, Outline],
        workers: AgentForker | None = None,
    ) -> None:
        """`programs` is by version."""
        self.config = ctx.cluster
        self.counters = ctx.counters
        self.earlier_counters = deque([Counter[str]()], maxlen=3)
        self.warnings = ctx.warnings
        self.rng = ctx.rng
        self.wall = ctx.wall
        self.send, self._write_sent = ctx.endpoint.send, ctx.endpoint.flush
        self.clock = asyncio.get_running_loop()
        self.now = self.clock.time
        self.policy = failsafe.dispatcher(ctx.policy, ctx.setting, ctx.errors)
        self.fleet = FleetHealth(self.policy)
        self.state = HostState(
            ctx.cluster, list(programs), self.policy, self.fleet, ctx.rng, ctx.counters
        )
        """For reading. Only the core changes it."""
        self.state.tenants, self.state.errors = ctx.tenants, ctx.errors
        self.executor: Executor = open_executor(programs, self._on_agent, ctx.counters, workers)
        meter = Meter(self.executor.worker_orders) if workers else None
        self.budget = Budget(ctx, self.state, meter, self.handle)
        self.shards: dict[int, Shard] = {}
        self.on_turn_finished: Callable[[SessionState, list[Span], float], None] | None = None
        self.judge_space: Callable[[], None] = lambda: None
        self.borrow: Callable[[effects.Borrow], None] = lambda effect: None
        self.on_commit: Callable[[list[tuple[ShardState, list[Item], list[int]]]], object] = len
        """Gets a transaction's records before the core does."""
        self._unjudged_bytes = 0
        self.gateway_requests = 0
        """Those whose connections this host holds. A drain waits for them."""
        self.private_shard = ShardState(private_shard(ctx.incarnation), epoch=0)
        """That of its direct calls. It has no log, and is not in `shards`."""
        self.private_shard.backlog.clear()
        self.state.shards[self.private_shard.number] = self.private_shard
        self._core = HostCore(self.state)
        self.live = self._core.live
        self.text_stirred, self.text_hurried = asyncio.Event(), asyncio.Event()
        self._committed: list[tuple[ShardState, list[Item], list[int]]] = []
        """The records of a transaction, until `after_commit`."""
        self._flush_due = False
        self._now_s = self._wall_s = -inf
        self._alarm: asyncio.TimerHandle | None = None
        self._performers: dict[type, Callable[[Any], None]] = {
            effects.Notify: lambda effect: self.shards[effect.shard].notify(effect.session),
            effects.Show: _show,
            effects.TextStirred: self._stir_text,
            effects.AnswerCaller: lambda effect: effect.caller.on_result(effect.result),
            effects.Defer: self._defer,
            effects.Borrow: self._borrow,
            effects.WakeAt: self._wake_at,
            effects.TurnEnded: self._keep_turn,
            StartAgent: self.executor.start,
            FeedAgent: self.executor.feed,
            ExtendAgent: self.executor.extend,
            StopAgent: self.executor.stop,
        }

    def handle(self, event: events.Event) -> None:
        if (now := self.now()) != self._now_s:  # So the two are read as one pair.
            self._now_s, self._wall_s = now, self.wall()
        self._core.handle(event, now, self._wall_s)
        self._unjudged_bytes += self.state.proposed_bytes
        outbox = self._core.outbox
        while outbox:
            effect = outbox.popleft()
            if type(effect) is SendToNode:
                self.send(effect.address, effect.message)
            elif type(effect) is Append:
                self.shards[effect.shard].log.append(effect.item, effect.weight)
            else:
                self._performers[type(effect)](effect)
        if type(event) is Done or self._unjudged_bytes >= UNJUDGED_BYTES_MAX:
            self._unjudged_bytes = 0
            self.judge_space()
        if self._core.failed is event and type(event) in _REQUESTS:
            raise Unavailable(BROKEN)

    def wall_of(self, session: SessionState) -> float:
        return session.wall(self.now(), self.wall())

    def take_shard(self, log: ShardLog) -> Shard:
        shard = self.shards[log.shard] = Shard(log)
        state = shard.state
        log.on_items = lambda items, weights: self._committed.append((state, items, weights))
        self.handle(events.ShardTaken(state))
        return shard

    def abandon_shard(self, shard: Shard) -> None:
        del self.shards[shard.number]
        self.handle(events.ShardLost(shard.state))
        shard.release_waiters()

    def after_commit(self) -> None:
        batches, self._committed = self._committed, []
        self.on_commit(batches)
        self.handle(events.RecordsCommitted(batches))
        self._flush_due = True
        self.executor.run_slice()  # at once, to spare a turn of the loop
        self._flush()

    def stop(self) -> None:
        if self._alarm is not None:
            self._alarm.cancel()

    def _on_agent(self, event: AgentRan | AgentParked) -> None:
        if type(event.task) is DryRun:
            return event.task.hear(event)
        self.handle(event)
        if not self._flush_due:
            self._flush_due = True
            self.clock.call_soon(self._flush)

    def _flush(self) -> None:
        self._flush_due = False
        self.handle(_FLUSH)
        self._write_sent()

    # Effects

    def _defer(self, effect: effects.Defer) -> None:
        session = effect.session
        resume = partial(self.handle, events.ResumeDeferred(session))
        self.executor.defer(session.tenant, session.uid, resume)

    def _borrow(self, effect: effects.Borrow) -> None:
        self.borrow(effect)

    def _stir_text(self, effect: effects.TextStirred) -> None:
        self.text_stirred.set()
        if effect.is_urgent:
            self.text_hurried.set()

    def _wake_at(self, effect: effects.WakeAt) -> None:
        self.stop()
        self._alarm = self.clock.call_at(effect.at_s, self.handle, events.TimeUp(effect.at_s))

    def _keep_turn(self, effect: effects.TurnEnded) -> None:
        if effect.finished and self.on_turn_finished is not None:
            self.on_turn_finished(effect.session, effect.spans, effect.length_s)


def _show(effect: effects.Show) -> None:
    if effect.caller.on_piece is not None and effect.tokens.text is not None:
        effect.caller.on_piece(effect.tokens.offset, effect.tokens.text)
