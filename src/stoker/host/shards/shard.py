"""A shard that this host owns: the core's record of it, its log, and the requests that wait."""

import asyncio
from collections.abc import Callable

from stoker.host.core.state import ShardState
from stoker.host.shards.tombstones import Tombstones, uid_of
from stoker.host.storage.log import ShardLog
from stoker.host.storage.reader import SessionReader
from stoker.host.storage.records import Row

BARRIER = ""
"""The key of the watchers that wait for a commit. No news of a session wakes them."""


class Shard:
    reader: SessionReader
    """Set by its manager."""

    def __init__(self, log: ShardLog) -> None:
        self.number = log.shard
        self.epoch = log.head.epoch
        self.log = log
        self.state = state = ShardState(self.number, self.epoch)
        self.sessions, self.rows, self.backlog = state.sessions, state.rows, state.backlog
        self.unreadable = state.unreadable
        self.damage = ""
        """Why none of it can be read, if so. Its sessions then stay as they are in the ledger."""
        self.tombstones = Tombstones(self.number)
        self.alarms: dict[str, asyncio.TimerHandle] = {}
        """For the timers of the sessions that are not in memory."""
        self.warm: dict[str, None] = {}
        """The ids of the sessions that kept their sandboxes when they last left memory."""
        self.watchers: dict[str, dict[Callable[[bool], None], None]] = {}

    @property
    def owned(self) -> bool:
        return self.state.owned

    @property
    def recovering(self) -> bool:
        return not self.backlog.known or bool(self.backlog.sessions or self.backlog.begun)

    def has(self, id: str) -> bool:
        return id in self.sessions or id in self.rows or id in self.backlog.sessions

    def uid_of(self, id: str) -> str:
        session = self.sessions.get(id)
        return session.uid if session else uid_of(id, self.rows[id].generation)

    def row_of(self, id: str) -> Row | None:
        session = self.sessions.get(id)
        return session.row if session else self.rows.get(id)

    def tenant_of(self, id: str) -> str | None:
        found = self.sessions.get(id) or self.rows.get(id)
        return found.tenant if found else None

    async def wait(self, id: str, wait_s: float, commit: bool = False) -> bool:
        """Wait for news of a session, or with `commit` for a commit that is made after now and
        after the session's waiting records. False if time ran out. The loss of the shard ends the
        wait too."""
        loop = asyncio.get_running_loop()
        outcome: asyncio.Future[bool] = loop.create_future()

        def finish(in_time: bool = True) -> None:
            if not outcome.done():
                outcome.set_result(in_time)

        if commit:
            self.log.barrier(finish, id)
            id = BARRIER
        elif not self.backlog.known:
            self.backlog.want(id)
        watchers = self.watchers.setdefault(id, {})
        watchers[finish] = None
        timer = loop.call_later(wait_s, finish, False)
        try:
            return await outcome
        finally:
            timer.cancel()
            del watchers[finish]
            if not watchers and self.watchers.get(id) is watchers:
                del self.watchers[id]

    def notify(self, id: str) -> None:
        for watcher in self.watchers.pop(id, ()):
            watcher(True)

    def interrupt_polls(self) -> None:
        for id in [id for id in self.watchers if id != BARRIER]:
            self.notify(id)

    def interrupt(self) -> None:
        """The ledger has stopped answering, so every wait has run out of time."""
        for id in list(self.watchers):
            for watcher in self.watchers.pop(id):
                watcher(False)

    def release_waiters(self) -> None:
        """Another host has the shard, or is about to."""
        for alarm in self.alarms.values():
            alarm.cancel()
        self.alarms.clear()
        for id in list(self.watchers):
            self.notify(id)
