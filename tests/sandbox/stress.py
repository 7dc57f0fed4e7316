"""Longer trials of the lease than the tests can afford.

python -m tests.sandbox.stress freezes --count 48        # needs the right to make a cgroup
python -m tests.sandbox.stress healthy --count 2000 --seconds 120
python -m tests.sandbox.stress edge --count 20
python -m tests.sandbox.stress starts --count 500
"""

import argparse
import asyncio
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

import stoker
from stoker.limits import LEASE_WAIT_S
from stoker.protocol.outcomes import Retry
from tests.sandbox.freezer import Freezer
from tests.sandbox.rig import on, sandboxes, until, value

app = stoker.App("stress")
AT_ONCE = 6


@app.stateful
class Starter:
    def __init__(self) -> None:
        self.seen = 0

    async def for_ever(self, path: str) -> None:
        """At most instants a process is being started, and the one before it is writing."""
        writer = ["sh", "-c", 'while :; do echo >> "$0"; done', path]

        def churn():
            last = None
            while True:
                child = subprocess.Popen(writer, start_new_session=random.random() < 0.5)
                if last:
                    last.kill()
                    last.wait()
                last = child

        await asyncio.gather(*(asyncio.to_thread(churn) for _ in range(2)))

    async def keep(self, count: int, seconds: float) -> int:
        """How many of its children died, while it went on starting others."""
        starts = (asyncio.create_subprocess_exec("sleep", "3600") for _ in range(count))
        children = await asyncio.gather(*starts)
        died, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            died += await (await asyncio.create_subprocess_exec("true")).wait() != 0
            await asyncio.sleep(0.02)
        return died + sum(child.returncode is not None for child in children)

    async def time_starts(self, count: int, heap_mib: int) -> list[float]:
        _heap = b"x" * (heap_mib << 20)
        took_ms = []
        for _ in range(count):
            began = time.perf_counter()
            subprocess.run(["true"], check=True)  # noqa: ASYNC221
            took_ms.append((time.perf_counter() - began) * 1000)
        return took_ms


async def call(rig, method, **args):
    rig.bind()
    return await rig.call(f"Starter.{method}", args, target=on(1, object_id=os.urandom(4).hex()))


async def hold(options):
    async with sandboxes(app=__file__) as rig:
        await call(rig, "for_ever", path=options.path)
        await asyncio.sleep(600)


async def freeze_once(version, turn):
    async with turn:
        freezer = Freezer(version)
        with tempfile.TemporaryDirectory() as folder:
            effects = Path(folder, "effects")
            command = [sys.executable, "-m", __spec__.name, "hold", "--path", str(effects)]
            node = await asyncio.create_subprocess_exec(
                *freezer.launcher, *command, stderr=subprocess.DEVNULL
            )
            try:
                await until(effects.exists)
                await asyncio.sleep(random.uniform(0, 1.5))
                await freezer.freeze()
                await asyncio.sleep(LEASE_WAIT_S)
                size = effects.stat().st_size  # noqa: ASYNC240
                freezer.thaw()
                await asyncio.sleep(1)
                return effects.stat().st_size > size  # noqa: ASYNC240
            finally:
                node.send_signal(signal.SIGKILL)
                await freezer.close()


async def freezes(options):
    turn = asyncio.Semaphore(AT_ONCE)
    late = await asyncio.gather(*(freeze_once(options.cgroup, turn) for _ in range(options.count)))
    print(f"{sum(late)} of {len(late)} freezes were followed by a write")
    return sum(late)


async def healthy(options):
    async with sandboxes(app=__file__) as rig:
        began = time.monotonic()
        died = value(await call(rig, "keep", count=options.count, seconds=options.seconds))
        (watchdog,) = (
            p for p in psutil.Process().children() if "watchdog_main" in str(p.cmdline())
        )
        busy = sum(watchdog.cpu_times()[:2]) / (time.monotonic() - began)
    print(f"{died} of {options.count} healthy groups died. The watchdog used {busy:.2%} of a core")
    return died


async def edge(options):
    """The renewals stop for about a lease. A call may be lost, but never see its child killed."""
    outcomes = Counter()
    for _ in range(options.count):
        async with sandboxes(app=__file__) as rig:
            answer = asyncio.create_task(call(rig, "keep", count=50, seconds=5))
            await asyncio.sleep(1.5)
            lease = rig.boxes.state.lease_until
            while rig.boxes.state.lease_until == lease:  # noqa: ASYNC110
                await asyncio.sleep(0)
            await asyncio.sleep(0.01)
            left_s = rig.boxes.state.lease_until - time.monotonic()
            time.sleep(left_s - random.uniform(-0.002, 0.006))  # noqa: ASYNC251
            result = await answer
            outcomes["lost" if result.retry is Retry.FREE else f"{value(result)} died"] += 1
    print(dict(outcomes))
    return outcomes.keys() - {"lost", "0 died"}


async def starts(options):
    async with sandboxes(app=__file__) as rig:
        for heap_mib in (0, 500):
            took_ms = value(await call(rig, "time_starts", count=options.count, heap_mib=heap_mib))
            print(f"with {heap_mib} MiB more: median {statistics.median(took_ms):.2f} ms")


if __name__ == "__main__":
    trials = {trial.__name__: trial for trial in (freezes, healthy, edge, starts, hold)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--count", type=int, default=48)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--cgroup", type=int, choices=(1, 2), default=1)
    parser.add_argument("--path", help=argparse.SUPPRESS)
    given = parser.parse_args()
    sys.exit(bool(asyncio.run(trials[given.trial](given))))
