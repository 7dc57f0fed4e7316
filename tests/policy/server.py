"""A model server's scheduler, wired to a stand-in's core."""

from random import Random

from xxhash import xxh3_64_intdigest

from stoker.policy.default.models import ModelScheduler
from stoker.policy.interface import Evict, Job, Rank, Setting, Warm
from stoker.protocol.costs import Costs
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Advice, Directive, Hint, Instance, PoolPlan
from stoker.protocol.transcript import Transcript
from stoker.standins.batched import BatchedServer
from stoker.standins.core import FINISHED, EngineRequest
from stoker.standins.lane import LaneServer
from stoker.standins.spec import ModelSpec

TICK_S, OLD_S = 0.25, 100.0


def message(label, tokens):
    return str(label).encode().ljust(4 * tokens, b".")


def chat(*parts):
    """Each part is a label and a number of tokens."""
    return Transcript(message(*part) for part in parts)


class Server:
    """`stated` is the size of cache that it claims, and `told` whether it reports its hits."""

    def __init__(self, engine="batched", options=None, stated=None, told=True, **spec):
        spec = ModelSpec(engine=engine, **{"slots": 16, "cache_tokens": 1 << 20} | spec)
        stated = spec.cache_tokens if stated is None else stated
        instance = Instance("m", "model", spec.slots, stated, 512, spec.takes_hints)
        self.scheduler = ModelScheduler(instance, Setting("node", Random(0), 1.0, options or {}))
        self.engine = (LaneServer if engine == "lane" else BatchedServer)(spec)
        self.told = told
        self.now = self.ticked_s = 0.0
        self.peers, self.running, self.replies, self.timings = {}, {}, {}, {}
        self.offered, self.warms, self.load = [], 0, None

    def follow(self, **plan):
        """Its pool's costs are known."""
        plan = PoolPlan(Costs(0.0055, prefill_s_per_k=0.01), **plan)
        self.scheduler.on_directive(Directive(pools={"model": plan}), self.now)
        return self

    def ask(self, name, transcript, reply_tokens=20, floor_s=OLD_S, **hint):
        hint = Hint(floor_s=floor_s, **{"age_s": floor_s} | hint)
        job = Job("key", name, "model", hint, self.now, True, 0, name, transcript)
        self.replies[job] = reply_tokens
        self.scheduler.enqueue(job, self.now)
        self.poll()
        return job

    def timing(self, job):
        while job not in self.timings:
            self.wait(0.05)
        return self.timings[job]

    def answer(self, *args, **hint):
        return self.timing(self.ask(*args, **hint))

    def advise(self, name, rank=None):
        advice = Advice(release=True) if rank is None else Advice(ranks=((0.0, rank),))
        self.scheduler.on_advice(name, advice, None, self.now)
        self.poll()

    def cancel(self, job):
        if request := next((r for r, owner in self.running.items() if owner is job), None):
            del self.running[request]
            self.engine.abort(request, self.now)
            self.scheduler.finished(job, None, self.now)
        else:
            self.scheduler.remove(job, self.now)
        del self.replies[job]
        self.poll()

    def wait(self, seconds):
        end = self.now + seconds
        while self.now < end:
            alarms = end, self.ticked_s + TICK_S, self.engine.wake_s, self.scheduler.wake_s
            self.now = max(self.now, min(at for at in alarms if at is not None))
            self.engine.advance(self.now)
            self._collect()
            if self.now >= self.ticked_s + TICK_S:
                self.ticked_s, self.load = self.now, self.scheduler.load(self.now)
            self.poll()

    def poll(self):
        while job := self.scheduler.next_job(self.now):
            self._submit(job, None, self.replies[job])
        for order in self.scheduler.orders(self.now):
            match order:
                case Rank():
                    self.engine.rank(order.chat, order.rank)
                case Evict():
                    self.engine.release(order.chat)
                case Warm():
                    self.warms += 1
                    self._submit(order, 4 * order.cut.tokens, 1)
        for job, peer in self.scheduler.offers(self.peers, self.now) if self.peers else ():
            if job not in self.running.values():
                del self.replies[job]
            self.offered.append((job, peer))

    def _submit(self, owner, size, reply_tokens):
        text = b"".join(owner.transcript.messages)[:size]
        whole, names = text + message("reply", reply_tokens), [0]
        for end in range(2048, len(whole) + 1, 2048):
            names.append(xxh3_64_intdigest(whole[end - 2048 : end], names[-1]))
        sizes = len(text) // 4, reply_tokens
        request = EngineRequest(names[1:], *sizes, owner.engine_priority, owner.chat)
        self.running[request] = owner
        self.engine.submit(request, self.now)

    def _collect(self):
        changes, self.engine.changes = self.engine.changes, []
        for request in [request for phase, request in changes if phase is FINISHED]:
            owner = self.running.pop(request)
            timing = Timing(
                service_s=self.now - request.arrived_s,
                prompt_tokens=request.prompt_tokens,
                cached_tokens=request.cached_tokens if self.told else -1,
                output_tokens=request.reply_tokens,
            )
            if isinstance(owner, Warm):
                self.scheduler.warmed(owner, Result(OK, b"", timing), self.now)
            else:
                owner.transcript.append(message("reply", self.replies.pop(owner)))
                timing.queued_s, self.timings[owner] = request.arrived_s - owner.arrived_s, timing
                self.scheduler.finished(owner, Result(OK, b"", timing), self.now)
