"""What a step costs a host: fed directly, and with every agent in a worker.

Run from the repository's root: python -m experiments.agent_workers.cost
"""

import asyncio
import gc
import time
from collections import Counter

import uvloop

import stoker
from stoker.host.execution.executor import AgentExecutor, WorkerSpec
from stoker.host.execution.interface import AgentTask, FeedAgent, StartAgent
from stoker.protocol.outcomes import OK, Entry
from stoker.workflow.calls import RunStart

AGENTS, COMMITS = 200, 300
app = stoker.App("cost")


@app.tool
async def echo(value: int) -> int:
    return value


@app.agent
async def steps() -> None:
    while True:
        await echo(1)


STARTS = [RunStart("s", f"u{n}", "t", "0", "steps", b"{}", 0.0) for n in range(AGENTS)]


async def measure(name, commit, fingerprint):
    cpu_s, wall_s = [], []
    for index in range(COMMITS):
        entry = Entry("0", index, fingerprint, OK, b"1", 1.0)
        cpu_before_s, before_s = time.thread_time(), time.perf_counter()
        await commit(entry)
        cpu_s.append(time.thread_time() - cpu_before_s)
        wall_s.append(time.perf_counter() - before_s)
    cpu_us, wall_ms = sorted(cpu_s)[COMMITS // 2] / AGENTS * 1e6, sorted(wall_s)[COMMITS // 2] * 1e3
    print(f"{name:10} {cpu_us:5.1f} us of the host's CPU a step, {wall_ms:4.1f} ms a commit")


async def directly():
    runs = [app.begin(start) for start in STARTS]
    for run in runs:
        run.start(False)

    async def commit(entry):
        for run in runs:
            run.feed(entry, False)
            run.calls.clear()

    await measure("directly", commit, runs[0].calls[0].fingerprint)
    for run in runs:
        run.close()


async def through_executor(name):
    events, all_in = [], asyncio.Event()

    def on_event(event):
        events.append(event)
        if len(events) == AGENTS:
            all_in.set()

    spec = WorkerSpec(("experiments.agent_workers.cost",))
    executor = AgentExecutor(app.versions(), on_event, Counter(), spec)
    running = asyncio.create_task(executor.run())
    tasks = [AgentTask(start, app.version) for start in STARTS]
    for task in tasks:
        executor.start(StartAgent(task, [], False))
    await all_in.wait()

    async def commit(entry):
        events.clear()
        all_in.clear()
        for task in tasks:
            executor.feed(FeedAgent(task, entry))
        executor.run_slice()
        await all_in.wait()

    await measure(name, commit, events[0].calls[0].fingerprint)
    running.cancel()


async def main():
    gc.disable()
    await directly()
    await through_executor("in workers")


if __name__ == "__main__":
    uvloop.run(main())
