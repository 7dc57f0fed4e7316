"""Calls that start work, set things, write files and draw numbers in their workers."""

import asyncio
import decimal
import logging
import os
import random
import subprocess
import threading
import time
from logging.handlers import RotatingFileHandler

import numpy

import stoker

app = stoker.App("apart")
FOLDER = os.environ["APART_FOLDER"]
AUDIT = open(f"{FOLDER}/audit", "a")  # noqa: SIM115
AUDIT.write("header\n")
HANDLER = RotatingFileHandler(f"{FOLDER}/log", maxBytes=25, backupCount=2)
logging.getLogger("apart").addHandler(HANDLER)
VAT = decimal.Decimal("0.2") + 1
random.seed(42)
numpy.random.seed(None)
SEEDED = numpy.random.default_rng(1 << 127 | 12345)


@app.tool
def draw() -> list[float]:
    os.chdir("/")  # So that no other session gets this worker.
    return [random.random(), SEEDED.random(), numpy.random.random()]


@app.tool
def third(digits: int = 0) -> str:
    AUDIT.write("tool\n")
    decimal.getcontext().prec = digits or decimal.getcontext().prec
    return str(decimal.Decimal(1) / 3)


@app.stateful
class Plain:
    def note(self) -> None:
        AUDIT.write("method\n")
        logging.getLogger("apart").warning("123456789")


class Restored:
    def snapshot(self) -> int:
        return 0

    def restore(self, saved: int) -> None:
        pass


@app.stateful
class Undone(Restored):
    def __init__(self) -> None:
        decimal.getcontext().prec = 3

    def third(self) -> str:
        return str(decimal.Decimal(1) / 3)

    def fail(self) -> None:
        raise ValueError(subprocess.Popen(["sleep", "600"]).pid)


@app.stateful(on_failure="keep")
class Kept(Restored):
    def __init__(self) -> None:
        self.asked, self.helper = threading.Event(), threading.Thread(target=self._help)
        self.helper.start()

    def _help(self) -> None:
        self.asked.wait()
        self.older = subprocess.Popen(["sleep", "600"])

    def handle_the_stop(self, started: str) -> None:
        try:
            self.asked.set()
            self.helper.join()
            pids = f"$! {self.older.pid} {os.getpid()}"
            os.system(f"(sleep 600; true) & printf '%s\\n' {pids} > {started}")
            time.sleep(600)
        except asyncio.CancelledError:
            return

    async def _wait(self) -> None:
        await asyncio.sleep(600)

    async def fail(self) -> None:
        self.task, self.slept, began = asyncio.create_task(self._wait()), [], threading.Event()
        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, lambda: self.slept.append(began.set() or time.sleep(0.2)))
        began.wait()
        raise ValueError

    async def report(self) -> list[bool]:
        return [self.task.cancelled(), bool(self.slept)]

    def pid(self) -> int:
        return os.getpid()


class SlowKey:
    def __hash__(self) -> int:
        time.sleep(0.4)
        return 0


@app.stateful(shared=True)
class Table:
    async def fill(self) -> None:
        self.rows = {SlowKey(): 1}

    async def pid(self) -> int:
        return os.getpid()


@app.stateful(shared=True)
class Feed(Restored):
    async def pid(self) -> int:
        return os.getpid()
