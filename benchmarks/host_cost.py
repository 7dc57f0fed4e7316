"""A host's CPU and memory, alone in a process: the ledger and the instances answer from here.

python benchmarks/host_cost.py no-op --sessions 128
python benchmarks/host_cost.py peak --sessions 400
"""

import argparse
import asyncio
import gc
import heapq
import itertools
import os
import sys
import tempfile
import time
from types import SimpleNamespace

import msgspec
import psutil

from stoker import sim
from stoker.bench.kit import MODEL_POOL, ROOT_AGENT, Kit
from stoker.bench.planning.layout import setup_for
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.workload.app import Workload
from stoker.bench.workload.tools import ToolOrder, ToolOutcome
from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.host.core import events
from stoker.host.runtime import Runtime
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Head, Opened
from stoker.host.storage.stored import Stored
from stoker.membership import EnrolledNode
from stoker.policy.default.policy import POLICY
from stoker.protocol import steps
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.signals import Instance, Load
from stoker.standins.text import find_instruction, text
from stoker.workflow.calls import LOOP_RULES

SHARDS, PACE_S, BATCH_MAX = 3, 0.02, 60
encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Message).decode
read_order = msgspec.json.Decoder(dict[str, ToolOrder]).decode


class Rig:
    def __init__(self, scenario, folder):
        self.plan = WorkPlan(scenario)
        self.app = Workload(Kit(setup_for(self.plan, 1, folder))).app
        self.now, self.cpu_s, self.opened = 0.0, 0.0, 0
        self.sent, self.due, self.order = [], [], itertools.count()
        config = sim.layout("bench", [])
        endpoint = SimpleNamespace(send=lambda _, message: self.sent.append(encode(message)))
        ctx = NodeContext(config, config.nodes[0], "i", endpoint, None, POLICY, wall=self.time)
        self.rt = rt = Runtime(ctx, self.app.versions())
        rt.now = self.time
        self.ended = []
        rt.on_turn_finished = lambda session, _: self.ended.append(session)
        pools = {"model": MODEL_POOL, "sandbox": SANDBOX_POOL}
        instances = [Instance(f"{k}-{n}", p, 9999) for k, p in pools.items() for n in range(40)]
        member = EnrolledNode("n", "instances", "n", "i", tuple(instances))
        rt.handle(events.MembershipChanged({"n": member}, frozenset()))
        rt.handle(events.Reported("n", steps.Report("n", "i", [Load(i.name) for i in instances])))
        for number in range(SHARDS):
            log = ShardLog(number, Head(1, "i", 0), lambda _: None)
            rt.handle(events.ShardRead(rt.take_shard(log).state, {}, {}, 0))

    def time(self):
        return self.now

    def timed(self, work, *args):
        began = time.thread_time()
        work(*args)
        self.cpu_s += time.thread_time() - began

    def open(self):
        self.opened += 1
        session, turns = self.plan.session(self.opened)
        args = msgspec.json.encode({"session": session, "turn": next(turns)})
        id = f"s{self.opened}"
        opened = Opened(f"{id}~0", "", ROOT_AGENT, args, self.app.version, LOOP_RULES, self.now)
        self.timed(
            self.rt.handle,
            events.OpenRequested(self.rt.shards[self.opened % SHARDS].state, id, opened),
        )

    def answer(self, run):
        work = run.work
        if type(work) is steps.ChatDelta:
            tokens = find_instruction(work.messages[-1]).reply_tokens
            value = {"role": "assistant", "content": text(run.key, tokens)}
            seconds, state = tokens * 0.012, ()
        else:
            order = read_order(work.args)["order"]
            value, seconds = ToolOutcome(text(run.key, order.tokens), order.step, 1), order.seconds
            state = (b"x" * 40, run.key) if work.target else ()
        timing = Timing(run.instance, 0.001, seconds)
        result = Result(OutcomeStatus.OK, msgspec.json.encode(value), timing, 0, *state)
        done = steps.Done(run.instance, run.key, run.shard, run.attempt, result, 1, run.fingerprint)
        heapq.heappush(self.due, (self.now + seconds, next(self.order), encode(done)))

    def beat(self, arrived):
        rt = self.rt
        for data in arrived:
            rt.handle(decode(data))
        logs = [shard.log for shard in rt.shards.values() if shard.log.pending]
        for log in logs:
            log.next_commit()
        for log in logs:
            log.committed()
        self.run_agents()

    def run_agents(self):
        self.rt.after_commit()
        while self.rt.executor._queue:
            self.rt.executor._queue.run_slice(True)
            self.rt._flush()

    def advance(self, sessions):
        self.now += PACE_S
        if len(self.rt.state.working) < sessions:
            self.open()
        arrived = []
        while self.due and self.due[0][0] <= self.now and len(arrived) < BATCH_MAX:
            arrived.append(heapq.heappop(self.due)[2])
        self.timed(self.beat, arrived)
        for message in map(decode, self.sent):
            if type(message) is steps.Run:
                self.answer(message)
        self.sent.clear()
        self.close_ended()

    def close_ended(self):
        """Nothing compactions here, so forget each session once its turn is over."""
        for session in self.ended:
            self.rt.handle(events.Deleted(session.shard, session.id))
        self.ended.clear()
        if self.now % 5 < PACE_S:
            for session in self.rt.state.working.values():
                session.uncompacted.clear()

    def cost_us(self, count, sessions):
        self.cpu_s, self.rt.counters["steps"] = 0.0, 0
        while self.rt.counters["steps"] < count:
            self.advance(sessions)
        return self.cpu_s / self.rt.counters["steps"] * 1e6

    def replay_us(self):
        sessions = [session for session in self.rt.state.working.values() if not session.unsettled]
        for session in sessions:
            self.rt.handle(events.Deleted(session.shard, session.id))
        self.run_agents()
        self.cpu_s = 0.0
        for session in sessions:
            shard, id = session.shard, session.id
            shard.backlog.fill({id: Stored()})
            self.timed(self.rt.handle, events.Recovered(shard, id, session.history, None, []))
            self.timed(self.run_agents)
        return self.cpu_s / self.rt.counters["entries_replayed"] * 1e6


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--sessions", type=int, default=128, help="working at once")
    parser.add_argument("--steps", type=int, default=60_000)
    options = parser.parse_args()
    sessions, process = options.sessions, psutil.Process()
    gc.disable()
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(read_scenario(options.scenario), folder)
        before = process.memory_info().rss
        rig.cost_us(120 * sessions, sessions)
        held_kb = (process.memory_info().rss - before) / sessions / 1000
        print(f"{held_kb:.0f} KB a working session")
        print(f"{rig.cost_us(options.steps, sessions):.1f} us a step")
        print(f"{rig.replay_us():.1f} us a replayed entry")
        sys.stdout.flush()
        os._exit(0)  # Nothing unwinds the agents that still run.


if __name__ == "__main__":
    asyncio.run(main())
