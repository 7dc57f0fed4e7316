"""The chats that a session keeps, so that a request need only bring its new messages."""

from collections.abc import Iterable

import stoker
from stoker.gateway.orders import Ask, Message, chain

THREADS_MAX = 64
"""Past this many, the least recently used idle chat is taken over."""


class Thread:
    def __init__(self, pool: str) -> None:
        self.pool = pool
        self.name = ""
        self.busy = False
        self.chat = stoker.App("gateway").model(pool).chat()
        self.digests = [""]

    def holds(self, ask: Ask) -> bool:
        return self.digests[ask.base_count : ask.base_count + 1] == [ask.base_digest]

    def keep(self, count: int) -> None:
        if count + 1 < len(self.digests):
            self.chat.truncate(count)
            del self.digests[count + 1 :]

    def add(self, messages: Iterable[Message]) -> None:
        for message in messages:
            self.chat.add(message)
            self.saw(message)

    def saw(self, message: Message) -> None:
        self.digests.append(chain(self.digests[-1], message))


class Threads:
    def __init__(self) -> None:
        self._threads: list[Thread] = []
        """The most recently used is last."""

    def hold_base(self, ask: Ask) -> bool:
        return not ask.base_count or any(thread.holds(ask) for thread in self._threads)

    def take(self, ask: Ask) -> Thread:
        """An idle chat of exactly the request's base. Going on in the same chat keeps its server
        and its cache; a branch gets a chat of its own."""
        holders = [thread for thread in reversed(self._threads) if thread.holds(ask)]
        idle = [t for t in reversed(self._threads) if not t.busy and t.pool == ask.pool]
        named = [thread for thread in idle if thread.name == ask.thread]
        # It may end with a reply that the client has changed or thrown away.
        choices = [t for t in named if t in holders and len(t.digests) <= ask.base_count + 2]
        choices.sort(key=lambda thread: len(thread.digests))
        if ask.thread:
            choices += named
        if len(self._threads) >= THREADS_MAX:
            choices += reversed(idle)
        if choices:
            thread = choices[0]
            self._threads.remove(thread)
        else:
            thread = Thread(ask.pool)
        self._threads.append(thread)
        if thread.holds(ask):
            thread.keep(ask.base_count)
        else:
            thread.keep(0)
            thread.add(holders[0].chat.history()[: ask.base_count])
        thread.name, thread.busy = ask.thread, True
        return thread
