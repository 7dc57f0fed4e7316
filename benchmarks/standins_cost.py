"""What the benchmark's own parts cost a step, with no runtime between them.

It plays a scenario's sessions on the virtual clock straight against in-process stand-ins, and then
works out the expected answers. Each chat stays on one server, and tools never wait.

    python benchmarks/standins_cost.py gpu-peak --scale 0.04 --seconds 600

The totals change with any change in scheduling or caching, so two commits can be compared by them.
"""

import argparse
import asyncio
import resource
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import count, cycle
from pathlib import Path

import msgspec

from stoker import sim
from stoker.bench.analysis.findings import find
from stoker.bench.kit import Kit, collecting_seldom, model_name, sandbox_name
from stoker.bench.planning.layout import model_specs, setup_for
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.records import WHOLE, Seen, digest, step_id
from stoker.bench.runs import Course, RunRequest
from stoker.bench.workload.script import Actor
from stoker.bench.workload.tools import run_tool
from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.standins.engine import StandinEngine
from stoker.standins.tiers import PooledTier

EPOCH = 1e9


class Said(msgspec.Struct):
    content: str


read_reply = msgspec.json.Decoder(Said).decode
chat_names = map(str, count())


class Agent(Actor):
    def __init__(self, session, kit, engines):
        super().__init__(session, kit.setup.bytes_per_token)
        self.kit, self.engines, self.engine = kit, engines, next(engines)
        self.name, self.chat, self.workspace, self.life = next(chat_names), [], 0, kit.stamp()

    async def ask(self, step, messages, reset):
        if reset:
            self.chat = []
        self.chat += [msgspec.json.encode({"role": "user", "content": each}) for each in messages]
        completion = Completion(self.name, self.chat, b"{}")
        self.chat.append((await asyncio.ensure_future(self.engine.complete(completion))).value)
        reply = read_reply(self.chat[-1]).content
        self.kit.record_delivery(step, digest(reply), self.life, 0.0)
        return reply

    async def use(self, tool, stateful, order):
        outcome, state = await run_tool(self.kit, order, sandbox_name(0), self.workspace * stateful)
        self.workspace = state if stateful else self.workspace
        self.kit.record_delivery(order.step, digest(outcome.text), self.life, 0.0)
        return outcome.text

    async def delegate(self, tasks):
        async def develop(task, sibling):
            agent = Agent(self.session, self.kit, self.engines)
            result = await agent.develop(task, sibling and await sibling)
            whole = step_id(self.session.number, task.turn, task.index, WHOLE)
            self.kit.record_delivery(whole, digest(result), self.life, 0.0)
            return result

        running = {}
        for task in tasks:
            sibling = running.get(task.agent.depends_on)
            running[task.index] = asyncio.create_task(develop(task, sibling))
        return await asyncio.gather(*running.values())


async def sit(seat, plan, kit, engines):
    for number in count(seat, plan.scenario.load.sessions):
        session, turns = plan.session(number)
        await asyncio.sleep(session.first_think_s or 0)
        planner = Agent(session, kit, engines)
        for turn in turns:
            step = step_id(number, turn.index)
            kit.record_visit(Seen.ASKED, step)
            kit.record_delivery(step | WHOLE, 0, planner.life, 0.0)
            kit.record_visit(Seen.ANSWERED, step, digest(await planner.plan(turn)))
            await asyncio.sleep(turn.think_s)


async def play(plan, records, seconds, shared):
    loop = asyncio.get_running_loop()
    kit = Kit(setup_for(plan, 1.0, records), lambda: EPOCH + loop.time())
    configs = (InstanceConfig(name=model_name(n), pool="p") for n in count())
    engines = cycle(
        StandinEngine(config, spec, kit.wall, kit.record_model, shared)
        for config, spec in zip(configs, model_specs(plan, 1.0), strict=False)
    )
    seats = range(plan.scenario.load.sessions)
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds), asyncio.TaskGroup() as group:
            for seat in seats:
                group.create_task(sit(seat, plan, kit, engines))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--scale", type=float, default=0.04)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--pooled", action="store_true")
    args = parser.parse_args()
    window = ["run.warmup_s=0", f"run.measure_s={args.seconds}"]
    scenario = read_scenario(args.scenario, [*args.set, *window], args.scale)
    course = Course(
        job=RunRequest(scenario=scenario), epoch_at=EPOCH, ended_at=EPOCH + args.seconds - 1e-3
    )
    with tempfile.TemporaryDirectory() as records:
        began = time.process_time()
        with collecting_seldom():
            sim.run(
                play(
                    WorkPlan(scenario), records, args.seconds, PooledTier() if args.pooled else None
                )
            )
        played = time.process_time()
        findings = find(course, Path(records))
    others = resource.getrusage(resource.RUSAGE_CHILDREN)
    analysis_s = time.process_time() - played + others.ru_utime + others.ru_stime
    done = findings.steps[findings.steps["resolved_s"] < args.seconds]
    broken = +Counter({name: len(steps) for name, steps in findings.violations.items()})
    print(
        f"{len(done):,} steps in {done['time_s'].sum(dtype='f8'):,.2f} s, "
        f"{findings.utilisation.prefilled_tokens:,} tokens prefilled, "
        f"{findings.utilisation.loaded_tokens:,} loaded, violations {dict(broken)}\n"
        f"play {1e6 * (played - began) / len(done):.1f} us a step, "
        f"analysis {1e6 * analysis_s / len(done):.1f} us, "
        f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MB"
    )


if __name__ == "__main__":
    main()
