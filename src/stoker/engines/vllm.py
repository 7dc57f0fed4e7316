"""vLLM: priority, a cache salt, and the cache's size from its metrics."""

from msgspec import Struct
from prometheus_client.parser import text_string_to_metric_families

from stoker.control.executors import Completion
from stoker.engines.failures import EngineError
from stoker.engines.generic import HEALTH, Activity, Cache, OpenAIEngine, at_least, int32
from stoker.engines.options import offered_tools

_CACHE_INFO = "vllm:cache_config_info"
_PROGRESS = (
    "vllm:generation_tokens_total",
    "vllm:kv_cache_usage_perc",
    "vllm:gpu_cache_usage_perc",
)
"""In a long prefill only the cache's use changes."""
_REQUESTS = ("vllm:num_requests_running", "vllm:num_requests_waiting")
_NO_PRIORITY = "priority scheduling"
"""Some versions reject a priority unless started with `--scheduling-policy priority`."""
_SALTS_SINCE = (0, 9, 0)
_TRUE_ENDINGS_SINCE = (0, 36, 0)
"""Earlier releases say `tool_calls` of a stream that they abort, and may close its JSON."""


class _Build(Struct):
    version: str = ""


class VllmEngine(OpenAIEngine):
    takes_salt: bool | None = None
    known_quirks = (*OpenAIEngine.known_quirks, _NO_PRIORITY)
    dead_statuses = (500, 503)
    _true_endings = False

    def may_stream(self, options: bytes, now: float) -> bool:
        trusted = self._true_endings or not offered_tools(options)
        return trusted and super().may_stream(options, now)

    async def _check_health(self) -> None:
        if (await self._check(HEALTH)).status != 200:
            await self._read_models()

    async def _works(self) -> bool | None:
        return None if await self.active_requests() is None else True

    async def _read_activity(self) -> Activity | None:
        lines = await self._metrics(*_PROGRESS, *_REQUESTS)
        try:
            families = text_string_to_metric_families("\n".join(lines))
            samples = [sample for family in families for sample in family.samples]
            requests = int(sum(sample.value for sample in samples if sample.name in _REQUESTS))
        except (ValueError, OverflowError):
            return None
        progress = [sample.value for sample in samples if sample.name in _PROGRESS]
        return Activity(progress, requests) if progress else None

    async def _metrics(self, *names: str) -> tuple[str, ...]:
        lines = (await self._call("metrics")).decode(errors="replace").splitlines()
        return tuple(line for line in lines if line.startswith(names))

    async def _read_cache(self) -> Cache:
        await self._read_models()  # Unlike /health, it checks the key.
        self.quirks -= {_NO_PRIORITY}
        build = await self._ask("version", _Build) or _Build()
        self.takes_salt = at_least(build.version, _SALTS_SINCE)
        self._true_endings = bool(at_least(build.version, _TRUE_ENDINGS_SINCE))
        if build.version and HEALTH not in self._passed:  # So no proxy answers for such pages.
            self._passed.add(HEALTH)
            if await self.has_died():
                raise ConnectionError("its engine has died")
        try:
            lines = await self._metrics(_CACHE_INFO)
            labels = next(iter(text_string_to_metric_families(lines[0]))).samples[0].labels
            block_tokens = int(labels["block_size"])
            # Counting blocks is far off for hybrid models, so newer versions state the size.
            if (tokens := labels.get("kv_cache_size_tokens", "")).isdigit():
                return Cache(int(tokens), block_tokens)
            return Cache(int(labels["num_gpu_blocks"]) * block_tokens, block_tokens)
        except (EngineError, LookupError, ValueError):
            return self._cache or Cache()

    def _dialect(self, completion: Completion, quirks: frozenset[str]) -> dict[str, object]:
        fields: dict[str, object] = {}
        if completion.priority and _NO_PRIORITY not in quirks:
            fields["priority"] = int32(completion.priority)
        return fields
