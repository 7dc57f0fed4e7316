"""Decides when a model server, or one request in it, has been silent for too long.

A long reply that is not streamed is as silent as a hang, so silence proves nothing. Whatever is
done about it therefore leaves the request running, and the first reply wins. A wrong guess wastes
some work, and teaches the detector to wait longer.
"""

from math import inf

from msgspec import Struct

QUIET_S, QUIET_MAX_S = 5.0, 60.0
"""A server that owes a reply is asked for a sign of work after a silence between these."""
STUCK_S = 10.0
"""The least time that it has to give one."""
OVERDUE_S = 20.0
"""The least silence after which a request is copied."""
ACCOUNTED_S = 600.0
"""The same, while the engine makes progress and holds as many requests as it was sent."""
RECOUNT_S = 10.0
MARGIN = 3.0
"""These limits rise to this many times the longest wait that has lately ended well."""
MEMORY_S = 600.0
GIVE_UP_S = 300.0
"""A stuck server's requests are aborted after this, since one of them may be what blocks it."""
HUNG_S = 10_800.0
"""A request with no `timeout` fails once one server has been silent on it for this long in all."""
UNANSWERED_MAX = 1024
LOSSES_MAX = 2
BENCH_S, BENCH_MAX_S = 30.0, 960.0


class RecentMax:
    """The largest value of the last one to two `MEMORY_S`. A span with no value forgets nothing."""

    def __init__(self) -> None:
        self.current = self._previous = 0.0
        self._turn_s = -inf

    def get(self, now: float) -> float:
        if now >= self._turn_s:
            self._previous = self.current or self._previous
            self.current, self._turn_s = 0.0, now + MEMORY_S
        return max(self.current, self._previous)


class Silence(Struct, gc=False):
    """The silence of one request."""

    since_s: float
    copies: int = 0
    copied_s: float = -inf


class StallDetector:
    """Watches one server. Events and the time go in, and the driver asks what is due."""

    def __init__(self) -> None:
        self.answered_s = -inf
        self._replies = RecentMax()
        self._signs = RecentMax()
        self._owed_s: float | None = None
        """Since when it has owed a reply and given none."""
        self._signed_s = -inf
        self._asked_s: float | None = None
        """Since when it has owed a sign of work."""
        self._give_up_s = GIVE_UP_S
        self._unresponsive_s = -inf
        self._counted_s, self._all_held = -inf, False
        self._unanswered: dict[str, float] = {}
        """How long it was silent on the earlier attempts of steps, oldest first."""
        self._losses = 0
        self._benched_until_s, self._bench_s = -inf, BENCH_S

    def on_sent(self, now: float) -> None:
        if self._owed_s is None:
            self._owed_s = now

    def on_output(self, silence: Silence, more_owed: bool, now: float) -> None:
        """A reply, or a piece of one."""
        if (waited_s := now - silence.since_s) > self._replies.current:
            self._replies.current = waited_s
        silence.since_s, silence.copies = now, 0
        self.answered_s, self._owed_s = now, now if more_owed else None
        if self._asked_s is not None:
            self.on_sign(now, slow=True)
        if self._losses:
            self._losses, self._benched_until_s, self._bench_s = 0, -inf, BENCH_S

    def on_idle(self) -> None:
        """It has refused the last of its requests, and so owes nothing."""
        self._owed_s = None

    def on_sign(self, now: float, slow: bool = False) -> None:
        """`slow`: a request ended meanwhile, so the server was busy and not stuck."""
        if slow and self._asked_s is not None:
            self._signs.current = max(self._signs.current, now - self._asked_s)
        self._signed_s, self._asked_s = now, None

    def on_lost(self, silence: Silence, now: float) -> None:
        """An overdue request is no longer wanted, as when its copy has won elsewhere. A server
        that loses several and answers none is stuck, whatever signs it gives."""
        if self.answered_s <= silence.since_s and now >= self._benched_until_s:
            self._losses += 1
            if self._losses >= LOSSES_MAX:
                self._benched_until_s = now + self._bench_s
                self._bench_s = min(2 * self._bench_s, BENCH_MAX_S)

    def on_withdrawn(self, key: str, silence: Silence, now: float) -> None:
        """A request that blocks its server is sent round the pool, and may come back."""
        if (silent_s := now - silence.since_s) >= STUCK_S:
            self._unanswered[key] = self._unanswered.pop(key, 0.0) + silent_s
            if len(self._unanswered) > UNANSWERED_MAX:
                del self._unanswered[next(iter(self._unanswered))]

    def has_hung(self, key: str, silent_s: float) -> bool:
        return self._unanswered.get(key, 0.0) + silent_s >= HUNG_S

    def excuses_probe(self, now: float) -> bool:
        """A probe has timed out while it had requests. The first time it is taken for paused. But
        some servers answer nothing while they generate, so after that it only counts as silent."""
        lately = now - self._unresponsive_s < MEMORY_S
        self._unresponsive_s = now
        if lately:
            self._asked_s = min(now - STUCK_S, now if self._asked_s is None else self._asked_s)
        return lately

    def on_down(self, unresponsive: bool) -> None:
        if not unresponsive:
            self._give_up_s, self._unresponsive_s = GIVE_UP_S, -inf
        self._owed_s = self._asked_s = None
        self._losses, self._benched_until_s = 0, -inf

    def wants_sign(self, has_requests: bool, now: float) -> bool:
        """A sign may cost a token, so a long silence is asked about ever more seldom."""
        if self._asked_s is None and has_requests and self._owed_s is not None:
            usual_s = max(QUIET_S, self._replies.get(now), self._signed_s - self._owed_s)
            if now - max(self._owed_s, self._signed_s) >= min(usual_s, QUIET_MAX_S):
                self._asked_s = now
        return self._asked_s is not None

    def silent(self, now: float) -> bool:
        """Whether it has failed to give a sign of work."""
        late_after_s = max(STUCK_S, MARGIN * self._signs.get(now))
        return self._asked_s is not None and now - self._asked_s >= late_after_s

    def benched(self, now: float) -> bool:
        return now < self._benched_until_s

    def stuck(self, now: float) -> bool:
        return self.silent(now) or self.benched(now)

    def gives_up(self, oldest_s: float, now: float) -> bool:
        """Each verdict takes twice as long as the last, so that a slow request ends at last."""
        if self._asked_s is None or not self.silent(now):
            return False
        if now - max(self._asked_s, oldest_s) < self._give_up_s:
            return False
        self._give_up_s *= 2
        return True

    def late_after_s(self, now: float) -> float:
        return max(OVERDUE_S, MARGIN * self._replies.get(now))

    def wants_count(self, silence: Silence, now: float) -> bool:
        """Asked while the request has outlasted `late_after_s`."""
        late_s = silence.since_s + self.late_after_s(now)
        return now - self._counted_s >= RECOUNT_S or (
            self._counted_s < late_s and not self._all_held
        )

    def on_count(self, all_held: bool, now: float) -> None:
        self._counted_s, self._all_held = now, all_held

    def overdue(self, silence: Silence, now: float) -> bool:
        """Whether nothing excuses a request that has outlasted `late_after_s`."""
        if silence.copies or now - silence.since_s >= ACCOUNTED_S:
            return True
        return not self._all_held and self._counted_s >= silence.since_s + self.late_after_s(now)

    def due(self, silence: Silence, now: float) -> bool:
        """Whether to copy the request. Each copy gets twice as long as the one before."""
        since_s = silence.copied_s if silence.copies else silence.since_s
        return bool(now - since_s >= self.late_after_s(now) * 2**silence.copies)
