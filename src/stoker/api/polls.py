"""One long poll for all the requests at a host that wait for the same news of a session."""

import asyncio
from collections import OrderedDict
from collections.abc import Hashable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from stoker.api.budget import FREE_BYTES
from stoker.protocol import requests as rq
from stoker.protocol.pinning import Poll, is_news
from stoker.timeshare import TimeShare, TimeSlice


@dataclass(slots=True)
class _SharedPoll:
    """One member polls. If it leaves with no news, another takes its place."""

    waiting: OrderedDict[TimeSlice, None] = field(default_factory=OrderedDict)
    polling: bool = False
    over: bool = False
    reply: rq.Reply | None = None
    """Only a small one is handed on. A large one must be asked for, to get room for it."""


class SharedPolls:
    def __init__(self, timeshare: TimeShare) -> None:
        self._timeshare = timeshare
        self._groups: dict[Hashable, _SharedPoll] = {}

    async def ask(self, sessions: rq.Sessions, tenant: str, poll: Poll, stream: bool) -> rq.Reply:
        """A `stream` takes the reply to another's poll. Any other request must not be answered
        with a state from before it came, so it asks for itself once there is news."""
        cursors = None
        if isinstance(poll, rq.ReadEvents):
            if poll.listener is not None:  # It is its viewer's own subscription.
                return await sessions.ask(poll)
            cursors = poll.after, poll.cursor_at
        key = (
            tenant,
            rq.CREDENTIAL.get(),
            poll.session,
            poll.tenant,
            poll.generation,
            cursors,
            stream,
        )
        group = self._groups.setdefault(key, _SharedPoll())
        try:
            if group.polling:
                poll = await self._wait(group, poll)
                if group.over or not poll.wait_s:
                    return (stream and group.reply) or await sessions.ask(poll)
            group.polling = True
            try:
                reply = await sessions.ask(poll)
            finally:
                group.polling = False
            group.over = stream or is_news(poll, reply)
            if group.over and group.waiting:
                group.reply = reply if rq.value_bytes(reply) <= FREE_BYTES else None
                self._timeshare.wake(tenant, group.waiting)
            return reply
        finally:
            if not group.polling:
                if group.waiting and not group.over:
                    self._timeshare.wake(tenant, [next(iter(group.waiting))])
                elif self._groups.get(key) is group:
                    del self._groups[key]

    async def _wait(self, group: _SharedPoll, poll: Poll) -> Poll:
        """Wait until there is news, nobody polls, or time is up. Returns what is left of `poll`."""
        now = asyncio.get_running_loop().time
        deadline_s = now() + poll.wait_s
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline_s):
                while group.polling and not group.over:
                    group.waiting[turn := TimeSlice()] = None
                    try:
                        await turn
                    finally:
                        del group.waiting[turn]
            return replace(poll, wait_s=max(deadline_s - now(), 0.0))
        return replace(poll, wait_s=0.0)
