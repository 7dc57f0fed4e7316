"""Would a model node be cheaper if it slept between batches of events, or stayed on one core?

It changes its manner every 2 s, so that a machine's drift affects all alike, and logs the CPU that
a step has cost under each. On Linux, from the checkout's root:

PYTHONPATH=$PWD/experiments/naps stoker bench scenarios/peak.toml --scale 0.33 \
    --set cluster.model_nodes=1 --set run.warmup_s=220 --set run.measure_s=20 \
    --set run.drain_s=0 --out DIR
"""

import asyncio
import itertools
import logging
import os
import time
from collections import Counter

from stoker.control.driver import EngineDriver
from stoker.control.node import InstanceNode

MANNERS = [(0, False), (0.002, False), (0.004, False), (0, True), (0.002, True)]
"""The nap in seconds, and whether the process is pinned."""
TURNS_AWAKE = 4

start, finish = InstanceNode._start, EngineDriver._finish
steps, cpu_s, manner = Counter(), Counter(), None


def count(*arguments):
    steps[manner] += 1
    finish(*arguments)


def nap(turn):
    if manner and manner[0]:
        if turn % TURNS_AWAKE == 0:
            time.sleep(manner[0])
        asyncio.get_running_loop().call_soon(nap, turn + 1)


async def alternate():
    global manner
    cores = os.sched_getaffinity(0)
    await asyncio.sleep(100)
    for chosen in itertools.cycle(MANNERS):
        os.sched_setaffinity(0, {max(cores)} if chosen[1] else cores)
        manner, began_s = chosen, time.process_time()
        nap(1)
        await asyncio.sleep(2)
        cpu_s[chosen] += time.process_time() - began_s
        manner = None
        logging.warning("%s: %.0f us a step", chosen, 1e6 * cpu_s[chosen] / max(steps[chosen], 1))
        await asyncio.sleep(0.02)


async def start_too(node, tasks):
    await start(node, tasks)
    if node._engines:
        tasks.create_task(alternate())


InstanceNode._start, EngineDriver._finish = start_too, count
