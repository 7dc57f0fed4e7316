"""llama.cpp's server: its cache is one context for each of its slots."""

from typing import Any

from msgspec import Struct

from stoker.control.executors import Completion
from stoker.engines.deltas import Fields
from stoker.engines.failures import EngineError
from stoker.engines.generic import OpenAIEngine
from stoker.engines.probing import Activity, Cache


class _Settings(Struct):
    n_ctx: int


class _Props(Struct):
    total_slots: int
    default_generation_settings: _Settings


class LlamaCppEngine(OpenAIEngine):
    async def _check_health(self) -> bool:
        return await self._check_health_and_models()

    def _shows_down(self, path: str, error: EngineError) -> bool:
        return "Loading model" in str(error) or super()._shows_down(path, error)

    async def _works(self) -> bool | None:
        """Unlike `/health`, this page is made by the loop that generates."""
        await self._call("slots")
        return True

    async def _read_activity(self) -> Activity | None:
        """A slot's entry counts the tokens that it has made."""
        slots = await self._ask("slots", list[dict[str, Any]]) or []
        return Activity(slots, sum(bool(slot.get("is_processing")) for slot in slots))

    async def _read_cache(self) -> Cache:
        props = await self._ask("props", _Props)
        if props is None:
            return Cache()
        return Cache(props.total_slots * props.default_generation_settings.n_ctx, block_tokens=1)

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        return {"cache_prompt": True}
