"""A model server's books of prices: what its steps are worth now, and whether a peer is cheaper."""

from collections.abc import Mapping
from math import log

from stoker.policy.default.fit import Engine
from stoker.policy.default.pacing import PacedRequest
from stoker.policy.default.prices import Quote, load_time_s, need_of, price_of
from stoker.policy.default.shadow import together_k
from stoker.protocol.signals import Instance, Load, PoolPlan

REPRICE_S = 1.0
"""A reply that goes on and on uses up its turn's slack, and others should then keep away."""
DEARER, GAIN = 1.2, 1.1
"""A step that costs so many times what its host expected moves, if a peer is this much cheaper."""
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
        self.requests[request] = price = price_of(request.hint, self.plan, request.k)
        self.total += price

    def remove(self, request: PacedRequest) -> None:
        price = self.requests.pop(request, 0.0)
        self.total = max(self.total - price, 0.0) if self.requests else 0.0

    def review(self, now: float) -> None:
        self._quotes.clear()
        if not self.requests or now < self._repriced_s + REPRICE_S:
            return
        for request in self.requests:
            sent, waited_s = request.sent, now - request.came_s
            tokens = self._engine.steps - sent.before.steps if sent.decoding_k else 0.0
            self.requests[request] = price_of(request.hint, self.plan, request.k, tokens, waited_s)
        self.total, self._repriced_s = sum(self.requests.values()), now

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
        best, least, quotes = None, here / GAIN, self._quotes
        for name, load in peers.items():
            quote = quotes[name] = quotes.get(name) or Quote(self._instance, load, plan)
            if (cost := quote.cost(need, miss_s, load_s)) < least:
                best, least = name, cost
        if best is not None:
            quotes[best].book(need, miss_s)
        return best
