"""What the workload's code and the stand-ins know of a run, in whichever process they are."""

import gc
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from random import SystemRandom
from typing import Literal
from weakref import ref

from msgspec import Struct

from stoker.bench.records import GOES_ON, Recorder, Seen
from stoker.standins.source import source
from stoker.standins.spec import CONTINUED, Record
from stoker.standins.text import text

MODEL_POOL = "coder"
ROOT_AGENT = "assistant"
RESTARTING_AGENT = "restarting_assistant"


class Setup(Struct):
    tools: list[tuple[str, bool]]
    """Each tool's name, and whether it is stateful."""
    bytes_per_token: int
    speed: float
    restore_s: float
    slow_sandboxes: dict[str, float]
    records: str
    shared: bool | Literal["all"] = "all"
    """That option of the tools and the workspace."""
    source_text: bool = False
    """Whether tools return source code."""
    source_prompts: bool = False
    offered_tools: int = 0
    """The most that any kind offers."""
    labelled: bool = False
    """Whether agents label their output, for viewers."""
    places: list[str] = []
    """The values of `runs_in` that are in use."""
    frameworks: list[tuple[str, int]] = []
    """Each style that is a framework, with the number of tools that a kind offers in it."""


@contextmanager
def collecting_seldom() -> Iterator[None]:
    """The default collector takes a sixth of a simulation, and makes a load generator late."""
    thresholds = gc.get_threshold()
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
        gc.unfreeze()


def agent_label(index: int) -> str:
    return f"agent-{index}" if index else "planner"


def tenant_name(index: int) -> str:
    return f"tenant-{index}"


def model_name(index: int) -> str:
    return f"model-{index}"


def sandbox_name(index: int) -> str:
    return f"sandbox-{index}"


@cache
def instance_index(name: str) -> int:
    return int(name.rpartition("-")[2])


class Kit:
    """`life` names the present start of the machine that a tool runs on."""

    def __init__(
        self,
        setup: Setup,
        wall: Callable[[], float] = time.time,
        life: Callable[[], object] | None = None,
    ) -> None:
        self.setup = setup
        self.wall = wall
        node = os.getppid()  # Its forker imports the workload, and its workers come and go.
        self.life = life or (lambda: node)
        self.recorder = Recorder(setup.records)
        self._restamp()
        os.register_at_fork(after_in_child=partial(_restamp_if_alive, ref(self)))
        text(0, 1)  # Builds the corpus now, so that no step waits for it.
        if setup.source_text or setup.source_prompts:
            source(0, 1)

    def _restamp(self) -> None:
        self._stamp = SystemRandom().getrandbits(30) << 32

    def stamp(self) -> int:
        """A number that no other call gives, in this process or another."""
        self._stamp += 1
        return self._stamp

    def record_delivery(self, step: int, value: int, incarnation: int, waited_s: float) -> None:
        self.recorder.deliveries.add(step, value, incarnation, waited_s, self.wall())

    def record_visit(self, event: Seen, step: int, value: int = 0) -> None:
        self.recorder.visits.add(step, value, event, self.wall())

    def record_made(self, tag: str, key: int, offset: int, at: float) -> None:
        self.recorder.made.add(
            int(tag.removesuffix(CONTINUED), 16), key ^ offset if offset else 0, at
        )

    def record_model(self, record: Record) -> None:
        """For stand-in model servers. Requests that only warm a cache have no tag."""
        tag, goes_on, _ = record.tag.partition(CONTINUED)
        step, instance = int(tag or "0", 16), instance_index(record.instance)
        holder = GOES_ON if goes_on else 0
        if record.event == "started":
            if tag:
                self.recorder.starts.add(step, instance, holder, record.started_at)
            return
        self.recorder.work.add(
            step,
            instance,
            record.prefilled_tokens,
            record.loaded_tokens,
            record.busy_s,
            record.at - record.started_at,
            record.started_at,
            record.at,
        )
        if record.tag:
            self.recorder.ends.add(
                step,
                instance,
                holder,
                record.event == "finished",
                record.prompt_tokens,
                record.cached_tokens,
                record.started_at - record.arrived_at + record.paused_s,
                record.at - record.started_at - record.paused_s,
                record.lag_s,
                record.started_at,
                record.at,
            )


def _restamp_if_alive(kit: ref[Kit]) -> None:
    """Tools' workers are forks of one process, which has imported the workload."""
    if alive := kit():
        alive._restamp()
