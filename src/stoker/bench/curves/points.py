"""The points of a sweep, from a command's options."""

from collections.abc import Sequence
from math import ceil, inf
from typing import NamedTuple

from stoker.bench.analysis.roofline import roofline
from stoker.bench.curves.rows import Point
from stoker.bench.peers import NAMES
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.runs import KV_ROUTER, POOLED
from stoker.errors import ConfigError
from stoker.policy.registry import load_policy


class Contender(NamedTuple):
    policy: str
    cap: int | None = None
    cap_factor: float | None = None
    sets: tuple[str, ...] = ()


def read_contender(text: str) -> Contender:
    """`NAME[@CAP] [KEY=VALUE]...`. A key with no dot is an option of that policy or peer."""
    head, *options = text.split() or [""]
    policy, _, cap = head.partition("@")
    if policy not in (POOLED, KV_ROUTER, *NAMES):
        load_policy(policy)
    table = "cluster.peer_options" if policy in NAMES else "cluster.policy_options"
    sets = tuple(each if "." in each.partition("=")[0] else f"{table}.{each}" for each in options)
    if not cap:
        return Contender(policy, sets=sets)
    try:
        size = float(cap[:-1]) if cap.endswith("x") else int(cap)
    except ValueError:
        size = 0
    if not 0 < size < inf:
        raise ConfigError(f"--run {text}: a cap is a number of turns, or a factor such as 1.5x")
    if isinstance(size, int):
        return Contender(policy, cap=size, sets=sets)
    return Contender(policy, cap_factor=size, sets=sets)


class Grid:
    """One scenario, at one size. `working_turns` are those of its roofline, if they are known."""

    def __init__(
        self,
        scenario: str,
        sets: Sequence[str] = (),
        scale: float = 1.0,
        speed: float = 1.0,
        sim: bool = False,
        working_turns: float | None = None,
        rig: bool = False,
    ) -> None:
        self._sets = tuple(each for each in sets if not each.startswith("load.sessions"))
        self._scenario = read_scenario(scenario, sets)
        self._scale, self._speed, self._sim, self._rig = scale, speed, sim, rig
        self._working_turns = working_turns
        self.files = {self._scenario.name: scenario}

    def points(
        self, contenders: Sequence[Contender], loads: Sequence[int], seeds: Sequence[int]
    ) -> list[Point]:
        """`pooled` is always simulated."""
        return [
            Point(
                scenario=self._scenario.name,
                mode=self._mode(each),
                policy=each.policy,
                cap=self._cap(each),
                cap_factor=each.cap_factor,
                sessions=load,
                scale=self._scale,
                speed=self._speed,
                seed=seed,
                sets=self._sets + each.sets,
            )
            for seed in seeds
            for each in contenders
            for load in loads
        ]

    def _mode(self, contender: Contender) -> str:
        if self._rig or contender.policy == KV_ROUTER:
            return "rig"
        return "sim" if self._sim or contender.policy == POOLED else "real"

    def _cap(self, contender: Contender) -> int | None:
        if not contender.cap_factor:
            return contender.cap
        if self._working_turns is None:
            self._working_turns = roofline(self._scenario).working_turns
        if not 0 < self._working_turns < inf:
            raise ConfigError("the scenario's work takes no time: give each cap as a number")
        return ceil(contender.cap_factor * self._working_turns)
