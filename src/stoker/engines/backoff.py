"""Keeps requests from a server that has asked to be left alone, or that keeps refusing them.

A refusal that names no time may be the request's own fault, so it holds back that chat alone.
"""

from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from math import inf

from stoker.engines.failures import OVERLOADED, QUOTA_SPENT
from stoker.protocol.outcomes import Result, Retry, failed

WAIT_MAX_S = 3600.0
"""A longer `Retry-After` is cut to this, so that one wrong header cannot idle a server for days."""
REFUSALS_MIN = 3
"""Refusals in a row after which a chat must wait, and a server is passed over for its peers."""
CHATS_MAX = 65_536
GUESS_S, GUESS_MAX_S = 0.25, 4.0
SHOWN_S = 10.0
"""How long the warning outlasts the wait, if no request comes to prove it over."""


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


def _guess_s(refusals: int) -> float:
    if refusals < REFUSALS_MIN:
        return 0.0
    return min(GUESS_S * 2.0 ** min(refusals - REFUSALS_MIN, 16), GUESS_MAX_S)


class Backoff:
    def __init__(self) -> None:
        self.until_s = -inf
        """No request is sent before this."""
        self.shunned_until_s = -inf
        """Until then, other servers should have its work."""
        self._refusals = 0
        self._chats: dict[str, tuple[int, float]] = {}
        """How often each was refused in a row, and until when it waits. The latest is last."""
        self._kind, self._words = OVERLOADED, ""

    def holds(self, chat: str, now: float) -> bool:
        return now < self.held_until_s(chat)

    def held_until_s(self, chat: str) -> float:
        return max(self.until_s, self._chats[chat][1]) if chat in self._chats else self.until_s

    def refused(self, chat: str, kind: str, words: str, wait_s: float | None, now: float) -> None:
        """A chat's own wait follows the server's, so that others come first."""
        self._refusals += 1
        if wait_s:
            self.until_s = max(self.until_s, now + min(wait_s, WAIT_MAX_S))
        if wait_s or self._refusals >= REFUSALS_MIN:
            self._kind, self._words = QUOTA_SPENT if kind == QUOTA_SPENT else OVERLOADED, words
            shunned_s = now + _guess_s(self._refusals)
            self.shunned_until_s = max(self.shunned_until_s, self.until_s, shunned_s)
        if chat:
            refusals = self._chats.pop(chat, (0, 0.0))[0] + 1
            self._chats[chat] = refusals, max(self.until_s, now) + _guess_s(refusals)
            if len(self._chats) > CHATS_MAX:
                del self._chats[next(iter(self._chats))]

    def answered(self, chat: str, now: float) -> None:
        """A reply that was already under way does not end a wait."""
        self._chats.pop(chat, None)
        if now >= self.until_s:
            self._refusals, self.shunned_until_s = 0, -inf

    def refusal(self, now: float) -> Result:
        """The answer to a request that it `holds`, which no server has seen."""
        if self._kind == QUOTA_SPENT and now < self.until_s:
            result = failed(QUOTA_SPENT, self._words, Retry.COUNTED)
        else:
            result = failed(OVERLOADED, self._words, Retry.FREE)
        result.timing.attempts = 0
        return result

    def trouble(self, now: float) -> str:
        if now >= self.shunned_until_s + SHOWN_S:
            return ""
        what = "has spent its quota" if self._kind == QUOTA_SPENT else "is refusing requests"
        wait = f", and is left alone for {self.until_s - now:.0f} s" * (self.until_s > now + 1)
        return f"{what}{wait} ({self._words})."
