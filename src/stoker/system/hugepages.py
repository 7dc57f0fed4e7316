"""Moves a large heap onto huge pages, where the kernel can: Linux 6.1 and later.

A busy node touches objects all over its heap, and each small page costs it a miss in the
processor's cache of addresses. That is dearest in a virtual machine. Most systems give huge pages
only on request, and Python's allocator never asks. See journal/fast-simulator.md.
"""

import asyncio
import ctypes
import errno
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import filterfalse, repeat
from math import inf
from pathlib import Path
from resource import RUSAGE_SELF, getrusage
from threading import Thread

import psutil

LARGE_BYTES = 200 << 20
"""A smaller process has little to gain."""
EVERY_S = 10.0
_MADV_COLLAPSE = 25
_PAGE_BYTES = 2 << 20


async def keep_on_huge_pages() -> None:
    while True:
        await asyncio.sleep(EVERY_S)
        with suppress(OSError, RuntimeError):  # It may have no file or thread left for the moment.
            await asyncio.to_thread(move_to_huge_pages)


def moves_of_forks() -> Iterator[float]:
    """Call it in a process that forks. Each fork then takes its items, which are the times to let
    pass between them. A fork leaves alone the pages that it shares, since moving one copies it."""
    try:
        return _moves(frozenset(_heap_pages()))
    except OSError:
        return repeat(inf)


def _moves(shared: frozenset[int]) -> Iterator[float]:
    def move() -> None:
        with suppress(OSError):
            move_to_huge_pages(shared)

    inherited_kib = getrusage(RUSAGE_SELF).ru_maxrss
    while True:
        yield EVERY_S
        if (getrusage(RUSAGE_SELF).ru_maxrss - inherited_kib) << 10 >= LARGE_BYTES:
            with suppress(RuntimeError):
                Thread(target=move, daemon=True).start()


def move_to_huge_pages(shared: frozenset[int] = frozenset()) -> None:
    """Takes about a millisecond for each page that is not huge yet, and lets other threads run."""
    if sys.platform != "linux" or psutil.Process().memory_info().rss < LARGE_BYTES:
        return
    madvise = ctypes.CDLL(None, use_errno=True).madvise
    madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
    for page in filterfalse(shared.__contains__, _heap_pages()):
        # A page that is refused stays as it is. Asking again without free memory would be slow.
        if madvise(page, _PAGE_BYTES, _MADV_COLLAPSE) and ctypes.get_errno() == errno.ENOMEM:
            return


def _heap_pages() -> Iterator[int]:
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _offset, _device, _inode, *name = line.split()
        if rights == b"rw-p" and name in ([], [b"[heap]"]):
            start, end = (int(address, 16) for address in span.split(b"-"))
            yield from range(start + -start % _PAGE_BYTES, end - _PAGE_BYTES + 1, _PAGE_BYTES)
