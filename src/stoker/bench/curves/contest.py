"""The best peer at a load, and whether a policy beats it."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from statistics import median

from msgspec import structs

from stoker.bench.curves.rows import SHORT_STEPS_MAX, Point, RunRow
from stoker.bench.peers import NAMES
from stoker.bench.runs import KV_ROUTER, POOLED

MARGIN = 1.05
"""For ties, and for `slowdown.p999`."""
_THROUGHPUT_LEAST = 0.97
PEERS = {"sticky", "blind", KV_ROUTER, *NAMES} - {"gateway"}
"""The gateway is Stoker's own."""


@dataclass(frozen=True, slots=True)
class Contestant:
    """A policy or a peer with one cap and one choice of settings. Figures are medians of seeds."""

    name: str
    seeds: tuple[int, ...]
    slowdown_p99: float
    slowdown_p999: float
    short_p99: float
    turns_per_hour: float


@dataclass(frozen=True, slots=True)
class ContestResult:
    policy: Contestant
    best: Contestant
    best_prompt: Contestant | None
    """The best of the peers that keep the promise on short steps."""

    @property
    def factor(self) -> float:
        """How many times lower the policy's `slowdown.p99` is."""
        return self.best.slowdown_p99 / self.policy.slowdown_p99

    @property
    def unmet(self) -> list[str]:
        """The conditions of beating the peer that the policy misses."""
        own, peer = self.policy, self.best
        conditions = {
            "short steps": own.short_p99 <= SHORT_STEPS_MAX,
            "throughput": own.turns_per_hour >= _THROUGHPUT_LEAST * peer.turns_per_hour,
            "p999": own.slowdown_p999 <= MARGIN * peer.slowdown_p999,
        }
        return [name for name, met in conditions.items() if not met]

    @property
    def outcome(self) -> str:
        if self.factor * MARGIN < 1:
            return "loses"
        if self.unmet:
            return "misses"
        return "beats" if self.factor > MARGIN else "ties"


@dataclass(frozen=True, slots=True)
class Contest:
    """The runs of one scenario at one load, on the same hardware and in the same mode."""

    where: Point
    """With no policy, cap, settings or seed."""
    entries: list[Contestant]
    verdicts: list[ContestResult]
    """One for each entry that is neither a peer nor `pooled`, if a peer ran on all its seeds."""


def contests(rows: Iterable[RunRow]) -> list[Contest]:
    """Runs that are unsound or have no turns are left out. Of two at a point, the later counts."""
    groups: dict[Point, dict[str, dict[int, RunRow]]] = {}
    for row in rows:
        if row.sound and row.slowdown_p99 is not None:
            point = row.point
            where = structs.replace(
                point, policy="", cap=None, cap_factor=None, seed=0, sets=point.setup
            )
            name = " ".join([point.label, *point.options])
            groups.setdefault(where, {}).setdefault(name, {})[point.seed] = row
    return [_contest(where, runs) for where, runs in groups.items()]


def at_their_best(rows: Iterable[RunRow]) -> list[RunRow]:
    """For each policy or peer at each load, the runs of its cap and options with the lowest median
    `slowdown.p99`. Only those that ran on the most seeds compete, since one seed can be lucky."""
    loads: dict[tuple[object, ...], dict[Point, dict[int, RunRow]]] = {}
    for row in rows:
        if row.sound and row.slowdown_p99 is not None:
            at = row.point
            choices = loads.setdefault((at.scenario, at.setup, at.sessions, at.policy, at.mode), {})
            choices.setdefault(structs.replace(at, seed=0), {})[at.seed] = row

    def rank(runs: list[RunRow]) -> tuple[int, float]:
        return -len(runs), _entry("", runs).slowdown_p99

    best = (min((list(s.values()) for s in each.values()), key=rank) for each in loads.values())
    return [row for runs in best for row in runs]


def _contest(where: Point, runs: dict[str, dict[int, RunRow]]) -> Contest:
    policies = {name: next(iter(rows.values())).point.policy for name, rows in runs.items()}
    entries, verdicts = [_entry(name, list(rows.values())) for name, rows in runs.items()], []
    for entry in (each for each in entries if policies[each.name] not in {POOLED, *PEERS}):
        peers = [
            _entry(name, [rows[seed] for seed in entry.seeds])
            for name, rows in runs.items()
            if policies[name] in PEERS and rows.keys() >= set(entry.seeds)
        ]
        peers.sort(key=lambda peer: peer.slowdown_p99)
        prompt = next((peer for peer in peers if peer.short_p99 <= SHORT_STEPS_MAX), None)
        if peers:
            verdicts.append(ContestResult(entry, peers[0], prompt))
    return Contest(where, entries, verdicts)


def _entry(name: str, rows: Sequence[RunRow]) -> Contestant:
    figures = ("slowdown_p99", "slowdown_p999", "short_p99", "turns_per_hour")
    medians = (median(getattr(row, figure) or 0.0 for row in rows) for figure in figures)
    return Contestant(name, tuple(sorted(row.point.seed for row in rows)), *medians)
