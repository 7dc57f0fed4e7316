"""One run's result in a line, small enough to keep under version control."""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from stoker.bench.analysis.summary import passed
from stoker.cluster.configuration.inputs import read_limited
from stoker.errors import ConfigError

SHORT_STEPS_MAX = 3.0
_OPTIONS = ("cluster.peer_options", "cluster.policy_options", "models.chunk_tokens")


class Point(Struct, frozen=True, kw_only=True):
    """What was run. `sessions` and `cap` are before scaling."""

    scenario: str
    mode: str
    policy: str
    """A policy's name, or a peer's."""
    cap: int | None
    sessions: int
    scale: float
    speed: float
    seed: int
    sets: tuple[str, ...] = ()
    """Every `--set` but that of the sessions."""
    cap_factor: float | None = None
    """If the cap was given as a multiple of the turns that work at the roofline."""

    @property
    def label(self) -> str:
        if self.cap_factor:
            return f"{self.policy}, cap {self.cap_factor:g}x"
        return self.policy + (f", cap {self.cap:,}" if self.cap else "")

    @property
    def options(self) -> tuple[str, ...]:
        """The `sets` that tune the policy, the peer or the engine, on the same hardware."""
        return tuple(each for each in self.sets if each.startswith(_OPTIONS))

    @property
    def setup(self) -> tuple[str, ...]:
        """The `sets` that change the scenario."""
        return tuple(each for each in self.sets if not each.startswith(_OPTIONS))


_FILE_MIB_MAX = 64


class RunRow(Struct, kw_only=True):
    """`turns_per_hour` is divided by the scale. `sound`: valid, and with no violation."""

    point: Point
    sound: bool
    unfinished: int
    refusals: int
    slowdown_p50: float | None
    slowdown_p99: float | None
    slowdown_p999: float | None
    short_p99: float | None
    short_p99_warm: float | None
    turns_per_hour: float
    cache_hit_rate: float | None
    turns: int | None = None
    """Those that were measured, finished or not."""
    engine: str = "lane"
    slowdown_limit: float = 1.2
    p99_by_kind: dict[str, float | None] = {}
    prefill_ratio: float | None = None
    resources: dict[str, dict[str, float]] = {}


def row_of(report: Mapping[str, Any]) -> RunRow:
    slowdown, short = report["slowdown"], report["short_steps"]
    newer = ("engine", "slowdown_limit", "prefill_ratio", "resources")
    return RunRow(
        point=msgspec.convert({**report, "scenario": report["name"], **report["asked"]}, Point),
        sound=passed(report),
        turns=report["turns"]["asked"],
        unfinished=report["turns"]["unfinished"],
        refusals=report["turns"]["refusals"],
        slowdown_p50=slowdown["p50"],
        slowdown_p99=slowdown["p99"],
        slowdown_p999=slowdown["p999"],
        short_p99=short["p99"],
        short_p99_warm=short["p99_warm"],
        turns_per_hour=round(report["turns_per_hour"] / report["scale"]),
        cache_hit_rate=report["cache_hit_rate"],
        p99_by_kind={kind: own["p99"] for kind, own in slowdown["by_kind"].items()},
        **{key: report[key] for key in newer if key in report},
    )


def read_rows(paths: Iterable[Path]) -> list[RunRow]:
    """Each path is a file of rows, or a run's `report.json`."""
    rows = []
    for path in paths:
        try:
            if path.suffix == ".json":
                rows.append(row_of(msgspec.json.decode(read_limited(path, _FILE_MIB_MAX))))
            else:
                rows += msgspec.json.Decoder(RunRow).decode_lines(read_limited(path, _FILE_MIB_MAX))
        except (OSError, KeyError, TypeError, msgspec.DecodeError) as error:
            raise ConfigError(f"{path} does not hold results: {error}") from None
    return rows


def append_rows(path: Path, rows: Iterable[RunRow]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(rows))
