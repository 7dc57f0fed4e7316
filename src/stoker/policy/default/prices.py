"""The price of delaying a step, and what the step would cost on each model server.

A request slows every other in its batch. So a step goes where its own time, at its price, and the
time that it adds to the others, at theirs, are least. Dear steps then gather on lightly loaded
servers, and cheap ones fill the rest. Hosts and controllers use the same sums. journal/prices.md
has the search for the constants, none of which is sharp.
"""

from dataclasses import dataclass

from stoker.protocol.signals import Hint, Instance, Load, PoolPlan

REPLY_TOKENS = 200
"""What a step is taken to have left to decode, besides as much again as it has decoded."""
AHEAD = 0.4
"""An agent is taken to need this share of its path again."""
STRETCH_MIN, STRETCH_MAX = 1.6, 3.0
"""No busy pool gives quicker tokens than the first, or slower than the second times its mean."""
STEEPNESS = 1.5
"""The power of the inverse of its slack in a step's price."""
SERIAL_BASE = 14
"""With no sibling to hide behind, every delay keeps a user from the next turn. Without this, the
pool served 5% fewer such turns."""
BRIEF_STEPS = 5000
"""One prefill next door can ruin a turn whose floor is much less than so many engine steps."""
MISS_TOLL, WAIT_TOLL, LOAD_TOLL = 2, 3, 20
"""Harm that shows later: in mean servers' prices for a context that is computed twice, and in mean
steps' prices for a wait, which makes short steps late, and for a load, which others wait behind."""
BACKLOG_TOLL = 3
"""The same for each second squared of prefill that a cold prompt stands behind. Without it, a
server that others have left for its backlog would seem the cheapest for every further one."""
REPLIES_WITHOUT_STORE = 4
"""A chat that cannot move freely is placed for so many replies."""
LOAD_SHARE = 0.2
"""Loading a context from a store takes about this share of its time in the prefill's matrices."""
REREAD = 0.5
"""What a prefix costs a further reader in the same batch, against the first. That is what a paged
kernel took on an H200, whose second level of cache keeps the keys."""
MEMORY_MAX = 0.97
"""Running requests need room to grow."""


def stretch_of(
    hint: Hint, goal: float, token_s: float, tokens: float = 0.0, waited_s: float = 0.0
) -> float:
    """How many times slower than alone an agent's tokens may be, if its turn is to meet the goal.

    `token_s` is their time alone. Its step has decoded `tokens` in the `waited_s` since its hint.
    """
    outlook = hint.outlook
    assert outlook is not None
    path_s = hint.path_s + hint.new_s + tokens * token_s
    reply_s = (REPLY_TOKENS + tokens) * token_s
    later_s = max(outlook.least_s - path_s, AHEAD * hint.path_s)
    floor_s = max(outlook.floor_s, path_s + reply_s + later_s)
    left_s = goal * floor_s - hint.age_s - waited_s - later_s * (1 - outlook.model_share)
    return left_s / (reply_s + later_s * outlook.model_share)


def price_of(
    hint: Hint, plan: PoolPlan, k: float, tokens: float = 0.0, waited_s: float = 0.0
) -> float:
    """What a second's delay to a step with a prompt of `k` is worth. Any of a turn's outstanding
    steps may be the one that it waits for, so each has only a part of the turn's price."""
    outlook, step_s = hint.outlook, plan.costs.step_s
    assert outlook is not None
    token_s, most = step_s + plan.costs.decode(k), STRETCH_MAX * max(plan.slowness, 2.0)
    stretch = min(max(stretch_of(hint, plan.goal, token_s, tokens, waited_s), STRETCH_MIN), most)
    urgency = SERIAL_BASE * outlook.serial + 1 + ((most - 1) / (stretch - 1)) ** STEEPNESS
    path_s = hint.path_s + hint.new_s + (tokens + REPLY_TOKENS / 4) * step_s
    brevity = 1 + (BRIEF_STEPS * step_s / max(outlook.floor_s, outlook.least_s, path_s)) ** 1.25
    return float(outlook.weight * urgency * brevity / max(hint.width, 1) ** 0.5)


@dataclass(slots=True)
class Need:
    """What a step asks of whichever server takes it."""

    price: float
    tokens: float
    """Those that it is expected to decode there."""
    decode_s: float
    """What it adds to each of the engine's steps."""
    new_s: float
    own_k: float
    """The memory that it shares with no other request."""


def need_of(hint: Hint, plan: PoolPlan, k: float, common_k: float) -> Need:
    """Of a prompt of `k`, of which every server has the first `common_k`."""
    tokens = REPLY_TOKENS * (1 if plan.shared else REPLIES_WITHOUT_STORE)
    return Need(price_of(hint, plan, k), tokens, plan.costs.decode(k), hint.new_s, k - common_k)


def sharing(need: Need, plan: PoolPlan, shared_k: float) -> Need:
    """Where the batch already reads so much of its own part."""
    decode_s = need.decode_s - (1 - REREAD) * plan.costs.decode_s_per_k * shared_k
    return Need(need.price, need.tokens, decode_s, need.new_s, need.own_k - shared_k)


def miss_toll(plan: PoolPlan) -> float:
    """For each second of prefill that is done again. With a store, no choice avoids any."""
    return 0.0 if plan.shared else MISS_TOLL * plan.price


def load_time_s(plan: PoolPlan, k: float) -> float:
    return LOAD_SHARE * plan.costs.prefill_s_per_k * max(k, 0.0)


class Quote:
    """A server as it last reported, with the steps that have been booked there since."""

    __slots__ = (
        "_backlog_toll", "_load_toll", "_memory_k", "_miss_toll", "_slots", "_slow", "_step_s",
        "_wait_toll", "backlog_s", "decode_s", "fill", "price", "steps",
    )  # fmt: skip

    def __init__(self, instance: Instance, load: Load, plan: PoolPlan) -> None:
        self.price, self.decode_s, self.backlog_s = load.price, load.decode_s, load.backlog_s
        self.steps, self.fill = load.running + load.queued, load.memory_fill
        self._slots, self._memory_k = instance.slots, instance.cache_tokens / 1000 or 1e9
        self._step_s, self._slow = plan.costs.step_s, plan.slow.get(load.instance, 1.0)
        usual = plan.price / instance.slots
        self._wait_toll, self._load_toll = WAIT_TOLL * usual, LOAD_TOLL * usual
        self._miss_toll, self._backlog_toll = miss_toll(plan), BACKLOG_TOLL * usual

    def cost(self, need: Need, miss_s: float, load_s: float, has_slot: bool = False) -> float:
        """The priced delay to the step and to the others, if this server must prefill `miss_s`
        again, and takes `load_s` to load the rest."""
        price, prefill_s = need.price, need.new_s + miss_s
        fill = (self.fill + need.own_k / self._memory_k) / MEMORY_MAX
        if (busy := (self.steps + 1) / self._slots) > fill:
            fill = busy
        if fill > 1 and not has_slot:  # Those that do not fit wait for replies to end.
            token_s = self._step_s + self.decode_s / fill + need.decode_s
            wait_s = (fill - 1) * REPLY_TOKENS * token_s
            cost = (price + self._wait_toll * (1 + wait_s)) * wait_s
        else:
            token_s, cost = self._step_s + self.decode_s + need.decode_s, 0.0
        cost += price * (need.tokens * token_s + prefill_s + load_s + self.backlog_s)
        cost += self.price * (need.tokens * need.decode_s + prefill_s)
        if prefill_s > 1:
            cost += self._backlog_toll * self.backlog_s * (self.backlog_s + prefill_s)
        return self._slow * cost + self._miss_toll * miss_s + self._load_toll * load_s

    def book(self, need: Need, miss_s: float) -> None:
        self.price += need.price
        self.decode_s += need.decode_s
        self.backlog_s += need.new_s + miss_s
        self.fill += need.own_k / self._memory_k
        self.steps += 1
