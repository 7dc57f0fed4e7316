"""Admits a new session while the pools that it will use have room, oldest ticket first.

An admitted session can never be refused, so those that are about to work count too: the ones that
have just opened, and the ones that have just been answered.
"""

from __future__ import annotations

from bisect import bisect_left, insort
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import takewhile
from math import inf, sqrt

from stoker.config import SANDBOX_POOL
from stoker.limits import PASSED_S
from stoker.policy.default.concurrency import STALLED, ConcurrencyLimiter, Line, PoolUse
from stoker.policy.default.estimates import Average, Rate
from stoker.policy.default.habits import Habits
from stoker.policy.default.tables import remember
from stoker.policy.default.turnout import Turnout
from stoker.policy.interface import TurnInfo, pool_named_by

SPARE_DEVIATIONS = 1.2
"""Short steps are prompt while this many standard deviations of the load fit under the limit."""
TYPING_S, THINKING_S = 5.0, 10.0
"""How long a session is expected after it has opened, and after it has been answered."""
TYPING_WEIGHT = 0.6
"""Many silent sessions stay so. If all of them do speak, equal steps still take under 3x."""
STALE_S = 60.0
"""An agent that has been kept out for so long may have stopped using the pool that is full."""
MEMORY_S = 15.0
"""Longer than a pause, so that the means span whole rounds of work and thought."""
SHUTS_AT = 1.4
"""Model servers ride out a burst this far over the limit, at less harm than refusals would do."""
OPENS_AT = 1.2
"""Once there is a line it moves only under the limit, or under this if some turns are brief, since
minutes in line would ruin those."""
TURNS_MIN = 3
"""So many may always work in a pool. Even on one slot, their equal steps take under 3x."""
PLENTY = 1 / 3
"""While so much of a pool is spare, no host is held to its share of it."""
PLACES_UNPLANNED = 8.0
"""While no instance has reported."""
PAUSE_S, MOMENT_S = 0.5, 0.04
"""With nobody in line, a place may come free at any moment, so the request waits for one."""
BURST_S, WAITERS_MAX = 8.0, 256
"""A fleet that was idle within this time lets a burst wait as long, since its first sessions take
`TYPING_S` to show their load. More waiters would take all of a client's connections."""
RETRY_MIN_S, RETRY_MAX_S = 0.25, 60.0
LAPSE_S = 3.0
"""Room that those in line have not come for in this time goes to anybody."""
SOON_S = 0.5
"""While some tickets give up, room is kept only for those that are due within this time."""
RESERVED = 0.15
"""Held turns leave this share of the limit to tickets. More would be idle until they came back."""
STRICT = 0.85
"""Under full strain, new sessions leave the rest of the limit to admitted ones that come back."""
LONG_LINE_S = 300.0
"""Once tickets are this old the overload is no burst, so a model pool's strain rises to 1 in as
long again. Hosts see too few of the waits in an engine, and its throughput hardly falls."""
HEAD_START_S = 1e6
CROWDS_MAX = 8
"""A tenant with at least one ticket in so many has a crowd."""
TICKETS_MAX, USERS_MAX = 100_000, 65_536


@dataclass(slots=True, eq=False)
class Entrance:
    """For the sessions that use the same pools. It keeps only the ages of tickets."""

    opening: deque[tuple[float, float]] = field(default_factory=deque)
    """When each was admitted, and how long it had waited."""
    asleep: int = 0
    """How many in a row have opened, and then neither taken a step nor ended their turn."""
    typing: OrderedDict[str, float] = field(default_factory=OrderedDict)
    tickets: list[float] = field(default_factory=list)
    due: list[tuple[float, float, float, str]] = field(default_factory=list)
    """When each is to come back, its place in line, when it first asked, and its tenant."""
    soon: list[float] = field(default_factory=list)
    later: list[tuple[float, float]] = field(default_factory=list)
    """The tickets that are due within `SOON_S`, and a heap of the others by when they are due."""
    tenants: Counter[str] = field(default_factory=Counter)
    crowds: list[tuple[str, int]] = field(default_factory=list)
    """The few tenants that had the most tickets at the last tick."""
    ahead_until_s: OrderedDict[str, float] = field(default_factory=OrderedDict)
    """The tenants that have a ticket at the head of the line."""
    admitted: Rate = field(default_factory=lambda: Rate(MEMORY_S))
    full_s: float = -inf
    formed_s: float = 0.0
    """When it last had no tickets."""

    def is_crowded_for(self, tenant: str) -> bool:
        """Crowds that are larger than the tenant's own have most of the tickets."""
        least = max(self.tenants[tenant] + 1, len(self.tickets) / CROWDS_MAX)
        sizes = (self.tenants[crowd] for crowd, _ in self.crowds)
        return 2 * sum(size for size in sizes if size >= least) > len(self.tickets)


class AdmissionPolicy:
    def __init__(self, limiter: ConcurrencyLimiter, weights: Mapping[str, float]) -> None:
        self.methods: Counter[tuple[str, str]] = Counter()
        """The outstanding calls of stateful objects, by tenant and root agent."""
        self.habits = Habits()
        self._leased = True
        self._limiter = limiter
        self._weights = weights
        self._share = 1.0
        self._turns = 0
        self._idle_s = -inf
        self._waiters: deque[tuple[float, frozenset[str]]] = deque(maxlen=WAITERS_MAX)
        """When the last requests were told to wait a moment."""
        self._try_s: OrderedDict[str, float] = OrderedDict()
        """When what is known of each root agent's pools is next in doubt."""
        self._entrances: defaultdict[tuple[frozenset[str], str], Entrance] = defaultdict(Entrance)
        self._turnout = Turnout()
        self._thinking: OrderedDict[str, float] = OrderedDict()
        self._usual: dict[Line, Average] = {}
        self._working, self._active = Average(MEMORY_S), Average(MEMORY_S)
        self._stayed_silent, self._came_back = Rate(MEMORY_S), Rate(MEMORY_S)

    @property
    def waiting(self) -> int:
        return sum(len(entrance.tickets) for entrance in self._entrances.values())

    def waiting_for(self, pool: str, now: float) -> int:
        """Count the tickets, and the requests that wait here and so ask again at each moment."""
        in_line = (len(it.tickets) for (pools, _), it in self._entrances.items() if pool in pools)
        asking = takewhile(lambda it: it[0] > now - 1.25 * MOMENT_S, reversed(self._waiters))
        return sum(in_line) + sum(pool in pools for _, pools in asking)

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        """0, or the seconds after which to try again."""
        pools, entrance = self._find(tenant, root)
        self._expire(entrance, now)
        if not (contended := bool(entrance.tickets)):
            entrance.formed_s = now
        levels = (
            (use.line(tenant).level - use.plan.slowness) / self._limiter.per_length.value
            for use in self._uses(pools)
            if use.line(tenant).held
        )
        is_next = waited_s >= max(levels, default=inf)
        room = {pool: self._places(pool, tenant, root, is_next, contended) for pool in pools}
        if min(room.values()) <= 0 or not entrance.tickets:
            entrance.full_s = now
        crowded = entrance.is_crowded_for(tenant)
        first = crowded and self._is_modest(tenant, pools)
        first = first and entrance.ahead_until_s.get(tenant, 0) <= now
        self._turnout.heard(came_s := now - waited_s)
        ticket = came_s - first * HEAD_START_S
        ahead = bisect_left(entrance.tickets, ticket) * self._turnout.share
        firsts = bisect_left(entrance.tickets, now - HEAD_START_S / 2)
        is_oldest = bisect_left(entrance.tickets, came_s) == firsts
        kept = self._coming(entrance, ticket)
        full = frozenset(pool for pool, places in room.items() if places <= kept)
        if (
            not full
            or now > entrance.full_s + LAPSE_S
            or (is_oldest and self._was_passed(tenant, came_s, full))
            or self._may_try(tenant, root, full, now)
        ):
            next_s = now + (STALE_S if self.habits.pools(tenant, root) else TYPING_S)
            remember(self._try_s, root, next_s, USERS_MAX)
            entrance.opening.append((now, waited_s))
            for use in self._uses(pools):
                line = use.line(tenant)
                line.moved_s, line.admitted_s = now if contended else line.moved_s, came_s
            entrance.admitted.add(1)
            return 0.0
        if self._may_wait(entrance, waited_s, now):
            self._waiters.append((now, pools))
            return MOMENT_S
        # Coming back early costs a request. Coming back late leaves the fleet idle, and a young
        # line has yet to show its speed, so nobody is sent away for over twice its age.
        queued, age_s = len(entrance.tickets), max(now - entrance.formed_s, waited_s, RETRY_MIN_S)
        if crowded:  # It goes first once its tenant's other tickets have.
            ahead = min(ahead, (firsts + 1) * (entrance.tenants[tenant] + 1))
        retry_s = ahead / max(entrance.admitted.update(now), queued / age_s / 4, 1.0) / 2
        retry_s = max(RETRY_MIN_S, min(retry_s, RETRY_MAX_S))
        if len(entrance.tickets) < TICKETS_MAX:
            insort(entrance.tickets, ticket)
            heappush(entrance.due, (now + retry_s, ticket, came_s, tenant))
            heappush(entrance.later, (now + retry_s, ticket))
            entrance.tenants[tenant] += 1
        if first:
            remember(entrance.ahead_until_s, tenant, now + retry_s, USERS_MAX)
        return retry_s

    def turn_opened(self, turn: TurnInfo) -> float:
        """It has a step, so from now on the limiter counts it. Returns its wait here."""
        self._turns += 1
        self._came_back.add(self._thinking.pop(turn.session, None) is not None)
        for entrance in self._entrances.values():
            entrance.typing.pop(turn.session, None)
        return self._opened(turn) if turn.first else 0.0

    def turn_ended(self, turn: TurnInfo, used: Collection[str], now: float) -> None:
        """`used`: the pools that it called."""
        if used:
            as_usual = self.habits.pools(turn.tenant, turn.root).issubset(used)
            remember(self._try_s, turn.root, now + STALE_S * as_usual, USERS_MAX)
            self.habits.ended(turn, used)
            self._turns -= 1
            self._thinking[turn.session] = now
        elif turn.first:
            self._opened(turn)
            self._find(turn.tenant, turn.root)[1].typing[turn.session] = now

    def tick(self, share: float, leased: bool, now: float) -> None:
        """`leased`: some sandbox can run methods."""
        self._share, self._leased, limiter = share, leased, self._limiter
        _drop_older(self._thinking, now - THINKING_S)
        self.methods = +self.methods
        for key, entrance in list(self._entrances.items()):
            self._expire(entrance, now)
            entrance.crowds = entrance.tenants.most_common(CROWDS_MAX)
            if not (entrance.tickets or entrance.typing or entrance.opening):
                del self._entrances[key]
        self._turnout.review(now)
        self._stayed_silent.update(now)
        self._came_back.update(now)
        self._working.update(limiter.wanting, now)
        self._active.update(limiter.wanting + len(self._thinking), now)
        lines = (line for use in limiter.pools.values() for line in use.lines())
        self._usual = {line: self._usual.get(line) or Average(MEMORY_S) for line in lines}
        if all(line.wanting < line.limit / 2 for line in self._usual):
            self._idle_s = now
        for use in limiter.pools.values():
            for line in use.lines():
                self._usual[line].update(line.wanting, now)
                line.reserved, line.ticket_level, line.strain = 0, 0.0, use.plan.strain
        for (pools, flood), entrance in self._entrances.items():
            if entrance.tickets and (uses := self._uses(pools)):
                self._reserve(entrance, uses, flood, now)

    def _coming(self, entrance: Entrance, ticket: float) -> float:
        """The places to keep for the tickets that are ahead of this one. The last place is kept
        for any of them, since giving that away made more steps late on a small fleet."""
        tickets = entrance.tickets if self._turnout.is_whole else entrance.soon
        least = min(bisect_left(entrance.tickets, ticket), 1)
        return max(bisect_left(tickets, ticket) * self._turnout.share, least)

    def _was_passed(self, tenant: str, came_s: float, full: frozenset[str]) -> bool:
        """Each pool that has no room for it last admitted a much newer session. The oldest ticket
        then takes turns with those, so that neither head starts nor other entrances starve it."""
        lasts = [use.line(tenant).admitted_s for use in self._uses(full)]
        return min(lasts, default=-inf) > came_s + PASSED_S

    def _may_try(self, tenant: str, root: str, full: frozenset[str], now: float) -> bool:
        """Only a session can show which pools its agent uses now. So one goes if another pool has
        room, unless a turn of that agent is using one that has none."""
        if now < self._try_s.get(root, -inf) or pool_named_by(root):
            return False
        if full.intersection(self.habits.in_use(root)):
            return False
        others = (pool for pool in self._limiter.pools if pool not in full)
        return any(self._places(pool, tenant, root, False, False) > 0 for pool in others)

    def _may_wait(self, entrance: Entrance, waited_s: float, now: float) -> bool:
        """Whether a request that finds no place stays on the host, and is not yet refused."""
        if waited_s < PAUSE_S and not entrance.tickets:
            return True
        room = len(self._waiters) < WAITERS_MAX or self._waiters[0][0] < now - MOMENT_S
        return room and max(waited_s, now - self._idle_s) < BURST_S

    def _find(self, tenant: str, root: str) -> tuple[frozenset[str], Entrance]:
        """The pools that such sessions use, or failing that, all."""
        uses = self._limiter.pools
        pools = self.habits.pools(tenant, root) or frozenset(uses or [""])
        floods = any(tenant in use.floods for use in uses.values())
        return pools, self._entrances[pools, tenant if floods else ""]

    def _opened(self, turn: TurnInfo) -> float:
        own = self._find(turn.tenant, turn.root)[1]
        if entrance := next((e for e in (own, *self._entrances.values()) if e.opening), None):
            entrance.asleep = 0
            return entrance.opening.popleft()[1]
        return 0.0

    def _uses(self, pools: frozenset[str]) -> list[PoolUse]:
        return [use for pool, use in self._limiter.pools.items() if pool in pools]

    def _reserve(self, entrance: Entrance, uses: list[PoolUse], flood: str, now: float) -> None:
        """Tickets stand in one line with the held turns. Under strain they go behind them."""
        tickets, rate = entrance.tickets, self._limiter.per_length.value
        oldest = min(bisect_left(tickets, now - HEAD_START_S / 2), len(tickets) - 1)
        for use in uses:
            line = use.line(flood)
            age_s = (now - tickets[oldest]) % HEAD_START_S
            if use.plan.cached and not use.plan.pausing:
                line.strain = max(line.strain, min(age_s / LONG_LINE_S - 1, 1.0))
            line.ticket_level = (use.plan.slowness + rate * age_s) * (1 - line.strain)
            ahead = self._coming(entrance, now - (line.level - use.plan.slowness) / rate)
            line.reserved = min(line.reserved + ahead, RESERVED * line.limit) * (1 - line.strain)

    def _places(self, pool: str, tenant: str, root: str, is_next: bool, contended: bool) -> float:
        use = self._limiter.pools.get(pool)
        line = use.line(tenant) if use else Line()
        opening = typing = 0.0
        for (pools, flood), entrance in self._entrances.items():
            if (pool in pools or "" in pools) and flood in ("", tenant):
                opening += len(entrance.opening) / (1 + entrance.asleep)
                typing += len(entrance.typing)
        burst = 1.0
        if use and use.plan.cached:
            burst = (OPENS_AT if use.plan.paced else 1.0) if contended or line.held else SHUTS_AT
        spared = self._spared(tenant)
        if use and use.plan.priced and use.plan.pausing and line is use.common and not line.held:
            burst = SHUTS_AT  # Pauses keep it at its limit, so a line would never move under that.
        most = self._ceiling(use, tenant) - line.wanting + spared - opening if use else inf
        if use and is_next:
            return min(burst * use.tolerance * line.limit - line.running - opening, most)

        fleet_limit = line.fleet_limit if line.fleet_limit < inf else PLACES_UNPLANNED
        # Each refusal is a ticket, so tickets alone do not show that the fleet is short of room.
        share = fleet_limit * self._share
        is_short = contended and line.limit - line.wanting < PLENTY * share
        limit = share if is_short or line.limit == inf else max(line.limit, share * contended)
        prompt = ((sqrt(SPARE_DEVIATIONS**2 + 4 * fleet_limit) - SPARE_DEVIATIONS) / 2) ** 2
        # Long turns are better off admitted and held, until they wait for as long as they run.
        limit *= prompt / fleet_limit * (1 + self._limiter.patient.value) * burst

        active = self._active.value + 0.05  # With nothing seen lately, a session is always at work.
        usual = self._usual[line].value if line in self._usual else 0.0
        thinking = len(self._thinking) * min(self._came_back.value * MEMORY_S, 1.0)
        expected = (self._limiter.wanting + thinking) * usual / active
        duty = (self._working.value + 0.05) / (active + self._stayed_silent.value * TYPING_S)
        load = (
            max(line.wanting + opening, expected + duty * opening) + TYPING_WEIGHT * duty * typing
        )
        load -= spared
        if use and pool == SANDBOX_POOL and not self._leased:
            # Waiting methods take no slots from tools, so they keep out only their own kind.
            for (owner, other_root), methods in self.methods.items():
                if other_root != root and use.line(owner) is line:
                    load, most = load - methods, most + methods
        turns = min(self._turns, sum(each.wanting for each in use.lines()) if use else inf)
        few = max(TURNS_MIN * self._share, 1.0) - turns - opening - typing / 2
        return max(min(limit - 0.5 - load, most), few)

    def _spared(self, tenant: str) -> float:
        """Paused agents take only room in a store, so while it has plenty they do not count."""
        uses = self._limiter.pools.values()
        return sum(u.common.paused for u in uses if u.plan.spacious and tenant not in u.floods)

    def _ceiling(self, use: PoolUse, tenant: str) -> float:
        """No session is admitted while so many of this host's agents run or are held."""
        if (line := use.line(tenant)).limit == inf:
            return inf
        strain, own = line.strain, use.wanting.get(tenant, 0.0)
        if line.level >= STALLED:
            strain = 1.0
        elif strain and 2 * max(use.wanting.values(), default=0) > max(line.wanting, 8 * own):
            strain = 0.0  # Another tenant has most of the pool, and so most of the late steps.
        strict, generous = STRICT * min(use.plan.steady, 1.0), SHUTS_AT * use.tolerance
        factor = strain * strict + (1 - strain) * generous
        return line.limit + (factor - 1) * line.fleet_limit * self._share

    def _is_modest(self, tenant: str, pools: frozenset[str]) -> bool:
        """It has under half of its share, so another tenant's crowd must not keep it out."""
        half = self._weights.get(tenant, 1.0) * self._share / 2
        uses = self._uses(pools)
        return all(use.wanting.get(tenant, 0.0) <= half * use.plan.fair_share for use in uses)

    def _expire(self, entrance: Entrance, now: float) -> None:
        """A ticket that is due comes back, or has given up."""
        while entrance.later and entrance.later[0][0] <= now + SOON_S:
            insort(entrance.soon, heappop(entrance.later)[1])
        while entrance.due and entrance.due[0][0] <= now:
            _, ticket, came_s, tenant = heappop(entrance.due)
            self._turnout.expect(came_s, now)
            for tickets in entrance.tickets, entrance.soon:
                del tickets[bisect_left(tickets, ticket)]
            entrance.tenants[tenant] -= 1
            if not entrance.tenants[tenant]:
                del entrance.tenants[tenant]
        while entrance.opening and entrance.opening[0][0] < now - TYPING_S:
            entrance.opening.popleft()
            entrance.asleep += 1
        self._stayed_silent.add(_drop_older(entrance.typing, now - TYPING_S))


def _drop_older(since: OrderedDict[str, float], oldest_s: float) -> int:
    before = len(since)
    while since and next(iter(since.values())) < oldest_s:
        since.popitem(last=False)
    return before - len(since)
