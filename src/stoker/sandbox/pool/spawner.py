"""Starts the workers that crews lack, and sees each to its death."""

import asyncio
import logging
import signal
import sys
from contextlib import closing
from functools import partial
from typing import Protocol

from stoker.context import NodeContext
from stoker.sandbox.killing.kill_switch import KERNEL_KILL_SWITCHES
from stoker.sandbox.killing.watchdog import LeaseWatchdog, program
from stoker.sandbox.pipe import (
    FromWorker,
)
from stoker.sandbox.pool.crew import STARTING_MAX, Crew, Handed
from stoker.sandbox.pool.forker import Forker
from stoker.sandbox.pool.process import ToolWorker
from stoker.sandbox.pool.room import Headroom

LOAD_KILLS_MAX = 5
"""SIGKILL comes from outside, so it shows an app to be unloadable only this often in a row."""
START_LEAST_S, START_FACTOR = 60.0, 10
"""A worker may take this long to start, or this many times as long as the first one did."""

log = logging.getLogger(__name__)


class SpawnerClient(Protocol):
    def receive(self, worker: ToolWorker, message: FromWorker) -> None: ...
    def died(self, worker: ToolWorker, exit_code: int) -> None: ...
    def hand_all(self, pairs: Handed) -> None: ...
    def watchdog_fired(self) -> None: ...


class Spawner:
    """It owns the forker, and the lease watchdog without which no stateful worker starts."""

    def __init__(self, ctx: NodeContext, crews: list[Crew], pool: SpawnerClient) -> None:
        self._ctx, self._crews, self._pool = ctx, crews, pool
        self.crew_of: dict[ToolWorker, Crew] = {}
        self._lives: dict[ToolWorker, asyncio.Task[int]] = {}
        self._forker = Forker(ctx.cluster, ctx.hidden)
        self._room = Headroom()
        self._watchdog: LeaseWatchdog | None = None
        self._watchdog_program = program()
        self._allowed_until = 0.0
        self._running = False
        self.broken = ""
        """Why the last worker did not start. Until one does, one is tried each round."""
        self.fatal = ""
        """Why none ever will."""
        self._may_retry = False
        self._may_squeeze_in = False
        self._load_kills = 0
        self._first_start_s = 0.0
        """How long the first worker took. 0 until one has started."""

    @property
    def tight(self) -> bool:
        return self._room.tight(len(self._lives))

    def start(self) -> None:
        self._running = True

    async def stop(self) -> None:
        self._running = False
        self.lapse()
        for worker in self._lives:
            worker.kill()
        self._forker.resume()
        with closing(self._forker):
            self._interrupt_import()
            await asyncio.gather(*self._lives.values())

    def tend(self, now: float) -> None:
        self._forker.resume()
        if self._watchdog:
            self._watchdog.resume()
        self._forker.end_idle_reapers()
        self._give_up_slow_starts(now)
        self._ctx.warnings.pop("workers", None)
        self._may_retry = self._may_squeeze_in = not any(crew.starting for crew in self._crews)
        self.replenish_all()

    # The lease.

    def allow(self, until: float) -> None:
        if not KERNEL_KILL_SWITCHES or not self._running:
            return
        self._allowed_until = until
        if self._watchdog:
            self._watchdog.set(until)
        self.tend_watchdog()

    def tend_watchdog(self) -> None:
        wanted = any(crew.stateful and crew.lacking > 0 for crew in self._crews)
        if wanted and self._allowed_until and self._running and self._watchdog is None:
            self._watchdog = LeaseWatchdog(
                self._watchdog_program, self._allowed_until, self._watchdog_changed
            )

    def _watchdog_changed(self) -> None:
        if self._watchdog and self._watchdog.blown:
            self._pool.watchdog_fired()
            self.lapse()
        self.replenish_all()

    def lapse(self) -> None:
        for worker, crew in self.crew_of.items():
            if crew.stateful:
                crew.dismiss(worker)
        if self._watchdog:
            self._watchdog.close()
            self._watchdog = None

    # Starting workers.

    def _give_up_slow_starts(self, now: float) -> None:
        limit_s = max(START_LEAST_S, START_FACTOR * self._first_start_s)
        for crew in self._crews:
            for worker in crew.workers if crew.starting and self._first_start_s else ():
                if not worker.ready and now > worker.idle_since + limit_s:
                    self.cannot_start(f"it was still loading the app after {limit_s:.0f} s")
                    crew.dismiss(worker)
                    self._interrupt_import()

    def _interrupt_import(self) -> None:
        """With no worker ready, the forker may be importing the app, for any length of time."""
        if not any(worker.ready for worker in self._lives):
            self._end_import()

    def _end_import(self) -> int | None:
        """Gives the forker's exit code, if that is known."""
        return None if self._running and self._forker.is_the_last else self._forker.stop()

    def replenish_all(self) -> None:
        for crew in self._crews:
            self.replenish(crew)

    def replenish(self, crew: Crew) -> None:
        while crew.starting < min(crew.lacking, STARTING_MAX):
            if lack := self._room.lacks(len(self._lives)):
                self._pool.hand_all(crew.make_do())
                if crew.waiting:
                    self._ctx.warnings["workers"] = (
                        f"Tool calls wait for a worker process, for lack of {lack}. Give the "
                        "sandbox fewer slots, or give tools that only wait shared=True."
                    )
                if not self._may_have_one(crew):
                    return
            if not self._spawn(crew):
                return

    def _may_have_one(self, crew: Crew) -> bool:
        """Even with no room, so that calls go on. A shared worker may never fall idle, so tenants
        that have none get one each round between them."""
        if not (crew.workers and crew.shared):
            return not crew.workers
        if may := self._may_squeeze_in and bool(crew.waiting):
            self._may_squeeze_in = False
        return may

    def _spawn(self, crew: Crew) -> bool:
        watchdog = self._watchdog if crew.stateful else None
        unwatched = crew.stateful and KERNEL_KILL_SWITCHES and not (watchdog and watchdog.armed)
        if unwatched or (self.broken and not self._may_retry) or not self._running:
            return False
        self._may_retry = False
        try:
            worker = ToolWorker(
                self._forker, crew.stateful, crew.shared, watchdog, self._pool.receive
            )
        except OSError as error:
            if isinstance(error, FileNotFoundError) and error.filename == sys.executable:
                self.fatal = (
                    "the process that starts this node's tool workers was lost, and another cannot "
                    f"start, since {sys.executable} has been deleted. Start the node again"
                )
            self.cannot_start(str(error))
            return False
        crew.workers[worker], self.crew_of[worker] = None, crew
        crew.starting += 1
        self._lives[worker] = asyncio.create_task(worker.live())
        self._lives[worker].add_done_callback(partial(self._died, worker))
        return True

    def cannot_start(self, reason: str) -> None:
        reason = f"a tool worker cannot start: {reason}"
        if self._first_start_s and reason != self.broken:
            log.error("%s", reason)
            self._ctx.warnings["import"] = f"On this node, {reason.rstrip('.')}."
        self.broken = reason

    def started(self, worker: ToolWorker, now: float) -> None:
        self.broken, self._load_kills, worker.ready = "", 0, True
        self._ctx.warnings.pop("import", None)
        self.crew_of[worker].starting -= 1
        self._first_start_s = self._first_start_s or max(now - worker.idle_since, 1e-3)

    def _died(self, worker: ToolWorker, life: asyncio.Task[int]) -> None:
        del self._lives[worker]
        if not self._running or life.cancelled():
            del self.crew_of[worker]
            return worker.close()
        if worker.stateful and self._watchdog and self._watchdog.blown:
            self._watchdog_changed()
        if not worker.ready:
            self._died_loading(worker, life.result())
        self._pool.died(worker, life.result())
        del self.crew_of[worker]
        self.replenish_all()

    def _died_loading(self, worker: ToolWorker, exit_code: int) -> None:
        if worker.killed and not self.broken:
            return
        # The next forker will import the app again. What that needs may be back by then.
        forkers_code = None if self._lives else self._end_import()
        if not worker.killed:
            if exit_code == -signal.SIGKILL:  # As it seems also when it was the forker that died.
                exit_code = forkers_code or exit_code
            self._load_kills += 1
            if exit_code != -signal.SIGKILL or self._load_kills >= LOAD_KILLS_MAX:
                self.cannot_start(f"it ended with code {exit_code} while loading the app")
