"""Warm stays, cold is free to go: where a host sends each step."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Collection, Iterable
from math import exp

from stoker.policy.aware.progress import remember
from stoker.policy.aware.tuning import Tuning
from stoker.policy.fleet import Fleet, Member
from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Load
from stoker.protocol.transcript import Transcript

PREFIXES_MAX = 16_384
PACE_NOISE = 1.1
"""An instance within this factor of its pool's pace is not slow."""
ROOMY = 0.6
PROBE_EVERY = 50
"""A slow sandbox still gets one in so many of its share of tools, to show when it recovers."""


def prefix_counts(transcript: Transcript) -> list[int]:
    """After how many messages a chat may part from others: a system prompt, a brief, a fork."""
    last = len(transcript) - 1
    return [*range(1, min(last, 3) + 1), *([last] if last > 3 else [])]


def usual_pace(loads: Iterable[Load]) -> float:
    paces = sorted(load.pace * load.pace_doubt**0.3 for load in loads if load.pace)
    return paces[len(paces) // 3] if paces else 0.0


def slowness(load: Load, usual: float) -> float:
    return load.pace / usual if 0 < usual * PACE_NOISE * load.pace_doubt < load.pace else 1.0


def crowding_s(load: Load, busy: float, slow: float, added: float, unit: float, t: Tuning) -> float:
    """What one more chat costs on a model server, as seconds of delay.

    `unit` is the share of a cache that the usual chat takes. Young chats will grow to it.
    """
    fill = (1 - t.count_w) * load.cache_fill + (t.count_w * load.contexts + added) * unit
    return t.mem_w * (fill + 8 * max(busy - 0.75, 0.0) ** 2 + min((slow - 1) * 4, 1.1))


def better_peer(
    mine: Load, steps: int, slots: int, staying_s: float, peers: Collection[Load], t: Tuning
) -> str | None:
    """The peer where a chat costs clearly less than here, with `staying_s` added, if any."""
    unit, usual = mine.cache_fill / max(mine.contexts, 1.0), usual_pace([mine, *peers])
    best, best_s = None, staying_s - t.move_s
    best_s += crowding_s(mine, steps / slots, slowness(mine, usual), -1, unit, t)
    for load in peers:
        busy = (load.running + load.queued) / slots
        cost_s = load.backlog_s + crowding_s(load, busy, slowness(load, usual), 0, unit, t)
        if cost_s < best_s:
            best, best_s = load.instance, cost_s
    return best


class Router:
    def __init__(self, fleet: Fleet, tuning: Tuning) -> None:
        self._fleet = fleet
        self._tuning = tuning
        self._units: dict[str, float] = {}
        self._prefixes: OrderedDict[int, Member] = OrderedDict()
        self._reviewed_s = 0.0
        self._passed_over = 0

    def review(self, now: float) -> None:
        """Compare each pool's members, about once a second."""
        if now < self._reviewed_s + 1.0:
            return
        fading = exp((self._reviewed_s - now) / self._tuning.box_tau)
        self._reviewed_s = now
        for pool, members in self._fleet.pools.items():
            usual = usual_pace(member.load for member in members)
            contexts = sum(member.load.contexts for member in members)
            self._units[pool] = sum(m.load.cache_fill for m in members) / max(contexts, 1.0)
            for member in members:
                member.slowness = slowness(member.load, usual)
                member.promised *= fading
                member.usual_steps += (member.steps - member.usual_steps) * (1 - fading)

    def model(self, step: StepInfo, now: float) -> Member | None:
        members, tuning, transcript = self._fleet.members, self._tuning, step.transcript
        home = members.get(step.home) if step.home and step.home != step.instance else None
        if home is not None and home.slowness == 1.0:
            return home
        assert transcript is not None
        counts = prefix_counts(transcript) if tuning.sharing else []
        warm = dict.fromkeys(self._fleet.sample(step.pool, step.instance), 0)
        for count in counts:
            holder = self._prefixes.get(transcript.digests[count])
            if count == 1 and holder:
                # A system prompt that was seen before is likely to be everywhere.
                warm = dict.fromkeys(warm, transcript.sizes[1])
            if holder and holder.instance.pool == step.pool:
                name = holder.instance.name
                if members.get(name) is holder and name != step.instance:
                    warm[holder] = transcript.sizes[count]
        if home is not None:
            warm[home] = transcript.sizes[-1]
        best, best_s, best_cold_s, unit = None, 0.0, 0.0, self._units.get(step.pool, 0.0)
        for member, warm_bytes in warm.items():
            load = member.load
            cold_s = (transcript.sizes[-1] - warm_bytes) * load.prefill_s_per_byte
            cost_s = (
                max(member.lane_free_s - now, 0.0)
                + cold_s * tuning.sharing
                + 0.1 * member.busy
                + crowding_s(load, member.busy, member.slowness, member.added, unit, tuning)
            )
            if best is None or cost_s < best_s:
                best, best_s, best_cold_s = member, cost_s, cold_s
        if best is not None and best is not home:
            best.added += 1
            best.lane_free_s = max(best.lane_free_s, now) + best_cold_s
            for count in counts:
                remember(self._prefixes, transcript.digests[count], best, PREFIXES_MAX)
        return best

    def tool(self, step: StepInfo) -> Member | None:
        for member in self._fleet.sample(step.pool, step.instance, 1):
            self._passed_over += member.slowness > 1.0
            welcome = member.slowness == 1.0 or self._passed_over % PROBE_EVERY == 0
            if welcome and member.busy < ROOMY:
                return member
        sample = self._fleet.sample(step.pool, step.instance)
        return min(sample, key=lambda m: _tool_cost(m, m.steps), default=None)

    def workspace(self, step: StepInfo, agents: int) -> Member | None:
        """A binding lasts the turn, and brings the turn's other agents along."""
        sample = self._fleet.sample(step.pool, step.instance, 32)
        best = min(
            sample,
            key=lambda m: _tool_cost(m, (m.steps + m.usual_steps) / 2 + m.promised),
            default=None,
        )
        if best is not None:
            best.promised += agents * 0.7
        return best


def _tool_cost(member: Member, steps: float) -> float:
    """About the factor by which a run there is stretched."""
    busy = (steps + 1) / member.instance.slots
    return member.slowness * (max(busy, 1.0) + 0.1 * busy)
