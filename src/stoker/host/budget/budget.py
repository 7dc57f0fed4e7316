"""What a host does as it fills, from the mildest to the last resort.

It puts resting sessions out sooner, hands shards on, and refuses new sessions. Those three count
what it would inherit from a lost host. Only when its own memory is nearly spent does a session that
has been admitted wait: first to come into memory, whether it wakes or is inherited, and then to
grow.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from math import inf

from msgspec.structs import replace

from stoker.context import NodeContext
from stoker.host.budget.holdings import AGENT_BYTES, SESSION_BYTES, InUse, Weights, weigh
from stoker.host.budget.meter import Meter, Reading
from stoker.host.budget.sharing import Peer, Share, inheritance
from stoker.host.core.events import MemoryReviewed
from stoker.host.core.state import HostState, SessionState
from stoker.protocol.gauge import Gauge

REVIEW_S = 1.0
PUT_OUT_FROM, PUT_OUT_ALL, REFUSE_FROM, SPENT, FULL = 0.5, 0.7, 0.75, 0.85, 0.95
"""Shares of its memory."""
ROOMY, ROOMY_REVIEWS = 0.25, 5
"""While its processes take under this share, it weighs its sessions only once in so many."""
REST_S_MIN = 2.0
LOAD_MAX = 0.9
INHERITED_LOAD_COUNTS = 0.5
"""Much of a host's load is in commits and wake-ups, which its heirs are making anyway."""
LAG_S_MIN = 0.02
"""A busy host does more by making larger batches. So while its timers are no later than this, its
load refuses nobody."""
LOAD_REVIEWS = 5
"""The load is a mean over about this many."""
WAIT_S_MAX = 10.0
"""A request is refused after this long. Its session keeps its place."""
LARGE = 0.1
"""A session that needs over this share lets the others pass once it has waited for that long."""
COPIES_MIN, COPIES_MAX = 2.0, 3.0
"""A session that is being loaded takes about so many times its weight. A host that has measured
more or less has few sessions to go by."""
NO_MEMORY = "the session's host has no memory to spare until some of its turns have ended"
SHORT = "{} needs {:.0%} of its memory, with what it may inherit, so it refuses new sessions."
SPENT_MEMORY = "{} is out of memory, so {} of its sessions wait for turns to end. Add hosts."
IN_LINE = "{} is short of CPU, so {} of its turns wait for others to end. Add hosts."


class Room(asyncio.Future[None]):
    """Memory for a session that is to be loaded. It is done once the session may have that."""

    size, asked_s = 0, 0.0


class Budget:
    """A simulation has no `meter`. Its hosts use what their sessions weigh, and have no load."""

    def __init__(
        self,
        ctx: NodeContext,
        state: HostState,
        meter: Meter | None,
        tell: Callable[[MemoryReviewed], None],
    ) -> None:
        self.gauge = Gauge(ctx.node.memory_bytes)
        self.share = Share()
        self.sessions_by_memory = self.sessions_by_load = inf
        """How many sessions like those that are working it could carry."""
        self.copies: Callable[[], Iterable[SessionState]] = tuple
        """Gives the sessions that it keeps as a standby."""
        self.lag_s: Callable[[], float] = float
        self._ctx, self._state, self._meter, self._tell = ctx, state, meter, tell
        self._reviews, self._is_rationing = 0, False
        self._now = asyncio.get_running_loop().time
        self._in_use: InUse | None = None
        self._bytes_for_each = 1.0
        self._promised = 0
        """The bytes that it has made room for since the last review."""
        self._loading = 0
        """Those of the sessions that it is reading, which no review sees."""
        self._busy = self._now(), 0.0
        """When it last read how long its loop has been busy, and that."""
        self._working = 0.0
        """The count of working sessions, as a mean over the same time as the load."""
        self._waiting = deque[Room]()
        self._passed: list[Room] = []

    def _own_share(self, more: int = 0) -> float:
        size = self.gauge.memory_used + self._promised + self._loading + more
        return self.gauge.share_of_memory(size)

    @property
    def is_pressed(self) -> bool:
        """It should drop any copy that it can do without."""
        return self._own_share() > PUT_OUT_ALL

    @property
    def is_spent(self) -> bool:
        return self._own_share() > SPENT

    def has_room_for(self, size: int) -> bool:
        """For a copy that it can do without. That counts from now on, whatever the answer."""
        self._promised += size
        return self._own_share() < PUT_OUT_FROM

    def rest_s(self, usual_s: float) -> float:
        """For how long a session that has nothing to do may stay in memory."""
        if self.is_awaited:
            return min(REST_S_MIN, usual_s)
        left = (PUT_OUT_ALL - self.gauge.memory) / (PUT_OUT_ALL - PUT_OUT_FROM)
        return min(max(left * usual_s, REST_S_MIN), usual_s)

    def _copies(self) -> float:
        return min(max(self._bytes_for_each, COPIES_MIN), COPIES_MAX) if self._meter else 1

    @property
    def is_awaited(self) -> bool:
        """Some session waits for room."""
        return bool(self._waiting) and any(not room.done() for room in self._waiting)

    def hurry(self, room: Room) -> None:
        """It is for a session that is to be ended, so it may use the last of the memory."""
        if self._own_share(room.size) <= FULL:
            self._give(room)

    def reserve(self, weight: int) -> Room:
        """Rooms are given in the order of asking. Each must be released, given or not."""
        room = Room()
        room.asked_s = self._now()
        room.size = int((SESSION_BYTES + AGENT_BYTES + weight) * self._copies())
        self._waiting.append(room)
        self._let_in()
        self._ctx.counters["loads_held_for_memory"] += not room.done()
        return room

    def release(self, room: Room) -> None:
        """Its session is in memory, where the next review weighs it, or is no longer wanted."""
        if not (room.cancel() or room.cancelled()):
            self._loading -= room.size
            self._promised += room.size

    def _fits(self, size: int) -> bool:
        """One that is too large by itself goes in alone, once no wait would make much room."""
        is_roomy = not self._state.working or self._own_share() < PUT_OUT_FROM
        is_alone = not (self._promised or self._loading)
        return self._own_share(size) <= SPENT or (is_roomy and is_alone)

    async def run(
        self, peers: Callable[[], tuple[int, Sequence[Peer]]], is_moving: Callable[[], bool]
    ) -> None:
        """`peers` gives this host's weight, and the others."""
        while True:
            await self._measure(is_moving())
            self._review(*peers(), is_moving())
            await asyncio.sleep(REVIEW_S)

    async def _measure(self, is_moving: bool) -> None:
        limit, base, load, promised = self._ctx.node.memory_bytes, 0, 0.0, self._promised
        if self._meter is None:
            weights = await self._weigh() if limit else Weights()
        elif (reading := await self._meter.read()) is None:
            return
        else:
            size, load = reading.resident + reading.shared, self._load(reading, is_moving)
            limit = min(limit or size + reading.free, size + reading.free)
            self._reviews += 1
            if self._in_use and size + promised < ROOMY * limit and self._reviews % ROOMY_REVIEWS:
                self.gauge = replace(self.gauge, load=load)
                return
            weights, self._in_use = await self._weigh(), self._in_use or InUse(reading.resident)
            self._bytes_for_each = self._in_use.bytes_for_each(reading.resident, sum(weights))
            base = self._in_use.base + reading.shared
        working, resting, copies = (int(each * self._bytes_for_each) for each in weights)
        used = base + working + resting + copies
        self.gauge = Gauge(limit, used, working, resting, copies, load)
        self._promised -= promised

    async def _weigh(self) -> Weights:
        return await weigh([*self._state.shards.values()], self.copies)

    def _load(self, reading: Reading, is_moving: bool) -> float:
        now, busy_s = self._now(), self._ctx.cpu_s() + reading.waited_s
        (then, was_s), self._busy, load = self._busy, (now, busy_s), self.gauge.load
        if self._in_use is None or is_moving:  # A replay takes all spare time on purpose.
            return load
        self._working += (len(self._state.working) - self._working) / LOAD_REVIEWS
        return load + (min((busy_s - was_s) / (now - then), 1.0) - load) / LOAD_REVIEWS

    def _review(self, weight: int, others: Sequence[Peer], is_moving: bool) -> None:
        size, load = inheritance(weight, others)
        in_line, inherits_load = self._state.turns_in_line, INHERITED_LOAD_COUNTS * load
        running = max(len(self._state.working) - in_line, 1)
        gauge = self.gauge = replace(
            self.gauge, inherits_bytes=size, inherits_load=inherits_load,
            turns_in_line=in_line, excess=in_line / running,
        )  # fmt: skip
        self.share.review(gauge, [each for its, each in others if its], is_moving)
        needs = gauge.memory - gauge.share_of_memory(gauge.resting_bytes)
        self.sessions_by_memory = self._fitting(needs)
        load = gauge.load + gauge.inherits_load
        is_near = load > LOAD_MAX / 2 and self.lag_s() >= LAG_S_MIN
        self.sessions_by_load = self._working * LOAD_MAX / load if is_near else inf
        self._let_passed_in()
        self._let_in()
        self._ration()
        waiting = sum(not room.done() for room in (*self._waiting, *self._passed))
        waiting += self._state.turns_rationed
        self._warn("memory", SHORT, needs * (needs > REFUSE_FROM))
        self._warn("no memory", SPENT_MEMORY, waiting)
        self._warn("turns", IN_LINE, in_line)

    def _ration(self) -> None:
        if (share := self._own_share()) > SPENT or self._is_rationing:
            self._is_rationing = share > SPENT or self._state.turns_rationed > 0
            room = (FULL - share) * self.gauge.memory_limit / self._copies()
            self._tell(MemoryReviewed(room, share > SPENT))

    def _warn(self, topic: str, text: str, figure: float) -> None:
        self._ctx.warnings.pop(topic, None)
        if figure:
            self._ctx.warnings[topic] = text.format(self._ctx.node.name, figure)

    def _fitting(self, needs: float) -> float:
        """How many working sessions would take that share of its memory to `REFUSE_FROM`, if the
        other hosts grow alike. While it is far from that, the few that it has say little."""
        gauge, count = self.gauge, len(self._state.working)
        grows = gauge.share_of_memory(gauge.working_bytes + gauge.inherits_bytes)
        if not (count and grows) or needs < REFUSE_FROM / 2:
            return inf
        return max(count * (1 + (REFUSE_FROM - needs) / grows), 1)

    def _let_in(self) -> None:
        while self._waiting:
            if (room := self._waiting[0]).done() or self._fits(room.size):
                self._give(self._waiting.popleft())
            elif self._now() > room.asked_s + WAIT_S_MAX and room.size > self._large_bytes:
                self._passed.append(self._waiting.popleft())
            else:
                return

    def _let_passed_in(self) -> None:
        for room in self._passed:
            if self._fits(room.size):
                self._give(room)
        self._passed = [room for room in self._passed if not room.done()]

    @property
    def _large_bytes(self) -> float:
        return LARGE * self.gauge.memory_limit

    def _give(self, room: Room) -> None:
        if not room.done():
            self._loading += room.size
            room.set_result(None)
