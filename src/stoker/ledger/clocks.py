"""Each member's supervisor writes its machine's time, for hosts to check their clocks against."""

from contextlib import suppress
from math import isfinite

from stoker.ledger import checksums
from stoker.ledger.interface import Items, Put
from stoker.protocol import stored

CLOCKS = b"ledger/clock/"


def clock_put(member: str, wall: float) -> Put:
    return Put(CLOCKS + member.encode(), stored.encode(wall))


def read_clocks(found: Items) -> dict[str, float]:
    """Read each member's clock. They have no checksum, and a damaged one is one vote fewer."""
    walls = {}
    for key, value in found:
        with suppress(checksums.Damaged):
            walls[key[len(CLOCKS) :].decode(errors="replace")] = checksums.decode(key, value, float)
    return {name: wall for name, wall in walls.items() if isfinite(wall)}
