"""The sessions that a shard's new owner has yet to replay, and which of them comes next."""

import heapq
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from stoker.host.storage.stored import Stored
from stoker.protocol.steps import Done


@dataclass(slots=True)
class Heard:
    """What controllers have said of one session's steps."""

    holders: dict[str, dict[str, None]] = field(default_factory=dict)
    """The instances, by the step's key."""
    results: dict[str, dict[str, Done]] = field(default_factory=dict)
    """By key, then instance."""

    def __contains__(self, key: str) -> bool:
        return key in self.holders or key in self.results

    def add_holder(self, key: str, instance: str) -> None:
        self.holders.setdefault(key, {})[instance] = None

    def add_result(self, done: Done) -> None:
        self.results.setdefault(done.key, {})[done.instance] = done


class Backlog:
    """First come the sessions that a client waits for, then those that stand still, and last those
    whose steps are all running. Within each of the last two, the smallest goes first."""

    def __init__(self) -> None:
        self.known = False
        """Until the log has been read, any session may be among them."""
        self.sessions: dict[str, Stored] = {}
        self._heard: dict[str, Heard] = {}
        self._asked: Counter[str] = Counter()
        self._sizes: dict[str, int] = {}
        self._queue: list[tuple[bool, int, str]] = []
        """A heap: whether its steps are all running, its size and its id."""

    def __contains__(self, id: str) -> bool:
        return not self.known or id in self.sessions

    def fill(self, sessions: dict[str, Stored]) -> None:
        self.known, self.sessions = True, sessions
        self._heard = {id: heard for id, heard in self._heard.items() if id in sessions}
        self._sizes = {id: stored.size() for id, stored in sessions.items()}

    def rank(self) -> None:
        """The nodes have said what they hold."""
        running = {id for id, heard in self._heard.items() if not heard.results}
        self._queue = sorted((id in running, size, id) for id, size in self._sizes.items())

    def next(self) -> str:
        for id in self._asked:
            if id in self.sessions:
                return id
        while self._queue[0][2] not in self.sessions:
            heapq.heappop(self._queue)
        return self._queue[0][2]

    def unread(self, count: int) -> list[str]:
        """The next few whose chunks have yet to be read."""
        wanted = {id for id, stored in self.sessions.items() if stored.unread}
        soonest = heapq.nsmallest(count, (place for place in self._queue if place[2] in wanted))
        ids = [*(id for id in self._asked if id in wanted), *(id for _, _, id in soonest)]
        return list(dict.fromkeys(ids))[:count]

    def take(self, id: str) -> Heard:
        del self._sizes[id], self.sessions[id]
        if not self._sizes:
            self._queue.clear()
        return self._heard.pop(id, Heard())

    @contextmanager
    def asked_for(self, id: str) -> Iterator[None]:
        self._asked[id] += 1
        try:
            yield
        finally:
            self._asked[id] -= 1
            if not self._asked[id]:
                del self._asked[id]

    # A step that is not in the table is unwanted, unless one of these keeps the news of it.

    def keeps_claim(self, instance: str, key: str) -> bool:
        if (id := session_of(key)) not in self:
            return False
        self._heard.setdefault(id, Heard()).add_holder(key, instance)
        return True

    def keeps_result(self, done: Done) -> bool:
        if (id := session_of(done.key)) not in self:
            return False
        heard = self._heard.setdefault(id, Heard())
        if not heard.results and id in self._sizes:
            heapq.heappush(self._queue, (False, self._sizes[id], id))
        heard.add_result(done)
        return True


def session_of(key: str) -> str:
    """A step's key begins with its session's uid, which is its key, a tilde and a generation."""
    return key.rpartition("~")[0]
