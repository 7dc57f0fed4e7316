"""The bodies of the app's tools and methods. Each attempt notes its start, its life and its end."""

import asyncio
import json
import os
import subprocess
import sys
import time

import stoker
from audit.record import fresh, note, padded, unpadded

TICK_S = 0.05

_CHILD = f"""
import json, sys, time
from audit.record import note
fields, end = json.loads(sys.argv[1]), time.time() + float(sys.argv[2])
while time.time() < end:
    note("tick", child=True, **fields)
    time.sleep({TICK_S})
"""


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
        for _ in range(int(seconds / TICK_S)):
            await asyncio.sleep(TICK_S)
            note("tick", **self.fields)

    def block(self, seconds):
        for _ in range(int(seconds / TICK_S)):
            time.sleep(TICK_S)
            note("tick", **self.fields)

    def delegate(self, seconds):
        """The effects come from a child process."""
        command = [sys.executable, "-S", "-c", _CHILD, json.dumps(self.fields), str(seconds)]
        subprocess.run(command, check=False)

    def end(self, size=0, fail=False):
        note("made", fail=fail, **self.fields)
        if fail:
            raise ValueError(self.value)
        return padded(self.value, size)
