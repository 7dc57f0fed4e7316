"""What one crash or one endless call costs the other tenants of a busy host's worker.

python -m experiments.agent_workers.crash crash|stick
"""

import asyncio
import gc
import random
import sys
import time

import uvloop

from stoker.host.execution.executor import WorkerSpec
from tests.execution import agents
from tests.execution.rig import running

ACTIVE, RESTING, ENTRIES, STEP_S, STEPS_A_S, COMMIT_S = 500, 3000, 60, 0.00005, 850, 0.005


async def main(how):
    gc.disable()
    async with running(agents.app, WorkerSpec((agents.__name__,))) as core:

        def start(number, journal):
            tenant = f"t{number % 50}"
            return core.start("thinker", journal, tenant, step_s=STEP_S, steps=10**6)

        first, journal = start(0, []), []
        while len(journal) < ENTRIES:
            journal.append(core.answer(first, (await core.settled(first)).calls[0]))
        tasks = [start(number, journal[: random.randrange(10)]) for number in range(RESTING)]
        idle = [start(number, journal) for number in range(ACTIVE)]
        for task in tasks + idle:
            await core.settled(task)
        fed_s, waits_ms = {}, []

        def on_event(event):
            if event.task in fed_s:
                waits_ms.append(1e3 * (time.perf_counter() - fed_s.pop(event.task)))
                idle.append(event.task)

        async def load(name, seconds):
            began_s, fed = time.perf_counter(), 0
            while (now := time.perf_counter()) < began_s + seconds:
                while idle and fed < (now - began_s) * STEPS_A_S:
                    task, fed = idle.pop(random.randrange(len(idle))), fed + 1
                    fed_s[task] = now
                    core.answer(task, core.of[task][-1].calls[0])
                core.executor.run_slice()
                await asyncio.sleep(COMMIT_S)
            waits_ms.sort()
            p50, p99, most = (
                waits_ms[int(share * (len(waits_ms) - 1))] for share in (0.5, 0.99, 1)
            )
            moved = core.counters["agents_moved"]
            print(f"{name:7} p50 {p50:.1f}, p99 {p99:.0f}, max {most:.0f} ms; {moved} moved so far")
            waits_ms.clear()

        core.then = on_event
        await load("before", 3)
        core.start("poison", tenant="guilty", how=how)
        await load(how, 2)
        await load("after", 2)


if __name__ == "__main__":
    uvloop.run(main(sys.argv[1]))
