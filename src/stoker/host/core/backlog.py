"""The sessions that a host has taken over and has yet to replay, and which of them comes next."""

from collections.abc import Callable, Collection, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count
from math import inf
from typing import Any, Generic, NamedTuple, TypeVar

from sortedcontainers import SortedDict

from stoker.host.storage.stored import Stored
from stoker.protocol.sharding import id_in
from stoker.protocol.steps import Done

S = TypeVar("S", bound=Hashable)

REQUEST_WAITED_S = inf
"""A request may have waited at other hosts ever since the fault, so it goes before any result."""
POLL_WAITED_S = -inf
"""A poll goes after every result. Most working sessions have one, and a client repeats it with no
wait after a fault. If those went first, there would be no order.
See journal/polls-in-a-takeover.md."""


@dataclass(slots=True)
class Heard:
    """What a new owner knows of one session besides its history: mostly, where its steps are."""

    holders: dict[str, dict[str, None]] = field(default_factory=dict)
    """The instances, by the step's key."""
    results: dict[str, dict[str, Done]] = field(default_factory=dict)
    """The results that controllers have offered, by step and then by instance."""
    running: set[str] = field(default_factory=set)
    """The names of the agents that have a step with a controller."""
    awaited: set[str] = field(default_factory=set)
    """Of those that have a result, and of their callers."""
    on_result: Callable[[float], None] | None = None
    """Set while only the agents that are awaited are replayed. It gets each result's age."""
    copy: Any = None
    """The `SessionState` that this host kept as its standby, if any."""

    def __contains__(self, key: str) -> bool:
        return key in self.holders or key in self.results

    def add_holder(self, key: str, instance: str) -> None:
        self.holders.setdefault(key, {})[instance] = None
        self.running.add(key.rpartition(".")[0])

    def add_result(self, done: Done) -> None:
        self.results.setdefault(name := done.key, {})[done.instance] = done
        while name := name.rpartition(".")[0]:
            self.awaited.add(name)
        if self.on_result is not None:
            self.on_result(done.age_ms / 1000)

    def can_wait(self, agent: str) -> bool:
        """Whether that agent's replay can be put off."""
        return self.on_result is not None and agent in self.running and agent not in self.awaited


class Backlog:
    """One shard's sessions that wait for a replay, and what controllers said of their steps."""

    def __init__(self) -> None:
        self.known = False
        """Until the log and every row have been read, any session may be among them."""
        self.looked_up: set[str] = set()
        """Until then: the ids whose rows have been read, for all tenants."""
        self._wanted: dict[str, None] = {}
        """The ids whose rows are to be read next."""
        self.on_wanted: Callable[[], None] | None = None
        self.sessions: dict[str, Stored] = {}
        self.unfetched: dict[str, str] = {}
        """Why each of those that cannot be fetched for now cannot: its blobs, or no memory."""
        self.hurries: dict[str, Callable[[], None]] = {}
        """For each that waits for memory: a way to ask that it go first."""
        self.begun: set[str] = set()
        """The sessions that are in memory by now, but may have agents whose replay was put off."""
        self._heard: dict[str, Heard] = {}
        self.on_awaited: Callable[[str, float], None] | None = None
        """Gets a session that a result or a request waits for, and how long that has waited."""

    def __contains__(self, id: str) -> bool:
        return id in self.sessions or not (self.known or id_in(id) in self.looked_up)

    @property
    def is_stuck(self) -> bool:
        """All that are left wait for something besides their turn, which may take long."""
        return self.known and not self.begun and 0 < len(self.unfetched) == len(self.sessions)

    def add(self, sessions: dict[str, Stored], ids: Collection[str] | None) -> None:
        """All the sessions of these `ids` are now known. With None, all the shard's are."""
        self.sessions |= sessions
        if ids is None:
            self.known, self.looked_up, self._wanted = True, set(), {}
        else:
            self.looked_up.update(ids)
        if ids or ids is None:
            self._heard = {id: heard for id, heard in self._heard.items() if id in self}

    def clear(self) -> None:
        self.sessions, self.begun = {}, set()
        self.add({}, None)

    def want(self, id: str) -> None:
        """Have its row read soon, if that has yet to be."""
        if not (self.known or id_in(id) in self.looked_up):
            self._wanted[id_in(id)] = None
            if self.on_wanted is not None:
                self.on_wanted()

    def take_wanted(self) -> list[str]:
        wanted, self._wanted = self._wanted, {}
        return [id for id in wanted if id not in self.looked_up]

    def is_running(self, id: str) -> bool:
        return id in self._heard

    def add_copy(self, id: str, copy: object) -> None:
        self._heard.setdefault(id, Heard()).copy = copy

    def take(self, id: str) -> Heard:
        del self.sessions[id]
        return self._heard.pop(id, Heard())

    def ask_for(self, id: str, waited_s: float) -> None:
        if self.on_awaited is not None and (id in self or id in self.begun):
            self.on_awaited(id, waited_s)

    # A step that is not in the table is unwanted, unless one of these keeps the news of it.

    def keeps_claim(self, instance: str, key: str) -> bool:
        if (id := session_of(key)) not in self:
            return False
        self._heard.setdefault(id, Heard()).add_holder(key, instance)
        self.want(id)
        return True

    def keeps_result(self, done: Done) -> bool:
        if (id := session_of(done.key)) not in self:
            return False
        self._heard.setdefault(id, Heard()).add_result(done)
        self.want(id)
        self.ask_for(id, done.age_ms / 1000)
        return True


class _BacklogPlace(NamedTuple):
    awaited_s: float
    unpolled: bool
    running: bool
    size: int
    serial: int


class ReplayQueue(Generic[S]):
    """The backlogs of all a host's shards, as pairs of a shard and an id.

    First come the sessions that a request waits for, and then those that a result does, the oldest
    first. Then come those that only a poll waits for, then those of which no controller holds a
    step, and last those whose steps are all running. Among equals the smallest goes first.
    """

    def __init__(self) -> None:
        self._order: SortedDict[_BacklogPlace, tuple[S, str]] = SortedDict()
        self._places: dict[S, dict[str, _BacklogPlace]] = {}
        self._serials = count()

    def __iter__(self) -> Iterator[tuple[S, str]]:
        return iter(self._order.values())

    def on_awaited(self, shard: S, id: str, since_s: float) -> None:
        """It may come before `add`. For a poll, `since_s` is infinite."""
        place = self._place(shard, id)
        new = (
            place._replace(unpolled=False) if since_s == inf else place._replace(awaited_s=since_s)
        )
        if new < place:
            self._places[shard][id] = new
            if self._order.pop(place, None):
                self.put(shard, id)

    def add(self, shard: S, backlog: Backlog, ids: Iterable[str]) -> None:
        for id in ids:
            place = self._place(shard, id)._replace(running=backlog.is_running(id))
            self._places[shard][id] = place._replace(size=backlog.sessions[id].size())
            self.put(shard, id)

    def put(self, shard: S, id: str) -> None:
        """One that was removed gets its place back."""
        self._order[self._places[shard][id]] = shard, id

    def put_off(self, shard: S, id: str) -> None:
        """It goes among those whose steps are all running."""
        self._places[shard][id] = self._places[shard][id]._replace(awaited_s=inf, running=True)
        self.put(shard, id)

    def has_only_results(self, shard: S, id: str) -> bool:
        """Whether results wait for it, and no request but a poll does."""
        return -inf < self._places[shard][id].awaited_s < inf

    def is_awaited(self, shard: S, id: str) -> bool:
        return self._places[shard][id].awaited_s < inf

    def can_wait(self, shard: S, id: str) -> bool:
        place = self._places[shard][id]
        return place.awaited_s == inf and place.running

    def remove(self, shard: S, id: str) -> None:
        if (place := self._places.get(shard, {}).get(id)) is not None:
            self._order.pop(place, None)

    def forget(self, shard: S) -> None:
        for place in self._places.pop(shard, {}).values():
            self._order.pop(place, None)

    def _place(self, shard: S, id: str) -> _BacklogPlace:
        places = self._places.setdefault(shard, {})
        return places.get(id) or _BacklogPlace(inf, True, False, 0, next(self._serials))


def session_of(key: str) -> str:
    """A step's key begins with its session's uid, which is its key, a tilde and a generation."""
    return key.rpartition("~")[0]
