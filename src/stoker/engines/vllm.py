"""vLLM: priority, a cache salt, prompts of token ids, and the caches' sizes from its metrics."""

import asyncio

from msgspec import Struct
from prometheus_client.parser import text_string_to_metric_families

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.aborts import TOKEN_IDS
from stoker.engines.deltas import Fields
from stoker.engines.evidence import ask
from stoker.engines.failures import ENGINE_DOWN, SERVER_ERROR, EngineError
from stoker.engines.generic import OpenAIEngine, int32
from stoker.engines.probing import HEALTH, Activity, Cache
from stoker.engines.releases import VLLM_SALTS_IDS_SINCE, at_least, vllm_takes_salt
from stoker.engines.token_ids import TokenIdEngine, is_text, tokenize_request

_CACHE_INFO, _OFFLOAD_INFO = "vllm:cache_config_info", "vllm:kv_offload_config_info"
_PROGRESS = (
    "vllm:generation_tokens_total",
    "vllm:kv_cache_usage_perc",
    "vllm:gpu_cache_usage_perc",
)
"""In a long prefill only the cache's use changes."""
_REQUESTS = ("vllm:num_requests_running", "vllm:num_requests_waiting")
_NO_PRIORITY = "priority scheduling"
"""Some versions reject a priority unless started with `--scheduling-policy priority`."""


class _Tokens(Struct):
    tokens: list[int]


class _Detokenized(Struct):
    prompt: str


class VllmEngine(TokenIdEngine):
    takes_salt: bool | None = None
    has_releases = True
    known_quirks = (*OpenAIEngine.known_quirks, _NO_PRIORITY)
    dead_statuses = (500, 503)

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self.endings.note_vllm("" if self.has_releases else None)

    async def _check_health(self) -> bool:
        return await self._check_health_and_models()

    def _salts_ids(self) -> bool:
        in_release = not self.has_releases or at_least(self._version, VLLM_SALTS_IDS_SINCE)
        return super()._salts_ids() and bool(in_release)

    async def _works(self) -> bool | None:
        return None if await self.active_requests() is None else True

    async def _read_activity(self) -> Activity | None:
        lines = await self._metrics(*_PROGRESS, *_REQUESTS)
        try:
            families = text_string_to_metric_families("\n".join(lines))
            samples = [sample for family in families for sample in family.samples]
            if (rank := self._config.rank) is not None:  # Another rank's work says nothing of it.
                own = _label_of(rank, {it.labels.get("engine", "") for it in samples})
                samples = [it for it in samples if it.labels.get("engine") in (None, own)]
            requests = int(sum(sample.value for sample in samples if sample.name in _REQUESTS))
        except (ValueError, OverflowError):
            return None
        progress = [sample.value for sample in samples if sample.name in _PROGRESS]
        return Activity(progress, requests) if progress else None

    async def _metrics(self, *names: str) -> tuple[str, ...]:
        lines = (await self._call("metrics")).decode(errors="replace").splitlines()
        return tuple(line for line in lines if line.startswith(names))

    async def _read_cache(self) -> Cache:
        self.quirks -= {_NO_PRIORITY}
        await self._read_release()
        if self._version and HEALTH not in self._passed:
            await self._check_alive()
        try:
            lines = await self._metrics(_CACHE_INFO, _OFFLOAD_INFO)
            families = text_string_to_metric_families("\n".join(lines))
            samples = [sample for family in families for sample in family.samples]
            ranks = [sample.labels for sample in samples if sample.name == _CACHE_INFO]
            block_tokens = int(ranks[0]["block_size"])
            # Counting blocks is far off for hybrid models, so newer versions state the size.
            stated = ranks[0].get("kv_cache_size_tokens", "")
            tokens = int(
                stated if stated.isdigit() else int(ranks[0]["num_gpu_blocks"]) * block_tokens
            )
            tiers = (sample.labels.get("cpu_kv_cache_size_tokens", "") for sample in samples)
            host_tokens = max((int(size) for size in tiers if size.isdigit()), default=0)
            count = len({labels.get("engine") for labels in ranks})
            return Cache(tokens, block_tokens, host_tokens=host_tokens, ranks=count)
        except (EngineError, LookupError, ValueError):
            return self._cache or Cache()

    async def _check_alive(self) -> None:
        """A `/health` that has never passed may be a proxy's, so a request has the last word."""
        if (await self._read(HEALTH)).status in self.dead_statuses:
            error = await self._prompt_refusal()
            if error and (error.kind == ENGINE_DOWN or error.status == SERVER_ERROR):
                raise ConnectionError("its engine has died")

    async def _read_release(self) -> None:
        version = await self._read_version()
        self._note_version(version, vllm_takes_salt(version, self._weights))
        self.endings.note_vllm(version)

    def can_interrupt(self, options: bytes) -> bool:
        now = asyncio.get_running_loop().time()
        return TOKEN_IDS not in self.quirks and self.may_stream(options, now)

    async def tokenize(self, completion: Completion) -> list[int] | None:
        if not is_text(completion.messages):
            return None
        request = tokenize_request(completion.messages, completion.options)
        found = await ask(self.post, "tokenize", {"model": self._model.name, **request}, _Tokens)
        return found.tokens if found else None

    async def detokenize(self, tokens: list[int]) -> str | None:
        request = {"model": self._model.name, "tokens": tokens}
        found = await ask(self.post, "detokenize", request, _Detokenized)
        return found.prompt if found else None

    def _headers(self, completion: Completion) -> bytes:
        rank = self._rank(completion)
        return b"" if rank is None else b"X-data-parallel-rank: %d\r\n" % rank

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        fields: Fields = {}
        if completion.priority and _NO_PRIORITY not in quirks:
            fields["priority"] = int32(completion.priority)
        return fields


def _label_of(rank: int, labels: set[str]) -> str:
    """A request names a rank by its place among those that the server's API manages, and metrics
    by its number in the whole deployment. They differ with hybrid or external load balancing."""
    numbers = sorted(int(label) for label in labels if label.isdecimal())
    return str(numbers[rank] if rank < len(numbers) else rank)
