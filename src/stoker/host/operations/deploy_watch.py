"""Finds the waiting sessions that this host's code can no longer run, before their users do.

Each is replayed once, apart from the core, so nothing that the replay does is acted on. Waking them
would let a bad deploy fail every waiting session at once. See journal/checking-deploys.md.
"""

import asyncio
from contextlib import suppress

from stoker.errors import Unavailable
from stoker.host.dry_replay import replay_dry
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import rebuilding
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Row
from stoker.host.storage.slicing import drive
from stoker.host.storage.stored import Stored
from stoker.protocol.requests import GATEWAY_AGENT

LOOK_S = 1.0
SHOWN_CHARS = 400
QUICK_SESSIONS = 100
QUICK_REST, REST = 3, 100
"""After each replay it rests so many times as long: for a host's first sessions, and from then on.
A deploy that breaks many shows among the first."""


def _untried_row(shard: Shard, id: str) -> Row | None:
    """Return the row of a waiting session, unless this host has woken it."""
    row, session = shard.row_of(id), shard.sessions.get(id)
    if session and (session.tree or session.state != "waiting"):
        return None
    return row if row and row.state == "waiting" and row.agent != GATEWAY_AGENT else None


class DeployWatch:
    def __init__(self, runtime: Runtime, host: str) -> None:
        self._host = host
        self._rt = runtime
        self._epochs: dict[int, int] = {}
        """At which each shard was checked."""
        self._broken: list[tuple[Shard, str, Row, str]] = []
        self._checked = 0
        self._warned_s = 0.0

    async def run(self) -> None:
        shards = self._rt.shards
        while True:
            await self._rest(LOOK_S)
            for shard in [it for it in shards.values() if self._epochs.get(it.number) != it.epoch]:
                while shard.rows and any(each.backlog.sessions for each in shards.values()):
                    await self._rest(LOOK_S)  # A takeover's own replays come first.
                if not shard.recovering:
                    await self._check_shard(shard)
                    self._epochs[shard.number] = shard.epoch

    async def _check_shard(self, shard: Shard) -> None:
        for id in [*shard.rows, *shard.sessions]:
            while row := _untried_row(shard, id):
                began_s = self._rt.now()
                with suppress(Unavailable):
                    if trouble := await self._check(shard, id, row):
                        self._broken.append((shard, id, row, trouble))
                    self._checked += 1
                    self._rt.counters["sessions_checked"] += 1
                    rest = QUICK_REST if self._checked < QUICK_SESSIONS else REST
                    await self._rest(rest * min(self._rt.now() - began_s, LOOK_S))
                    break
                await self._rest(LOOK_S)

    async def _check(self, shard: Shard, id: str, row: Row) -> str:
        await shard.reader.fetch(id, found := Stored(row))
        try:
            history = await drive(rebuilding(shard.number, id, found), lambda _: asyncio.sleep(0))
        except Exception as error:  # If it has only been compacted meanwhile, so has its row.
            return f"it cannot be read: {error!r}"
        return (await replay_dry(self._rt, id, history, is_waiting=True)).trouble

    async def _rest(self, for_s: float) -> None:
        until_s = self._rt.now() + for_s
        while True:
            if self._rt.now() >= self._warned_s + LOOK_S:
                self._warn()
            await asyncio.sleep(min(left_s := until_s - self._rt.now(), LOOK_S))
            if left_s <= LOOK_S:
                return

    def _warn(self) -> None:
        self._warned_s = self._rt.now()
        self._broken = [each for each in self._broken if _untried_row(*each[:2]) is each[2]]
        self._rt.warnings.pop("deploy", None)
        for _, id, _, trouble in self._broken[:1]:
            self._rt.warnings["deploy"] = (
                f"The deployed code cannot run {len(self._broken):,} of the {self._checked:,} "
                f"waiting sessions that {self._host} has checked so far. They are unharmed until "
                f"they wake, so roll back or fix the code. One is {id}: {trouble[:SHOWN_CHARS]}."
            )
