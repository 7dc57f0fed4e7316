"""One benchmark run from start to finish."""

import shutil
import sys
import tempfile
import time
from importlib.util import find_spec
from pathlib import Path

import msgspec
import uvloop

from stoker.bench.analysis.figures import Figures, measured
from stoker.bench.analysis.findings import find
from stoker.bench.analysis.losses import read_losses
from stoker.bench.analysis.report import write_report
from stoker.bench.analysis.summary import passed
from stoker.bench.kit import collecting_seldom
from stoker.bench.planning.layout import ProcessLayout, lay_out, usable_cores
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import FRAMEWORK_PACKAGES
from stoker.bench.runs import KV_ROUTER, POOLED, Course, RunRequest
from stoker.bench.staging.conductor import Say
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.errors import ConfigError
from stoker.policy.registry import load_policy

SIM_CORES = 32
"""A simulation has the processes of a machine of this size, whichever machine it runs on."""


def run_job(job: RunRequest, out: Path, say: Say, keep: bool = False) -> Figures:
    """Writes the report and the logs to `out`. The cluster's data and the records are removed,
    but for `keep`, and the records of a run that failed."""
    _check(job)
    plan = WorkPlan(job.scenario)
    layout = lay_out(job, plan, SIM_CORES if job.sim else usable_cores())
    try:
        out.mkdir(parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(prefix="run-", dir=out)).resolve()
    except OSError as error:
        raise ConfigError(f"cannot write to {out}: {error}") from None
    for stale in ("report.json", "turns.jsonl"):
        (out / stale).unlink(missing_ok=True)
    (folder / "logs").mkdir()
    kept = {"logs"}
    try:
        began = time.monotonic()
        course = _play(job, plan, layout, folder, say)
        course.extras["wall_s"] = round(time.monotonic() - began, 1)
        (folder / "course.json").write_bytes(msgspec.json.encode(course))
        say("working out the figures" if job.rig else "checking every answer and promise")
        findings = find(course, records := folder / "records")
        lost = read_losses(course, measured(course, findings), records) if job.rig else None
        report = write_report(course, findings, out, lost)
        if not passed(report):
            kept |= {"records", "course.json"}
        return report
    finally:
        if not keep:
            _tidy(folder, kept)


def _check(job: RunRequest) -> None:
    if job.rig and not all(fault.spares_processes for fault in job.scenario.faults):
        raise ConfigError(
            "the rig's only faults are `drop-cache` and `slow`: use --sim, or --set 'faults=[]'"
        )
    if not job.sim and any(fault.do == "slow" for fault in job.scenario.faults):
        raise ConfigError("`slow` needs --sim or --rig. On real processes, use `starve`")
    if job.rig and (job.speed != 1 or job.peer):
        peers = "`kv-router`, `sticky` and `blind`"
        raise ConfigError(f"the rig takes no --speed or --peer. Its peers are {peers}")
    if job.policy == KV_ROUTER and not job.rig:
        raise ConfigError("`kv-router` looks into the stand-ins' caches: add --rig")
    for do in {fault.do for fault in job.scenario.faults} & {"fill-disk", "slow-disk", "starve"}:
        if job.sim or sys.platform != "linux":
            raise ConfigError(f"`{do}` needs real processes on Linux: run without --sim")
    if job.policy == POOLED and not job.sim:
        raise ConfigError("`pooled` is a yardstick that no real fleet can match: add --sim")
    for kind in job.scenario.kinds if not (job.peer or job.rig) else ():
        package = FRAMEWORK_PACKAGES.get(kind.style)
        if package and kind.share and not find_spec(package):
            raise ConfigError(
                f"the style `{kind.style}` needs `{package}`: install Stoker's `dev` extra"
            )
    if not job.peer:
        load_policy(job.runtime_policy)
        return
    from stoker.bench.peers import NAMES

    if job.peer not in NAMES:
        raise ConfigError(f"there is no peer {job.peer!r}; there are {', '.join(NAMES)}")
    if job.sim or any(fault.do != "drop-cache" for fault in job.scenario.faults):
        raise ConfigError("a peer is a real router: it runs without --sim, and without faults")


def _play(job: RunRequest, plan: WorkPlan, layout: ProcessLayout, folder: Path, say: Say) -> Course:
    models, sandboxes = job.scenario.models, job.scenario.sandboxes
    say(
        f"{job.scenario.name}: {job.scenario.load.sessions:,} sessions, {models.instances} model "
        f"servers, {sandboxes.instances} sandboxes, {job.peer or f'{layout.hosts} hosts'}"
    )
    if job.sim:
        from stoker import sim
        from stoker.bench.rig.playing import play
        from stoker.bench.staging.simulated import simulate

        stage = play if job.rig else simulate
        with collecting_seldom():
            course = sim.run(stage(job, plan, layout, folder / "records", say))
    else:
        from stoker.bench.staging.real import RealRun

        raise_file_limit()
        course = uvloop.run(RealRun(job, plan, layout, folder, say).run())
    course.extras["processes"] = {"host": layout.hosts} if job.rig else layout.counts(job)
    return course


def _tidy(folder: Path, kept: set[str]) -> None:
    for path in folder.iterdir():
        if path.is_file():
            if path.name not in kept:
                path.unlink()
        elif path.name not in kept or not any(path.iterdir()):
            shutil.rmtree(path)
    if not any(folder.iterdir()):
        folder.rmdir()
