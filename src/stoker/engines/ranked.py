"""vLLM's dialect with retention hints, which the stand-in servers offer."""

import sys
from collections.abc import Sequence
from functools import partial

from msgspec import Struct

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.deltas import Fields
from stoker.engines.outbox import CacheOrderQueue
from stoker.engines.probing import Cache
from stoker.engines.vllm import VllmEngine
from stoker.policy.interface import Evict, Rank

LINGER_S = 2.0
_RANK_MAX = sys.float_info.max


class _Model(Struct):
    retention_hints: bool = False


class _RankedModels(Struct):
    data: list[_Model]


class RankedEngine(VllmEngine):
    """A server evicts only to start a request, so ranks ride on the next one at no cost."""

    keepalive_s = 60.0
    takes_salt = True
    has_releases = False

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self._trusts_streams = True  # No proxy stands before a stand-in.
        self._outbox = CacheOrderQueue(partial(self._call, "ranks"), LINGER_S)

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        if self._cache and self._cache.hints:
            for order in orders:
                rank = None
                if isinstance(order, Rank):  # JSON has no infinity.
                    rank = max(-_RANK_MAX, min(order.rank, _RANK_MAX))
                self._outbox.put(order.chat, rank)

    async def close(self) -> None:
        await self._outbox.close()
        await super().close()

    async def _read_cache(self) -> Cache:
        models = await self._ask("v1/models", _RankedModels)
        hints = bool(models and any(model.retention_hints for model in models.data))
        return (await super()._read_cache())._replace(hints=hints)

    async def _read_release(self) -> None:
        """A stand-in has none."""

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        fields = super()._dialect(completion, quirks, stream)
        if self._cache and self._cache.hints:
            fields["context"] = completion.chat
            fields["ranks"] = self._outbox.take()
        return fields
