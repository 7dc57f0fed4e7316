"""What it costs a host to give tenants agent workers of their own.

    python benchmarks/tenants_apart.py [--seed 1] [--seconds 20] 0 16 64 2000

Each argument is a host's `workers`. The real executor and workers run the agents of one host of
`peak`: 1,000 working sessions of 2,000 tenants, whose sizes follow Zipf's law, at 750 steps a
second in commits 10 ms apart. Nothing else of a host runs, and every answer is checked.
"""

import argparse
import asyncio
import time
from collections import Counter
from random import Random
from statistics import quantiles

import msgspec
import psutil
import uvloop

import stoker
from stoker.host.execution.executor import open_executor
from stoker.host.execution.forker import AgentForker, WorkerSpec
from stoker.host.execution.interface import AgentParked, AgentRan, AgentTask, FeedAgent, StartAgent
from stoker.protocol.outcomes import OK, Entry
from stoker.workflow.calls import LOOP_RULES, Call, RunStart

TICK_S, WARM_UP_S = 0.01, 10.0

app = stoker.App("apart")


@app.tool
def look(length: int) -> str:
    return ""


@app.agent
async def work() -> None:
    length = 0
    while True:
        length = len(await look(length))


async def measure(apart: int, options: argparse.Namespace) -> str:
    rng, now = Random(options.seed), time.perf_counter
    weights = [rank**-1.1 for rank in range(1, options.tenants + 1)]
    tenants = rng.choices(range(options.tenants), weights, k=options.sessions)
    waiting: list[tuple[AgentTask, Call]] = []
    fed: dict[AgentTask, tuple[float, int]] = {}
    delays_s: list[float] = []

    def on_event(ran: AgentRan | AgentParked) -> None:
        assert isinstance(ran, AgentRan), ran
        fed_s, length = fed.pop(ran.task)
        assert msgspec.json.decode(ran.calls[0].args) == {"length": length}
        delays_s.append(now() - fed_s)
        waiting.append((ran.task, ran.calls[0]))

    async def play(seconds: float) -> None:
        began_s, count = now(), 0
        while now() < began_s + seconds:
            await asyncio.sleep(TICK_S)
            while waiting and count < (now() - began_s) * options.rate:
                task, call = waiting.pop(rng.randrange(len(waiting)))
                count, fed[task] = count + 1, (now(), length := rng.randrange(4000))
                value = msgspec.json.encode("x" * length)
                entry = Entry("0", call.index, call.fingerprint, OK, value, time.time())
                executor.feed(FeedAgent(task, entry))
            executor.run_slice()

    def cpu_s(processes: list[psutil.Process]) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in processes)

    forker = AgentForker(WorkerSpec((__file__,), tenants_apart=apart))
    counters = Counter[str]()
    executor = open_executor((await forker.outline()).versions(), on_event, counters, forker)
    running, began_s = asyncio.create_task(executor.run()), now()
    for number, tenant in enumerate(tenants):
        start = RunStart(
            f"s{number}", f"s{number}", f"t{tenant}", "0", "work", b"{}", 0, 0, LOOP_RULES
        )
        fed[task := AgentTask(start, app.version)] = now(), 0
        executor.start(StartAgent(task, [], False))
    while fed:  # noqa: ASYNC110
        await asyncio.sleep(TICK_S)
    start_s = now() - began_s
    await play(WARM_UP_S)
    host, workers = [psutil.Process()], psutil.Process().children(recursive=True)
    delays_s.clear()
    before = cpu_s(host), cpu_s(workers)
    await play(options.seconds)
    host_us, workers_us = (
        1e6 * (cpu_s(each) - was) / len(delays_s)
        for each, was in zip((host, workers), before, strict=True)
    )
    megabytes = sum(each.memory_full_info().pss for each in workers) / 1e6
    cuts = quantiles(delays_s, n=100)
    running.cancel()
    await asyncio.wait([running])
    sharing = counters["agents_beside_other_tenants"] / options.sessions
    return (
        f"| {apart} | {len(workers) - 1} | {sharing:.0%} | {megabytes:.0f} | {host_us:.0f} "
        f"| {workers_us:.0f} | {1e3 * cuts[49]:.1f} | {1e3 * cuts[98]:.1f} | {start_s:.2f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("apart", type=int, nargs="+")
    for name, default in {
        "seed": 1,
        "seconds": 20,
        "tenants": 2000,
        "sessions": 1000,
        "rate": 750,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    print(
        "| limit | workers | sessions that share | MB | host's µs a step | workers' µs a step "
        "| median ms | p99 ms | s to start them all |"
    )
    for apart in options.apart:
        print(uvloop.run(measure(apart, options)), flush=True)


if __name__ == "__main__":
    main()
