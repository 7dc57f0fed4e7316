"""The three parts, translated to and from today's signals."""

from msgspec.structs import astuple

from experiments.old_policy import signals as old
from experiments.old_policy.dispatcher import AwareDispatcher
from experiments.old_policy.governor import Governor
from experiments.old_policy.models import ModelScheduler
from experiments.old_policy.sandboxes import SandboxScheduler
from stoker.config import SANDBOX_POOL
from stoker.protocol.signals import Hint


class Dispatcher(AwareDispatcher):
    def on_load(self, load, now):
        super().on_load(old.unpack(old.Load, load), now)

    def on_directive(self, directive, now):
        super().on_directive(old.unpack(old.Directive, directive), now)

    def summary(self, share, sessions, now):
        return old.pack(super().summary(share, sessions, now))

    def hint(self, step, now):
        """Two of today's fields carry `resuming` and `record`."""
        h = super().hint(step, now)
        return Hint(h.expected_s, h.priority, h.tenant, float(h.resuming), width=int(h.record))


class Local:
    def enqueue(self, job, now):
        hint = Hint(*astuple(job.hint)[: len(Hint.__struct_fields__)])
        job.hint = old.Hint(*astuple(hint), bool(hint.age_s), old.Record(hint.width))
        super().enqueue(job, now)

    def load(self, now):
        return old.pack(super().load(now))

    def offers(self, peers, now):
        return super().offers({name: old.unpack(old.Load, p) for name, p in peers.items()}, now)

    def accepts(self, job, now):
        hint = job.hint
        job.hint = old.Hint(*astuple(hint), bool(hint.age_s), old.Record(hint.width))
        return super().accepts(job, now)


class Models(Local, ModelScheduler):
    pass


class Sandboxes(Local, SandboxScheduler):
    pass


class Planner(Governor):
    def plan(self, summaries, instances, last, now):
        summaries = [old.unpack(old.Summary, each) for each in summaries]
        instances = [(each, old.unpack(old.Load, load)) for each, load in instances]
        return old.pack(super().plan(summaries, instances, None, now))


class Aware:
    dispatcher, planner = Dispatcher, Planner

    def scheduler(self, instance, setting):
        return (Sandboxes if instance.pool == SANDBOX_POOL else Models)(instance, setting)


POLICY = Aware()
