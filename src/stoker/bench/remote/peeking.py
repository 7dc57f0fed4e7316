"""Figures of a run that is still going on, from a sample of the records on one load machine."""

import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.analysis.figures import Figures, stretch
from stoker.bench.analysis.findings import examine
from stoker.bench.records import LAYOUTS, SESSION_SHIFT, Seen
from stoker.bench.runs import Course, RunRequest
from stoker.errors import ConfigError

_COPIED_S = 10.0
"""Records that are younger may not have been copied from every machine yet."""
_SKEW_S = 0.05
"""Only the driver knows how the machines' clocks differ."""


def peek(
    job: RunRequest, copies: Path, epoch_at: float, every_s: float, one_in: int
) -> Iterator[Figures]:
    """Each stretch of the run so far. Nothing is checked, since the records are not whole yet."""
    ended_at = time.time() - _COPIED_S
    if (now_s := (ended_at - epoch_at) * job.speed) <= 0 or not copies.is_dir():
        raise ConfigError(f"{copies} has no records of a run yet: look on a --load machine, later")
    run = replace(job.scenario.run, warmup_s=0, measure_s=now_s)
    job = replace(job, scenario=replace(job.scenario, run=run))
    course = Course(job=job, epoch_at=epoch_at, ended_at=ended_at, skew_s=_SKEW_S)
    evidence = read_evidence(course, copies, 0, one_in)
    asked = evidence.seen(Seen.ASKED)
    playing = np.unique(asked["step"][asked["at"] >= epoch_at] >> SESSION_SHIFT)
    for name in (layout.name for layout in LAYOUTS):
        rows = getattr(evidence, name)
        setattr(evidence, name, rows[np.isin(rows["step"] >> SESSION_SHIFT, playing)])
    findings = examine(course, evidence)
    for begins_s in np.arange(0, now_s, every_s).tolist():
        yield stretch(course, findings, begins_s, min(begins_s + every_s, now_s))
