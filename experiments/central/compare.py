"""Measure the delay that control adds to a step: one central scheduler against two levels.

python -m experiments.central.compare && python -m experiments.central.plot

All three designs run in the plant of `benchmarks/control_cost.py`: measured CPU times, modelled
queues. The central ones are favoured. Their hosts and nodes cost nothing, nothing is ever lost or
reconciled, and nobody stands by to take over.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import msgspec

from benchmarks import control_cost as cost
from benchmarks.control_cost import HOP_S, TICK_S, Plant, encode
from experiments.central.scheduler import Assign, Finished, Lean, Ready, WholePolicy
from stoker.policy.interface import Setting
from stoker.policy.registry import load_policy
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing

HERE = Path(__file__).parent
SLICES = 26
decode = msgspec.msgpack.Decoder(Ready | Finished).decode


class LeanCentre:
    def __init__(self, plant):
        self.plant = plant
        instances = cost.fleet(scale=1 + len(plant.agents) // 300_001)
        pools = [[i.slots for i in instances if i.pool == pool] for pool in ("model", "sandbox")]
        self.scheduler = Lean(pools)

    def ready(self, agent):
        is_model = agent.name == "model"
        home = agent.home if is_model and agent.home is not None else -1
        data = encode(Ready(agent.number, int(not is_model), home, self.plant.now))
        self.plant.at(self.plant.now + HOP_S, self.hear, data, agent)

    def decide(self, data):
        message = decode(data)
        handle = self.scheduler.on_ready if type(message) is Ready else self.scheduler.on_finished
        assign = handle(message)
        return assign, assign and encode(assign)

    def hear(self, data, asker):
        plant = self.plant
        done_s, (assign, _) = plant.serve("centre", "decision", self.decide, data)
        if asker is not None:
            asker.delay_s += done_s - plant.now + 4 * HOP_S
        if assign is not None:
            agent = plant.agents[assign.step]
            plant.at(done_s + 3 * HOP_S + plant.duration_s(agent), self.finish, agent, assign)

    def finish(self, agent, assign):
        if agent.name == "model":
            agent.home = assign.instance
        self.hear(encode(Finished(assign.step, assign.instance)), None)
        self.plant.resolved(agent)
        self.ready(agent)


class PolicyCentre:
    def __init__(self, plant):
        self.plant, self.turns, self.agents, self.loads, self.alarms = plant, {}, {}, {}, {}
        setting = Setting("centre", plant.rng, 1.0, {})
        self.centre = WholePolicy(load_policy("aware"), setting, cost.fleet())
        self.names = list(self.centre.schedulers)
        plant.at(0.0, self.tick, 0)

    def ready(self, agent):
        if agent.info is None:
            agent.join(self.centre.dispatcher, self.turns, self.plant.now)
        step = agent.next_step(self.plant.now)
        self.agents[step] = agent
        data = encode(Ready(agent.number, 0, 0, 0.0))
        done_s = self.work(data, self.centre.on_ready, step)
        agent.delay_s += done_s - self.plant.now + 4 * HOP_S

    def work(self, data, function, *args):
        plant, centre = self.plant, self.centre

        def handle():
            if data:
                decode(data)
            function(*args, plant.now)
            return [encode(Assign(0, 0)) for _ in centre.starts]

        done_s, _ = plant.serve("centre", "decision", handle)
        for job in centre.starts:
            agent = self.agents.pop(centre.steps[job])
            service_s = plant.duration_s(agent)
            plant.at(done_s + 4 * HOP_S + service_s, self.finish, agent, job, service_s)
        for name, order in centre.warms:
            result = cost.model_result(order.transcript.sizes[-1], 0.02)
            plant.at(done_s + 0.02, self.work, b"", centre.on_warmed, name, order, result)
        for name in centre.stirred:
            wake_s = max(centre.schedulers[name].wake_s or 0.0, plant.now + 0.001)
            if not plant.now < self.alarms.get(name, 0.0) <= wake_s:
                self.alarms[name] = wake_s
                plant.at(wake_s, self.work, b"", centre.poll, name)
        centre.starts, centre.warms, centre.stirred = [], [], []
        return done_s

    def finish(self, agent, job, service_s):
        result = Result(OutcomeStatus.OK, cost.TEXT, Timing())
        if job.transcript is not None:
            result = cost.model_result(job.transcript.sizes[-1], service_s)
            job.transcript.append(cost.REPLY)
            agent.home = agent.step.instance
        result.timing.instance, result.timing.service_s = agent.step.instance, service_s
        self.work(encode(Finished(0, 0)), self.centre.on_finished, job, result)
        self.plant.resolved(agent)
        self.ready(agent)

    def tick(self, ticks):
        def refresh(now):
            for load in self.centre.refresh(self.names[ticks % SLICES :: SLICES], now):
                self.loads[load.instance] = load

        self.work(b"", refresh)
        if ticks % SLICES == 0:
            self.work(b"", self.centre.plan, self.loads, len(self.turns))
        self.plant.at(self.plant.now + TICK_S / SLICES, self.tick, ticks + 1)


TWO_LEVELS, SAME_POLICY, LEAN = "two levels (Stoker)", "central, same policy", "central, no policy"
SIZES = {
    TWO_LEVELS: cost.PENDING,
    SAME_POLICY: sorted((*cost.PENDING, 32_000, 48_000, 90_000)),
    LEAN: (*cost.PENDING, 600_000, 1_200_000, 2_400_000),
}


def measure(design, pending):
    if design == TWO_LEVELS:
        return cost.two_level(pending)
    plant = Plant(pending)
    return plant.play((LeanCentre if design == LEAN else PolicyCentre)(plant))


@click.command()
@click.option("--jobs", default=2)
def main(jobs):
    cases, rows = [(design, size) for design, sizes in SIZES.items() for size in sizes], []
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        figures = pool.map(measure, *zip(*cases, strict=True))
        for (design, _), row in zip(cases, figures, strict=True):
            rows.append({"design": design, **row})
            p50, p99 = row["delay_ms"]
            print(
                f"{design:21} {row['pending']:8} pending {row['steps_per_s']:7.0f} steps/s  "
                f"delay {p50:8.2f} / {p99:8.2f} ms  busiest process {row['busiest']:4.0%}  "
                f"all {row['cores']:.2f} cores",
                flush=True,
            )
    (HERE / "results.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))


if __name__ == "__main__":
    main()
