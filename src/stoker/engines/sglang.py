"""SGLang: priority, a cache salt, and sessions whose cache is released when a chat ends."""

import asyncio
from collections.abc import Sequence

from msgspec import Struct

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.deltas import Fields
from stoker.engines.models import plausible
from stoker.engines.outbox import CacheOrderQueue, Orders
from stoker.engines.probing import Activity, Cache
from stoker.engines.releases import at_least
from stoker.engines.token_ids import TokenIdEngine
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result

_SALTS_SINCE = (0, 5, 11)
"""Earlier releases accept a salt, and their scheduler drops it."""


class _ServerInfo(Struct):
    version: str = ""
    max_total_num_tokens: int | None = None
    page_size: int | None = None
    reasoning_parser: str | None = None
    tool_call_parser: str | None = None
    enable_priority_scheduling: bool = False
    schedule_low_priority_values_first: bool = False
    priority_scheduling_preemption_threshold: int = 10
    enable_session_radix_cache: bool = False
    enable_cache_report: bool = False
    enable_hierarchical_cache: bool = False
    hicache_ratio: float | None = None
    dp_size: int = 1


class _RankLoad(Struct):
    num_reqs: int
    num_tokens: int
    dp_rank: int | None = None


class _Load(Struct):
    num_running_reqs: int
    num_waiting_reqs: int
    num_used_tokens: int
    dp_rank: int | None = None


class _Loads(Struct):
    loads: list[_Load]


class SGLangEngine(TokenIdEngine):
    """Uses only what the server says that it was started with."""

    takes_salt: bool | None = None
    has_releases = True

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self._info = _ServerInfo()
        self._outbox = CacheOrderQueue(self._close_sessions, linger_s=0.0)

    def complete(self, completion: Completion) -> asyncio.Future[Result]:
        call = super().complete(completion)
        if self._info.enable_cache_report:
            call.add_done_callback(_count_miss)
        return call

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        if self._info.enable_session_radix_cache:
            for order in orders:
                if isinstance(order, Evict):
                    self._outbox.put(order.chat, None)

    async def close(self) -> None:
        await self._outbox.close()
        await super().close()

    async def _works(self) -> bool | None:
        """It answers once its scheduler has made a token for anyone, and says 503 after 20 s."""
        return {200: True, 503: False}.get((await self._http.request(b"health_generate")).status)

    async def _read_activity(self) -> Activity | None:
        """`/v1/loads` has replaced `/get_load`, which release 1.0 no longer has."""
        if page := await self._ask("v1/loads", _Loads):
            loads = [load for load in page.loads if self._is_own(load.dp_rank)]
            requests = sum(load.num_running_reqs + load.num_waiting_reqs for load in loads)
            return Activity([load.num_used_tokens for load in loads], requests)
        ranks = await self._ask("get_load", list[_RankLoad]) or []
        if not (ranks := [rank for rank in ranks if self._is_own(rank.dp_rank)]):
            return None
        return Activity([rank.num_tokens for rank in ranks], sum(rank.num_reqs for rank in ranks))

    def _is_own(self, rank: int | None) -> bool:
        return rank is None or self._config.rank in (None, rank)

    async def _read_cache(self) -> Cache:
        await super()._read_cache()
        await self._read_release()
        info, tokens = self._info, self._memory_tokens
        host_tokens = plausible(tokens * (info.hicache_ratio or 2)) * info.enable_hierarchical_cache
        ranks = plausible(info.dp_size) or 1
        return Cache(tokens, info.page_size or 0, host_tokens=host_tokens, ranks=ranks)

    async def _read_info(self) -> _ServerInfo:
        return (
            await self._ask("server_info", _ServerInfo)
            or await self._ask("get_server_info", _ServerInfo)
            or _ServerInfo()
        )

    async def _read_version(self) -> str:
        return (await self._read_info()).version

    async def _read_release(self) -> None:
        info = await self._read_info()
        self._note_version(info.version, at_least(info.version, _SALTS_SINCE))
        self._memory_tokens = plausible(info.max_total_num_tokens or 0)
        self._info, self._reasoning_parser = info, info.reasoning_parser or ""
        self._tool_parser = info.tool_call_parser or ""

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        info = self._info
        fields: Fields = {}
        if info.enable_priority_scheduling:
            sign = 1 if info.schedule_low_priority_values_first else -1
            # Across a wider gap it would pre-empt a running request.
            widest = info.priority_scheduling_preemption_threshold
            fields["priority"] = sign * max(0, min(completion.priority, widest))
        if (rank := self._rank(completion)) is not None:
            fields["routed_dp_rank"] = rank
        if info.enable_session_radix_cache:
            fields["session_id"] = completion.chat
        return fields

    async def _close_sessions(self, orders: Orders) -> None:
        for chat in orders:
            await self._call("close_session", {"session_id": chat})


def _count_miss(call: asyncio.Future[Result]) -> None:
    """Some releases leave `cached_tokens` out when it is 0. This runs before any other callback."""
    if (
        not (call.cancelled() or call.exception())
        and (timing := call.result().timing).prompt_tokens
    ):
        timing.cached_tokens = max(timing.cached_tokens, 0)
