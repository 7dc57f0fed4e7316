"""How long objects that each need a process take to start, and how much memory each takes.

    python -m experiments.worker_start.objects [COUNT]

Each app has one class with a plain `def` method, so this also runs on releases in which only such
a class had its own process. The heavy apps import two large libraries from the test dependencies.
"""

import asyncio
import resource
import sys
import tempfile
import time
from pathlib import Path

import psutil

from tests.sandbox.rig import on, sandboxes, value

HEAVY = "import agents, numpy\n"
APPS = {
    "light": "",
    "heavy": HEAVY,
    "heavy, with a connection": f"{HEAVY}import socket\nCONNECTION = socket.socketpair()\n",
}
CLASS = """
import os, stoker
app = stoker.App("starts")
@app.stateful
class Box:
    def pid(self) -> int:
        return os.getpid()
"""


async def measure(name, path, count):
    began = time.perf_counter()
    async with sandboxes(app=str(path), slots=count) as rig:
        ready_s, began = time.perf_counter() - began, time.perf_counter()
        rig.bind()
        calls = [rig.call("Box.pid", target=on(1, object_id=str(n))) for n in range(count)]
        workers = [psutil.Process(value(result)) for result in await asyncio.gather(*calls)]
        took_s = time.perf_counter() - began
        cpu_ms = sum(sum(each.cpu_times()[:2]) for each in workers) * 1000 / count
        memory = [each.memory_full_info() for each in workers]
    pss, uss = (sum(getattr(each, key) for each in memory) / 1e6 / count for key in ("pss", "uss"))
    print(
        f"{name:25} ready in {ready_s:4.1f} s, then {count} objects in {took_s:5.2f} s; each "
        f"{cpu_ms:4.0f} ms of CPU, {pss:5.1f} MB proportional and {uss:5.1f} MB private"
    )


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        for name, imports in APPS.items():
            (path := Path(folder, "starts.py")).write_text(imports + CLASS)
            asyncio.run(measure(name, path, int((sys.argv[1:] or [12])[0])))
