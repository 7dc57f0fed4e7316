"""The design that lost: only the production cores, on a plain heap of events.

    python experiments/fast_simulator/cores.py SCENARIO SCALE [POLICY] [KEY=VALUE ...]

It runs the hosts' core, the local controllers, the policy and the stand-ins' schedulers. It has
no asyncio, storage, ledger, replay loop, sandbox lease, client or records. Agents are generators,
messages arrive at once, and text is filler, so no answer is checked. It plays no faults, traces or
dependencies. All of that favours it: see journal/fast-simulator.md.
"""

import gc
import sys
import time
from collections import Counter, defaultdict, deque
from heapq import heappop, heappush
from itertools import count
from math import inf
from random import Random

from xxhash import xxh3_64_intdigest

from stoker import sim
from stoker.bench.kit import MODEL_POOL
from stoker.bench.planning.layout import lay_out, model_specs
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.work import HEAD_TOKENS
from stoker.bench.runs import make_job
from stoker.control import effects as local
from stoker.control.global_controller import LatestSignals
from stoker.control.switchboard import Switchboard
from stoker.host.core import effects, events
from stoker.host.core.fleet import FleetHealth
from stoker.host.core.machine import HostCore
from stoker.host.core.state import HostState, ShardState
from stoker.host.execution.interface import AgentRan, FeedAgent, StartAgent, StopAgent
from stoker.host.storage.records import Opened
from stoker.membership import EnrolledNode
from stoker.policy.interface import Setting
from stoker.policy.registry import load_policy
from stoker.protocol import steps
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Instance
from stoker.protocol.transcript import Transcript
from stoker.standins.batched import BatchedServer
from stoker.standins.core import FINISHED, EngineRequest
from stoker.system.hugepages import move_to_huge_pages
from stoker.workflow.calls import LOOP_RULES, Call, CallKind, ChatState, ObjectState, RunEnded

BEAT_S, COMMIT_S, TICK_S = 0.01, 0.0042, 0.25
"""A commit's time includes the hops of the messages, which take none here."""
WRAPPING = len(b'{"role":"user","content":""}')
MODEL, TOOL, METHOD, AGENT, RECEIVE = (
    CallKind.MODEL,
    CallKind.TOOL,
    CallKind.METHOD,
    CallKind.AGENT,
    CallKind.RECEIVE,
)
FLUSH, TICK = events.Flush(), events.Tick(False)


def message(label, tokens):
    return b'{"role":"user","content":"%b"}' % label.encode().ljust(4 * tokens, b".")[: 4 * tokens]


class World:
    def __init__(self, job):
        self.job, self.plan, self.policy = job, WorkPlan(job.scenario), load_policy(job.policy)
        self.now, self.counters, self.rng = 0.0, Counter(), Random(job.scenario.seed)
        self.heap, self.serial, self.mail, self.places = [], count(), deque(), {}
        self.slowdowns, self.answered, self.awaited = [], 0, {}
        layout = lay_out(job, self.plan, 32)
        groups = layout.instances(job, [""] * job.scenario.models.instances)
        self.config = sim.layout("bench", groups, layout.hosts, **layout.settings(job))
        self.nodes = [Node(self, each) for each in self.config.nodes if each.instances]
        self.hosts = [Host(self, number, layout.hosts) for number in range(layout.hosts)]
        self.overview, self.planner = LatestSignals(), self.policy.planner(self.setting("global"))
        self.places["global"] = lambda _, message: self.overview.on_message(message, self.now)
        members = [part.member for part in (*self.nodes, *self.hosts)]
        members.append(EnrolledNode("global", "global", "global", "1"))
        self.overview.on_membership(members, ())
        for node in self.nodes:
            node.board.on_membership(members, ())
        for host in self.hosts:
            host.handle(events.MembershipChanged({m.name: m for m in members}, frozenset()))
        self.every(TICK_S, self.direct)
        self.every(10, move_to_huge_pages)
        for seat in range(job.scenario.load.sessions):
            self.at(0.5, self.resume, self.sit(seat))

    def setting(self, name):
        return Setting(name, Random(self.rng.getrandbits(64)), 1.0, self.config.policy_options)

    def at(self, when_s, function, *args):
        heappush(self.heap, (when_s, next(self.serial), function, args))

    def every(self, period_s, function):
        def ring():
            function()
            self.at(self.now + period_s, ring)

        self.at(self.rng.random() * period_s, ring)

    def run(self):
        run, heap, mail, places = self.job.scenario.run, self.heap, self.mail, self.places
        end_s, drained_s = run.window_end_s, run.window_end_s + run.drain_s
        while self.now < end_s or (self.awaited and self.now < drained_s):
            self.now, _, function, args = heappop(heap)
            function(*args)
            while mail:
                sender, address, message = mail.popleft()
                places[address](sender, message)
        self.slowdowns += [(self.now - at_s) / floor_s for at_s, floor_s in self.awaited.values()]

    def direct(self):
        if self.overview.summaries(self.now):
            publish = self.overview.plan(self.planner, 1, self.now)
            self.mail += [("global", p.name, publish) for p in (*self.nodes, *self.hosts)]

    # A user yields the time at which to go on, or None to wait for the end of its turn.

    def resume(self, user):
        if (when_s := next(user)) is not None:
            self.at(when_s, self.resume, user)
        else:
            self.asking.user = user

    def sit(self, number):
        run = self.job.scenario.run
        while True:
            session, turns = self.plan.session(number)
            visit, host = Visit(session), self.hosts[number % len(self.hosts)]
            if session.first_think_s is not None:
                host.open(visit)
                yield self.plan.think_until(self.now, session.first_think_s)
            for visit.turn in turns:
                asked_s = self.now
                if run.warmup_s <= asked_s < run.window_end_s:
                    self.awaited[number] = asked_s, visit.turn.floor_s
                while not visit.resident and (wait_s := host.admit(visit, asked_s)):
                    yield self.now + wait_s
                while not visit.resident.opened:
                    yield self.now + BEAT_S
                host.handle(events.Post(visit.resident, str(visit.turn.index), b"0", 0))
                self.asking = visit
                yield None
                self.answered += run.warmup_s <= self.now < run.window_end_s
                if self.awaited.pop(number, None):
                    self.slowdowns.append((self.now - asked_s) / visit.turn.floor_s)
                yield self.plan.think_until(self.now, visit.turn.think_s)
            host.handle(events.CloseRequested(visit.resident))
            number += self.job.scenario.load.sessions


class Visit:
    def __init__(self, session):
        self.session, self.resident, self.turn, self.user = session, None, None, None


class Script:
    """One agent. `play` yields calls, and goes on once they all have their entries."""

    def __init__(self, world, visit, start):
        self.world, self.visit, self.label = world, visit, f"{start.uid}/{start.agent}"
        self.index, self.pending, self.joined = count(2), 0, 0
        self.chat, self.workspace = ChatState(0, Transcript()), ObjectState(1, b"{}")
        self.add(visit.session.kind, visit.session.system_tokens)
        self.add(f"tenant {visit.session.tenant}", visit.session.tenant_tokens)
        self.play = self.plan() if start.agent == "0" else self.develop(int(start.args))

    def add(self, label, tokens):
        if tokens:
            self.chat.transcript.append(message(label, tokens))

    def call(self, kind, name, args, **more):
        return Call(next(self.index), kind, name, args, 0, self.world.now, **more)

    def plan(self):
        while True:
            yield [self.call(RECEIVE, "", b"")]
            turn = self.visit.turn
            self.add(f"{turn.session} {turn.index}", turn.brief_tokens)
            first, last = turn.agents[0].steps
            yield from self.take([first])
            yield [self.call(AGENT, "developer", b"%d" % n) for n in range(1, len(turn.agents))]
            self.joined += sum(min(HEAD_TOKENS, a.steps[-1].tokens) for a in turn.agents[1:])
            yield from self.take([last])
            yield [self.call(CallKind.EMIT, "", b"0")]
            self.world.at(self.world.now, self.world.resume, self.visit.user)

    def develop(self, number):
        turn = self.visit.turn
        assert turn.agents[number].depends_on is None
        self.add(f"{turn.session} {turn.index}", turn.brief_tokens)
        yield from self.take(turn.agents[number].steps)

    def take(self, planned):
        for step in planned:
            self.joined += step.fresh_tokens
            if step.name == "model":
                self.add(self.label, max(self.joined, 4))
                self.joined, options = 0, b'{"max_tokens":%d}' % step.tokens
                entry = yield [self.call(MODEL, MODEL_POOL, options, chat=self.chat)]
                self.chat.transcript.append(entry.value)
            else:
                kind, item = (METHOD, self.workspace) if step.stateful else (TOOL, None)
                yield [self.call(kind, step.name, b"%f" % step.warm_s, object=item)]
                self.joined += step.tokens


class Host:
    def __init__(self, world, number, hosts):
        self.world, self.name, self.share = world, f"host-{number}", 1 / hosts
        self.member = EnrolledNode(self.name, "host", self.name, "1")
        self.policy = world.policy.dispatcher(world.setting(self.name))
        fleet = FleetHealth(self.policy)
        self.state = HostState(world.config, ["1"], self.policy, fleet, world.rng, world.counters)
        self.core, self.shard = HostCore(self.state), ShardState(number, 1)
        self.visits, self.scripts, self.work = {}, {}, deque()
        self.batches = defaultdict(lambda: ([], []))
        self.handle(events.ShardTaken(self.shard))
        world.places[self.name] = self.receive
        world.every(0.1, lambda: self.handle(TICK))
        world.every(TICK_S, self.summarise)
        world.every(1, self.sync)

    def admit(self, visit, asked_s):
        now = self.world.now
        if not (wait_s := self.policy.admit(f"{visit.session.tenant}", now - asked_s, now)):
            self.open(visit)
        return min(wait_s, 60)

    def open(self, visit):
        id, tenant = f"session-{visit.session.number}", f"{visit.session.tenant}"
        opened = Opened(f"{id}~1", tenant, "assistant", b"{}", "1", LOOP_RULES, self.world.now)
        self.visits[id] = visit
        self.handle(events.OpenRequested(self.shard, id, opened))
        visit.resident = self.shard.sessions[id]

    def handle(self, event):
        world, outbox = self.world, self.core.outbox
        self.core.handle(event, world.now, world.now)
        while outbox:
            kind = type(effect := outbox.popleft())
            if kind is effects.SendToNode:
                world.mail.append((self.name, effect.address, effect.message))
            elif kind is effects.Append:
                if (beat := world.now // BEAT_S + 1) not in self.batches:
                    world.at(beat * BEAT_S + COMMIT_S, self.commit, beat)
                items, weights = self.batches[beat]
                items.append(effect.item)
                weights.append(effect.weight)
            elif kind is FeedAgent or kind is StartAgent:
                self.work.append(effect)
            elif kind is StopAgent:
                self.scripts.pop(effect.task, None)
            elif kind is effects.Defer:
                world.at(world.now, self.handle, events.ResumeDeferred(effect.session))
            elif kind is effects.WakeAt:
                world.at(effect.at_s, self.handle, events.TimeUp(effect.at_s))
            elif kind is effects.TurnEnded:
                effect.session.unfolded.clear()

    def commit(self, beat):
        self.handle(events.RecordsCommitted([(self.shard, *self.batches.pop(beat))]))
        while self.work:
            order = self.work.popleft()
            task, entry, calls, ended = order.task, None, (), None
            if type(order) is StartAgent:
                self.scripts[task] = Script(self.world, self.visits[task.start.session], task.start)
            else:
                entry = order.entry
            script = self.scripts[task]
            script.pending -= entry is not None
            if not script.pending:
                try:
                    script.pending = len(calls := script.play.send(entry))
                except StopIteration:
                    ended = RunEnded(OK, b"0", next(script.index))
            self.handle(AgentRan(task, entry, calls, (), ended))
        self.handle(FLUSH)

    def receive(self, sender, message):
        if type(message) is steps.Report:
            self.handle(events.Reported(sender, message))
        elif type(message) is steps.Publish:
            self.handle(events.Directed(message.directive))
        elif type(message) is steps.Holding:
            self.state.fleet.nodes[sender].answered_s = self.world.now
        else:
            self.handle(message)

    def summarise(self):
        summary = self.policy.summary(self.share, self.shard.live, self.world.now)
        self.world.mail.append((self.name, "global", steps.Summarise(summary)))

    def sync(self):
        """Nothing is lost here, so it asks for no lists of steps."""
        self.world.mail += [(self.name, n.name, steps.Sync(0, {}, True)) for n in self.world.nodes]


class Node:
    def __init__(self, world, config):
        self.world, self.name, self.engines = world, config.name, {}
        self.board = Switchboard(
            self.name, "1", world.config.shards,
            lambda instance: world.policy.scheduler(instance, world.setting(self.name)),
            world.counters,
        )  # fmt: skip
        specs = model_specs(world.plan, 1.0)
        for each in config.instances:
            cache = ()
            if each.pool == MODEL_POOL:
                spec = specs[int(each.name.rpartition("-")[2])]
                cache = spec.cache_tokens, spec.block_tokens, spec.takes_hints
                self.engines[each.name] = Engine(self, spec)
            self.board.equip(Instance(each.name, each.pool, each.slots, *cache), 0).serving = True
        instances = tuple(controller.instance for controller in self.board.controllers.values())
        self.member = EnrolledNode(self.name, "instances", self.name, "1", instances)
        world.places[self.name] = self.receive
        world.every(TICK_S, self.tick)

    def receive(self, sender, message):
        if type(message) is steps.Release:
            released = steps.Released(message.instance, "1", message.session, message.fence)
            self.world.mail.append((self.name, sender, released))
        else:
            self.tell(self.board.on_message, sender, message)

    def tick(self):
        self.board.survey(self.board.controllers, self.world.now)
        self.tell(self.board.report)

    def tell(self, method, *args):
        world, outbox, controllers = self.world, self.board.outbox, self.board.controllers
        method(*args, world.now)
        while outbox:
            kind = type(effect := outbox.popleft())
            if kind is local.SendMessage:
                world.mail.append((self.name, effect.address, effect.message))
            elif kind is local.StartJob:
                run, controller = effect.run, controllers[effect.run.instance]
                if engine := self.engines.get(run.instance):
                    engine.start(controller, run, effect.priority)
                else:
                    end_s, result = world.now + float(run.work.args), Result(OK, b"0", Timing())
                    world.at(end_s, self.tell, controller.on_finished, run, result)
            elif kind is local.StartWarm:
                self.engines[effect.instance].warm(controllers[effect.instance], effect.order)
            elif kind is local.SetAlarm:
                alarm = controllers[effect.instance].on_alarm
                world.at(max(effect.at_s, world.now + 0.001), self.tell, alarm)


class Engine:
    """A block is named after the message in which it ends, so no text is read."""

    def __init__(self, node, spec):
        self.node, self.world, self.block = node, node.world, spec.block_tokens
        self.core, self.owners, self.wake_s, self.known = BatchedServer(spec), {}, inf, {}

    def name(self, names, digest, size, messages):
        tokens = (size - WRAPPING * messages) // 4
        names += range((digest >> 2) + len(names), (digest >> 2) + tokens // self.block)
        return tokens

    def read(self, transcript, names, first):
        for n in range(first, len(transcript.sizes)):
            tokens = self.name(names, transcript.digests[n], transcript.sizes[n], n)
        return tokens

    def start(self, controller, run, priority):
        transcript, chat = controller._running(run).transcript, run.work.chat
        names, known = self.known.pop(chat, None) or ([], 0)
        tokens, messages = self.read(transcript, names, known), len(transcript.sizes)
        reply = message(run.key, reply_tokens := int(run.work.options[14:-1]))
        digest = xxh3_64_intdigest(reply, transcript.digests[-1])
        self.name(names, digest, transcript.sizes[-1] + len(reply), messages)
        self.known[chat] = names, messages
        if len(self.known) > 1000:
            del self.known[next(iter(self.known))]
        request = EngineRequest(names, tokens, reply_tokens, priority, chat)
        self.submit(request, controller.on_finished, run, reply)

    def warm(self, controller, order):
        transcript, names = order.transcript, []
        tokens = self.read(transcript, names, 0)
        if order.last_message_chars is not None:
            whole = len(transcript.messages[-1]) - WRAPPING
            tokens -= max(whole - order.last_message_chars, 0) // 4
        names = [*names[: tokens // self.block], self.world.rng.getrandbits(60)]
        request = EngineRequest(names, tokens, 1, order.engine_priority, order.chat)
        self.submit(request, controller.on_warmed, order, b"0")

    def submit(self, request, *owner):
        self.owners[request] = owner
        self.core.submit(request, self.world.now)
        self.set_alarm()

    def set_alarm(self):
        if (wake_s := self.core.wake_s) is not None and wake_s < self.wake_s:
            self.wake_s = wake_s
            self.world.at(max(wake_s, self.world.now), self.wake, wake_s)

    def wake(self, wake_s):
        if wake_s != self.wake_s:
            return
        core, self.wake_s = self.core, inf
        core.advance(self.world.now + 1e-9)
        changes, core.changes = core.changes, []
        for phase, request in changes:
            if phase is FINISHED:
                ended, subject, reply = self.owners.pop(request)
                counts = request.prompt_tokens, request.cached_tokens, request.reply_tokens
                timing = Timing("", 0.0, self.world.now - request.arrived_s, 0.0, *counts)
                self.node.tell(ended, subject, Result(OK, reply, timing))
        self.set_alarm()


def main(scenario, scale, policy="aware", *sets):
    gc.disable()
    world = World(make_job(scenario, sets, float(scale), policy=policy, sim=True))
    world.run()
    cpu_s, done, slowdowns = time.process_time(), world.counters["steps"], sorted(world.slowdowns)
    p50, p99 = (slowdowns[int(share * len(slowdowns))] for share in (0.5, 0.99))
    print(
        f"{cpu_s:.0f} s of CPU for {world.now:.0f} s and {done:,} steps, {cpu_s / done * 1e6:.0f} "
        f"us each; slowdown {p50:.2f} and {p99:.2f}; "
        f"{world.answered * 3600 / world.job.scenario.run.measure_s:.0f} turns an hour"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
