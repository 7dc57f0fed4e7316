"""The bodies of the app's tools and methods. Each attempt notes its start, its life and its end."""

import asyncio
import json
import multiprocessing
import os
import shlex
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stoker
from audit.record import fresh, note, padded, unpadded

TICK_S = 0.05
LEFTOVER_S, LEFTOVER_TICK_S = 15, 0.2
"""Longer than a move takes."""
LEFTOVERS = ("thread", "timer", "task", "pool", "shell", "fork")
_POOL = ThreadPoolExecutor(64)

_CHILD = f"""
import json, sys, time
from audit.record import note
fields, end = json.loads(sys.argv[2]), time.time() + float(sys.argv[3])
while time.time() < end:
    note(sys.argv[1], child=True, **fields)
    time.sleep({TICK_S} if sys.argv[1] == "tick" else {LEFTOVER_TICK_S})
"""


def _child(kind, fields, seconds):
    return [sys.executable, "-S", "-c", _CHILD, kind, json.dumps(fields), str(seconds)]


def _linger(fields, end):
    while time.time() < end:
        note("leftover", **fields)
        time.sleep(LEFTOVER_TICK_S)


async def _linger_on_loop(fields, end):
    while time.time() < end:
        note("leftover", **fields)
        await asyncio.sleep(LEFTOVER_TICK_S)


def _ring(fields, end):
    if time.time() < end:
        note("leftover", **fields)
        asyncio.get_running_loop().call_later(LEFTOVER_TICK_S, _ring, fields, end)


class Attempt:
    def __init__(self, label, inputs, state=None):
        step = stoker.step()
        self.value = fresh(label)
        self.fields = {
            "value": self.value,
            "session": step.session,
            "instance": step.instance,
            "object": step.object,
            "fence": step.fence,
        }
        inputs = [unpadded(each) for each in inputs]
        note("begin", key=step.key, inputs=inputs, state=state, pid=os.getpid(), **self.fields)

    async def wait(self, seconds):
        for left in reversed(range(int(seconds / TICK_S))):
            await asyncio.sleep(TICK_S)
            note("tick", left_s=left * TICK_S, **self.fields)

    def block(self, seconds):
        for _ in range(int(seconds / TICK_S)):
            time.sleep(TICK_S)
            note("tick", **self.fields)

    def delegate(self, seconds):
        """The effects come from a child process."""
        subprocess.run(_child("tick", self.fields, seconds), check=False)

    def leave(self, how):
        """Starts something that has effects until it is stopped, or for `LEFTOVER_S`."""
        fields, end = {**self.fields, "how": how}, time.time() + LEFTOVER_S
        if how == "thread":
            threading.Thread(target=_linger, args=(fields, end), daemon=True).start()
        elif how == "timer":
            _ring(fields, end)
        elif how == "task":
            asyncio.get_running_loop().create_task(_linger_on_loop(fields, end))
        elif how == "pool":
            _POOL.submit(_linger, fields, end)
        elif how == "shell":
            os.system(f"{shlex.join(_child('leftover', fields, LEFTOVER_S))} &")
        elif how == "fork":
            multiprocessing.get_context("fork").Process(target=_linger, args=(fields, end)).start()

    def end(self, size=0, fail=False):
        note("made", fail=fail, **self.fields)
        if fail:
            raise ValueError(self.value)
        return padded(self.value, size)
