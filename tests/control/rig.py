"""Local controllers with no loop and no network: a test carries each message by hand."""

from collections import Counter
from random import Random

from stoker.control.effects import AbortJob, SendMessage, SendText, StartJob
from stoker.control.switchboard import Switchboard
from stoker.membership import EnrolledNode
from stoker.policy.base import BaseScheduler
from stoker.policy.interface import Setting
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.signals import Hint, Instance
from stoker.protocol.steps import ChatDelta, Drop, Holding, Invoke, Report, Run, Sync, Target
from stoker.protocol.transcript import Transcript

HOST = "host"
NAMES = ("a", "b", "c")


class Puppet(BaseScheduler):
    """Offers, accepts and orders what the test tells it to."""

    def __init__(self, instance):
        super().__init__(instance, Setting(instance.name, Random(0), 1.0, {}))
        self.jobs = {}
        self.wishes = {}
        self.willing = True
        self.pending_orders = []

    def enqueue(self, job, now):
        self.jobs[job.key] = job
        super().enqueue(job, now)

    def remove(self, job, now):
        del self.jobs[job.key]
        super().remove(job, now)

    def next_job(self, now):
        job = super().next_job(now)
        return job and self.jobs.pop(job.key)

    def offers(self, peers, now):
        wishes, self.wishes = self.wishes, {}
        offers = [(self.jobs[k], to) for k, to in wishes.items() if k in self.jobs and to in peers]
        for job, _ in offers:
            self.remove(job, now)
        return offers

    def accepts(self, job, now):
        return self.willing

    def orders(self, now):
        orders, self.pending_orders = self.pending_orders, []
        return orders


def ok(value=b"1"):
    return Result(OutcomeStatus.OK, value, Timing())


def tool(fence=None):
    target = None if fence is None else Target("object", fence, 0, b"{}", "")
    return Invoke("tool", b"{}", "1", target)


def prompt(base, *messages, chat="chat", **fields):
    return ChatDelta(chat, len(base), Transcript(base).digests[-1], list(messages), **fields)


class Rig:
    """Three nodes, each with one instance of one slot that bears the node's name."""

    def __init__(self):
        self.now = 0.0
        self.counters = Counter()
        self.boards, self.schedulers = {}, {}
        self.wire, self.starts, self.aborts, self.others = [], [], [], []
        self.births, self.cut_off = 0, set()
        for name in NAMES:
            self.restart(name)

    def restart(self, name):
        def scheduler_for(instance):
            self.schedulers[name] = Puppet(instance)
            return self.schedulers[name]

        self.births += 1
        board = Switchboard(name, f"life-{self.births}", 4, scheduler_for, self.counters)
        board.equip(Instance(name, "pool", 1), self.now).serving = True
        self.boards[name] = board
        self.membership()
        self.tick()

    def membership(self, draining=()):
        members = [EnrolledNode(n, "instances", n, "", (Instance(n, "pool", 1),)) for n in NAMES]
        for board in self.boards.values():
            board.on_membership(members, draining)

    def tick(self, seconds=0.0):
        self.now += seconds
        for name, board in self.boards.items():
            board.survey([name], self.now)
            board.report(self.now)
            if name not in self.cut_off:
                board.on_message(HOST, Sync(0, {}), self.now)
        self.collect()
        self.take_all(Holding)
        for letter in self.take_all(Report):
            self.deliver(letter)

    def collect(self):
        for name, board in self.boards.items():
            board.check_invariants()
            while board.outbox:
                effect = board.outbox.popleft()
                if isinstance(effect, SendMessage):
                    self.wire.append((name, effect.address, effect.message))
                elif isinstance(effect, SendText):
                    self.wire.append((name, effect.address, effect.tokens))
                else:
                    if isinstance(effect, StartJob):  # as it is when an engine reads it
                        effect.messages = effect.messages[:]
                    kinds = {StartJob: self.starts, AbortJob: self.aborts}
                    kinds.get(type(effect), self.others).append(effect)

    def deliver(self, letter):
        sender, address, message = letter
        if address in self.boards:
            self.boards[address].on_message(sender, message, self.now)
        self.collect()

    def take_all(self, kind):
        letters = [letter for letter in self.wire if isinstance(letter[2], kind)]
        self.wire = [letter for letter in self.wire if not isinstance(letter[2], kind)]
        return letters

    def take(self, kind):
        (letter,) = self.take_all(kind)
        return letter

    def told(self, kind, host=HOST):
        letters = self.take_all(kind)
        assert all(address == host for _, address, _ in letters)
        return [message for _, _, message in letters]

    def run(self, name, key, work=None, attempt=1, epoch=1, host=HOST, **fields):
        run = Run(name, key, 0, epoch, attempt, "session", work or tool(), None, Hint(), **fields)
        self.deliver((host, name, run))

    def drop(self, name, key, epoch=1, host=HOST):
        self.deliver((host, name, Drop(name, key, 0, epoch)))

    def holding(self, name, epoch=1, host=HOST):
        self.deliver((host, name, Sync(1, {0: epoch})))
        (holding,) = self.told(Holding, host)
        return holding.keys.get(name, {}).get(0, [])

    def start_of(self, name, key):
        return [s for s in self.starts if (s.run.instance, s.run.key) == (name, key)][-1]

    def finish(self, name, key, result=None):
        controller = self.boards[name].controllers[name]
        controller.on_finished(self.start_of(name, key).run, result or ok(), self.now)
        self.collect()

    def started(self, key):
        """Where the step was started, in order."""
        return [start.run.instance for start in self.starts if start.run.key == key]

    def wish(self, name, key, peer):
        self.schedulers[name].wishes[key] = peer
        self.boards[name].controllers[name].on_alarm(self.now)
        self.collect()
