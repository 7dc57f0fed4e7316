"""The design that Stoker does not use: one process decides every future.

Hosts tell it when a step is ready, it answers with an instance once that has a free slot, and
instances tell it when a slot frees. Prompts and results never pass through it.
"""

from collections import deque
from heapq import heappop, heappush

from msgspec import Struct

from stoker.policy.interface import Job, Warm


class Ready(Struct, array_like=True, gc=False, tag=0):
    step: int
    pool: int
    home: int
    """The instance that has its chat, or -1."""
    deadline_s: float


class Finished(Struct, array_like=True, gc=False, tag=1):
    step: int
    instance: int


class Assign(Struct, array_like=True, gc=False, tag=2):
    step: int
    instance: int


class Lean:
    """The cheapest scheduler that is still sensible: home if it has room, else the instance that
    has had a free slot for longest, else a queue by deadline. Every event is O(1) or O(log n).

    It knows nothing of caches, lanes or gates, so it bounds any central scheduler from below.
    """

    def __init__(self, pools):
        """`pools` holds the slots of each instance of each pool."""
        self._pool_of = [pool for pool, slots in enumerate(pools) for _ in slots]
        self._free = [slots for pool in pools for slots in pool]
        self._listed = [True] * len(self._free)
        self._roomy = [deque() for _ in pools]
        for instance, pool in enumerate(self._pool_of):
            self._roomy[pool].append(instance)
        self._queues = [[] for _ in pools]

    def on_ready(self, ready):
        free, instance = self._free, ready.home
        if instance < 0 or not free[instance]:
            roomy = self._roomy[ready.pool]
            while roomy and not free[roomy[0]]:
                self._listed[roomy.popleft()] = False
            if not roomy:
                heappush(self._queues[ready.pool], (ready.deadline_s, ready.step))
                return None
            instance = roomy[0]
            roomy.rotate(-1)
        free[instance] -= 1
        return Assign(ready.step, instance)

    def on_finished(self, finished):
        instance = finished.instance
        pool = self._pool_of[instance]
        if queue := self._queues[pool]:
            return Assign(heappop(queue)[1], instance)
        self._free[instance] += 1
        if not self._listed[instance]:
            self._listed[instance] = True
            self._roomy[pool].append(instance)
        return None


class WholePolicy:
    """Stoker's own policy with no messages between its parts: one dispatcher, every scheduler and
    the planner share a process, and read each chat's digests for free."""

    def __init__(self, policy, setting, instances):
        self.dispatcher, self.planner = policy.dispatcher(setting), policy.planner(setting)
        self.instances = instances
        self.schedulers = {i.name: policy.scheduler(i, setting) for i in instances}
        self.steps, self.starts, self.warms, self.stirred = {}, [], [], []
        self._directive = None
        for instance in instances:
            self.dispatcher.instance_up(instance, 0.0)

    def on_ready(self, step, now):
        if self.dispatcher.step_ready(step, now):
            self._place(step, now)
        self._poll_dispatcher(now)

    def on_finished(self, job, result, now):
        step = self.steps.pop(job)
        self.schedulers[step.instance].finished(job, result, now)
        self.dispatcher.step_ended(step, result, now)
        self.poll(step.instance, now)

    def on_warmed(self, name, order, result, now):
        self.schedulers[name].warmed(order, result, now)
        self.poll(name, now)

    def refresh(self, names, now):
        """Called for a slice of the fleet at a time, so that no event is long."""
        loads = [self.schedulers[name].load(now) for name in names]
        for load in loads:
            self.dispatcher.on_load(load, now)
        return loads

    def plan(self, loads, sessions, now):
        summary = self.dispatcher.summary(1.0, sessions, now)
        pairs = [(i, loads[i.name]) for i in self.instances if i.name in loads]
        self._directive = self.planner.plan([summary], pairs, self._directive, now)
        self.dispatcher.on_directive(self._directive, now)
        self._poll_dispatcher(now)

    def poll(self, name, now):
        scheduler = self.schedulers[name]
        while (job := scheduler.next_job(now)) is not None:
            self.starts.append(job)
        self.warms += [(name, order) for order in scheduler.orders(now) if type(order) is Warm]
        if scheduler.wake_s is not None:
            self.stirred.append(name)

    def _place(self, step, now):
        name = step.instance = self.dispatcher.place(step, now)
        job = Job("", "", step.name, self.dispatcher.hint(step, now), now, False)
        job.chat, job.transcript = step.chat, step.transcript
        self.steps[job] = step
        self.schedulers[name].enqueue(job, now)
        self.poll(name, now)

    def _poll_dispatcher(self, now):
        for step in self.dispatcher.released(now):
            self._place(step, now)
        for name, chat, advice, transcript in self.dispatcher.advice(now):
            self.schedulers[name].on_advice(chat, advice, transcript, now)
