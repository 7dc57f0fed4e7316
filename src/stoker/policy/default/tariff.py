"""A model server's books of prices: what its steps are worth now, and whether a peer is cheaper."""

from collections.abc import Mapping
from math import inf, log

from stoker.policy.default.fit import Engine
from stoker.policy.default.pacing import PacedRequest
from stoker.policy.default.prices import REPLY_TOKENS, Need, Quote, load_time_s, need_of, price_of
from stoker.policy.default.shadow import together_k
from stoker.protocol.signals import Instance, Load, PoolPlan

REPRICE_S = 1.0
"""A reply that goes on and on uses up its turn's slack, and others should then keep away."""
DEARER, GAIN = 1.2, 1.1
"""A step that costs so many times what its host expected moves, if a peer is this much cheaper."""
LOOK_TOKENS, LOOK_SHARE, MOVE_GAIN = 400, 0.15, 1.25
"""A reply is looked at again after so many tokens, or that share of its length if that is more. It
moves if the rest would be this much cheaper on a peer."""
REST_TOKENS_MAX = 2000
"""Loads change before more have been decoded."""
LEAD_S = 0.3
"""In the queue, a step passes those that came so long before it, for each factor e in price. So
none is passed for more than a few seconds."""


class Tariff:
    def __init__(self, instance: Instance, engine: Engine) -> None:
        self.plan = PoolPlan()
        self.total = 0.0
        self.requests: dict[PacedRequest, float] = {}
        """The queued and running steps that came with a price, and their prices now."""
        self._instance = instance
        self._engine = engine
        self._quotes: dict[str, Quote] = {}
        self._repriced_s = 0.0

    def add(self, request: PacedRequest) -> None:
        self.requests[request] = price = price_of(request.hint, self.plan, request.k, request.made)
        self.total += price

    def remove(self, request: PacedRequest) -> None:
        price = self.requests.pop(request, 0.0)
        self.total = max(self.total - price, 0.0) if self.requests else 0.0

    def review(self, now: float) -> None:
        self._quotes.clear()
        if not self.requests or now < self._repriced_s + REPRICE_S:
            return
        for request in self.requests:
            tokens, waited_s = self._tokens(request), now - request.came_s
            self.requests[request] = price_of(request.hint, self.plan, request.k, tokens, waited_s)
        self.total, self._repriced_s = sum(self.requests.values()), now

    def is_due(self, request: PacedRequest) -> bool:
        """Whether its reply has grown enough to be looked at again."""
        if (tokens := self._tokens(request)) < request.look_at:
            return False
        request.look_at = tokens + max(LOOK_TOKENS, LOOK_SHARE * tokens)
        return True

    def peer_for_rest(
        self, request: PacedRequest, mine: Load, peers: Mapping[str, Load], common_k: float
    ) -> str | None:
        """Of a reply that is under way. A long one is taken to be about half done."""
        plan, tokens, k = self.plan, self._tokens(request), request.k
        left = min(max(REPLY_TOKENS, tokens), REST_TOKENS_MAX * (1 if plan.shared else 4))
        need = Need(self.requests[request], left, plan.costs.decode(k), 0.0, 0.0)
        here = Quote(self._instance, mine, plan).cost(need, 0.0, 0.0, has_slot=True)
        again_k = self._instance.block_tokens / 2000
        need.own_k = k - common_k
        need.new_s = plan.costs.request(k) + plan.costs.prefill(k - again_k, k)
        if plan.shared:
            return self._cheapest(need, peers, here / MOVE_GAIN, 0.0, load_time_s(plan, need.own_k))
        return self._cheapest(need, peers, here / MOVE_GAIN, plan.costs.prefill(common_k, k), 0.0)

    def memory_k(self) -> float:
        return together_k([request.context for request in self.requests])

    def lead_s(self, request: PacedRequest) -> float:
        usual = self.plan.price / self._instance.slots
        return LEAD_S * log((self.requests[request] + 1e-9) / (usual + 1e-9))

    def cheaper_peer(
        self, request: PacedRequest, mine: Load, peers: Mapping[str, Load], common_k: float
    ) -> str | None:
        """`mine` leaves the step out. Every server has the first `common_k` of its prompt."""
        plan, hint = self.plan, request.hint
        assert hint.outlook is not None
        need = need_of(hint, plan, request.k, common_k)
        whole_k = request.done_k + self._instance.block_tokens / 1000
        miss_s, load_s = max(plan.costs.prefill(whole_k, request.k) - need.new_s, 0.0), 0.0
        here = Quote(self._instance, mine, plan).cost(need, miss_s, 0.0)
        if here < DEARER * hint.outlook.quoted:
            return None
        if plan.shared:
            load_s = load_time_s(plan, request.done_k - common_k)
        else:
            miss_s += plan.costs.prefill(common_k, request.done_k)
        return self._cheapest(need, peers, here / GAIN, miss_s, load_s)

    def peer_with_room(
        self, request: PacedRequest, peers: Mapping[str, Load], common_k: float
    ) -> str | None:
        """For a step that has waited too long for a slot here, however cheap it is."""
        need = need_of(request.hint, self.plan, request.k, common_k)
        slots = self._instance.slots
        roomy = {
            name: load
            for name, load in peers.items()
            if self._quote(name, load).steps < slots and load.backlog_s < 1 > load.memory_fill
        }
        return self._cheapest(need, roomy, inf, 0.0, load_time_s(self.plan, need.own_k))

    def _quote(self, name: str, load: Load) -> Quote:
        if (quote := self._quotes.get(name)) is None:
            quote = self._quotes[name] = Quote(self._instance, load, self.plan)
        return quote

    def _tokens(self, request: PacedRequest) -> float:
        sent = request.sent
        return request.made + (self._engine.steps - sent.before.steps if sent.decoding_k else 0.0)

    def _cheapest(
        self, need: Need, peers: Mapping[str, Load], least: float, miss_s: float, load_s: float
    ) -> str | None:
        """The peer on which it would cost the least, if that is under `least`. It is booked."""
        best = None
        for name, load in peers.items():
            if (cost := self._quote(name, load).cost(need, miss_s, load_s)) < least:
                best, least = name, cost
        if best is not None:
            self._quotes[best].book(need, miss_s)
        return best
