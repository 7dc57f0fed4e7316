"""A scenario file: its keys, their checks, `--set` and `--scale`."""

import re
import tomllib
from collections.abc import Sequence
from decimal import ROUND_HALF_UP, Decimal
from importlib import resources
from math import ceil, inf
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct, structs

from stoker.bench.planning.distributions import TOKENS_MAX, Distribution, check
from stoker.bench.records import AGENTS_MAX, BIRTH, TURNS_MAX
from stoker.cluster.configuration.tomlfile import convert, naming, read_toml
from stoker.errors import ConfigError
from stoker.standins.spec import ModelSpec

MODEL = "model"
HISTORY_TOOL = "recall_history"
"""The tool whose results make up an old session's chat."""
LEDGER_MEMBERS = 3
MOST = {"turns": TURNS_MAX, "agents": AGENTS_MAX - 1, "steps": BIRTH}
"""What a step's number has room for."""

Count = Annotated[int, Meta(ge=1)]
Tokens = Annotated[int, Meta(ge=0, le=TOKENS_MAX)]
Crowded = Annotated[int, Meta(ge=1, le=1_000_000)]
Amount = Annotated[float, Meta(ge=0, le=1e15)]
Positive = Annotated[float, Meta(gt=0, le=1e15)]
Share = Annotated[float, Meta(ge=0, le=1)]
Style = Literal[
    "plain", "restarting", "children", "openai-agents", "langgraph", "pydantic-ai", "gateway"
]
FRAMEWORK_PACKAGES = {
    "openai-agents": "agents",
    "langgraph": "langchain",
    "pydantic-ai": "pydantic_ai",
}


class _ScenarioTable(Struct, forbid_unknown_fields=True, kw_only=True, omit_defaults=True):
    def _check_distributions(self, *keys: str) -> None:
        for key in keys:
            if (distribution := getattr(self, key)) is not None:
                check(
                    key, distribution, TOKENS_MAX if key.endswith("tokens") else MOST.get(key, inf)
                )


class RunSettings(_ScenarioTable, kw_only=True):
    warmup_s: Amount
    measure_s: Positive
    drain_s: Amount
    unfinished_share: Share = 0.0
    """The drain ends once no more of the measured turns than this are left."""
    slowdown_limit: Positive = 1.2

    @property
    def window_end_s(self) -> float:
        return self.warmup_s + self.measure_s


class Slow(_ScenarioTable, kw_only=True):
    share: Share
    factor: Positive


class Models(_ScenarioTable, kw_only=True):
    """A key that only one kind of engine takes is None if it is left out. `spec` has defaults."""

    engine: Literal["lane", "batched"] = "lane"
    instances: Crowded
    slots: Count
    cache_tokens: Count
    block_tokens: Count
    decode_ms_per_running: Amount = 0.0
    bytes_per_token: Count = 4
    source_text: bool = False
    adapter: Literal["standin", "vllm"] = "standin"
    steps_per_write: Count = 1
    slow: Slow | None = None

    prefill_tokens_per_s: Positive | None = None
    decode_ms_per_token: Amount | None = None
    retention_hints: bool | None = None

    step_ms: Amount | None = None
    decode_ms_per_k_context: Amount | None = None
    prefill_ms_per_k: Amount | None = None
    prefill_ms_per_k_per_k: Amount | None = None
    step_tokens: Count | None = None
    chunk_tokens: Tokens | None = None
    reread_share: Share | None = None
    intake_ms: Amount | None = None
    intake_ms_per_k: Amount | None = None
    frontend_ms: Amount | None = None
    frontend_ms_per_k: Amount | None = None
    frontend_ids_ms_per_k: Amount | None = None
    host_cache_tokens: Annotated[int, Meta(ge=0)] | None = None
    host_load_tokens_per_s: Positive | None = None
    host_cache_shared: bool | None = None
    store_disk_tokens: Annotated[int, Meta(ge=0)] | None = None
    store_disk_tokens_per_s: Positive | None = None

    def __post_init__(self) -> None:
        if self.block_tokens > self.cache_tokens:
            raise ValueError("`block_tokens` is above `cache_tokens`")
        for engine, keys in _REQUIRED.items():
            for key in (*keys, *_OPTIONAL[engine]):
                if engine != self.engine and getattr(self, key) is not None:
                    raise ValueError(f"`{key}` is for the engine `{engine}`, not `{self.engine}`")
        for key in _REQUIRED[self.engine]:
            if getattr(self, key) is None:
                raise ValueError(f"the engine `{self.engine}` needs `{key}`")
        if self.store_disk_tokens and not self.shared_host_blocks:
            raise ValueError(
                "`store_disk_tokens` needs `host_cache_tokens` and `host_cache_shared`"
            )

    def spec(self, time_factor: float = 1.0) -> ModelSpec:
        given = {key: getattr(self, key, None) for key in ModelSpec.__struct_fields__}
        chosen: dict[str, Any] = {key: value for key, value in given.items() if value is not None}
        if self.adapter == "vllm":
            chosen |= {"retention_hints": False, "by_token": True}
        return ModelSpec(**chosen, time_factor=time_factor)

    @property
    def store_tokens(self) -> int:
        """What an operator would state of a store with disks. A stand-in reports its memory."""
        disks = self.store_disk_tokens or 0
        return disks and disks + self.spec().host_cache_tokens

    @property
    def shared_host_blocks(self) -> int:
        """The size of the one host tier of all the servers. 0 if there is no such tier."""
        return self.instances * self.spec().host_blocks if self.host_cache_shared else 0


_REQUIRED = {
    "lane": ("prefill_tokens_per_s", "decode_ms_per_token"),
    "batched": ("step_ms", "decode_ms_per_k_context", "prefill_ms_per_k", "prefill_ms_per_k_per_k"),
}
_OPTIONAL = {
    "lane": ("retention_hints",),
    "batched": (
        *("step_tokens", "chunk_tokens", "reread_share", "intake_ms", "intake_ms_per_k"),
        *("frontend_ms", "frontend_ms_per_k", "frontend_ids_ms_per_k"),
        *("host_cache_tokens", "host_load_tokens_per_s", "host_cache_shared"),
        *("store_disk_tokens", "store_disk_tokens_per_s"),
    ),
}


class SandboxesSpec(_ScenarioTable, kw_only=True):
    instances: Crowded
    slots: Count
    restore_s: Amount = 1.0
    shared: bool | Literal["all"] = "all"
    """The stand-in tools only sleep, so they share workers, and a whole fleet fits one machine.
    True gives each tenant its own workers, and false each call."""
    source_text: bool = False
    slow: Slow | None = None


class Burst(_ScenarioTable, kw_only=True):
    at_s: Amount
    for_s: Amount
    factor: Positive


class LoadSettings(_ScenarioTable, kw_only=True):
    sessions: Crowded
    turns: Distribution | None = None
    think_s: Distribution | None = None
    ramp_s: Amount = 0.0
    bursts: list[Burst] = []
    tenants: Crowded = 1
    tenant_zipf: Amount = 0.0
    stored: Annotated[int, Meta(ge=0, le=2_000_000)] = 0
    stored_tokens: Annotated[int, Meta(ge=0, le=10_000_000)] | None = None
    secure: bool = False
    watched: Share = 0.0
    watch: Literal["all", "one"] = "all"
    trace: str | None = None
    trace_token_scale: Positive = 1.0

    def __post_init__(self) -> None:
        self._check_distributions("turns", "think_s")
        if self.trace is None and (self.turns is None or self.think_s is None):
            raise ValueError("give `turns` and `think_s`, or else `trace`")


class ToolSpec(_ScenarioTable, kw_only=True):
    seconds: Distribution
    result_tokens: Distribution
    session_sigma: Annotated[float, Meta(ge=0, le=20)] = 0.0
    stateful: bool = False
    runs_in: Literal["process", "workspace"] | None = None

    def __post_init__(self) -> None:
        self._check_distributions("seconds", "result_tokens")


class KindSpec(_ScenarioTable, kw_only=True):
    name: str
    share: Amount
    own_tenant: bool = False
    system_tokens: Tokens
    tenant_tokens: Tokens = 0
    brief_tokens: Distribution
    task_tokens: Distribution
    agents: Distribution
    steps: Distribution
    loop: Annotated[list[str], Meta(min_length=1)]
    output_tokens: Distribution
    depends_share: Share = 0.0
    planner_steps: Annotated[int, Meta(ge=0, le=1000)] = 0
    planner_loop: list[str] = []
    history_tokens: Distribution = 0.0
    offered_tools: Annotated[int, Meta(ge=0, le=128)] = 0
    style: Style = "plain"
    tools: dict[str, ToolSpec] = {}

    def __post_init__(self) -> None:
        self._check_distributions("brief_tokens", "task_tokens", "agents", "steps", "output_tokens")
        self._check_distributions("history_tokens")
        for name in self.tools.keys() & {MODEL, HISTORY_TOOL}:
            raise ValueError(f"a tool cannot be named `{name}`")
        for name in self.loop + self.planner_loop:
            if name != MODEL and name not in self.tools:
                raise ValueError(f"`loop` names `{name}`, which is not in `tools`")


Action = Literal[
    "kill", "pause", "drain", "isolate", "mute", "split", "drop-cache", "wipe", "rollback",
    "fill-disk", "slow-disk", "starve", "deploy", "slow",
]  # fmt: skip
Target = Literal["model", "sandbox", "host", "global", "ledger-leader", "ledger-follower", "ledger"]


class Fault(_ScenarioTable, kw_only=True):
    at_s: Amount
    do: Action
    target: Target | None = None
    count: Positive = 1.0
    for_s: Amount | None = None
    """None: never undone."""
    in_place: bool = False
    """In a `deploy`, each node of instances is replaced in place, and not stopped first."""

    def __post_init__(self) -> None:
        if self.in_place and self.do != "deploy":
            raise ValueError("only `deploy` takes `in_place`")
        if (self.do in ("split", "deploy")) != (self.target is None):
            raise ValueError("`split` and `deploy` take no `target`, and other faults need one")
        if self.do == "deploy" and self.for_s is None:
            raise ValueError("`deploy` needs `for_s`, the time that it is spread over")
        if self.do == "drop-cache" and self.target != "model":
            raise ValueError("`drop-cache` needs the target `model`")
        if self.do == "slow" and self.target not in ("model", "sandbox"):
            raise ValueError("`slow` needs the target `model` or `sandbox`")
        if self.do == "drain" and self.target != "host":
            raise ValueError("`drain` needs the target `host`")
        needs_disk = self.loses_disk or self.do in ("fill-disk", "slow-disk")
        if needs_disk and not (self.target or "").startswith("ledger"):
            raise ValueError(f"`{self.do}` needs a ledger target")

    @property
    def loses_disk(self) -> bool:
        return self.do in ("wipe", "rollback")

    @property
    def spares_processes(self) -> bool:
        """It changes only how a stand-in behaves."""
        return self.do in ("drop-cache", "slow")

    @property
    def until_s(self) -> float:
        return inf if self.for_s is None else self.at_s + self.for_s

    @property
    def ledger_candidates(self) -> int:
        """How many members a ledger target chooses from."""
        fewer = {"ledger-leader": 1, "ledger-follower": LEDGER_MEMBERS - 1}
        return fewer.get(self.target or "", LEDGER_MEMBERS)

    def victims(self, candidates: int) -> int:
        """How many of `candidates` it hits."""
        count = Decimal(str(self.count))
        return min(candidates, ceil(count * candidates if count < 1 else count))


class Cluster(_ScenarioTable, kw_only=True):
    """The number of processes of each role. Those left out are sized to the load and the cores."""

    hosts: Count | None = None
    cells: Count | None = None
    """The other numbers are those of all the cells together."""
    ledgers: Literal[0, 1] = 1
    """For each cell. 0: every node in one process, on one embedded replica."""
    globals: Count | None = None
    shards: Count | None = None
    model_nodes: Count | None = None
    sandbox_nodes: Count | None = None
    workers: Count | None = None
    """Tool worker processes of each sandbox node."""
    standins: Count | None = None
    generators: Count | None = None
    commit_every_ms: Annotated[float, Meta(gt=0, le=100)] | None = None
    engine_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 0.0
    """Only in the rig: the mean time of a request's way to its model server and back."""
    frame_log: bool = False
    quota_bytes: Annotated[int, Meta(gt=0)] | None = None
    """The ledger's. A lower one leaves more of a member's disk to its blobs."""
    blob_quota_bytes: Annotated[int, Meta(ge=0)] = 0
    stream_unwatched: bool = True
    lease_grace_s: Annotated[float, Meta(ge=0, le=600)] | None = None
    """Left out, it is what `stoker init` writes."""
    policy_options: dict[str, float] = {}
    peer_options: dict[str, Any] = {}
    """Overrides of a peer's tuned settings."""


class Scenario(_ScenarioTable, kw_only=True):
    name: str
    seed: int
    run: RunSettings
    models: Models
    sandboxes: SandboxesSpec
    load: LoadSettings
    kinds: list[KindSpec] = []
    faults: list[Fault] = []
    cluster: Cluster = msgspec.field(default_factory=Cluster)

    def __post_init__(self) -> None:
        if self.load.trace is None and not any(kind.share for kind in self.kinds):
            raise ValueError("give `kinds`, one with a `share` above 0, or else `load.trace`")
        if self.faults and not self.cluster.ledgers:
            raise ValueError("faults need a replicated ledger, and `cluster.ledgers` is 0")
        most = min(self.models.instances, self.sandboxes.instances) if self.cluster.ledgers else 1
        if (self.cluster.cells or 1) > most:
            raise ValueError("each of `cluster.cells` needs a ledger, a model server and a sandbox")
        losses = [fault for fault in self.faults if fault.loses_disk]
        for fault in losses:
            lost = sum(
                other.victims(other.ledger_candidates)
                for other in losses
                if other.at_s <= fault.at_s <= other.until_s
            )
            if lost > LEDGER_MEMBERS // 2:
                raise ValueError(
                    f"the faults at {fault.at_s:g} s wipe or roll back a majority of the ledger"
                )


def scaled(count: int, scale: float, least: int = 1) -> int:
    return max(least, int((count * Decimal(str(scale))).to_integral_value(ROUND_HALF_UP)))


def read_scenario(
    path: str | Path, sets: Sequence[str] = (), scale: float = 1.0, seed: int | None = None
) -> Scenario:
    """Read a file, or a bundled scenario by its name. `load.trace` comes back absolute."""
    path = _locate(Path(path))
    with naming(path):
        document = read_toml(path)
        for assignment in sets:
            _assign(document, assignment)
        scenario = convert(document, Scenario, strict=False)
    if seed is not None:
        scenario.seed = seed
    if scenario.load.trace is not None:
        scenario.load.trace = str((path.parent / scenario.load.trace).resolve())
    return scale_scenario(scenario, scale)


def _locate(path: Path) -> Path:
    if path.exists():
        return path
    installed = Path(str(resources.files("stoker.bench"))) / "scenarios"
    folder = installed if installed.is_dir() else Path(__file__).parents[4] / "scenarios"
    bundled = {file.stem: file for file in sorted(folder.glob("*.toml"))}
    if path.parent == Path() and path.stem in bundled:
        return bundled[path.stem]
    raise ConfigError(f"{path}: no such file. The bundled scenarios are {', '.join(bundled)}")


def _assign(document: dict[str, Any], assignment: str) -> None:
    key, equals, text = assignment.partition("=")
    if not equals:
        raise ConfigError(f"--set {assignment}: write KEY=VALUE")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    *parents, last = re.sub(r"\[(\d+)\]", r".\1", key.strip()).split(".")
    place: Any = document
    try:
        for part in parents:
            place = place[int(part)] if isinstance(place, list) else place.setdefault(part, {})
        place[int(last) if isinstance(place, list) else last] = value
    except (AttributeError, IndexError, TypeError, ValueError):
        raise ConfigError(
            f"--set {key}: no such key. A list takes an index, as in kinds.0.agents"
        ) from None


def scale_scenario(scenario: Scenario, scale: float) -> Scenario:
    if scale == 1:
        return scenario
    models, sandboxes, load = scenario.models, scenario.sandboxes, scenario.load
    return structs.replace(
        scenario,
        models=structs.replace(models, instances=scaled(models.instances, scale, 2)),
        sandboxes=structs.replace(sandboxes, instances=scaled(sandboxes.instances, scale, 2)),
        load=structs.replace(
            load,
            sessions=scaled(load.sessions, scale),
            tenants=scaled(load.tenants, scale),
            stored=scaled(load.stored, scale, 0),
        ),
    )
