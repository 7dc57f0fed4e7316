"""Which member a client talks to, and how long it waits for an answer."""

from collections.abc import Collection

_TIMEOUT_MIN_S = 0.3
_TIMEOUT_MAX_S = 4.0
_SLOWEST_BYTES_PER_S = 5e6


class EndpointSelector:
    """A short deadline finds a dead leader quickly. It stretches when every member in turn has
    missed it twice, when answers come slowly, or when the leader that missed it turns out to lead
    still. So a slow cluster is not taken for a dead one, and sent the same writes again."""

    def __init__(self, members: int) -> None:
        self.member = 0
        self._members = members
        self._allowed_s = _TIMEOUT_MIN_S
        self._timeouts = 0
        self._silent: Collection[int] = ()

    def surveyed(self, silent: Collection[int], leads_still: bool) -> None:
        """`silent` are the members that did not answer. A timeout passes them over."""
        self._silent = silent if 2 * len(silent) < self._members else ()
        if leads_still and self._timeouts:
            self._stretch()

    def deadline_s(self, size_bytes: int) -> float:
        return self._allowed_s * (1 + size_bytes / (_SLOWEST_BYTES_PER_S * _TIMEOUT_MIN_S))

    def answered(self, took_s: float) -> None:
        self._timeouts = 0
        wanted_s = max(0.95 * self._allowed_s, 2 * took_s, _TIMEOUT_MIN_S)
        self._allowed_s = min(wanted_s, _TIMEOUT_MAX_S)

    def failed(self, member: int, timed_out: bool) -> None:
        if member != self.member:  # Calls that fail together move on only once.
            return
        self._timeouts += timed_out
        # The first to fall silent is likely the lost leader, so the second lap leaves it for last.
        lapped = timed_out and self._timeouts == self._members
        self.member = (member + 1 + lapped) % self._members
        while timed_out and self.member in self._silent:
            self.member = (self.member + 1) % self._members
        if self._timeouts >= 2 * self._members:
            self._stretch()

    def _stretch(self) -> None:
        self._timeouts = 0
        self._allowed_s = min(2 * self._allowed_s, _TIMEOUT_MAX_S)
