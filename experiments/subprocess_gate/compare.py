"""Three ways for a worker to start a subprocess: what each costs, and whether it can deadlock.

python experiments/subprocess_gate/compare.py

`plain` leaves the child free for a moment. `fork` has it wait in a `preexec_fn`. `gate`, which
Stoker uses, has it wait in a small program. The round trip to the lease watchdog is left out of all
three.
"""

import os
import statistics
import subprocess
import sys
import threading
import time
from types import SimpleNamespace

import numpy

from stoker.sandbox.worker import launcher

PATIENCE_S = 30


def median_ms(way):
    took = []
    for _ in range(100):
        time.sleep(0.003)
        began = time.perf_counter()
        subprocess.run(["true"], check=True, preexec_fn=(lambda: None) if way == "fork" else None)
        took.append(time.perf_counter() - began)
    return statistics.median(took) * 1000


def multiply():
    matrix = numpy.random.rand(1500, 1500)
    while True:
        matrix @ matrix


def measure(way):
    if way == "gate":
        launcher.install(SimpleNamespace(cover=lambda _: None))
    for heap_mib in (0, 500):
        _heap = b"x" * (heap_mib << 20)
        print(f"{way}: {median_ms(way):.1f} ms with {heap_mib} MiB more", flush=True)
    threading.Thread(target=multiply, daemon=True).start()
    median_ms(way)
    print(f"{way}: no deadlock beside OpenBLAS", flush=True)
    os._exit(0)


if __name__ == "__main__":
    if sys.argv[1:]:
        measure(sys.argv[1])
    for each in ("plain", "fork", "gate"):
        try:
            subprocess.run([sys.executable, __file__, each], timeout=PATIENCE_S, check=True)
        except subprocess.TimeoutExpired:
            print(f"{each}: deadlocked beside OpenBLAS", flush=True)
