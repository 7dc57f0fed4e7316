"""Replays the working sessions of a shard that this host has been offered, while its owner runs it.

Nothing here is acted on. After the takeover the executor may go on from these runs, and then each
has only the entries since to replay. See journal/replaying-early.md.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Coroutine, Iterator
from dataclasses import dataclass, field

from stoker.host.core import upgrades
from stoker.host.dry_replay import DryReplay
from stoker.host.execution.early import before_its_end
from stoker.host.execution.interface import AgentTask, StartAgent, StopAgent
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import Contents, rebuilding
from stoker.host.shards.recovery import Replayer
from stoker.host.shards.takeover import read_unowned
from stoker.host.storage.history import History
from stoker.host.storage.reader import SessionReader
from stoker.host.storage.stored import Stored
from stoker.ledger.interface import Ledger
from stoker.protocol.sharding import id_in

SESSIONS_AT_ONCE = 4
"""The host's own sessions share its workers with these."""
KEPT_S = 2.0
"""How long a shard's runs outlast its offer, which ends just before the takeover."""

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Prepared:
    offered_s: float
    work: asyncio.Future[None] = field(init=False)
    runs: list[AgentTask] = field(default_factory=list)


class EarlyReplays:
    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        replayer: Replayer,
        spawn: Callable[[Coroutine[None, None, None]], asyncio.Future[None]],
    ) -> None:
        self._rt, self._ledger, self._replayer = runtime, ledger, replayer
        self._spawn = spawn
        self._shards: dict[int, _Prepared] = {}
        self._room = asyncio.Semaphore(SESSIONS_AT_ONCE)

    @property
    def busy(self) -> bool:
        return not all(each.work.done() for each in self._shards.values())

    @property
    def ready(self) -> tuple[int, ...]:
        """The shards that it has done all it can for, and has not taken yet."""
        done = (number for number, it in self._shards.items() if it.work.done())
        return tuple(number for number in done if number not in self._rt.shards)

    def follow(self, offered: Collection[int]) -> None:
        """Begin on the shards that are new among these, and let go of those that have served."""
        now = self._rt.now()
        for number in (each for each in offered if each not in self._rt.shards):
            if (prepared := self._shards.get(number)) is None:
                prepared = self._shards[number] = _Prepared(now)
                prepared.work = self._spawn(self._prepare(number, prepared.runs))
            prepared.offered_s = now
        for number, prepared in list(self._shards.items()):
            shard = self._rt.shards.get(number)
            if not shard.recovering if shard else now > prepared.offered_s + KEPT_S:
                del self._shards[number]
                prepared.work.cancel()
                for run in prepared.runs:
                    self._rt.executor.stop(StopAgent(run))

    async def _prepare(self, number: int, runs: list[AgentTask]) -> None:
        """Whatever fails here is only replayed later. Its owner may have deleted what was read."""
        try:
            if (found := await read_unowned(self._ledger, number)) is None:
                return
            contents = Contents()
            await self._replayer.in_slices(contents.sort(*found, lambda _: None))
        except Exception as error:
            return logger.info("shard %d is not replayed early: %r", number, error)
        replays = (self._replay(number, id, it, runs) for id, it in contents.active.items())
        await asyncio.gather(*replays, return_exceptions=True)

    async def _replay(self, number: int, id: str, found: Stored, runs: list[AgentTask]) -> None:
        rebuilt: list[History] = []

        def rebuild() -> Iterator[int]:
            rebuilt.append((yield from rebuilding(number, id, found)))

        async with self._room:
            await SessionReader(self._ledger, number).fetch(id, found)
            await self._replayer.in_slices(rebuild())
            history, state = rebuilt[0], self._rt.state
            has_stopped = history.finished or history.halted or history.parked_at
            if has_stopped or history.at_rest or upgrades.why_unknown(history, state.versions):
                return
            trial = upgrades.trial_of(history, state.code, was_at_rest=False)
            root = history.first_start(id_in(id))._replace(trial=trial)
            await KeptReplay(runs).run_tree(self._rt, root, history)


class KeptReplay(DryReplay):
    """It leaves each agent's run in the executor, and adds it to `runs`."""

    def __init__(self, runs: list[AgentTask]) -> None:
        super().__init__()
        self._runs = runs

    async def _execute(self, runtime: Runtime, order: StartAgent, over: asyncio.Event) -> None:
        runtime.counters["early_replays"] += 1
        order.task.start = before_its_end(order.task.start)
        self._runs.append(order.task)
        runtime.executor.start_early(order)
        await over.wait()
