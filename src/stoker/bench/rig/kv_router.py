"""The peer `kv-router`: the cost function of NVIDIA Dynamo's KV router, with perfect knowledge.

Dynamo follows its servers' cache events, and its replicas exchange their loads. Here one router
looks into the stand-ins themselves, which only the rig allows. See journal/kv-router.md.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec import Struct

from stoker.bench.rig.steps import RigStep
from stoker.cluster.configuration.tomlfile import convert
from stoker.policy.base import BaseDispatcher
from stoker.policy.interface import Setting, StepInfo
from stoker.protocol.outcomes import Result
from stoker.standins.core import PREFILLING, WAITING, EngineCore
from stoker.standins.runner import CoreDriver
from stoker.standins.tiers import HostTier, TierWithDisks

_SHARED_MESSAGES = 3
"""The workload's chats have at most so many first messages in common."""


class Weights(Struct, forbid_unknown_fields=True):
    """Dynamo's options of these names, with its defaults. `cluster.policy_options` sets them."""

    prefill_load_scale: float = 1.0
    overlap_score_credit: float = 1.0
    host_cache_hit_weight: float = 0.75
    """It counts for a shared store too."""
    decode_active_request_weight: float = 0.0


@dataclass(slots=True)
class _Worker:
    """What the router has sent to one server. A prefix that requests share counts once."""

    readers: Counter[int] = field(default_factory=Counter)
    active_blocks: int = 0
    requests: int = 0
    prefills: dict[RigStep, float] = field(default_factory=dict)

    def prefill_blocks(self) -> float:
        for step in [step for step in self.prefills if _has_first_token(step)]:
            del self.prefills[step]
        return sum(self.prefills.values())


class KvRouter:
    def __init__(self, runners: Mapping[str, CoreDriver], options: Mapping[str, float]) -> None:
        self._runners = runners
        self._weights = convert(dict(options), Weights)
        self._workers: defaultdict[str, _Worker] = defaultdict(_Worker)
        self._booked: dict[StepInfo, tuple[_Worker, dict[int, int]]] = {}

    def choose(self, step: RigStep, names: list[str]) -> str:
        """The least of weighted prefill blocks plus active blocks."""
        weights, parts = self._weights, _parts(step, self._runners[names[0]].spec.block_tokens)
        offers = []
        for name in names:
            worker = self._workers[name]
            uncached, on_device = self._uncached_blocks(step, self._runners[name].core)
            credit = (weights.overlap_score_credit - 1) * on_device
            prefill = worker.prefill_blocks() + uncached - credit
            added = sum(blocks for part, blocks in parts.items() if part not in worker.readers)
            cost = weights.prefill_load_scale * max(prefill, 0.0)
            cost += worker.active_blocks + added
            cost += weights.decode_active_request_weight * worker.requests
            offers.append((cost, name, uncached, added))
        _, name, uncached, added = min(offers, key=lambda offer: offer[0])
        worker = self._workers[name]
        worker.readers.update(parts.keys())
        worker.active_blocks += added
        worker.requests += 1
        worker.prefills[step] = uncached
        self._booked[step] = worker, parts
        return name

    def free(self, step: RigStep) -> None:
        worker, parts = self._booked.pop(step)
        worker.requests -= 1
        worker.prefills.pop(step, None)
        for part, blocks in parts.items():
            worker.readers[part] -= 1
            if not worker.readers[part]:
                del worker.readers[part]
                worker.active_blocks -= blocks

    def _uncached_blocks(self, step: RigStep, engine: EngineCore) -> tuple[float, int]:
        """Those that count as prefill, and those that are on the GPU."""
        names, blocks = step.reply.names, step.plan.prompt_tokens / engine.spec.block_tokens
        on_device = engine.cache.longest_prefix(names, int(blocks)).end
        in_tier = 0
        if isinstance(engine.tier, HostTier | TierWithDisks):
            in_tier = engine.tier.peek(names, on_device, int(blocks))
        return blocks - on_device - self._weights.host_cache_hit_weight * in_tier, on_device


class KvDispatcher(BaseDispatcher):
    """Tools go to the least loaded sandbox."""

    def __init__(self, setting: Setting, router: KvRouter) -> None:
        super().__init__(setting)
        self._router = router

    def place(self, step: StepInfo, now: float) -> str | None:
        if step.chat is None:
            return super().place(step, now)
        assert isinstance(step, RigStep)
        everyone = self.fleet.sample(step.pool, size=len(self.fleet.members))
        return self._router.choose(step, [member.instance.name for member in everyone])

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        super().step_ended(step, result, now)
        if step.chat is not None:
            assert isinstance(step, RigStep)
            self._router.free(step)


def _parts(step: RigStep, block_tokens: int) -> dict[int, int]:
    """The blocks of each message that may be shared, and of all the rest, by their digests."""
    chat = step.blank
    counts = [*range(1, min(_SHARED_MESSAGES + 1, len(chat.transcript))), len(chat.transcript)]
    parts, start = {}, 0
    for count in counts:
        end = chat.tokens_up_to(count) // block_tokens
        parts[chat.transcript.digests[count]], start = end - start, end
    return parts


def _has_first_token(step: RigStep) -> bool:
    return hasattr(step, "request") and step.request.phase not in (WAITING, PREFILLING)
