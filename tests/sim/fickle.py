"""A policy that decides everything by chance. No decision of a policy may break a promise."""

from stoker.policy.base import BaseDispatcher, BaseScheduler, Parts
from stoker.policy.interface import Advising, Cut, Evict, Rank, Warm
from stoker.protocol.signals import Advice


class FickleDispatcher(BaseDispatcher):
    def __init__(self, setting):
        super().__init__(setting)
        self.chance = setting.rng.random
        self.gated, self.turns, self.advising = {}, {}, []

    def admit(self, tenant, root, waited_s, now):
        return 0.5 if self.chance() < 0.2 else 0.0

    def turn_began(self, turn, now):
        self.turns[turn] = None

    def turn_ended(self, turn, finished, now):
        del self.turns[turn]

    def step_ready(self, step, now):
        super().step_ready(step, now)
        if step.instance is None and self.chance() < 0.1:
            self.gated[step] = None
        return step not in self.gated

    def place(self, step, now):
        if step.home and step.home != step.instance and self.chance() < 0.7:
            return step.home
        sample = self.fleet.sample(step.pool, avoid=step.instance)
        return self.setting.rng.choice(sample).instance.name if sample else None

    def step_ended(self, step, result, now):
        super().step_ended(step, result, now)
        self.gated.pop(step, None)
        if result and step.chat and self.chance() < 0.2 and (home := self.place(step, now)):
            transcript = step.transcript if self.chance() < 0.7 else None
            advice = Advice(release=transcript is None)
            self.advising.append(Advising(home, step.chat, advice, transcript))

    def released(self, now):
        released = [step for step in self.gated if self.chance() < 0.3]
        for step in released:
            del self.gated[step]
        return released

    def advice(self, now):
        advising, self.advising = self.advising, []
        return [*advising, *super().advice(now)]

    def rebinds(self, now):
        return [turn for turn in self.turns if turn.sandbox and self.chance() < 0.003]


class FickleScheduler(BaseScheduler):
    def __init__(self, instance, setting):
        super().__init__(instance, setting)
        self.rng = setting.rng
        self.queued, self.ordered = {}, []

    def enqueue(self, job, now):
        self.queued[job] = None
        self.queue.put(job, self.rng.random())

    def remove(self, job, now):
        del self.queued[job]
        super().remove(job, now)

    def next_job(self, now):
        self.wake_s = None
        if self.queued and self.rng.random() < 0.3:
            self.wake_s = now + 0.02
            return None
        if job := super().next_job(now):
            del self.queued[job]
        return job

    def on_advice(self, chat, advice, transcript, now):
        if transcript and not advice.release:
            self.ordered.append(Warm(chat, transcript, 0, self.rng.choice((None, Cut(5, 40)))))
        self.ordered.append(Evict(chat) if advice.release else Rank(chat, self.rng.random()))

    def orders(self, now):
        ordered, self.ordered = self.ordered, []
        return ordered

    def offers(self, peers, now):
        jobs = [job for job in self.queued if job.movable and self.rng.random() < 0.2]
        for job in jobs:
            self.remove(job, now)
        return [(job, self.rng.choice(list(peers))) for job in jobs]

    def accepts(self, job, now):
        return self.rng.random() < 0.7


FICKLE = Parts(FickleDispatcher, FickleScheduler)
