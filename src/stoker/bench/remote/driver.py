"""Plays a scenario against machines that are already serving, and gathers their records."""

import asyncio
import contextlib
import io
import signal
import time
from pathlib import Path
from statistics import median

import aiohttp
import msgspec
import uvloop

from stoker.bench.analysis.figures import Figures
from stoker.bench.analysis.findings import RunFindings, find, merge
from stoker.bench.analysis.report import write_report
from stoker.bench.kit import instance_index
from stoker.bench.records import WORK
from stoker.bench.remote.checking import PULL_S, Checker, connect, decode_findings
from stoker.bench.remote.relay import placed_generators, relayed
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.remote.watching import keep_sampling, recovered_at, watch_members
from stoker.bench.runs import Course, Struck
from stoker.bench.staging.conductor import Conductor, Say
from stoker.bench.staging.usage import Scraper
from stoker.bench.users.generator import Generator, LoadGenerators, generating
from stoker.cluster.configuration.inputs import read_limited
from stoker.cluster.machine.local import Launch
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.config import SANDBOX_POOL
from stoker.errors import ConfigError, Unavailable

_READY_S = 300.0
_DAY_S = 86_400.0
_TOGETHER_S = 10.0
"""Machines that stop within this time of each other count as one fault."""
_DRIFT_S = 0.005
"""Allowed for what clocks do between readings."""


def run_remote(run_spec: RunSpec, out: Path, say: Say) -> Figures:
    if (out / "records").exists() or (out / "course.json").exists():
        raise ConfigError(f"{out} holds another run's records")
    out.mkdir(parents=True, exist_ok=True)
    raise_file_limit()
    course = uvloop.run(_drive(run_spec, out, say))
    (out / "course.json").write_bytes(msgspec.json.encode(course))
    say("checking every answer and promise")
    return report_again(out, None, run_spec)


def report_again(out: Path, faults: Path | None, run_spec: RunSpec | None = None) -> Figures:
    """`out` holds a run's `course.json`, and its `records` unless other machines check them."""
    try:
        course = msgspec.json.decode((out / "course.json").read_bytes(), type=Course)
        if faults:
            course.struck = msgspec.json.decode(
                read_limited(faults).decode("utf-8-sig"), type=list[Struck]
            )
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the run or its faults: {error}") from None
    for fault in course.struck if faults else ():
        if not course.epoch_at - _DAY_S < fault.began_at < course.ended_at + _DAY_S:
            raise ConfigError(
                f"{faults}: a fault began at {fault.began_at:.0f}, but the run went from "
                f"{course.epoch_at:.0f} to {course.ended_at:.0f}. Give Unix time in seconds"
            )
    for fault in course.struck:
        fault.recovered_at = fault.recovered_at or recovered_at(course, fault)
    if run_spec and run_spec.checkers:
        return write_report(course, uvloop.run(_gather_findings(run_spec, course)), out)
    if not (out / "records").exists():
        raise ConfigError(
            "this run's records are on its load machines: pass --plan while they serve"
        )
    return write_report(course, find(course, out / "records"), out)


async def _gather_findings(run_spec: RunSpec, course: Course) -> RunFindings:
    async def ask(machine: str) -> RunFindings:
        url, patient = run_spec.url(machine, "findings"), aiohttp.ClientTimeout()
        try:
            async with http.post(url, data=io.BytesIO(body), timeout=patient) as response:
                return decode_findings(await response.read())
        except aiohttp.ClientError as error:
            raise Unavailable(
                f"{machine} did not check its records, so run `report`: {error}"
            ) from None

    body = msgspec.json.encode(msgspec.structs.replace(course, samples=[], machine_samples={}))
    async with connect(run_spec) as http:
        return merge(await asyncio.gather(*map(ask, run_spec.checkers)))


async def _drive(run_spec: RunSpec, out: Path, say: Say) -> Course:
    job, config = run_spec.job, run_spec.config
    urls = {node.name: f"https://{node.http}" for node in config.nodes}
    async with connect(run_spec) as http:
        checker = Checker(http, run_spec, out / "records", 0, 0 if run_spec.checkers else 1)
        collectors = list(checker.collectors.values())
        await _wait_ready(http, urls)
        say("every node is ready: opening the starting sessions")
        if not all(await asyncio.gather(*(collector.pull() for collector in collectors))):
            raise Unavailable("some machines do not hand out their records")
        files = (name for collector in collectors for name in collector.wanted.offsets)
        if not all(name.endswith(WORK.suffix) for name in files):  # Adapters probe their servers.
            raise ConfigError("the machines hold an earlier run: serve them again on empty folders")
        course, scraper = Course(job=job), Scraper(http, urls, run_spec.token)
        async with contextlib.AsyncExitStack() as stack:
            # From the start, since clocks drift during a long preparation too.
            collecting = asyncio.create_task(checker.collect())
            stack.callback(collecting.cancel)
            starting = _generating(run_spec, http.connector, out, say)
            generators = await stack.enter_async_context(starting)
            group = await stack.enter_async_context(asyncio.TaskGroup())
            group.create_task(asyncio.wait_for(collecting, None))  # Its failure ends the run.
            await generators.begin(course)
            watchers = [keep_sampling(checker.collectors, course), scraper.run()]
            watchers += [watch_members(config, each, course, say) for each in config.ledgers]
            tasks = [group.create_task(watcher) for watcher in watchers]
            say(f"second 0 is at the Unix time {course.epoch_at:.3f}")
            conductor = Conductor(course, time.time, generators.progress, say)
            asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, conductor.cut_short)
            await conductor.conduct()
            course.extras |= await scraper.figures()
            say("reading the open sessions again")
            began_at = time.time()
            await generators.finish(course)
            course.extras["last_reading_s"] = round(time.time() - began_at, 1)
            for task in tasks:
                task.cancel()
            course.records_lost_at = await checker.finish()
        course.struck = _restarts(run_spec, checker)
        for machine, collector in checker.collectors.items():
            readings = list(collector.clock.values())
            usual_s = median(reading.error_s for reading in readings)
            course.clocks[machine] = [each for each in readings if each.error_s <= usual_s]
            course.skew_s = max(course.skew_s, 2 * usual_s + _DRIFT_S)
    course.extras |= {"machines": len(collectors), "processes": run_spec.layout.counts(job)}
    course.extras["reread"] = all(crowd.audits for crowd in run_spec.layout.crowds)
    return course


def _restarts(run_spec: RunSpec, checker: Checker) -> list[Struck]:
    """A machine whose server has started again has lost all its processes, as to a power cut."""
    faults: list[Struck] = []
    stops = ((*times, name) for name, it in checker.collectors.items() for times in it.restarts)
    for began_at, ended_at, machine in sorted(stops):
        if not faults or began_at > faults[-1].began_at + _TOGETHER_S:
            faults.append(Struck("restart", began_at, ended_at))
        fault, names = faults[-1], run_spec.machines[machine]
        fault.ended_at = max(fault.ended_at, ended_at)
        fault.victims += names
        for node in run_spec.config.nodes:
            for each in node.instances if node.name in names else ():
                hit = fault.sandboxes if each.pool == SANDBOX_POOL else fault.models
                hit.append(instance_index(each.name))
    return faults


def _generating(
    run_spec: RunSpec, connector: aiohttp.BaseConnector | None, out: Path, say: Say
) -> contextlib.AbstractAsyncContextManager[LoadGenerators[Generator]]:
    if placed_generators(run_spec):
        return relayed(run_spec, connector, say)
    records = out / "records" / "driver"
    charges = [run_spec.load_spec(index, records) for index in range(len(run_spec.layout.crowds))]
    return generating(charges, lambda name: Launch(), out / "logs")


async def _wait_ready(http: aiohttp.ClientSession, urls: dict[str, str]) -> None:
    waiting, deadline = dict(urls), time.monotonic() + _READY_S
    while waiting:
        if time.monotonic() > deadline:
            raise Unavailable(f"not ready after {_READY_S:.0f} s: {', '.join(waiting)}")
        name = next(iter(waiting))
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with http.head(f"{waiting[name]}/ready"):
                del waiting[name]
                continue
        await asyncio.sleep(PULL_S)
