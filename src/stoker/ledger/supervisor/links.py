"""Whether a member's connections to a majority hold, by its etcd's own counts."""

import re
from collections import deque

_COUNTS = re.compile(
    rb'^etcd_network_(active_peers|disconnected_peers_total)\{.*Remote="(\w+)"\} (\S+)$',
    re.MULTILINE,
)
_READINGS = 10
_ENOUGH = 3


class Links:
    """A link counts if it is up, and has not broken since the last reading.

    A dead or flaky peer spoils one link of each other member, which leaves them a majority. Only
    the member whose own link is bad has none while others have one. So the lead does not go round.
    """

    def __init__(self, members: int) -> None:
        self._needed = members // 2
        self._breaks: dict[bytes, float] | None = None
        self._held: deque[bool] = deque(maxlen=_READINGS)
        self._answers = False

    def note(self, metrics: bytes | None) -> None:
        """Call it about once a second, with None if etcd did not answer."""
        self._answers = metrics is not None
        if metrics is None:
            return
        counts = [(name, peer, float(value)) for name, peer, value in _COUNTS.findall(metrics)]
        up = [peer for name, peer, value in counts if name == b"active_peers" and value > 0]
        breaks = {peer: value for name, peer, value in counts if name != b"active_peers"}
        if (before := self._breaks) is not None:
            whole = sum(breaks.get(peer) == before.get(peer) for peer in up)
            self._held.append(whole >= self._needed)
        self._breaks = breaks

    @property
    def flaky(self) -> bool:
        """They broke just now, and not for the first time."""
        return self._held.count(False) >= _ENOUGH and not self._held[-1]

    @property
    def steady(self) -> bool:
        lately = list(self._held)[-_ENOUGH:] == [True] * _ENOUGH
        return self._answers and lately and self._held.count(False) < _ENOUGH
