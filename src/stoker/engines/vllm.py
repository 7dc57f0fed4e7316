"""vLLM: priority, a cache salt, and the cache's size from its metrics."""

import asyncio

import msgspec
from msgspec import Struct
from prometheus_client.parser import text_string_to_metric_families

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.deltas import Fields
from stoker.engines.failures import EngineError
from stoker.engines.generic import HEALTH, Activity, Cache, OpenAIEngine, at_least, int32
from stoker.engines.http import ReplyTooLarge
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
_ABORTS_SINCE = (0, 10, 1)
"""Earlier releases give no reply at all for a request that they abort."""
_FORCED_S = 15.0
_TOKEN_IDS = "return_token_ids"


class _Build(Struct):
    version: str = ""


class _Choice(Struct):
    finish_reason: str
    token_ids: list[int]


class _Forced(Struct):
    choices: tuple[_Choice]


class VllmEngine(OpenAIEngine):
    takes_salt: bool | None = None
    has_releases = counts_pieces = True
    known_quirks = (*OpenAIEngine.known_quirks, _NO_PRIORITY, _TOKEN_IDS)
    dead_statuses = (500, 503)
    true_endings = False

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self._recent = not self.has_releases
        self._endings: dict[int, bool] = {}
        self._endings_lock = asyncio.Lock()

    def may_stream(self, options: bytes, now: float) -> bool:
        trusted = self._recent or not offered_tools(options)
        return trusted and super().may_stream(options, now)

    async def ends_reply(self, token: int) -> bool | None:
        """A reply that may hold only this token stops after one if it does, and else goes on."""
        async with self._endings_lock:
            if token not in self._endings:
                try:
                    async with asyncio.timeout(_FORCED_S):
                        body = await self._chat(
                            max_tokens=2, allowed_token_ids=[token], return_token_ids=True
                        )
                    (choice,) = msgspec.json.decode(body, type=_Forced).choices
                except (EngineError, ReplyTooLarge, OSError, msgspec.DecodeError):
                    return None
                if (choice.finish_reason, choice.token_ids) == ("stop", [token]):
                    self._endings[token] = True
                elif choice.token_ids[:1] == [token] and len(choice.token_ids) > 1:
                    self._endings[token] = False
            return self._endings.get(token)

    async def _check_health(self) -> bool:
        return (await self._check(HEALTH)).status == 200 or await self._read_models()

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
        self._endings.clear()
        await self._read_release()
        if self._version and HEALTH not in self._passed:  # So no proxy answers for such pages.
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

    async def _read_release(self) -> None:
        version = (await self._ask("version", _Build) or _Build()).version
        self._note_version(version, _SALTS_SINCE)
        self._recent = bool(at_least(version, _TRUE_ENDINGS_SINCE))
        self.true_endings = self._recent or at_least(version, _ABORTS_SINCE) is False

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        fields: Fields = {}
        # An older release's stream leaves out the tokens that its parsers take.
        lists = (
            self._recent if stream else not self.true_endings and offered_tools(completion.options)
        )
        if lists and _TOKEN_IDS not in quirks:
            fields[_TOKEN_IDS] = True
        if completion.priority and _NO_PRIORITY not in quirks:
            fields["priority"] = int32(completion.priority)
        return fields
