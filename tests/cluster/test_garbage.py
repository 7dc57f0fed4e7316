import subprocess
import sys

import pytest

from stoker.observe.garbage import FullCollections

# In a process of its own, since it freezes the heap.
CYCLES = """
import asyncio, gc, sys, weakref
from stoker.observe import garbage

class Knot:
    def __init__(self):
        self.knot = self

async def main(ballast):
    garbage.PERIOD_S = 0.002
    garbage.FullCollections.GROWTH_BLOCKS_MIN = 500_000
    collector = asyncio.create_task(garbage.collect_garbage(lambda: 0))
    await asyncio.sleep(0)
    frozen, kept = gc.get_freeze_count(), [[] for _ in range(ballast)]
    old = [Knot() for _ in range(10)]
    while (gc.get_freeze_count() < frozen + ballast / 2) if ballast else not gc.get_objects(1):
        await asyncio.sleep(0.01)
    await asyncio.sleep(0)
    dead = weakref.ref(old.pop())
    while dead():
        kept += ([] for _ in range(20_000 if ballast else 100))
        await asyncio.sleep(0.002)
    print(len(kept) - ballast)

asyncio.run(main(int(sys.argv[1])))
"""


@pytest.mark.parametrize(
    ("ballast", "growth"), [(0, range(100_000)), (200_000, range(250_000, 10**7))]
)
def test_an_old_cycle_goes_soon_from_a_small_heap_and_late_from_a_large_one(ballast, growth):
    command = [sys.executable, "-c", CYCLES, str(ballast)]
    assert int(subprocess.check_output(command, timeout=120)) in growth


def test_a_large_heap_is_left_alone_until_it_has_grown_a_great_deal():
    full = FullCollections()
    assert not full.due(8_000_000, 0)
    assert full.due(17_000_000, 0)
    full.live_blocks = 40_000_000
    assert not full.due(75_000_000, 0)
    assert full.due(81_000_000, 0)


def test_growth_that_comes_with_more_work_is_not_taken_for_garbage():
    full = FullCollections()
    assert not any(full.due(work * 800, work) for work in range(1000, 60_000, 1000))
    assert not full.due(80_000_000, 59_000)
    assert full.due(100_000_000, 59_000)
