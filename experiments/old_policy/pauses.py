"""Sessions that have lately fallen idle. Each counts as the learnt share of such that go on."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Hashable

from experiments.old_policy.estimates import Mean


class Pauses:
    """Those idle for up to `span_s`. After that they pass to `longer`, or no longer count."""

    def __init__(self, span_s: float, prior: float, longer: Pauses | None = None) -> None:
        self._span_s = span_s
        self._longer = longer
        self._since: OrderedDict[Hashable, float] = OrderedDict()
        self._go_on = Mean(100)
        self._go_on.add(prior)

    def began(self, key: Hashable, now: float) -> None:
        self._since[key] = now

    def ended(self, key: Hashable | None = None) -> bool:
        """With no key, the oldest within the shortest span. False if it did not count."""
        if self._since.pop(next(iter(self._since), None) if key is None else key, None) is None:
            return self._longer is not None and self._longer.ended(key)
        self._go_on.add(1)
        return True

    def count(self, now: float) -> int:
        self._expire(now)
        return len(self._since)

    def soon(self, now: float, others: int = 0) -> float:
        """How many will go on within `span_s`, of these and so many others like them."""
        return (self.count(now) + others) * self._go_on.value

    def ever(self, now: float) -> float:
        """How many will go on within the longest span."""
        self._expire(now)
        return len(self._since) * self._chance + (self._longer.ever(now) if self._longer else 0.0)

    @property
    def _chance(self) -> float:
        later = self._longer._chance if self._longer else 0.0
        return self._go_on.value + (1 - self._go_on.value) * later

    def _expire(self, now: float) -> None:
        since = self._since
        while since and next(iter(since.values())) < now - self._span_s:
            key, began_s = since.popitem(last=False)
            self._go_on.add(0)
            if self._longer:
                self._longer.began(key, began_s)
