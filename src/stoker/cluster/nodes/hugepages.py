"""Moves a large heap onto huge pages, where the kernel has them: Linux 6.1 and later.

A busy node touches objects all over its heap, and each small page costs it a miss in the
processor's cache of addresses. That is dearest in a virtual machine. Most systems give huge pages
only on request, and Python's allocator never asks. See journal/fast-simulator.md.
"""

import ctypes
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

_MADV_COLLAPSE = 25
_PAGE_BYTES = 2 << 20
_GROWTH = 1.05


class HugePages:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._moved_bytes = 0

    def due(self) -> bool:
        """Whether the heap has grown enough since the last `move`."""
        return sys.platform == "linux" and self._resident_bytes() > _GROWTH * self._moved_bytes

    def move(self) -> None:
        """Takes up to a millisecond for each page that is new, and lets other threads run."""
        madvise = ctypes.CDLL(None).madvise
        madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
        for start, end in _heap_ranges():
            for page in range(start + -start % _PAGE_BYTES, end - _PAGE_BYTES + 1, _PAGE_BYTES):
                madvise(page, _PAGE_BYTES, _MADV_COLLAPSE)  # If refused, the page stays as it is.
        self._moved_bytes = self._resident_bytes()

    def _resident_bytes(self) -> int:
        return int(self._process.memory_info().rss)


def _heap_ranges() -> Iterator[tuple[int, int]]:
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _offset, _device, _inode, *name = line.split()
        if rights == b"rw-p" and name in ([], [b"[heap]"]):
            start, end = span.split(b"-")
            yield int(start, 16), int(end, 16)
