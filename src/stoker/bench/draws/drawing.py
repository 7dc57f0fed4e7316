"""Draws a scenario, fits its fleet and its length to a budget, and loads it by its roofline."""

from dataclasses import dataclass
from itertools import count
from math import ceil
from pathlib import Path

import msgspec
import tomli_w

from stoker.bench.analysis.demand import SANDBOX_S
from stoker.bench.analysis.roofline import MeanTurn, Roofline, mean_turn, roofline
from stoker.bench.draws import ranges
from stoker.bench.draws.dice import Dice
from stoker.bench.draws.ranges import Table
from stoker.bench.planning.scenario import Scenario
from stoker.errors import ConfigError

STEPS_MAX = 1_000_000
"""In a run that stays at the roofline until its drain is used up."""
TURN_STEPS = 10
"""What a turn costs to simulate besides its steps."""
WINDOW_TURNS = 800
"""At the roofline, so that half of it still leaves a few turns above the 99th percentile."""
SERVERS_LEAST = 4
SESSIONS_LEAST = 20

_SAMPLE_STEPS = 60_000
_SANDBOX_SLOTS_LEAST = 16
_SLOWDOWN_LIMITS = {"lane": 1.2, "batched": 4.0}


@dataclass(frozen=True, slots=True)
class Draw:
    seed: int
    document: Table
    roofline: Roofline
    load: float
    """Its sessions over those of the roofline."""

    @property
    def name(self) -> str:
        return str(self.document["name"])

    @property
    def sessions(self) -> int:
        return int(self.document["load"]["sessions"])

    @property
    def note(self) -> str:
        models = self.document["models"]
        tier = "shared" if models.get("host_cache_shared") else "host"
        engine = models["engine"] + f" with a {tier} tier" * ("host_cache_tokens" in models)
        return f"{engine}, load {self.load:g} of {self.roofline.resource}"

    def text(self) -> str:
        return (
            f"# Drawn by `stoker bench --draw {self.seed}`. The load is {self.load:g} times that "
            f"of the roofline,\n# where the resource that binds is {self.roofline.resource}.\n"
        ) + tomli_w.dumps(self.document)

    def write(self, folder: Path) -> Path:
        path = folder / f"{self.name}.toml"
        try:
            folder.mkdir(parents=True, exist_ok=True)
            path.write_text(self.text())
        except OSError as error:
            raise ConfigError(f"cannot write to {folder}: {error}") from None
        return path


def draw(seed: int) -> Draw:
    """A workload that the budget has no room for is drawn again. The load has no say in that."""
    dice = Dice(str(seed))
    attempts = (_attempt(dice / attempt, seed) for attempt in count())
    document, limit = next(filter(None, attempts))
    load, run = dice.log_uniform("load", 0.5, 2), document["run"]
    document["load"]["sessions"] = round(load * limit.sessions)
    document["load"]["bursts"] = ranges.bursts(dice / "bursts", run["warmup_s"], run["measure_s"])
    return Draw(seed, document, limit, load)


def steps_at_most(run: Table, limit: Roofline) -> float:
    length_s = float(run["warmup_s"] + run["measure_s"] + run["drain_s"])
    return length_s * limit.turns_per_s * (limit.turn.steps + TURN_STEPS)


def shape(dice: Dice, seed: int) -> Table:
    """A scenario whose sizes, length and load are still to be fitted to its work."""
    kinds, load = ranges.kinds(dice / "kinds"), ranges.load(dice / "load")
    longest = max(ranges.longest_chat(kind, load["turns"]["max"]) for kind in kinds)
    return {
        "name": f"draw-{seed}",
        "seed": seed,
        "run": {"warmup_s": 0, "measure_s": 1, "drain_s": 0},
        "models": ranges.models(dice / "models", longest),
        "sandboxes": ranges.sandboxes(dice / "sandboxes"),
        "load": load,
        "kinds": kinds,
    }


def _attempt(dice: Dice, seed: int) -> tuple[Table, Roofline] | None:
    document = shape(dice, seed)
    models, turn = document["models"], mean_turn(_scenario(document), _SAMPLE_STEPS)
    for servers in range(models["instances"], SERVERS_LEAST - 1, -1):
        sized = document | {"models": models | {"instances": servers}}
        sized["sandboxes"] = _sandboxes(sized, turn, dice.log_uniform("tool_pressure", 0.35, 1.3))
        limit = roofline(_scenario(sized), turn)
        sized["run"] = _run(limit) | {"slowdown_limit": _SLOWDOWN_LIMITS[models["engine"]]}
        if steps_at_most(sized["run"], limit) <= STEPS_MAX:
            return (sized, limit) if limit.sessions >= SESSIONS_LEAST else None
    return None


def _scenario(document: Table) -> Scenario:
    return msgspec.convert(document, Scenario)


def _sandboxes(document: Table, turn: MeanTurn, pressure: float) -> Table:
    """`pressure` is the share of their slots that tools need when the model servers are full."""
    limits = roofline(_scenario(document), turn).limits
    del limits["sandbox_slots"]
    slots = min(limits.values()) * turn.demand[SANDBOX_S] / pressure
    drawn: Table = document["sandboxes"]
    instances = max(2, min(drawn["instances"], int(slots / _SANDBOX_SLOTS_LEAST)))
    each = max(_SANDBOX_SLOTS_LEAST, ceil(slots / instances))
    return drawn | {"instances": instances, "slots": each}


def _run(limit: Roofline) -> Table:
    """At twice the roofline a turn that waits its turn takes a think time and two floors, on
    average. The drain allows twice that, and more for the longest turns."""
    floor_s, think_s = limit.turn.floor_s, limit.turn.think_s
    return {
        "warmup_s": _tens(max(120, 2 * floor_s + think_s / 2)),
        "measure_s": _tens(max(300, 2 * floor_s, think_s, WINDOW_TURNS / limit.turns_per_s)),
        "drain_s": _tens(max(600, 2 * think_s + 8 * floor_s)),
    }


def _tens(seconds: float) -> int:
    return 10 * ceil(seconds / 10)
