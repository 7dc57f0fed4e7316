"""What a model server is doing, and what that costs, inferred from its controller's requests."""

from math import exp, log, sqrt
from operator import add, mul, sub
from typing import NamedTuple

from msgspec.structs import astuple, replace

from stoker.policy.default.estimates import Mean
from stoker.policy.default.paces import ReplyPace
from stoker.protocol.costs import PRIOR, Costs

NOISE = 0.15**2
"""The variance of a request's log time that no coefficient explains."""
DOUBT, DRIFT = 1.0, 6e-4
"""The variance of each log coefficient at first, and what it gains with each request. So a server
whose speed changes is learnt again within some dozens of requests."""
RANGE = 1000
"""A coefficient stays within this factor of its prior, from where it can still come back."""
SETTLED = 40
"""With fewer requests than this, the pool's costs are better than a server's own."""
LONG_TOKENS = 100
PACE_TOKENS = 20
"""A shorter reply says little of the server's speed, unless most replies are as short."""
TIMED_S = 0.1
"""A shorter prefill is lost in the rest of its request's time."""
FED_S, TIMED_LANE_S = 0.1, 1.0
"""A slice that was sent so long before the last one's answer has kept a lane busy. The second is
how much such time makes a lesson."""
TEMPLATE_BYTES = 150
"""About what a chat template adds to a prompt."""
_PRIOR = astuple(PRIOR)[:-1]


class EngineWork(NamedTuple):
    """Amounts of work, each of which one coefficient of `Costs` prices."""

    steps: float = 0.0
    decoders: float = 0.0
    decoded_k: float = 0.0
    prefilled_k: float = 0.0
    prefilled_k2: float = 0.0
    requests: float = 0.0
    requested_k: float = 0.0
    text_k: float = 0.0


class Sent(NamedTuple):
    """A request in the engine."""

    at_s: float
    behind_s: float = 0.0
    prefill_s: float = 0.0
    """The prefill that was ahead of it, and its own."""
    decoding_k: float = 0.0
    before: EngineWork = EngineWork()
    """All that the engine had been given by then."""


_Prefill = tuple[float, float, float, float]
_Lesson = tuple[Sent, EngineWork, _Prefill, int, float]
"""A request, the engine's total at its end, and its prefill, tokens and seconds."""


def _prefill(start_k: float, end_k: float) -> _Prefill:
    start_k = min(start_k, end_k)  # Both are estimates.
    return end_k - start_k, (end_k * end_k - start_k * start_k) / 2, 1.0, end_k


def _terms(costs: Costs, own: EngineWork, others: EngineWork) -> list[float]:
    """The seconds of a request that depend on each coefficient. The last is for `stall`, and its
    seconds are among the others."""
    prices = astuple(costs)
    stalls = [costs.stall * seconds for seconds in map(mul, prices, others)]
    return [*(a + b for a, b in zip(map(mul, prices, own), stalls, strict=True)), sum(stalls)]


class Fit:
    """An extended Kalman filter on the coefficients' logarithms. None can turn negative, and no
    request counts for more than two standard deviations, however long it hung."""

    def __init__(self) -> None:
        self.costs = self._pool = PRIOR
        self.samples = 0
        self.sees_prefills = True
        """False where a store has prefixes that this controller takes for cold. Others' prefills
        are then overrated, and `stall` would sink until the engine passed for another kind."""
        each = range(len(_PRIOR))
        self._covariance = [[DOUBT * (a == b) for b in each] for a in each]
        self.pace = ReplyPace()
        self._k, self._bytes = 1.0, 1 / PRIOR.k_per_byte

    @property
    def is_learnt(self) -> bool:
        return self.samples >= SETTLED or self._pool != PRIOR

    def follow(self, pool: Costs) -> None:
        self._pool = pool
        if self.samples < SETTLED and pool != PRIOR:
            self.costs = pool

    def count(self, k: float, size: int) -> None:
        """A prompt of `size` bytes had `k`. Long ones count most, since a template adds to each."""
        self._k, self._bytes = 0.99 * self._k + k, 0.99 * self._bytes + size + TEMPLATE_BYTES
        self.costs = replace(self.costs, k_per_byte=self._k / self._bytes)

    def over_pool(self, own: EngineWork, others: EngineWork, took_s: float) -> float:
        """A request's time over what the pool's costs say, or 0 while there are none."""
        return 0.0 if self._pool == PRIOR else took_s / sum(_terms(self._pool, own, others)[:-1])

    def learn(self, own: EngineWork, others: EngineWork, took_s: float) -> None:
        self.samples += 1
        terms = _terms(self.costs, own, others)
        expected_s = sum(terms[:-1])
        if ratio := self.over_pool(own, others, took_s):
            self.pace.keep(ratio)
        shares = [seconds / expected_s for seconds in terms]
        spread = [sum(map(mul, row, shares)) for row in self._covariance]
        # Others' prefill may have gone ahead of it, which matters the more the shorter it is.
        passed = sum(map(mul, astuple(self.costs), others)) / (1 + own.steps / LONG_TOKENS)
        variance = sum(map(mul, spread, shares)) + NOISE + 2 * (passed / expected_s) ** 2
        most = 2 * sqrt(variance)
        # A request that was slow may only have waited, but one that was quick cannot lie.
        error = min(max(log(took_s / expected_s), -most), most / 2)
        values = []
        for n, row in enumerate(self._covariance):
            gain = spread[n] / variance
            row[:] = [old - gain * each for old, each in zip(row, spread, strict=True)]
            row[n] += DRIFT * (row[n] < DOUBT)
            value = astuple(self.costs)[n] * exp(gain * error)
            values.append(min(max(value, _PRIOR[n] / RANGE), _PRIOR[n] * RANGE))
        # A short reply cannot tell others' prefill among its tokens from a wait before them.
        most = 1.0 if own.steps > LONG_TOKENS else self.costs.stall
        values[-1:] = min(values[-1], most) if self.sees_prefills else 1.0, self.costs.k_per_byte
        self.costs = Costs(*values)


class Engine:
    """Follows the server's steps and its prefills, which it does not report."""

    def __init__(self) -> None:
        self.fit = Fit()
        self.steps = 0.0
        self.owed_s = 0.0
        """The prefill that has been sent, and should not have ended yet."""
        self._decoders, self.decoding_k = 0, 0.0
        self._decoded = self._decoded_k = 0.0
        self._prefilled: tuple[float, ...] = (0.0,) * 4
        self._at_s = self._unanswered_s = self._merit = 0.0
        self._reply_tokens = Mean(100)
        self._lesson: _Lesson | None = None
        self._timed = 0.0, 0.0, 1.0
        """The last long prefill that is known to have been computed: from, to, and its seconds."""
        self._answered_s = self._busy_s = self._passed_k = self._passed_k2 = 0.0
        self._busy_k = self._busy_k2 = 0.0
        """On a lane: when a slice last ended, and what steps have brought to prefill since. Then
        a time in which it was never idle, and what it prefilled in that."""

    @property
    def haste(self) -> float:
        """How many times quicker than the costs say that prefill was, if over twice. The costs take
        dozens of requests to learn of a fast engine, but one that was quick cannot lie."""
        start_k, end_k, took_s = self._timed
        haste = self.fit.costs.prefill(start_k, end_k) / took_s
        return haste if haste > 2 else 1.0

    def computed(self, sent: Sent, start_k: float, end_k: float) -> None:
        """The server says that the request which has just ended had only `start_k` cached."""
        if self.fit.costs.prefill(start_k, end_k) > TIMED_S:
            self._timed = start_k, end_k, self._at_s - sent.at_s + 1e-6

    def advance(self, now: float) -> None:
        costs, passed_s, self._at_s = self.fit.costs, now - self._at_s, now
        prefill_s = min(passed_s, self.owed_s)
        self.owed_s -= prefill_s
        decode_s = costs.decode_s * self._decoders + costs.decode_s_per_k * self.decoding_k
        steps = (passed_s - costs.stall * prefill_s) / (costs.step_s + decode_s)
        self.steps += steps
        self._decoded += steps * self._decoders
        self._decoded_k += steps * self.decoding_k

    def send(self, start_k: float, end_k: float, decodes: bool, now: float) -> Sent:
        """A request is to prefill from `start_k` to `end_k`."""
        self.advance(now)
        costs, work = self.fit.costs, _prefill(start_k, end_k)
        # Beside a lane, a request's fixed cost is mostly its way there and back.
        prefill_s = costs.prefill(start_k, end_k) + (0.0 if costs.is_lane else costs.request(end_k))
        if decodes:
            self._passed_k += work[0]
            self._passed_k2 += work[1]
        behind_s, self.owed_s = self.owed_s, self.owed_s + prefill_s
        self._unanswered_s += prefill_s
        self._prefilled = tuple(map(add, self._prefilled, work))
        self._decoders += decodes
        self.decoding_k += decodes * end_k
        return Sent(now, behind_s, prefill_s, decodes * end_k, self._total())

    def underrated(self, sent: Sent, more_s: float) -> Sent:
        """A request in flight has this much more to prefill."""
        self.owed_s += more_s
        self._unanswered_s += more_s
        return sent._replace(prefill_s=sent.prefill_s + more_s)

    def ended(self, sent: Sent, now: float) -> None:
        self.advance(now)
        self._unanswered_s -= sent.prefill_s
        self.owed_s = max(min(self.owed_s, self._unanswered_s), 0.0)
        self._decoders -= bool(sent.decoding_k)
        self.decoding_k = max(self.decoding_k - sent.decoding_k, 0.0)

    def drained(self, sent: Sent, start_k: float, end_k: float) -> None:
        """A slice has ended that went last in a lane's queue. So all that came before it is done.

        While slices follow each other the lane is never idle, and the time between their answers
        shows its speed, however long requests take to get there and back."""
        costs, own = self.fit.costs, _prefill(start_k, end_k)
        later_k, later_k2 = map(sub, self._prefilled[:2], sent.before[3:5])
        later_s = costs.prefill_s_per_k * later_k + costs.prefill_s_per_k2 * later_k2
        self.owed_s = min(self.owed_s, later_s)
        if sent.at_s < self._answered_s - FED_S:
            self._busy_s += self._at_s - self._answered_s
            self._busy_k += own[0] + self._passed_k
            self._busy_k2 += own[1] + self._passed_k2
        self._answered_s, self._passed_k, self._passed_k2 = self._at_s, 0.0, 0.0

    def note(self, sent: Sent, start_k: float, end_k: float, tokens: int) -> None:
        """What the request that has just ended did. One that waited long would teach nothing."""
        took_s = self._at_s - sent.at_s - sent.behind_s
        if took_s > 5 * sent.behind_s and self.owed_s < took_s:
            # The less it waited, the clearer it is. Every other lesson is to be about prefill.
            merit, costs = took_s / (took_s + 30 * sent.behind_s), self.fit.costs
            if self.fit.samples % 2:
                others_k = self._prefilled[0] - sent.before.prefilled_k
                merit /= 1 + 2 * others_k / (end_k - start_k + 0.1)
                merit *= min(costs.prefill(start_k, end_k) / (costs.step_s * (tokens + 5)), 1.0)
            else:
                merit *= min(tokens / LONG_TOKENS, 4.0)
            lesson = sent, self._total(), _prefill(start_k, end_k), tokens, took_s
            if merit >= self._merit:
                self._lesson, self._merit = lesson, merit
            if tokens > 1:
                self._reply_tokens.add(tokens)
            is_telling = tokens >= min(PACE_TOKENS, max(self._reply_tokens.value / 2, 2))
            if is_telling and (ratio := self.fit.over_pool(*self._work(lesson), took_s)):
                self.fit.pace.saw(ratio)

    def review(self) -> None:
        """Learn from the last request that was noted, off any step's path."""
        if self._busy_s > TIMED_LANE_S and self._busy_k:
            work = EngineWork(prefilled_k=self._busy_k, prefilled_k2=self._busy_k2)
            self.fit.learn(work, EngineWork(), self._busy_s)
            self._busy_s = self._busy_k = self._busy_k2 = 0.0
        if self._lesson is None:
            return
        lesson, self._lesson, self._merit = self._lesson, None, 0.0
        (own, others), (*_, tokens, took_s) = self._work(lesson), lesson
        if tokens > 1 or not others.requests:  # Others may or may not have shared a slice's step.
            self.fit.learn(own, others, took_s)

    def _work(self, lesson: _Lesson) -> tuple[EngineWork, EngineWork]:
        """What the engine did for a request, and what it prefilled for others meanwhile."""
        sent, total, prefill, tokens, _ = lesson
        during = EngineWork(*map(sub, total, sent.before))
        steps = tokens + 0.5 * bool(self._decoders)  # It came in the middle of one.
        batch: tuple[float, float] = self._decoders, self.decoding_k
        if during.steps >= 1:
            batch = during.decoders / during.steps, during.decoded_k / during.steps
        own = EngineWork(
            steps, steps * batch[0], steps * batch[1], *prefill, prefill[-1] * (tokens > 1)
        )
        return own, EngineWork(0.0, 0.0, 0.0, *during[3:])

    def _total(self) -> EngineWork:
        return EngineWork(self.steps, self._decoded, self._decoded_k, *self._prefilled)
