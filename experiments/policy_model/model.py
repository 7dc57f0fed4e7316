"""A quick event-driven model: the real policy objects, stand-in core and session plans.

There is no text, host, network or ledger. A commit takes a fixed time. Of the faults, only those
that hit model servers are played.
"""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from heapq import heappop, heappush
from math import inf
from random import Random

from stoker.bench.planning.plan import Plan
from stoker.bench.planning.work import HEAD_TOKENS, reads_heads
from stoker.policy.interface import AgentInfo, Job, Rank, Setting, StepInfo, TurnInfo, Warm
from stoker.policy.registry import load_policy
from stoker.protocol.outcomes import Result, Status, Timing
from stoker.protocol.signals import Instance
from stoker.protocol.transcript import Transcript
from stoker.standins.core import Phase, Request
from stoker.standins.lane import LaneServer

TICK_S, COMMIT_S, PEERS = 0.4, 0.008, 8
MESSAGE_BYTES = 30


class Chat:
    __slots__ = ("block", "home", "name", "names", "tokens", "transcript")

    def __init__(self, name, block):
        self.name, self.block, self.home = name, block, None
        self.transcript, self.names, self.tokens = Transcript(), [], 0

    def add(self, tokens, text=None):
        if not tokens:
            return
        t = self.transcript
        digest = hash((t.digests[-1], text or self.name))
        t.messages.append(b"")
        t.digests.append(digest)
        t.sizes.append(t.sizes[-1] + 4 * tokens + MESSAGE_BYTES)
        self.tokens += tokens
        self.names += range(digest + len(self.names), digest + self.tokens // self.block)


class Node:
    """A local controller."""

    def __init__(self, world, instance, factor):
        self.world, self.instance, self.factor = world, instance, factor
        self.name, self.peers, self.peer_loads, self.up = instance.name, [], {}, True
        self.boot()

    def boot(self):
        self.scheduler = self.world.policy.scheduler(self.instance, self.world.setting(self.name))
        self.calls, self.alarm = {}, inf

    def take(self, job, call):
        self.calls[job] = call
        self.scheduler.enqueue(job, self.world.now)
        self.poll()

    def poll(self):
        world, scheduler, now = self.world, self.scheduler, self.world.now
        while job := scheduler.next_job(now):
            self.start(job)
        for order in scheduler.orders(now):
            self.obey(order)
        for job, name in scheduler.offers(self.peer_loads, now):
            world.at(now + 0.002, self.offer, (job, self.calls.pop(job), world.nodes[name]))
        wake = self.wake_s()
        if wake is not None and wake < self.alarm:
            self.alarm = wake
            world.at(wake, self.ring, wake)

    def wake_s(self):
        return self.scheduler.wake_s

    def ring(self, wake):
        if wake == self.alarm:
            self.alarm = inf
            self.poll()

    def offer(self, offered):
        job, call, peer = offered
        now = self.world.now
        moved = Job(job.key, job.session, job.name, job.hint, now, True, job.moves + 1, job.chat)
        moved.transcript = job.transcript
        if not self.up:
            self.world.send(call)
        elif peer.up and peer.scheduler.accepts(moved, now):
            self.world.count("moves")
            call.info.instance = peer.name
            peer.take(moved, call)
        else:
            self.take(job, call)


class Sandbox(Node):
    def start(self, job):
        self.world.at(self.world.now + self.calls[job].step.warm_s * self.factor, self.end, job)

    def end(self, job):
        call, now = self.calls.pop(job), self.world.now
        call.service_s = call.step.warm_s * self.factor
        timing = Timing(self.name, now - call.service_s - job.arrived_s, call.service_s)
        call.result = Result(Status.OK, b"", timing)
        self.scheduler.finished(job, call.result, now)
        self.world.at(now + COMMIT_S, self.world.commit, call)
        self.poll()


class Server(Node):
    def boot(self):
        super().boot()
        self.engine = LaneServer(self.world.scenario.models.spec(self.factor))

    def wake_s(self):
        now = self.world.now
        if self.engine.changes:
            self.engine.changes[:] = [c for c in self.engine.changes if c[0] is Phase.FINISHED]
            if self.engine.changes:
                return now
        return min(self.engine.wake_s or inf, self.scheduler.wake_s or inf)

    def ring(self, wake):
        if wake != self.alarm:
            return
        self.alarm = inf
        self.engine.advance(self.world.now)
        changes, self.engine.changes = self.engine.changes, []
        for phase, request in changes:
            if phase is Phase.FINISHED:
                self.end(request)
        self.poll()

    def start(self, job):
        call = self.calls[job]
        chat, reply = call.chat, call.step.tokens
        names = chat.names[:]
        # A reply's blocks are named as `Chat.add` will name them.
        digest = hash((chat.transcript.digests[-1], chat.name))
        names += range(digest + len(names), digest + (chat.tokens + reply) // chat.block)
        self.submit(Request(names, chat.tokens, reply, job.engine_priority, chat.name), job)

    def submit(self, request, owner):
        request.owner = owner
        self.engine.submit(request, self.world.now)

    def obey(self, order):
        if type(order) is Rank:
            self.engine.rank(order.chat, order.rank)
        elif type(order) is Warm:
            self.world.count("warms")
            sizes, chat = order.transcript.sizes, self.world.chats[order.chat]
            tokens = (sizes[-1] - MESSAGE_BYTES * (len(sizes) - 1)) // 4
            if order.last_message_chars is not None:
                last = sizes[-1] - sizes[-2] - MESSAGE_BYTES
                tokens -= max(0, last - order.last_message_chars) // 4
            names = chat.names[: tokens // chat.block]
            names += [self.world.rng.getrandbits(60)] * ((tokens + 1) // chat.block - len(names))
            self.submit(Request(names, tokens, 1, order.engine_priority, order.chat), order)
        else:
            self.engine.release(order.chat)

    def end(self, request):
        world, owner, now = self.world, request.owner, self.world.now
        timing = Timing(self.name, 0.0, now - request.arrived_s + 0.002, 0.0, request.prompt_tokens)
        timing.cached_tokens, timing.output_tokens = request.cached_tokens, request.reply_tokens
        result = Result(Status.OK, b"", timing)
        world.count("lane_s", request.decoding_s - request.started_s)
        if type(owner) is Warm:
            self.scheduler.warmed(owner, result, now)
            return
        call = self.calls.pop(owner)
        call.chat.add(request.reply_tokens)
        call.chat.home = self.name
        call.result, call.service_s = result, now - request.started_s
        timing.queued_s = request.arrived_s - owner.arrived_s
        known = call.step.known_tokens // call.chat.block * call.chat.block
        call.missed = known > request.cached_tokens
        world.count("known", known)
        world.count("hit", min(known, request.cached_tokens))
        self.scheduler.finished(owner, result, now)
        world.at(now + COMMIT_S, world.commit, call)


class Call:
    __slots__ = ("chat", "host", "info", "missed", "result", "run", "sent_s", "service_s", "step")


class World:
    def __init__(self, scenario, policy, options, hosts, cap):
        self.scenario, self.plan, self.options = scenario, Plan(scenario), options
        self.policy, self.rng = load_policy(policy), Random(scenario.seed)
        self.now, self.events, self.serial = 0.0, [], 0
        self.window = (scenario.run.warmup_s, scenario.run.window_end_s)
        self.counts, self.chats, self.held = Counter(), {}, {}
        self.turns, self.open_turns, self.short = [], {}, defaultdict(list)
        self.late, self.timeline, self.directive = Counter(), [], None
        self.measuring, self.places, self.capped = False, cap, deque()
        self.hosts = [self.policy.dispatcher(self.setting(f"h{n}")) for n in range(hosts)]
        self.admitted = Counter()
        self.planner = self.policy.planner(self.setting("global"))
        m, s = scenario.models, scenario.sandboxes
        shape = ("model", m.slots, m.cache_tokens, m.block_tokens, m.spec().takes_hints)
        self.servers = [
            Server(self, Instance(f"m{n}", *shape), factor)
            for n, factor in enumerate(self.plan.model_factors())
        ]
        self.boxes = [
            Sandbox(self, Instance(f"s{n}", "sandbox", s.slots), factor)
            for n, factor in enumerate(self.plan.sandbox_factors())
        ]
        self.nodes = {node.name: node for node in self.servers + self.boxes}
        for pool in (self.servers, self.boxes):
            for node in pool:
                others = [other for other in pool if other is not node]
                node.peers = self.rng.sample(others, min(PEERS, len(others)))
                for host in self.hosts:
                    host.instance_up(node.instance, 0.0)

    def setting(self, name):
        return Setting(name, self.rng, 1.0, self.options)

    def at(self, when, action, argument=None):
        self.serial += 1
        heappush(self.events, (when, self.serial, action, argument))

    def count(self, name, amount=1):
        if self.measuring:
            self.counts[name] += amount

    def run(self, drain_s):
        for seat in range(self.scenario.load.sessions):
            self.at(self.plan.arrives_s(seat), self.resume, self.seat(seat))
        for fault in self.scenario.faults:
            if fault.target == "model":
                self.at(fault.at_s, self.fault, fault)
        self.at(0.0, self.tick)
        events, end = self.events, self.window[1]
        while self.now < end + drain_s:
            self.now, _, action, argument = heappop(events)
            action(argument)
            if self.now > end and not self.open_turns:
                break

    def fault(self, fault):
        for server in self.rng.sample(self.servers, fault.victims(len(self.servers))):
            if fault.do == "drop-cache":
                server.engine.drop_cache()
                continue
            calls, server.up = list(server.calls.values()), False
            server.boot()
            for host in self.hosts:
                host.instance_down(server.name, self.now)
            for call in calls:
                self.at(self.now + 1.0, self.send, call)
            self.at(fault.until_s, self.revive, server)

    def revive(self, server):
        server.up = True
        for host in self.hosts:
            host.instance_up(server.instance, self.now)

    def tick(self, _):
        now = self.now
        self.measuring = self.window[0] <= now < self.window[1]
        live = [node for node in self.nodes.values() if node.up]
        loads = {node.name: node.scheduler.load(now) for node in live}
        for host in self.hosts:
            for load in loads.values():
                host.on_load(load, now)
        share = 1 / len(self.hosts)
        summaries = [host.summary(share, self.admitted[host], now) for host in self.hosts]
        if self.options.get("directives", 1):
            pairs = [(node.instance, loads[node.name]) for node in live]
            self.directive = self.planner.plan(summaries, pairs, self.directive, now)
            for part in self.hosts + [node.scheduler for node in live]:
                part.on_directive(self.directive, now)
        for node in live:
            node.peer_loads = {peer.name: loads[peer.name] for peer in node.peers if peer.up}
            node.poll()
        for host in self.hosts:
            self.drain(host)
        if now >= 50 * len(self.timeline):
            self.timeline.append((now, summaries, self.directive, list(loads.values())))
        self.at(now + TICK_S, self.tick)

    def drain(self, host):
        for info in host.released(self.now):
            self.count("held")
            self.send(self.held.pop(info))
        for instance, name, advice, transcript in host.advice(self.now):
            node, chat = self.nodes[instance], self.chats[name]
            if transcript is not None:
                chat.home = instance
            node.scheduler.on_advice(name, advice, transcript or chat.transcript, self.now)
            node.poll()

    def resume(self, run):
        """Drive a generator, which yields a time to wake at, a call, or None to be woken."""
        wanted = next(run, None)
        if type(wanted) is Call:
            wanted.run = run
            if wanted.host.step_ready(wanted.info, self.now):
                self.send(wanted)
            else:
                self.held[wanted.info] = wanted
        elif type(wanted) is list:
            wanted.append(run)
        elif wanted is not None:
            self.at(wanted, self.resume, run)

    def send(self, call):
        info, now = call.info, self.now
        turn, chat = info.agent.turn, call.chat
        if chat:
            info.home = chat.home if chat.home and self.nodes[chat.home].up else None
        if info.stateful:
            name = turn.sandbox = turn.sandbox or call.host.place(info, now)
        else:
            name = call.host.place(info, now)
        info.instance, call.sent_s = name, now
        job = Job("", turn.session, info.name, call.host.hint(info, now), now, not info.stateful)
        job.chat, job.transcript = info.chat, info.transcript
        self.nodes[name].take(job, call)

    def commit(self, call):
        info, step, now = call.info, call.step, self.now
        info.agent.steps_done += 1
        call.result.timing.gated_s = call.sent_s - info.ready_s
        call.host.step_ended(info, call.result, now)
        if self.window[0] <= info.ready_s < self.window[1]:
            self.counts["steps"] += 1
            if 0 < step.warm_s <= 2:
                took = now - info.ready_s
                self.short[step.name].append((took / call.service_s, took / step.warm_s))
                if took > 3 * step.warm_s:
                    cause = "miss" if call.missed else "first" if not step.known_tokens else "wait"
                    held = call.sent_s > info.ready_s
                    self.late[f"{step.name}:{'held' if held else cause}"] += 1
        self.resume(call.run)
        self.drain(call.host)

    def seat(self, number):
        while True:
            session, turns = self.plan.session(number)
            host = self.hosts[self.rng.randrange(len(self.hosts))]
            opened = session.first_think_s is not None
            idle_s = session.first_think_s or 0.0
            if opened:
                self.admitted[host] += 1
                yield self.plan.think_until(self.now, idle_s)
            chat, steps_done = [self.chat(f"{number}", session)], 0
            for turn in turns:
                record = {"asked": self.now, "floor": turn.floor_s}
                if self.now < self.window[1]:
                    self.open_turns[number] = record
                self.places -= 1
                if self.places < 0:
                    self.capped.append([])
                    yield self.capped[-1]
                tenant = str(session.tenant)
                while not opened and (
                    s := host.admit(tenant, self.now - record["asked"], self.now)
                ):
                    self.count("refusals")
                    yield self.now + min(60.0, s)
                info = TurnInfo(str(number), tenant, "planner", self.now, not opened, idle_s)
                self.admitted[host] += not opened
                opened = True
                host.turn_began(info, self.now)
                chat[0].add(turn.brief_tokens, f"{number}/{turn.index}")
                root = AgentInfo(info, None, "planner", steps_done)
                yield from self.agent(host, session, turn, 0, root, chat)
                steps_done = root.steps_done
                host.turn_ended(info, True, self.now)
                self.drain(host)
                self.count("turns")
                self.places += 1
                if self.capped:
                    self.at(self.now, self.resume, self.capped.popleft()[0])
                record["done"] = began = self.now
                if self.open_turns.pop(number, None) and self.now >= self.window[0]:
                    self.turns.append(record)
                yield self.plan.think_until(self.now, turn.think_s)
                idle_s = self.now - began
            self.end_chat(host, chat[0])
            self.admitted[host] -= 1
            number += self.scenario.load.sessions

    def chat(self, name, session):
        chat = self.chats[name] = Chat(name, self.scenario.models.block_tokens)
        chat.add(session.system_tokens, session.kind)
        chat.add(session.tenant_tokens, f"tenant {session.tenant}")
        return chat

    def end_chat(self, host, chat):
        if chat.home:
            host.chat_ended(chat.name, chat.home, self.now)
            self.drain(host)
        self.at(self.now + 100, self.chats.pop, chat.name)

    def agent(self, host, session, turn, index, info, chat):
        host.agent_began(info, self.now)
        for position, step in enumerate(turn.agents[index].steps):
            call = Call()
            call.host, call.step, call.chat, call.missed = host, step, None, False
            if step.name == "model":
                if step.reset:
                    self.end_chat(host, chat[0])
                    name = f"{session.number}/r{self.serial}"
                    chat[0] = self.chats[name] = Chat(name, chat[0].block)
                own = call.chat = chat[0]
                own.add(step.prompt_tokens - own.tokens)
                call.info = StepInfo(info, "model", "model", self.now, False, own.name)
                call.info.transcript = own.transcript
            else:
                call.info = StepInfo(info, "sandbox", step.name, self.now, step.stateful)
            yield call
            if index == 0:
                called = [n for n, a in enumerate(turn.agents) if n and a.after_step == position]
                waits = {n: [] for n in called}
                for n in called:
                    self.resume(self.child(host, session, turn, n, info, waits))
                for n in called:
                    if n in waits:
                        yield waits[n]
                if called and reads_heads(turn.agents[0], position):
                    heads = (min(HEAD_TOKENS, turn.agents[n].steps[-1].tokens) for n in called)
                    chat[0].add(sum(heads))
        host.agent_ended(info, True, self.now)

    def child(self, host, session, turn, index, parent, waits):
        if turn.agents[index].depends_on in waits:
            yield waits[turn.agents[index].depends_on]
        chat = [self.chat(f"{session.number}/{turn.index}/{index}", session)]
        chat[0].add(turn.brief_tokens, f"{session.number}/{turn.index}")
        info = AgentInfo(parent.turn, parent, "developer")
        yield from self.agent(host, session, turn, index, info, chat)
        self.end_chat(host, chat[0])
        for run in waits.pop(index):
            self.resume(run)
