import subprocess
import sys

import pytest

# Prints the process's huge kilobytes before and after, and whether its data is unchanged.
_PROGRAM = """
import asyncio, re, sys
from pathlib import Path
from stoker.system import hugepages

def huge_kb():
    return re.search(r"AnonHugePages: *(\\d+)", Path("/proc/self/smaps_rollup").read_text())[1]

hugepages.LARGE_BYTES = int(sys.argv[1])
data = [str(n) * 20 for n in range(200_000)]
before = huge_kb()
hugepages.move_to_huge_pages()
print(before, huge_kb(), data == [str(n) * 20 for n in range(200_000)])
"""

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux is asked")


def move(large_bytes):
    command = [sys.executable, "-c", _PROGRAM, str(large_bytes)]
    before, after, same = subprocess.check_output(command, text=True).split()
    assert same == "True"
    return int(before), int(after)


def test_a_large_heap_moves_and_keeps_its_contents():
    before, after = move(0)
    if not after:
        pytest.skip("this kernel gave no huge pages")
    assert after >= max(before, 2048)


def test_a_small_heap_is_left_alone():
    before, after = move(1 << 40)
    if before:
        pytest.skip("this kernel gives huge pages unasked")
    assert not after


def test_a_forked_process_moves_only_the_pages_that_it_has_added():
    program = (
        _PROGRAM.partition("before =")[0]
        + """
import time
move, moved = hugepages.move_to_huge_pages, []
hugepages.move_to_huge_pages = moved.append
moves, inherited = hugepages.moves_of_forks(), set(hugepages._heap_pages())
next(moves), next(moves)
while not moved:
    time.sleep(0.01)
before = huge_kb()
move(frozenset(hugepages._heap_pages()))
print(len(inherited & moved[0]), int(huge_kb()) - int(before))
"""
    )
    spared, grown_kb = subprocess.check_output([sys.executable, "-c", program, "0"]).split()
    assert int(spared) >= 5 and int(grown_kb) <= 2048
