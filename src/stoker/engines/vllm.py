"""vLLM: priority, a cache salt, and the cache's size from its metrics."""

from prometheus_client.parser import text_string_to_metric_families

from stoker.control.executors import Completion
from stoker.engines.failures import EngineError
from stoker.engines.generic import Cache, OpenAIEngine

_CACHE_INFO = "vllm:cache_config_info"
_NO_PRIORITY = "priority scheduling"
"""Some versions reject a priority unless started with `--scheduling-policy priority`."""


class VllmEngine(OpenAIEngine):
    takes_salt = True
    known_quirks = (*OpenAIEngine.known_quirks, _NO_PRIORITY)

    async def _check_health(self) -> None:
        await self._call("health")

    async def _read_cache(self) -> Cache:
        await self._call("v1/models")  # Unlike /health, it checks the key.
        self.quirks -= {_NO_PRIORITY}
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
        if completion.priority and _NO_PRIORITY not in self.quirks:
            fields["priority"] = completion.priority
        return fields
