"""Builders for the policy tests, and a scheduler wired to a stand-in server's core."""

from random import Random

from xxhash import xxh3_64_intdigest

from stoker.policy.interface import (
    AgentInfo,
    Evict,
    Job,
    Rank,
    Setting,
    StepInfo,
    TurnInfo,
    Warm,
)
from stoker.policy.registry import load_policy
from stoker.protocol.outcomes import Result, Status, Timing
from stoker.protocol.signals import Advice, Hint, Instance
from stoker.protocol.transcript import Transcript
from stoker.standins.core import Phase, Request
from stoker.standins.lane import LaneServer
from stoker.standins.spec import ModelSpec

AWARE = load_policy("aware")
WRAPPING = 30


def setting(speed=1.0, **options):
    return Setting("node", Random(0), speed, options)


def message(label, tokens):
    return str(label).encode().ljust(WRAPPING + 4 * tokens, b".")


def chat(*parts):
    """Each part is a label and a number of tokens."""
    return Transcript(message(*part) for part in parts)


def ok(service_s=0.0, instance="", **timing):
    return Result(Status.OK, b"", Timing(instance, service_s=service_s, **timing))


def tool_job(expected_s, now=0.0, slack_s=0.0, movable=False, session="session", name="tool"):
    return Job("key", session, name, Hint(expected_s, slack_s), now, movable)


class Host:
    """Builds a dispatcher's arguments. `test_on_hosts.py` has what hosts do with its answers."""

    def __init__(self, policy=AWARE, models=4, sandboxes=4, slots=None, **options):
        self.dispatcher = policy.dispatcher(setting(**options))
        self.now = 0.0
        self.sessions = 0
        self.instances = [
            Instance(f"m{n}", "model", slots or 64, 1 << 20, 512) for n in range(models)
        ]
        self.instances += [Instance(f"s{n}", "sandbox", slots or 16) for n in range(sandboxes)]
        for instance in self.instances:
            self.dispatcher.instance_up(instance, 0.0)

    def turn(self, woken="", idle_s=0.0, tenant="tenant", root="root"):
        self.sessions += 1
        session = woken or f"session {self.sessions}"
        turn = TurnInfo(session, tenant, root, self.now, not woken, idle_s)
        self.dispatcher.turn_began(turn, self.now)
        return turn

    def agent(self, turn=None, parent=None):
        agent = AgentInfo(turn or self.turn(), parent, "child" if parent else "root")
        self.dispatcher.agent_began(agent, self.now)
        return agent

    def call(
        self, agent, tool=None, transcript=None, name="chat", home=None, stateful=False, salt=""
    ):
        """The step has an `instance` unless it is held."""
        pool = "sandbox" if tool else "model"
        step = StepInfo(agent, pool, tool or pool, self.now, stateful, cache_salt=salt)
        if not tool:
            step.chat, step.home, step.transcript = name, home, transcript or chat(("hello", 10))
        if self.dispatcher.step_ready(step, self.now):
            self.send(step)
        return step

    def send(self, step):
        step.instance = self.dispatcher.place(step, self.now)
        return self.dispatcher.hint(step, self.now)

    def finish(self, step, seconds):
        self.now += seconds
        step.agent.steps_done += 1
        self.dispatcher.step_ended(step, ok(seconds, step.instance), self.now)

    def teach(self, tool, seconds, runs=20):
        agent = self.agent()
        for _ in range(runs):
            self.finish(self.call(agent, tool), seconds)
        self.dispatcher.agent_ended(agent, True, self.now)
        self.dispatcher.turn_ended(agent.turn, True, self.now)

    def tick(self):
        return self.dispatcher.summary(1.0, 0, self.now)


class Server:
    """`results` holds each finished job's result, with its whole time as `service_s`."""

    def __init__(self, hints=True, cache_tokens=1 << 20, slots=16, told=True, **options):
        spec = ModelSpec(slots=slots, cache_tokens=cache_tokens, retention_hints=hints)
        instance = Instance("m", "model", slots, cache_tokens * told, 512 * told, hints)
        self.scheduler = AWARE.scheduler(instance, setting(**options))
        self.engine = LaneServer(spec)
        self.told = told
        self.now = 0.0
        self.peers = {}
        self.running = {}
        self.replies = {}
        self.results = {}
        self.offered = []
        self.warms = 0
        self.load = None

    def ask(self, name, transcript, reply_tokens=20, priority=0.0):
        hint = Hint(priority=priority)
        job = Job("key", "session", "model", hint, self.now, True, 0, name, transcript)
        self.replies[job] = reply_tokens
        self.scheduler.enqueue(job, self.now)
        self.poll()
        return job

    def answer(self, name, transcript, reply_tokens=20):
        job = self.ask(name, transcript, reply_tokens)
        while job not in self.results:
            self.wait(0.25)
        return self.results[job].timing

    def advise(self, name, transcript, rank=None):
        advice = Advice(release=True) if rank is None else Advice(ranks=((0.0, rank),))
        self.scheduler.on_advice(name, advice, transcript, self.now)
        self.poll()

    def train(self):
        for n in range(60):
            self.answer(f"training {n}", chat((n, 2500)), [10, 20, 400][n % 3])
            self.advise(f"training {n}", None)

    def cancel(self, job):
        request = next((r for r, owner in self.running.items() if owner is job), None)
        if request is None:
            self.scheduler.remove(job, self.now)
        else:
            del self.running[request]
            self.engine.abort(request, self.now)
            self.scheduler.finished(job, None, self.now)
        del self.replies[job]
        self.poll()

    def wait(self, seconds):
        end = self.now + seconds
        while self.now < end:
            tick = min(self.now + 0.25, end)
            while (wake := self.engine.wake_s) is not None and wake <= tick:
                self.now = max(wake, self.now)
                self.engine.advance(self.now)
                self._collect()
            self.now = tick
            self.load = self.scheduler.load(self.now)
            self.poll()

    def poll(self):
        while job := self.scheduler.next_job(self.now):
            text = _text(job.transcript.messages)
            self._submit(job, text, self.replies[job], job.engine_priority)
        for order in self.scheduler.orders(self.now):
            match order:
                case Rank():
                    self.engine.rank(order.chat, order.rank)
                case Evict():
                    self.engine.release(order.chat)
                case Warm():
                    text = _text(order.transcript.messages)[: order.cut and 4 * order.cut.tokens]
                    self.warms += 1
                    self._submit(order, text, 1, order.engine_priority)
        for job, peer in self.scheduler.offers(self.peers, self.now):
            del self.replies[job]
            self.offered.append((job, peer))
        jobs = [owner for owner in self.running.values() if isinstance(owner, Job)]
        self.scheduler.check_invariants(jobs)

    def _submit(self, owner, text, reply_tokens, priority):
        whole = text + _text([message("reply", reply_tokens)])
        names = [0]
        for end in range(2048, len(whole) + 1, 2048):
            names.append(xxh3_64_intdigest(whole[end - 2048 : end], names[-1]))
        request = Request(names[1:], len(text) // 4, reply_tokens, priority, owner.chat)
        self.running[request] = owner
        self.engine.submit(request, self.now)

    def _collect(self):
        changes, self.engine.changes = self.engine.changes, []
        for request in [request for phase, request in changes if phase is Phase.FINISHED]:
            owner = self.running.pop(request)
            result = ok(prompt_tokens=request.prompt_tokens, output_tokens=request.reply_tokens)
            result.timing.cached_tokens = request.cached_tokens if self.told else -1
            if isinstance(owner, Warm):
                self.scheduler.warmed(owner, result, self.now)
            else:
                owner.transcript.append(message("reply", self.replies.pop(owner)))
                result.timing.service_s = self.now - owner.arrived_s
                self.results[owner] = result
                self.scheduler.finished(owner, result, self.now)
            self.poll()


def _text(messages):
    return b"".join(each[:-WRAPPING] for each in messages)
