"""Which local controllers may move steps to each other."""

from collections.abc import Sequence

PEERS = 8


def peers_of(position: int, pool: Sequence[str]) -> list[str]:
    """Neighbours on a ring of the pool's sorted names. The relation is symmetric.

    The strides grow geometrically, so a rack of overloaded neighbours still has far peers.
    """
    size = len(pool)
    strides: list[int] = []
    for step in range(PEERS // 2):
        stride = round(size ** (step / (PEERS // 2)))
        strides.append(max(stride, strides[-1] + 1) if strides else 1)
    if size <= PEERS + 1 or 2 * strides[-1] >= size:
        strides = list(range(1, PEERS // 2 + 1))
    places = ((position + sign * stride) % size for stride in strides for sign in (1, -1))
    return [pool[place] for place in dict.fromkeys(places) if place != position]
