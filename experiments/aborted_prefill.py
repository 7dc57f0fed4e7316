"""A second design for pacing: send a long prompt whole, and abort it when a young turn needs the
server. The engine keeps the blocks that it has computed. It lost to slices: see journal/pacing.md.

Only the rig can play it, through the patches at the end:

    PYTHONPATH=experiments stoker bench gpu-trace --rig --policy aborted_prefill:policy ...
"""

from stoker.bench.rig import instances
from stoker.policy.default.models import ModelScheduler
from stoker.policy.default.pacing import AHEAD_S
from stoker.policy.default.policy import TwoLevelPolicy
from stoker.policy.interface import Rank
from stoker.standins.core import PREFILLING

STEP_K = 8.192
"""An abort takes effect only after the engine's step, which prefills this much."""


class Aborting(ModelScheduler):
    def _serve_cold(self, job, now):
        request = job.notes
        if self._pacer.is_overdue(request, now) or self._must_yield(request, now):
            request.may_slice = not self._pacer.is_overdue(request, now)
            self._queue(self._cold.pop(), now)
            self.wake_s = now + AHEAD_S
        else:
            # A short step keeps its last part, which must count as its own service.
            end_k = self._cache.whole(
                request.k - 0.25 * (request.k - request.done_k) * (request.due_s < 1e9)
            )
            self._slicing = job
            self._warm(request, end_k, self._send(request, end_k, False, now))

    def next_job(self, now):
        job = super().next_job(now)
        if self._slicing:
            self.wake_s = now + AHEAD_S
            if self._must_yield(self._slicing.notes, now):
                self._cache.orders.append(Rank(self._slicing.chat, 0.0))
        return job

    def _must_yield(self, request, now):
        step_s = self._fit.costs.prefill(request.done_k, request.done_k + STEP_K)
        self._engine.advance(now)
        sent = request.sent
        if self._slicing:  # The rest of its own prefill does no harm, since it can be aborted.
            step_s, request.sent = step_s - self._engine.owed_s, sent._replace(at_s=now)
        must, request.sent = self._pacer.yields(request, step_s, now), sent
        return must


class Policy(TwoLevelPolicy):
    def scheduler(self, instance, setting):
        return (Aborting if instance.cache_tokens else super().scheduler)(instance, setting)


policy = Policy()
_warming, _submit = {}, instances.Instances._submit


def submit(self, instance, request, finished):
    if request.as_ids:
        _warming[request.context] = request, finished
    _submit(self, instance, request, finished)


def abort(self, retain):
    """A batched engine takes no ranks, so one stands for an abort. The reply says just how far the
    prefill had come, which flatters this design: a real engine says nothing."""
    for order in retain.orders:
        request, finished = _warming.get(order.chat, (None, None))
        if isinstance(order, Rank) and request and request.phase is PREFILLING:
            self.runners[retain.instance].leave(request)
            request.prompt_tokens = max(request.computed, request.cached_tokens + 512)
            self._loop.call_soon(finished)


instances.Instances._submit, instances.Instances._retain = submit, abort
