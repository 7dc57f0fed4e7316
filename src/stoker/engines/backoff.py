"""Keeps requests from a server that has asked to be left alone, or keeps refusing them."""

from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from math import inf

from stoker.engines.failures import OVERLOADED, QUOTA_SPENT
from stoker.protocol.outcomes import Result, Retry, failed

WAIT_MAX_S = 3600.0
"""A longer `Retry-After` is cut to this, so that one wrong header cannot idle a server for days."""
REFUSALS_MIN = 3
"""Refusals in a row that name no time, after which the server is left alone all the same."""
GUESS_S, GUESS_MAX_S = 0.25, 4.0
SHOWN_S = 10.0
"""How long the warning outlasts the wait, if no request comes to prove it over."""
SPENT_S = 30.0


def retry_after_s(headers: dict[bytes, bytes]) -> float | None:
    """A date is measured against the server's own `Date`, since our clock may differ."""
    for name, unit_s in ((b"retry-after-ms", 0.001), (b"retry-after", 1.0)):
        try:
            if 0 <= (wait_s := float(headers[name]) * unit_s) < inf:
                return wait_s
        except (KeyError, ValueError):
            continue
    if (then := _date(headers.get(b"retry-after", b""))) is None:
        return None
    return max((then - (_date(headers.get(b"date", b"")) or datetime.now(UTC))).total_seconds(), 0)


def _date(value: bytes) -> datetime | None:
    try:
        date = parsedate_to_datetime(value.decode())
    except (ValueError, OverflowError):
        return None
    return date if date.tzinfo else date.replace(tzinfo=UTC)


class Backoff:
    def __init__(self) -> None:
        self.until_s = -inf
        """No request is sent before this."""
        self.shunned_until_s = -inf
        """Until then, other servers should have its work."""
        self.refusals = 0
        self._kind, self._words = OVERLOADED, ""
        self._guess_s = GUESS_S

    def refused(self, kind: str, words: str, wait_s: float | None, now: float) -> None:
        """Requests still go to a server with no quota if there is no other, and so find when it
        has credit again."""
        self.refusals += 1
        spent = kind == QUOTA_SPENT
        if not (wait_s or spent) and self.refusals >= REFUSALS_MIN and now >= self.until_s:
            wait_s, self._guess_s = self._guess_s, min(2 * self._guess_s, GUESS_MAX_S)
        if wait_s or spent:
            self._kind, self._words = QUOTA_SPENT if spent else OVERLOADED, words
            self.until_s = max(self.until_s, now + min(wait_s or 0.0, WAIT_MAX_S))
            self.shunned_until_s = max(self.until_s, now + SPENT_S * spent)

    def answered(self, now: float) -> None:
        """A reply that was already under way does not end a wait."""
        if now >= self.until_s:
            self.refusals, self._guess_s, self.shunned_until_s = 0, GUESS_S, -inf

    def refusal(self) -> Result:
        """The answer to a request that comes before `until_s`."""
        retry = Retry.COUNTED if self._kind == QUOTA_SPENT else Retry.FREE
        return failed(self._kind, self._words, retry)

    def trouble(self, now: float) -> str:
        if now >= self.shunned_until_s + SHOWN_S:
            return ""
        what = "has spent its quota" if self._kind == QUOTA_SPENT else "is refusing requests"
        wait = f", and is left alone for {self.until_s - now:.0f} s" * (self.until_s > now + 1)
        return f"{what}{wait} ({self._words})."
