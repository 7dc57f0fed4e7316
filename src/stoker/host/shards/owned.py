"""The shards that this host runs: their shard managers and their committer."""

import asyncio
from collections.abc import Callable, Coroutine, Mapping
from functools import partial
from math import inf

from stoker.context import NodeContext
from stoker.host.core.events import ShardLeaving, Unload
from stoker.host.runtime import Runtime
from stoker.host.shards.maintenance import ShardMaintenance
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.reconciler import Reconciler
from stoker.host.shards.shard import Shard
from stoker.host.shards.takeover import Takeovers
from stoker.host.storage.committer import Committer
from stoker.host.storage.frame_writer import FrameWriter
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Head
from stoker.net.commit_tick import CommitTick

PACED_SESSIONS_MIN = 16
UNLOAD_SESSIONS = 4
UNLOAD_GAP_S = 0.001

Spawn = Callable[[Coroutine[None, None, None]], asyncio.Future[None]]


class OwnedShards:
    def __init__(
        self,
        ctx: NodeContext,
        runtime: Runtime,
        spawn: Spawn,
        draining: Callable[[], bool],
        poke_hosts: Callable[[], None],
        maintenance: ShardMaintenance,
    ) -> None:
        self.managers: dict[int, ShardManager] = {}
        self._commit_tick = CommitTick(ctx.cluster.tick_s)
        writer = None
        if ctx.cluster.frame_log and ctx.ledger.frames.has_members:  # SQLite has none.
            writer = FrameWriter(ctx.ledger, ctx.incarnation, ctx.counters, ctx.warnings)
        self.committer = Committer(
            ctx.ledger, ctx.errors, self._commit_tick, self._pause_s, runtime.after_commit, writer
        )
        self.reconciler = Reconciler(runtime, lambda address: ctx.endpoint.refused(address))
        self.takeovers = Takeovers(
            runtime, self.reconciler.await_claims, ctx.founders or 1, ctx.cpu_s
        )
        self.draining = draining
        self.reach, self.proven_reach = runtime.fleet.reach, runtime.fleet.proven_reach
        self.starved_pools = runtime.fleet.starved_pools
        self._ctx = ctx
        self._rt = runtime
        self._spawn = spawn
        self._poke_hosts = poke_hosts
        self._maintenance = maintenance
        self._epochs: dict[int, int] = {}
        self._stopped: set[int] = set()
        """The shards in `_epochs` that it no longer runs."""
        self._logs: dict[int, ShardLog] = {}
        self._unloading: dict[int, Shard] = {}
        self._tasks: dict[int, asyncio.Future[None]] = {}

    def _pause_s(self) -> float:
        """A few sessions commit at once. Many wait for the next tick of the wall clock: a commit
        costs about the same whatever it holds, and hosts that commit together share an fsync."""
        paced = len(self._rt.state.working) >= PACED_SESSIONS_MIN
        return self._commit_tick.left_s(self._rt.wall()) if paced else 0.0

    def held(self) -> dict[int, int]:
        """A shard must not come back while its old sessions still have steps in the table."""
        for shard in [n for n in self._stopped if self._logs[n].gone and n not in self._unloading]:
            self._stopped.remove(shard)
            del self._logs[shard], self._epochs[shard]
        return self._epochs

    def working_sessions(self, shard: int) -> int:
        if (owned := self._rt.shards.get(shard)) is None:
            return 0
        return len(owned.backlog.sessions) + sum(bool(s.turn) for s in owned.sessions.values())

    def most_steps(self, shard: int) -> int:
        sessions = owned.sessions.values() if (owned := self._rt.shards.get(shard)) else ()
        return max((session.tree.steps for session in sessions if session.tree), default=0)

    def waiting_out_leases(self) -> set[int]:
        return {it.shard.number for it in self._rt.state.bound.values() if it.lease.timer}

    def recovering(self) -> bool:
        return self.takeovers.busy or bool(self._unloading)

    def acquire(self, heads: Mapping[int, Head]) -> None:
        for shard, head in heads.items():
            self._start(shard, head)
        self._spawn(self.takeovers.recover([self.managers[shard].recovery for shard in heads]))
        self._poke_hosts()

    def _start(self, shard: int, head: Head) -> None:
        self._epochs[shard] = head.epoch
        log = self._logs[shard] = ShardLog(shard, head, self.committer.wake)
        log.on_lost = partial(self._stop, shard)
        owned = self._rt.take_shard(log)
        spawn = partial(self._spawn_for, log)
        manager = ShardManager(self._rt, owned, self._ctx.ledger, spawn, self._maintenance)
        self.managers[shard] = manager
        self._tasks[shard] = spawn(manager.run())

    def _spawn_for(self, log: ShardLog, work: Coroutine[None, None, None]) -> asyncio.Future[None]:
        """Start a task whose error costs only its shard."""

        async def contained() -> None:
            try:
                await work
            except Exception:
                log.fail(self._ctx.errors)

        task = self._spawn(contained())
        task.add_done_callback(lambda _: work.close())  # It may be cancelled before it begins.
        return task

    def give_up(self, shard: int) -> None:
        if shard in self.managers:
            self._ctx.counters["shards_given"] += 1
            self._rt.handle(ShardLeaving(self.managers[shard].shard.state))
            self._stop(shard)
            self._logs[shard].leave(self._poke_hosts)

    def seal(self, shard: int, cell: int) -> None:
        """Give it up for good, to another cell."""
        self._ctx.counters["shards_sealed"] += 1
        self._stop(shard)
        self._logs[shard].leave(self._poke_hosts, cell)

    def lose(self, shard: int) -> None:
        self._logs[shard].lost()

    def stop_all(self) -> None:
        for shard in list(self.managers):
            self._abandon(shard)
        for abandoned in self._unloading.values():
            self._rt.handle(Unload(abandoned.state, inf))

    def _stop(self, shard: int) -> None:
        if shard in self.managers:
            was_unloading = bool(self._unloading)
            self._abandon(shard)
            if self._unloading and not was_unloading:
                self._spawn(self._unload())

    def _abandon(self, number: int) -> None:
        shard = self.managers.pop(number).shard
        self._tasks.pop(number).cancel()
        self._stopped.add(number)
        self.takeovers.replayer.forget(shard)
        self._rt.abandon_shard(shard)
        if shard.state.abandoned:
            self._unloading[number] = shard

    async def _unload(self) -> None:
        """Unload a few sessions at a time. All at once would stall the host, and lose it shards."""
        while self._unloading:
            await asyncio.sleep(UNLOAD_GAP_S)
            shard = next(iter(self._unloading.values()))
            self._rt.handle(Unload(shard.state, UNLOAD_SESSIONS))
            if not shard.state.abandoned:
                del self._unloading[shard.number]
