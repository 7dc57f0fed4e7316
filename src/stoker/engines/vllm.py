"""vLLM: priority, a cache salt, and the cache's size from its metrics."""

from prometheus_client.parser import text_string_to_metric_families

from stoker.control.executors import Completion
from stoker.engines.failures import EngineError
from stoker.engines.generic import Cache, OpenAIEngine
from stoker.protocol.outcomes import Result

_CACHE_INFO = "vllm:cache_config_info"


class VllmEngine(OpenAIEngine):
    takes_salt = True
    _takes_priority = True

    async def _check_health(self) -> None:
        await self._call("health")

    async def _read_cache(self) -> Cache:
        await self._call("v1/models")  # Unlike /health, it checks the key.
        self._takes_priority = True
        try:
            metrics = (await self._call("metrics")).decode()
            lines = [line for line in metrics.splitlines() if line.startswith(_CACHE_INFO)]
            labels = next(iter(text_string_to_metric_families(lines[0]))).samples[0].labels
            block_tokens = int(labels["block_size"])
            # Counting blocks is far off for hybrid models, so newer versions state the size.
            if (tokens := labels.get("kv_cache_size_tokens", "")).isdigit():
                return Cache(int(tokens), block_tokens)
            return Cache(int(labels["num_gpu_blocks"]) * block_tokens, block_tokens)
        except (EngineError, LookupError, ValueError):
            return Cache()

    def _dialect(self, completion: Completion) -> dict[str, object]:
        fields: dict[str, object] = {}
        if completion.priority and self._takes_priority:
            fields["priority"] = completion.priority
        return fields

    async def _exchange(self, completion: Completion) -> Result:
        """Some versions reject a priority unless started with `--scheduling-policy priority`."""
        try:
            return await super()._exchange(completion)
        except EngineError as error:
            if not completion.priority or "priority scheduling" not in str(error).lower():
                raise
        self._takes_priority = False
        return await super()._exchange(completion)
