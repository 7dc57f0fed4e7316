"""What control costs as pending futures grow, on 400 model servers and 250 sandboxes.

python -m benchmarks.control_cost [--policy aware] [--fleet 1] [PENDING]...

The production controllers, policy and codec handle every event, and the CPU time of each is
measured. The rest is a model: steps take the times of `all-busy.toml` on a virtual clock, caches
always hit, and each process is a queue that serves events at their measured cost.
"""

import gc
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from heapq import heappop, heappush
from itertools import count
from random import Random
from time import thread_time

import click
import msgspec
import numpy

from stoker.control.effects import SendMessage, SetAlarm, StartJob, StartWarm
from stoker.control.global_controller import LatestSignals
from stoker.control.node import SURVEY_SLICE
from stoker.control.switchboard import Switchboard
from stoker.membership import EnrolledNode
from stoker.policy.interface import AgentInfo, Setting, StepInfo, TurnInfo
from stoker.policy.registry import load_policy
from stoker.protocol import steps
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.signals import Hint, Instance
from stoker.protocol.transcript import Transcript

PENDING = (1_000, 4_000, 16_000, 64_000, 131_000, 300_000)
HOSTS, NODES = 8, 16
HOP_S, TICK_S = 0.0001, 0.25
RAMP_S = 8.0
LOOP = ("model", "docs", "model", "tests")
LOG_NORMAL = {"model": (1.8, 1.1), "docs": (0.4, 0.9), "tests": (14.0, 0.6)}
SYSTEM, TEXT, REPLY = (b'{"content":"%s"}' % (b"x" * size) for size in (4000, 700, 250))

encode, decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Message).decode


def fleet(scale=1, times=1):
    """`scale` multiplies the slots, and `times` the instances."""
    models = [
        Instance(f"m{n:03}", "model", 384 * scale, 9_830_400, 512, True) for n in range(400 * times)
    ]
    return models + [Instance(f"s{n:03}", "sandbox", 800 * scale) for n in range(250 * times)]


class Agent:
    """Always has one step pending."""

    __slots__ = ("delay_s", "home", "info", "known", "number", "position", "step", "transcript")

    def __init__(self, number, position):
        self.number, self.position = number, position
        self.home, self.known, self.delay_s = None, 0, 0.0
        self.info = self.transcript = self.step = None

    @property
    def name(self):
        return LOOP[self.position % len(LOOP)]

    def next_step(self, now):
        name = self.name
        step = self.step = StepInfo(self.info, "model" if name == "model" else "sandbox", name, now)
        if name == "model":
            self.transcript = self.transcript or Transcript(
                [SYSTEM, b'{"content":"%d"}' % self.number]
            )
            self.transcript.append(TEXT)
            step.chat, step.transcript, step.home = f"c{self.number}", self.transcript, self.home
        return step

    def join(self, dispatcher, turns, now):
        """Eight agents share a turn."""
        if (turn := turns.get(self.number // 8)) is None:
            turn = TurnInfo(f"s{self.number // 8}", "tenant", "root", now, True, 0.0)
            turns[self.number // 8] = turn
            dispatcher.turn_began(turn, now)
        self.info = AgentInfo(turn, None, "developer")
        dispatcher.agent_began(self.info, now)


def model_result(prompt_bytes, service_s):
    """A byte is a token. All but the new text was cached, and decoding took the rest."""
    cached = max(prompt_bytes - len(TEXT), 0) // 512 * 512
    decoded = max(round((service_s - (prompt_bytes - cached) / 150_000) / 0.012), 1)
    return Result(
        OutcomeStatus.OK, REPLY, Timing("", 0, service_s, 0, prompt_bytes, cached, decoded)
    )


class Plant:
    """The virtual clock, the agents, and the queue of each process."""

    def __init__(self, pending):
        self.rng, self.now = Random(pending), 0.0
        self.window_s = min(max(300_000 / pending, 6.0), 100.0)
        self.warm_s = max(self.window_s, RAMP_S + 4)
        self.costs_s, self.delays_s = defaultdict(list), []
        self.busy_s = Counter()
        self._events, self._order, self._free_s = [], count(), defaultdict(float)
        # Seven in ten begin part-way through a test run, as they would be in the steady state.
        starts = self.rng.choices(range(4), (0.13, 0.02, 0.13, 0.72), k=pending)
        self.agents = [Agent(number, position) for number, position in enumerate(starts)]

    def at(self, when_s, function, *args):
        heappush(self._events, (when_s, next(self._order), function, args))

    def serve(self, process, kind, function, *args):
        """Run one event in a process's queue. Returns when it is done, and what it gave."""
        began = thread_time()
        value = function(*args)
        cost_s = thread_time() - began
        done_s = self._free_s[process] = max(self._free_s[process], self.now) + cost_s
        if self.now >= self.warm_s:
            self.costs_s[kind].append(cost_s)
            self.busy_s[process] += cost_s
        return done_s, value

    def duration_s(self, agent):
        median_s, sigma = LOG_NORMAL[agent.name]
        if self.now < RAMP_S and agent.position == 3:
            return median_s * self.rng.lognormvariate(sigma**2, sigma) * self.rng.random()
        seconds = median_s * self.rng.lognormvariate(0, sigma)
        return 0.012 * (1 + seconds // 0.012) + 0.006 if agent.name == "model" else seconds

    def resolved(self, agent):
        if self.now >= self.warm_s:
            self.delays_s.append(agent.delay_s)
        agent.position, agent.delay_s = agent.position + 1, 0.0

    def play(self, control):
        gc.disable()
        for agent in self.agents:
            self.at(RAMP_S * self.rng.random(), control.ready, agent)
        while self.now < self.warm_s + self.window_s:
            self.now, _, function, args = heappop(self._events)
            function(*args)
        window_s = self.window_s
        return {
            "pending": len(self.agents),
            "steps_per_s": len(self.delays_s) / window_s,
            "busiest": max(self.busy_s.values()) / window_s,
            "cores": self.busy_s.total() / window_s,
            "delay_ms": percentiles_ms(self.delays_s),
            "costs_ms": {kind: percentiles_ms(costs) for kind, costs in self.costs_s.items()},
        }


def percentiles_ms(seconds):
    return [1000 * float(value) for value in numpy.percentile(seconds, (50, 99))]


class TwoLevel:
    """Hosts place steps, local controllers order and start them, and a global one looks on."""

    def __init__(self, plant, policy, times):
        self.host_count, node_count = HOSTS * times, NODES * times
        self.plant, self.turns, self.running = plant, {}, {}
        setting, instances = Setting("", plant.rng, 1.0, {}), fleet(times=times)
        self.hosts = [
            policy.dispatcher(Setting(f"h{n}", plant.rng, 1.0, {})) for n in range(self.host_count)
        ]
        self.planner, self.overview = policy.planner(setting), LatestSignals()
        self.boards, self.node_of = {}, {}
        members = [EnrolledNode(f"h{n}", "host", f"h{n}", "") for n in range(self.host_count)]
        members.append(EnrolledNode("global", "global", "global", ""))
        for n in range(node_count):
            name, carried = f"n{n}", tuple(instances[n::node_count])
            board = Switchboard(
                name, "", self.host_count, lambda i: policy.scheduler(i, setting), Counter()
            )
            for instance in carried:
                board.equip(instance, 0.0).serving = True
                self.node_of[instance.name] = name
                for host in self.hosts:
                    host.instance_up(instance, 0.0)
            self.boards[name] = board
            members.append(EnrolledNode(name, "instances", name, "", carried))
            plant.at(TICK_S * n / node_count, self.tick_node, name)
        for listener in (self.overview, *self.boards.values()):
            listener.on_membership(members, ())
        for n in range(self.host_count):
            plant.at(TICK_S * n / self.host_count, self.tick_host, n, 0)
        plant.at(TICK_S, self.tick_global)

    def work(self, process, kind, agent, function, *args):
        """`function` gives letters, which leave when the process is done with it."""
        plant = self.plant
        done_s, letters = plant.serve(process, kind, function, *args)
        if agent is not None:
            agent.delay_s += done_s - plant.now + HOP_S
        for address, message in letters:
            if type(message) is bytes:
                plant.at(done_s + HOP_S, self.receive, process, address, message)
            else:
                self.perform(process, message, done_s)
        return done_s

    def receive(self, sender, address, data):
        message = decode(data)  # only to sort the event: its receiver decodes it again, timed
        kind = type(message).__name__
        agent = self.plant.agents[int(message.key)] if kind in ("Run", "Done") else None
        if address in self.boards:
            self.work(address, f"local {kind}", agent, self.on_node, address, sender, data)
        elif address == "global":
            self.work(address, "global hearing", None, self.on_global, data)
        else:
            self.work(address, f"host {kind}", agent, self.on_host, int(address[1:]), data)
            if kind == "Done":
                self.plant.resolved(agent)
                self.ready(agent)

    # Hosts

    def ready(self, agent):
        host = agent.number // 8 % self.host_count
        self.work(f"h{host}", "host place", agent, self.place, host, agent)

    def place(self, host, agent):
        dispatcher, now = self.hosts[host], self.plant.now
        if agent.info is None:
            agent.join(dispatcher, self.turns, now)
        step = agent.next_step(now)
        step.home_count = agent.known
        self.running[step] = agent
        return [self.send(host, step), *self.poll(host)] if dispatcher.step_ready(step, now) else []

    def send(self, host, step):
        dispatcher, now, agent = self.hosts[host], self.plant.now, self.running.pop(step)
        step.instance = dispatcher.place(step, now)
        if (transcript := step.transcript) is None:
            work = steps.Invoke(step.name, TEXT, "1")
        else:
            base = agent.known if step.instance == agent.home else 0
            work = steps.ChatDelta(
                step.chat, base, transcript.digests[base], transcript.messages[base:]
            )
        hint, key = dispatcher.hint(step, now), str(agent.number)
        run = steps.Run(step.instance, key, host, 1, agent.position, "s", work, None, hint)
        return self.node_of[step.instance], encode(run)

    def poll(self, host):
        dispatcher, now = self.hosts[host], self.plant.now
        letters = [self.send(host, step) for step in dispatcher.released(now)]
        for instance, chat, advice, _ in dispatcher.advice(now):
            letters.append((self.node_of[instance], encode(steps.Advise(instance, chat, advice))))
        return letters

    def on_host(self, host, data):
        dispatcher, now, message = self.hosts[host], self.plant.now, decode(data)
        if type(message) is steps.Done:
            agent = self.plant.agents[int(message.key)]
            dispatcher.step_ended(agent.step, message.result, now)
            if agent.step.transcript is not None:
                agent.transcript.append(REPLY)
                agent.home, agent.known = message.instance, len(agent.transcript)
            drop = steps.Drop(message.instance, message.key, host, 1)
            return [(self.node_of[message.instance], encode(drop))]
        if type(message) is steps.Report:
            for load in message.loads:
                dispatcher.on_load(load, now)
        elif type(message) is steps.Publish:
            dispatcher.on_directive(message.directive, now)
        elif type(message) in (steps.Need, steps.Returned):  # after a move that got no answer
            agent = self.plant.agents[int(message.key)]
            if message.attempt == agent.position:
                self.running[agent.step], agent.known = agent, 0
                return [self.send(host, agent.step)]
        return []

    def tick_host(self, host, ticks):
        def tick():
            sessions = len(self.turns) // self.host_count
            summary = self.hosts[host].summary(1 / self.host_count, sessions, self.plant.now)
            syncs = (
                [] if ticks % 4 else [(n, encode(steps.Sync(0, {host: 1}))) for n in self.boards]
            )
            return [("global", encode(steps.Summarise(summary))), *syncs, *self.poll(host)]

        self.work(f"h{host}", "host tick", None, tick)
        self.plant.at(self.plant.now + TICK_S, self.tick_host, host, ticks + 1)

    # Nodes

    def on_node(self, node, sender, data):
        self.boards[node].on_message(sender, decode(data), self.plant.now)
        return self.drain(node)

    def on_controller(self, node, method, *args):
        method(*args, self.plant.now)
        return self.drain(node)

    def drain(self, node):
        outbox = self.boards[node].outbox
        letters = [
            (e.address, encode(e.message)) if type(e) is SendMessage else ("", e) for e in outbox
        ]
        outbox.clear()
        return letters

    def perform(self, node, effect, done_s):
        def later(when_s, kind, agent, *call):
            self.plant.at(when_s, self.work, node, kind, agent, self.on_controller, node, *call)

        controllers = self.boards[node].controllers
        if type(effect) is StartJob:
            run, agent = effect.run, self.plant.agents[int(effect.run.key)]
            size, service_s = sum(map(len, effect.messages)), self.plant.duration_s(agent)
            result = (
                model_result(size, service_s) if size else Result(OutcomeStatus.OK, TEXT, Timing())
            )
            finished = controllers[run.instance].on_finished
            later(done_s + service_s, "local finish", agent, finished, run, result)
        elif type(effect) is StartWarm:
            result = model_result(effect.order.transcript.sizes[-1], 0.02)
            warmed = controllers[effect.instance].on_warmed
            later(done_s + 0.02, "local other", None, warmed, effect.order, result)
        elif type(effect) is SetAlarm:
            alarm = controllers[effect.instance].on_alarm
            later(max(effect.at_s, done_s + 0.001), "local other", None, alarm)

    def tick_node(self, node):
        self.tick_slice(node, list(self.boards[node].controllers))
        self.plant.at(self.plant.now + TICK_S, self.tick_node, node)

    def tick_slice(self, node, names):
        """As in `InstanceNode`, other events come between the slices and before the report."""
        board = self.boards[node]
        call = (board.survey, names[:SURVEY_SLICE]) if names else (board.report,)
        done_s = self.work(node, "tick slice", None, self.on_controller, node, *call)
        if names:
            self.plant.at(done_s, self.tick_slice, node, names[SURVEY_SLICE:])

    # The global controller

    def on_global(self, data):
        self.overview.on_message(decode(data), self.plant.now)
        return []

    def tick_global(self):
        def plan():
            publish = self.overview.plan(self.planner, 1, self.plant.now)
            return [
                (to, encode(publish))
                for to in (*self.boards, *(f"h{n}" for n in range(self.host_count)))
            ]

        self.work("global", "global plan", None, plan)
        self.plant.at(self.plant.now + TICK_S, self.tick_global)


def two_level(pending, policy="aware", times=1):
    plant = Plant(pending)
    figures = plant.play(TwoLevel(plant, load_policy(policy), times))
    figures["costs_ms"]["global round"] = 1000 * TICK_S * plant.busy_s["global"] / plant.window_s
    return figures


def hot_path_us(policy, rounds=20_000):
    """One tool step's Run, start, result and Drop in one controller, with warm CPU caches."""
    setting = Setting("", Random(0), 1.0, {})
    board = Switchboard("", "", 1, lambda i: load_policy(policy).scheduler(i, setting), Counter())
    controller = board.equip(Instance("s", "sandbox", 8), 0.0)
    controller.serving = True
    run = steps.Run("s", "key", 0, 1, 1, "s", steps.Invoke("docs", TEXT, "1"), None, Hint())
    drop, result = steps.Drop("s", "key", 0, 1), Result(OutcomeStatus.OK, TEXT, Timing())
    began = thread_time()
    for _ in range(rounds):
        board.on_message("host", run, 0.0)
        controller.on_finished(run, result, 0.0)
        board.on_message("host", drop, 0.0)
        board.outbox.clear()
    return 1e6 * (thread_time() - began) / rounds


@click.command()
@click.option("--policy", default="aware")
@click.option("--fleet", "times", default=1, help="Multiplies instances, nodes and hosts.")
@click.option("--jobs", default=2)
@click.argument("sizes", type=int, nargs=-1)
def main(policy, times, jobs, sizes):
    kinds = ("local Run", "local finish", "local Drop", "host place", "tick slice", "local Sync")
    print(f"A whole tool step in a hot controller: {hot_path_us(policy):.1f} us")
    print("CPU time of one event in microseconds, p50/p99, codec included")
    print(
        f"{'pending':>8} {'steps/s':>8}", *(f"{kind:>13}" for kind in kinds), " global round  cores"
    )
    sizes = sizes or PENDING
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        for row in pool.map(partial(two_level, policy=policy, times=times), sizes):
            costs = row["costs_ms"]
            cells = ("{:.0f}/{:.0f}".format(*(1000 * ms for ms in costs[kind])) for kind in kinds)
            print(
                f"{row['pending']:8} {row['steps_per_s']:8.0f}",
                *(f"{cell:>13}" for cell in cells),
                f"{costs['global round']:10.2f} ms {row['cores']:6.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
