"""Finds a key's reply among its session's events, for when the session can take no request."""

import asyncio
from dataclasses import dataclass, field

from stoker.gateway.calls import remember
from stoker.gateway.followers import decode_notice
from stoker.gateway.orders import Answered, Failed, Repeated, key_reused
from stoker.protocol import requests as rq

SESSIONS_MAX = 16


@dataclass(slots=True)
class _KeyIndex:
    read_through: int = 0
    keys: dict[str, tuple[str, int]] = field(default_factory=dict)
    reading: asyncio.Lock = field(default_factory=asyncio.Lock)


class StoredReplies:
    def __init__(self, sessions: rq.Sessions) -> None:
        self._sessions = sessions
        self._indexes: dict[str, _KeyIndex] = {}
        """So that each refused request does not read its whole session again."""

    async def find(
        self, session: rq.SessionStatus, id: str, key: str, fingerprint: str
    ) -> Repeated | Failed | None:
        """What the agent would tell the request `id`. None: the key has no reply."""
        name = f"{session.id} {session.generation}"
        index = self._indexes.pop(name, None) or _KeyIndex()
        remember(self._indexes, name, index, SESSIONS_MAX)
        async with index.reading:
            await self._catch_up(index, session)
        if key not in index.keys:
            return None
        stored, seq = index.keys[key]
        return Repeated(id, seq) if stored == fingerprint.partition(":")[0] else key_reused(id)

    async def _catch_up(self, index: _KeyIndex, session: rq.SessionStatus) -> None:
        while True:
            after = max(index.read_through, session.events_dropped)
            page = await self._sessions.ask(
                rq.ReadEvents(session.id, session.tenant, after, generation=session.generation)
            )
            assert isinstance(page, rq.Events)
            if not page.events:
                return
            for event in page.events:
                if isinstance(notice := decode_notice(event.value), Answered) and notice.key:
                    index.keys[notice.key] = notice.fingerprint, event.seq
                index.read_through = event.seq
