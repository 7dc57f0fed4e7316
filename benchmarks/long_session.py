"""How long storing and loading a session at its limits holds a host's event loop.

python benchmarks/long_session.py
"""

import gc
import itertools
import time
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from stoker.host.storage import chunks, packing
from stoker.host.storage.history import History
from stoker.host.storage.records import EventEmitted, Finished, Opened, Record, Row
from stoker.limits import MIB
from stoker.protocol.outcomes import Entry, OutcomeStatus, Timing


def text(seed: int, size: int) -> bytes:
    return Random(seed).randbytes(size // 2).hex().encode()


SHAPES: dict[str, Callable[[], Iterator[Record]]] = {
    "a million steps": lambda: (
        Entry("0", n, n, OutcomeStatus.OK, b"%d" % n, n, Timing("box")) for n in range(1_000_000)
    ),
    "a million events": lambda: (EventEmitted("0", n, n, n, b"%d" % n) for n in range(1_000_000)),
    "500 events of 500 KB": lambda: (
        EventEmitted("0", n, n, n, text(n, 500_000)) for n in range(500)
    ),
    "15 results of 16 MiB": lambda: (
        Entry("0", n, n, OutcomeStatus.OK, text(n, 16 * MIB), n, Timing("box")) for n in range(15)
    ),
}


def timed(start: Callable[[], Iterator[Any]]) -> tuple[list[Any], str]:
    """What the work yields, and its longest slice beside its whole time."""
    found, times = [], [time.thread_time()]
    for value in start():
        found.append(value)
        times.append(time.thread_time())
    times.append(time.thread_time())
    longest = max(end - began for began, end in itertools.pairwise(times))
    return found, f"{longest * 1000:4.0f} of {(times[-1] - times[0]) * 1000:5.0f}"


def at_once(work: Callable[[], Any]) -> tuple[Any, str]:
    began = time.thread_time()
    return work(), f"{(time.thread_time() - began) * 1000:5.0f}"


def measure(name: str, records: Iterator[Record]) -> None:
    history = History.begin(Opened("s~1", "t", "agent", b"{}", "1", 1, 0.0))
    for record in records:
        history.apply(record)
    slices, pack = timed(lambda: chunks.pack(history))
    blobs = {str(n): part for n, part in enumerate(part for _, made in slices for part in made)}
    row = Row("t", "agent", "1", "waiting", 0, 0, 1, 0, 0, None, 1, (), 0, base=tuple(blobs))
    loaded = []

    def load() -> Iterator[int]:
        loaded.append((yield from chunks.unpacking(0, "s", row, [], blobs)))

    _, unpack = timed(load)
    assert loaded.pop() == history
    data, whole_pack = at_once(lambda: packing.pack(history))
    _, whole_unpack = at_once(lambda: packing.unpack(data, History))
    _, end = at_once(lambda: history.apply(Finished("closed", b"", 0.0)))
    print(f"{name:22}{pack:>15}{whole_pack:>10}{unpack:>17}{whole_unpack:>10}{end:>8}")


if __name__ == "__main__":
    gc.disable()  # as in a node
    print(f"{'ms of CPU':22}{'pack: slice':>15}{'at once':>10}{'unpack: slice':>17}", end="")
    print(f"{'at once':>10}{'end':>8}")
    for name, shape in SHAPES.items():
        measure(name, shape())
