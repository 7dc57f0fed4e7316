"""A model server's speeds and its prefill lane, inferred from the replies alone."""

from __future__ import annotations

from experiments.old_policy.estimates import Histogram, Least, Mean, Rate

SAMPLES_MIN = 16
DECODE_TRUST = 0.85
"""The time for a token of reply is itself a bound, so only this much of it is subtracted."""
PACE_LIFE_S = 600.0
"""A server that is shunned for so long gets another try."""


class Lane:
    """Waiting only adds to a request's time, so the best times seen bound the true speeds."""

    def __init__(self) -> None:
        self.prefill_s = 1e-4
        """For one token."""
        self.brief_decode_s = 1.0
        """The decoding time of the shortest replies."""
        self.usual_decode_s = 0.0
        self.reply_tokens = 0.0
        """In a running request. Long replies run longest, so this is above the mean."""
        self.busy = 0.0
        self._prefill = Least()
        self._decode = Least()
        self._backlog_tokens = 0.0
        self._in_flight = 0
        self._sent_s = 0.0
        self._tokens = Rate(8.0)
        self._replies = Histogram()
        self._reply = Mean(2000)
        self._reply_squared = Mean(2000)

    @property
    def pace(self) -> float:
        return self._decode.value

    @property
    def pace_doubt(self) -> float:
        return 1.05 + 2 / max(self._decode.count, 1)

    def backlog_s(self, now: float) -> float:
        return max(self._backlog_tokens * self.prefill_s - (now - self._sent_s), 0.0)

    def send(self, uncached: int, now: float) -> None:
        self._backlog_tokens = self.backlog_s(now) / self.prefill_s + uncached
        self._sent_s = now
        self._tokens.add(uncached)
        self._in_flight += uncached

    def ended(self, booked: int, now: float) -> None:
        self._in_flight -= booked
        if self.backlog_s(now) > self._in_flight * self.prefill_s:
            self._backlog_tokens, self._sent_s = self._in_flight, now

    def observe(self, booked: int, uncached: int, output: int, seconds: float) -> None:
        self._tokens.add(uncached - booked)
        if output > 1:
            self._decode.add(seconds / output)
            self._replies.add(output)
            self._reply.add(output)
            self._reply_squared.add(output * output)
        trust = DECODE_TRUST if self._decode.count >= 3 * SAMPLES_MIN else 0.0
        prefill_s = seconds - trust * output * self._decode.value
        if uncached > 0 and prefill_s > 0:
            self._prefill.add(prefill_s / uncached)
            if self._prefill.count >= SAMPLES_MIN or self._prefill.value < self.prefill_s:
                self.prefill_s = self._prefill.value

    def review(self, now: float) -> None:
        """Once a tick."""
        tokens_per_s = self._tokens.update(now)
        if self._prefill.count >= SAMPLES_MIN:
            self.busy = min(tokens_per_s * self.prefill_s, 1.0)
        if self._reply.count:
            self.brief_decode_s = self._replies.quantile(0.05) * self._decode.value
            self.usual_decode_s = self._replies.quantile(0.5) * self._decode.value
            mean = self._reply.value
            self.reply_tokens = min(self._reply_squared.value / mean, 4 * mean)
        if now > self._sent_s + PACE_LIFE_S:
            self._decode = Least()
