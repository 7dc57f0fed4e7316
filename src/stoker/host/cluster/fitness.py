"""Whether another host would serve this one's sessions better, from the instances each reaches."""

from collections.abc import Mapping, Sequence

from stoker.host.cluster.heartbeat import Heartbeat

Reach = Mapping[str, int]
"""How many instances of each pool a host reaches."""


def lacks(one: Reach, other: Reach) -> bool:
    """Whether one has under half of some pool."""
    return any(2 * one.get(pool, 0) < count for pool, count in other.items())


def outreached(mine: Reach, theirs: Reach) -> bool:
    """Never true both ways, and a pool that is down for all counts for nothing. Reaching one more
    pool outweighs any numbers."""
    if mine.keys() < theirs.keys():
        return True
    return mine != theirs and lacks(mine, theirs) and not lacks(theirs, mine)


def relieves(mine: Reach, theirs: Reach, starved: Sequence[str]) -> bool:
    """Whether another host reaches every pool that this does, and more of one that refuses it."""
    return mine.keys() <= theirs.keys() and any(theirs.get(p, 0) > mine.get(p, 0) for p in starved)


def is_better(other: Heartbeat, mine: Reach, starved: Sequence[str], cut_off: bool) -> bool:
    """Reaching instances comes first: without them a session makes no progress at all."""
    if outreached(mine, other.reach) or relieves(mine, other.reach, starved):
        return True
    return cut_off and other.fit and not other.cut_off and not lacks(other.reach, mine)
