"""Where a host sends each step.

In a pool with prices, every model step goes where it costs least. In any other, a warm chat stays.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from dataclasses import dataclass
from math import exp, inf

from xxhash import xxh3_64_intdigest

from stoker.policy.default.moves import HORIZON_TOKENS, TOLL, lane_toll
from stoker.policy.default.options import Options
from stoker.policy.default.prices import Need, Quote, load_time_s, miss_toll, need_of, sharing
from stoker.policy.default.progress import TurnProgress
from stoker.policy.default.readers import Readers
from stoker.policy.default.store import FRESH_S, StoreWatch
from stoker.policy.default.tables import remember
from stoker.policy.fleet import Fleet, Member
from stoker.policy.interface import StepInfo
from stoker.protocol.outcomes import Timing
from stoker.protocol.signals import UNLIMITED, Hint, PoolPlan
from stoker.protocol.transcript import Transcript

SAMPLE, HOLDERS_MAX, PREFIXES_MAX = 16, 16, 32_768
"""These keep a decision's cost and a host's memory the same on any fleet."""
COPY_MAX_S = 0.25
"""Where prefill has a lane of its own, a crowd costs little, so even a short prefix is worth
sharing. For long ones this extra toll would pile a large tenant onto full servers."""
MEMORY_WEIGHT, SLOTS_WEIGHT = 0.8, 1.5
"""How much longer a chat is taken to need as a server's cache, and its slots, run out."""
ROOMY = 0.6
"""A sandbox with fewer steps for each slot is as good as any."""
SETTLING_S = 8.0
"""About how long a newly bound turn takes to show in its sandbox's load."""
AGENT_DUTY = 0.7
"""The share of its time that a coding agent spends in its workspace."""
HOSTS_MAX = 16
DISPLACED_LOOKS, LOOKS_MIN = 128, 3
"""When sandboxes are lost, every host binds many sessions at once, by the same reports. If each
looked at many sandboxes, all would choose the same few. So they divide the first number among them,
down to the second. See journal/policy-final-figures.md."""
STAY = 0.5
"""With no store, a chat looks elsewhere only if its home costs this share of a move's toll."""
DOUBT_S, DOUBT_AGE = 0.3, 0.9
"""A context whose expected loss is longer is sent in slices, which find out what is left. After
this share of a store's age of eviction, it may all be gone."""
LOST_MIN = 0.2
"""A smaller shortfall is an error in counting tokens, or reasoning that a template left out."""


@dataclass(slots=True)
class Unreported:
    """What this host has put on a model server since its last report."""

    decode_s: float = 0.0
    prefill_s: float = 0.0
    chats: int = 0


class Placement:
    def __init__(self, fleet: Fleet, options: Options) -> None:
        self.unreported: defaultdict[str, Unreported] = defaultdict(Unreported)
        self.quotes: dict[str, Quote] = {}
        self.stores: defaultdict[str, StoreWatch] = defaultdict(StoreWatch)
        self.readers = Readers()
        self._fleet = fleet
        self._options = options
        self._holders: OrderedDict[int, OrderedDict[str, float]] = OrderedDict()
        """For each prefix, when this host last sent it to each server."""
        self._reviewed_s = 0.0
        self._hosts = self._share = 1.0

    def review(self, pool: str, share: float, now: float) -> None:
        self._hosts, self._share = min(1 / share, HOSTS_MAX), share
        if now >= self._reviewed_s + 1.0:
            fading, self._reviewed_s = exp((self._reviewed_s - now) / SETTLING_S), now
            for member in self._fleet.pools.get(pool, ()):
                member.promised *= fading
                member.usual_steps += (member.steps - member.usual_steps) * (1 - fading)

    def known_count(self, step: StepInfo, transcript: Transcript) -> int:
        """How many of its messages some server has had."""
        if step.home_count:
            return min(step.home_count, len(transcript))
        return max((n for n, key in _prefixes(step, transcript) if key in self._holders), default=0)

    def chat(
        self, step: StepInfo, transcript: Transcript, plan: PoolPlan, now: float
    ) -> Member | None:
        best = self._fleet.members.get(step.home or "") if step.home != step.instance else None
        prefixes = _prefixes(step, transcript)
        if best is None or not step.home_count:
            best = self._cheapest(step, transcript, prefixes, plan, now)
        if best is not None:
            self._sent(prefixes, best, now)
        return best

    def by_price(self, step: StepInfo, hint: Hint, plan: PoolPlan, now: float) -> Member | None:
        """The server where the priced delay, to the step and to its neighbours, is least."""
        transcript, outlook = step.transcript, hint.outlook
        assert transcript is not None and outlook is not None
        k, prefixes = transcript.sizes[-1] * plan.costs.k_per_byte, _prefixes(step, transcript)
        common_k = transcript.sizes[min(len(transcript) - 1, 1)] * plan.costs.k_per_byte
        need, known_k = need_of(hint, plan, k, common_k), k - step.notes.new_k
        home = self._fleet.members.get(step.home or "") if step.home != step.instance else None
        lost = self.stores[step.pool].lost(step.notes.idle_s) if step.home_count else 0.0
        whole_s = plan.costs.prefill(common_k, known_k)
        # For each server: the prefill that it would do again, and the time of its load.
        options: dict[Member, tuple[float, float]] = {}
        needs: dict[Member, Need] = {}
        asked = None
        if plan.shared:
            anywhere = lost * whole_s, (1 - lost) * load_time_s(plan, known_k - common_k)
            options = dict.fromkeys(self._fleet.sample(step.pool, step.instance, SAMPLE), anywhere)
            for name, count in self.readers.longest(prefixes[1:3]).items():
                if (member := self._fleet.members.get(name)) and name != step.instance:
                    shared_k = transcript.sizes[count] * plan.costs.k_per_byte - common_k
                    needs[member] = sharing(need, plan, shared_k)
                    load_s = load_time_s(plan, known_k - common_k - shared_k)
                    options[member] = anywhere[0], (1 - lost) * load_s
            if home and step.notes.idle_s < FRESH_S:
                options[home] = 0.0, 0.0
            if home and not self._options.migration:
                options = {home: options.get(home, anywhere)}
            may_be_lost = step.home_count and step.notes.idle_s > DOUBT_AGE * plan.store_age_s
            in_doubt = max(lost, may_be_lost) * whole_s > DOUBT_S
            outlook.known_k, outlook.stored_k = known_k, known_k * (not in_doubt)
            is_back = step.home_count and step.agent.notes.chat != step.chat
            asked = home if in_doubt or (is_back and step.notes.idle_s > FRESH_S / 2) else None
        else:
            home = home if step.home_count else None
            toll = miss_toll(plan) * (1 - lost) * whole_s
            if not home or self._quote(home, plan).cost(need, lost * whole_s, 0.0) > STAY * toll:
                for member, count in self._held_counts(step, prefixes, now).items():
                    held_k = transcript.sizes[count] * plan.costs.k_per_byte
                    options[member] = plan.costs.prefill(held_k, known_k), 0.0
            if home:
                options[home] = 0.0, 0.0  # If it has lost the context, it can offer the step on.
        best, outlook.quoted, quotes = None, UNLIMITED, self.quotes
        probing = plan.slow and [
            it for it in options if it.steps < it.load.probes and it is not home
        ]
        if probing and (plan.shared or not home):
            options = {probing[0]: options[probing[0]]}
        for member, (miss_s, load_s) in options.items():
            quote = quotes.get(member.instance.name) or self._quote(member, plan)
            cost = quote.cost(needs.get(member, need), miss_s, load_s)
            if cost < outlook.quoted or best is None:
                best, outlook.quoted = member, cost
        if best is not None and best in needs:  # Its controller does not count on a neighbour.
            outlook.quoted = quotes[best.instance.name].cost(need, *options[best])
        if asked is not None:  # Only its home knows what the store has kept, and can offer it on.
            best = asked
        elif best is not None:
            quotes[best.instance.name].book(needs.get(best, need), options[best][0])
        if best is not None:
            if plan.shared and self._options.sharing:
                self.readers.add(step, best.instance.name, prefixes[1:3])
            self._sent(prefixes, best, now)
        return best

    def watch(self, step: StepInfo, timing: Timing, plan: PoolPlan, now: float) -> None:
        """Learn from what the engine had of a chat."""
        member = self._fleet.members.get(step.instance or "")
        if not (member and step.chat) or timing.cached_tokens < 0:
            return
        store, block_tokens = self.stores[step.pool], member.instance.block_tokens
        is_back = bool(step.home and step.home_count)
        if plan.probed:
            store.answered(
                step.chat, timing, is_back and step.home != step.instance, block_tokens, now
            )
        if not is_back:
            return
        if plan.lane_fill:  # Slices may have brought the context back before the step ran.
            k, prefill = timing.prompt_tokens / 1000, plan.costs.prefill
            again_s = timing.warmed_s + timing.recompute_s - prefill(k - step.notes.new_k, k)
            store.came_back(step.notes.idle_s, again_s > LOST_MIN * prefill(0.0, k))
        elif plan.shared or step.home == step.instance:
            known = max(timing.prompt_tokens - 1000 * step.notes.new_k, 1.0)
            lost = 1 - (timing.cached_tokens + block_tokens) / known
            store.came_back(step.notes.idle_s, lost if lost > LOST_MIN else 0.0)

    def probe(
        self, step: StepInfo, transcript: Transcript, plan: PoolPlan, now: float
    ) -> Member | None:
        """Now and then a small chat goes to another server, to see whether that finds it."""
        home = self._fleet.members.get(step.home or "")
        if plan.shared or not (home and step.home_count and step.chat) or step.instance:
            return None
        miss_s = plan.costs.prefill(0.0, transcript.sizes[-1] * plan.costs.k_per_byte)
        if not self.stores[step.pool].probes(step.chat, miss_s, plan.instances / self._hosts, now):
            return None
        return min(self._fleet.sample(step.pool, step.home), key=lambda member: member.busy)

    def _quote(self, member: Member, plan: PoolPlan) -> Quote:
        name = member.instance.name
        if (quote := self.quotes.get(name)) is None:
            quote = self.quotes[name] = Quote(member.instance, member.load, plan)
        return quote

    def _sent(self, prefixes: list[tuple[int, int]], member: Member, now: float) -> None:
        name, table = member.instance.name, self._holders
        for _, key in prefixes:
            if key in table and name in (holders := table[key]):  # The usual case, spelt out.
                table.move_to_end(key)
                holders.move_to_end(name)
                holders[name] = now
            else:
                holders = remember(table, key, table.get(key) or OrderedDict(), PREFIXES_MAX)
                remember(holders, name, now, HOLDERS_MAX)

    def tool(self, step: StepInfo, plan: PoolPlan) -> Member | None:
        if step.instance is None and (member := self._fleet.any(step.pool)):
            slots, is_slow = member.instance.slots, member.instance.name in plan.slow
            if member.steps < (min(member.load.probes, slots) if is_slow else ROOMY * slots):
                return member
        sample = self._fleet.sample(step.pool, step.instance)
        return min(sample, key=lambda m: _stretch(m, m.steps, plan), default=None)

    def workspace(self, step: StepInfo, turn: TurnProgress, plan: PoolPlan) -> Member | None:
        """A binding lasts the turn, and brings the turn's other agents along."""
        looks = 2 * SAMPLE
        if turn.was_bound or step.instance:
            looks = min(max(round(DISPLACED_LOOKS * self._share), LOOKS_MIN), looks)
        best = min(
            self._fleet.sample(step.pool, step.instance, looks),
            key=lambda m: _stretch(m, (m.steps + m.usual_steps) / 2 + m.promised, plan),
            default=None,
        )
        if best is not None:
            # Other hosts see the same loads, and after a failure all bind many sessions at once.
            best.promised += AGENT_DUTY * turn.running * self._hosts
            turn.was_bound = True
        return best

    def _cheapest(
        self,
        step: StepInfo,
        transcript: Transcript,
        prefixes: list[tuple[int, int]],
        plan: PoolPlan,
        now: float,
    ) -> Member | None:
        """The chat's own time over its next few replies, plus what its miss costs the others."""
        costs = plan.costs
        k = transcript.sizes[-1] * costs.k_per_byte
        known_k = transcript.sizes[self.known_count(step, transcript)] * costs.k_per_byte
        held = self._held_counts(step, prefixes if self._options.sharing else [], now)
        toll = TOLL * plan.slowness
        lane = lane_toll(plan) if costs.is_lane else 0.0
        best, least_s, best_miss_s = None, inf, 0.0
        for member, count in held.items():
            load, name = member.load, member.instance.name
            added = self.unreported[name]
            miss_s = costs.prefill(transcript.sizes[count] * costs.k_per_byte, known_k)
            chats = load.contexts + added.chats
            # The steps that are there just now are noisy, and the chats say nothing of sizes.
            decode_s = (load.decode_s + load.contexts * plan.chat_decode_s) / 2
            token_s = costs.step_s + decode_s + added.decode_s + costs.decode(k)
            own_s = HORIZON_TOKENS * token_s + miss_s + 2 * (load.backlog_s + added.prefill_s)
            fill = (load.cache_fill + (chats + added.chats) * plan.chat_fill) / 2
            fill = max(fill, load.memory_fill)
            crowding = MEMORY_WEIGHT * fill**3 + SLOTS_WEIGHT * max(member.busy - 0.75, 0.0) ** 2
            slow = plan.slow.get(name, 1.0)
            if member.steps < load.probes and not step.home_count:
                return member
            others_s = max(member.busy + 0.1, 0.4) * miss_s + lane * min(miss_s, COPY_MAX_S)
            cost_s = (slow + crowding) * own_s + toll * others_s
            if cost_s < least_s:
                best, least_s, best_miss_s = member, cost_s, miss_s
        if best is not None:
            added = self.unreported[best.instance.name]
            added.decode_s += costs.decode(k)
            added.prefill_s += best_miss_s + costs.prefill(known_k, k)
            added.chats += 1
        return best

    def _held_counts(
        self, step: StepInfo, prefixes: list[tuple[int, int]], now: float
    ) -> dict[Member, int]:
        """Some servers at random and those that have a prefix, with the messages that each has."""
        held = dict.fromkeys(self._fleet.sample(step.pool, step.instance, SAMPLE), 0)
        for count, key in prefixes:
            fresh = [
                member
                for name, sent_s in self._holders.get(key, _NOBODY).items()
                if (member := self._fleet.members.get(name))
                and now - sent_s < member.load.evict_age_s
                and member.instance.pool == step.pool
                and name != step.instance
            ]
            everywhere = count == 1 and len(fresh) == HOLDERS_MAX
            held |= dict.fromkeys(held if everywhere else fresh, count)
        return held


_NOBODY: OrderedDict[str, float] = OrderedDict()


def _prefixes(step: StepInfo, transcript: Transcript) -> list[tuple[int, int]]:
    """Counts of messages that other chats may share, with their keys: the first three, and for
    chats that were forked, the last power of two."""
    length = len(transcript)
    counts = [1, 2, 3, 1 << (length - 1).bit_length() - 1] if length > 4 else range(1, length)
    salt = xxh3_64_intdigest(step.cache_salt.encode()) if step.cache_salt else 0
    return [(count, transcript.digests[count] ^ salt) for count in counts]


def _stretch(member: Member, steps: float, plan: PoolPlan) -> float:
    """About the factor by which a run on this sandbox is stretched."""
    busy = (steps + 1) / member.instance.slots
    return plan.slow.get(member.instance.name, 1.0) * (max(busy, 1.0) + 0.1 * busy)
