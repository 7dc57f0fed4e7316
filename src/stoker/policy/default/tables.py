"""What to expect of each kind of session. Hosts keep tallies, and the global controller adds them.

A kind is a root agent, its first call and, if many share it, that call's first message.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Container, Iterable
from typing import TypeVar

from stoker.policy.interface import StepInfo
from stoker.protocol.histogram import BINS, EDGES, Histogram
from stoker.protocol.signals import Ranks, Table, Tally, Wait

Key = TypeVar("Key")
Value = TypeVar("Value")

USER, AGENTS = "<user>", "<agents>"
"""What a chat can wait for, besides a tool."""
OPENING, FIRST = "<turn>", "<agent>"
"""A turn's first step and an agent's, which are unlike the later ones of their name."""
KINDS_MAX, WAITS_MAX = 32, 32
"""These bound a summary's size."""
OPENINGS_MAX, OPENINGS_COMMON = 64, 4
"""A first message makes a kind once it has come so often, while among the last so many."""
TURNS_REMEMBERED = 2000
LOW_QUANTILE = 0.1
"""A turn that is taken for longer than it is waits too long, and those make the tail."""
POOL_SHARE = 0.25
"""A turn is expected to use the pools that this share of its kind have."""
SAMPLES_MIN = 8
RANK_STEP = 1.7
"""A rank that changes by less than this factor is not worth an order to the engine."""
HORIZON_BINS = (1, 2, 4, 7, 12, 20)


def remember(table: OrderedDict[Key, Value], key: Key, value: Value, limit: int) -> Value:
    """Store a value as the newest, and forget the oldest beyond the limit."""
    table[key] = value
    table.move_to_end(key)
    if len(table) > limit:
        table.popitem(last=False)
    return value


class Tallies:
    def __init__(self) -> None:
        self.by_kind: OrderedDict[str, Tally] = OrderedDict()
        self._openings: OrderedDict[int, int] = OrderedDict()

    def open_turn(self, step: StepInfo, known: Container[str]) -> tuple[str, Tally]:
        kind = f"{step.agent.turn.root} {step.name}"
        if step.transcript:
            digest = step.transcript.digests[1]
            seen = remember(self._openings, digest, self._openings.get(digest, 0) + 1, OPENINGS_MAX)
            if seen >= OPENINGS_COMMON or f"{kind} {digest:x}" in known:
                kind = f"{kind} {digest:x}"
        tally = remember(self.by_kind, kind, self.by_kind.get(kind) or Tally(), KINDS_MAX)
        if tally.turns >= TURNS_REMEMBERED:
            _add(tally, tally, -0.5)
        tally.turns += 0.5  # The other half comes at its end, so its steps so far are typical.
        return kind, tally


def waits_of(tally: Tally, name: str) -> Histogram:
    if (waits := tally.waits.get(name)) is None:
        waits = Histogram()
        if len(tally.waits) < WAITS_MAX:
            tally.waits[name] = waits
    return waits


def count_steps(tally: Tally, name: str, steps: float, short: float) -> None:
    if name in tally.steps or len(tally.steps) < WAITS_MAX:
        tally.steps[name] = tally.steps.get(name, 0.0) + steps
        tally.short[name] = tally.short.get(name, 0.0) + short


def tabulate(tallies: Iterable[Tally]) -> Table:
    total = Tally()
    for tally in tallies:
        _add(total, tally, 1.0)
    turns, begun = max(total.turns, 1.0), max([*total.pools.values(), 1.0])
    return Table(
        steps=sum(total.steps.values()) / turns,
        short_steps=sum(total.short.values()) / turns,
        short={name: total.short[name] / steps for name, steps in total.steps.items()},
        # The widest turn is left out, since one job says little about the next.
        width=max((total.width - total.widest) / max(begun - 1, 1.0), 1.0),
        pools=tuple(pool for pool, used in total.pools.items() if used >= POOL_SHARE * begun),
        floor_s=total.floors.quantile(LOW_QUANTILE),
        model_share=(total.model_s + 1e-3) / (total.model_s + total.tools_s + 1e-3),
        waits={
            name: Wait(waits.mean, waits.quantile(0.5), ranks_by_age(waits))
            for name, waits in total.waits.items()
            if waits.total >= SAMPLES_MIN
        },
    )


def _add(total: Tally, tally: Tally, weight: float) -> None:
    total.turns += weight * tally.turns
    for name, steps in tally.steps.items():
        count_steps(total, name, weight * steps, weight * tally.short[name])
    total.width += weight * tally.width
    total.model_s += weight * tally.model_s
    total.tools_s += weight * tally.tools_s
    total.widest = max(total.widest, tally.widest)
    total.floors.merge(tally.floors, weight)
    for pool, used in tally.pools.items():
        total.pools[pool] = total.pools.get(pool, 0.0) + weight * used
    for name, waits in tally.waits.items():
        waits_of(total, name).merge(waits, weight)


def ranks_by_age(waits: Histogram) -> Ranks:
    """At each age, the most hits per second held that any holding time gives: the Gittins index.

    Waits that have not ended count as endless, since some never do.
    """
    alive = [max(waits.unfinished, 1.0)] * (BINS + 1)
    held = [0.0] * (BINS + 1)
    for n in reversed(range(BINS)):
        alive[n] = alive[n + 1] + waits.counts[n]
        held[n] = held[n + 1] + (EDGES[n + 1] - EDGES[n]) * (alive[n] + alive[n + 1]) / 2
    ranks: list[tuple[float, float]] = []
    for n in range(BINS):
        # One imagined hit at twice the age keeps ranks falling smoothly where samples run out.
        best = 1 / (alive[n] + 1) / (2 * EDGES[n + 1] + 1)
        for bins in HORIZON_BINS:
            end = min(n + bins, BINS)
            best = max(best, (alive[n] - alive[end]) / (held[n] - held[end]))
        best = min(best, 1.0)
        if not ranks or not 1 / RANK_STEP < best / ranks[-1][1] < RANK_STEP:
            ranks.append((EDGES[n], best))
    return tuple(ranks)
