"""Warm stays, cold is free to go: where a host sends each step."""

from __future__ import annotations

from collections import OrderedDict
from math import exp

from xxhash import xxh3_64_intdigest

from experiments.old_policy.costs import crowding_s, slowness, usual_pace
from experiments.old_policy.fleet import Fleet, Member
from experiments.old_policy.mirror import prefix_counts
from experiments.old_policy.progress import remember
from stoker.policy.interface import StepInfo
from stoker.protocol.transcript import Transcript

PREFIXES_MAX = 16_384
SHARED_MEMORY_WEIGHT = 7.0
SHARED_MEMORY_MAX_S = 1.0
"""A shared prefix saves its prefill once, and its memory for as long as the chat lives."""
ROOMY = 0.6
PROBE_EVERY = 50
"""A slow sandbox still gets one in so many of its share of tools, to show when it recovers."""
WORKSPACE_SAMPLE = 32
SETTLING_S = 8.0
"""About how long a newly bound turn takes to show in its sandbox's load."""
AGENT_DUTY = 0.7
HOSTS_MAX = 16


class Router:
    def __init__(self, fleet: Fleet, sharing: bool) -> None:
        self._fleet = fleet
        self._sharing = sharing
        self._units: dict[str, float] = {}
        self._prefixes: OrderedDict[int, Member] = OrderedDict()
        self._reviewed_s = 0.0
        self._passed_over = 0
        self._hosts = 1.0

    def review(self, share: float, now: float) -> None:
        """Compare each pool's members, about once a second."""
        self._hosts = 1 / max(share, 1 / HOSTS_MAX)
        if now < self._reviewed_s + 1.0:
            return
        fading = exp((self._reviewed_s - now) / SETTLING_S)
        self._reviewed_s = now
        for pool, members in self._fleet.pools.items():
            usual = usual_pace(member.load for member in members)
            contexts = sum(member.load.contexts for member in members)
            self._units[pool] = sum(m.load.cache_fill for m in members) / max(contexts, 1.0)
            for member in members:
                member.slowness = slowness(member.load, usual)
                member.promised *= fading
                member.usual_steps += (member.steps - member.usual_steps) * (1 - fading)

    def model(self, step: StepInfo, transcript: Transcript, now: float) -> Member | None:
        home = self._fleet.members.get(step.home or "") if step.home != step.instance else None
        if home is not None and home.slowness == 1.0:
            return home
        counts = prefix_counts(transcript) if self._sharing else []
        salt = xxh3_64_intdigest(step.cache_salt.encode()) if step.cache_salt else 0
        candidates = self._warm_bytes(step, transcript, counts, salt)
        if home is not None:
            candidates[home] = transcript.sizes[-1]
        best, best_s, best_cold_s, unit = None, 0.0, 0.0, self._units.get(step.pool, 0.0)
        common = min(candidates.values(), default=0)
        # One speed for all, or the server with the lowest estimate would get every long prompt.
        speeds = sorted(member.load.prefill_s_per_byte for member in candidates)
        byte_s = speeds[len(speeds) // 2] if speeds else 0.0
        for member, warm_bytes in candidates.items():
            cold_s, busy = (transcript.sizes[-1] - warm_bytes) * byte_s, member.busy
            cost_s = max(member.lane_free_s - now, 0.0) + cold_s + 0.1 * busy
            cost_s -= min(
                SHARED_MEMORY_WEIGHT * (warm_bytes - common) * byte_s, SHARED_MEMORY_MAX_S
            )
            cost_s += crowding_s(member.load, busy, member.slowness, member.added, unit)
            if best is None or cost_s < best_s:
                best, best_s, best_cold_s = member, cost_s, cold_s
        if best is not None and best is not home:
            best.added += 1
            best.lane_free_s = max(best.lane_free_s, now) + best_cold_s
            for count in counts:
                remember(self._prefixes, transcript.digests[count] ^ salt, best, PREFIXES_MAX)
        return best

    def tool(self, step: StepInfo) -> Member | None:
        if step.instance is None and (member := self._fleet.any(step.pool)):
            welcome = member.slowness == 1.0
            if not welcome:
                self._passed_over += 1
                welcome = self._passed_over % PROBE_EVERY == 0
            if welcome and member.steps < ROOMY * member.instance.slots:
                return member
        sample = self._fleet.sample(step.pool, step.instance)
        return min(sample, key=lambda m: _stretch(m, m.steps), default=None)

    def workspace(self, step: StepInfo, agents: int) -> Member | None:
        """A binding lasts the turn, and brings the turn's other agents along."""
        best = min(
            self._fleet.sample(step.pool, step.instance, WORKSPACE_SAMPLE),
            key=lambda m: _stretch(m, (m.steps + m.usual_steps) / 2 + m.promised),
            default=None,
        )
        if best is not None:
            # Other hosts see the same loads, and after a failure all bind many sessions at once.
            best.promised += agents * AGENT_DUTY * self._hosts
        return best

    def _warm_bytes(
        self, step: StepInfo, transcript: Transcript, counts: list[int], salt: int
    ) -> dict[Member, int]:
        """A sample of servers and those that last got a prefix of the chat, and what each has."""
        # A system prompt that was seen before is likely to be everywhere.
        seen = counts and transcript.digests[1] ^ salt in self._prefixes
        common = transcript.sizes[1] if seen else 0
        warm = dict.fromkeys(self._fleet.sample(step.pool, step.instance), common)
        for count in counts:
            holder = self._prefixes.get(transcript.digests[count] ^ salt)
            if holder and holder.instance.pool == step.pool:
                name = holder.instance.name
                if self._fleet.members.get(name) is holder and name != step.instance:
                    warm[holder] = transcript.sizes[count]
        return warm


def _stretch(member: Member, steps: float) -> float:
    """About the factor by which a run on this sandbox is stretched."""
    busy = (steps + 1) / member.instance.slots
    return member.slowness * (max(busy, 1.0) + 0.1 * busy)
