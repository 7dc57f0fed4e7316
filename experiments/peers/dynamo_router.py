"""NVIDIA Dynamo's own worker selection, as a policy for the rig. See journal/kv-router.md.

    pip install ai-dynamo-runtime==1.8.0
    PYTHONPATH=experiments/peers stoker bench gpu-prefixes --rig --policy dynamo_router:policy

Dynamo reads its options from the environment, as in DYN_ROUTER_PREFILL_LOAD_SCALE=10. It runs in
this process, and gets no cache events, so it predicts each cache as an LRU of what it sent there.
"""

import asyncio
import os
from functools import cache
from threading import Thread

from stoker.bench.kit import instance_index, model_name
from stoker.policy.base import BaseDispatcher, Parts
from stoker.standins.core import PREFILLING, WAITING

os.environ |= {"DYN_USE_KV_EVENTS": "false", "DYN_ROUTER_USE_KV_EVENTS": "false"}
os.environ |= {"DYN_ROUTER_APPROXIMATE_CACHE_POLICY": "lru", "DYN_LOG": "error"}


class Selection:
    """One router for all hosts. Its calls need a real event loop, and the rig's is virtual."""

    def __init__(self):
        from dynamo._core import SelectionService

        self.service = SelectionService(indexer_threads=1)
        self.prefilling, self.workers = {}, {}
        self._loop = asyncio.SelectorEventLoop()
        Thread(target=self._loop.run_forever, daemon=True).start()

    def call(self, method, argument):
        async def call():
            return await getattr(self.service, method)(argument)

        return asyncio.run_coroutine_threadsafe(call(), self._loop).result()


selection = cache(Selection)


class Dynamo(BaseDispatcher):
    def instance_up(self, instance, now):
        super().instance_up(instance, now)
        if instance.cache_tokens and instance.name not in selection().workers:
            selection().workers[instance.name] = instance
            tokens = max(instance.cache_tokens, instance.host_cache_tokens)
            worker = {
                "worker_id": instance_index(instance.name),
                "model_name": "model",
                "endpoint": instance.name,
                "block_size": instance.block_tokens,
                "total_kv_blocks": tokens // instance.block_tokens,
                "max_num_batched_tokens": 8192,
            }
            selection().call("upsert_worker", worker)

    def place(self, step, now):
        if step.chat is None:
            return super().place(step, now)
        router, tokens = selection(), step.plan.prompt_tokens
        for other in list(router.prefilling):
            if hasattr(other, "request") and other.request.phase not in (WAITING, PREFILLING):
                router.call("prefill_complete", router.prefilling.pop(other))
        blocks = list(step.reply.names[: tokens // router.workers[model_name(0)].block_tokens])
        request = {"model_name": "model", "selection_id": str(step.number), "isl_tokens": tokens}
        request |= {"block_hashes": blocks, "sequence_hashes": blocks}
        router.prefilling[step] = str(step.number)
        return model_name(router.call("select_and_reserve", request)["worker_id"])

    def step_ended(self, step, result, now):
        super().step_ended(step, result, now)
        if step.chat is not None:
            selection().prefilling.pop(step, None)
            selection().call("free_reservation", str(step.number))


policy = Parts(Dynamo)
