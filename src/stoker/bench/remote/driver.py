"""Plays a scenario against machines that are already serving, and gathers their records."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from pathlib import Path
from statistics import median

import aiohttp
import msgspec
import uvloop

from stoker.bench.analysis.figures import Figures
from stoker.bench.analysis.findings import find
from stoker.bench.analysis.report import write_report
from stoker.bench.remote.machine import MachineRecords
from stoker.bench.remote.relay import placed_generators, relayed
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.runs import Course, Reading, Sample, Struck
from stoker.bench.staging.conductor import Conductor, Say
from stoker.bench.staging.usage import Scraper
from stoker.bench.users.generator import Generator, Generators, generating
from stoker.cluster.configuration.inputs import read_limited
from stoker.cluster.machine.local import Launch
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.errors import ConfigError, Unavailable
from stoker.net.tls import client_context

_PULL_S = 0.5
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5, sock_read=5)
_READY_S = 300.0
_DAY_S = 86_400.0
_CLOCK_PERIOD_S = 10.0
_DRIFT_S = 0.005
"""Allowed for what clocks do between readings."""


class Collector:
    """Copies one machine's records as they grow, so that its loss costs only the last moment's."""

    def __init__(self, http: aiohttp.ClientSession, url: str, folder: Path) -> None:
        self.offsets: dict[str, int] = {}
        self.samples: dict[float, Sample] = {}
        """The last from each start of the machine's server."""
        self.pulled_at = 0.0
        self.lost_at: list[float] = []
        self.clock: dict[int, Reading] = {}
        """The surest reading of each period, since clocks drift."""
        self._http = http
        self._url = url
        self._folder = folder

    async def pull(self) -> bool:
        asked_at = time.time()
        try:
            async with self._http.post(self._url, json=self.offsets) as response:
                fetched = msgspec.msgpack.decode(await response.read(), type=MachineRecords)
        except (aiohttp.ClientError, TimeoutError):
            return False
        least_s, most_s = fetched.answered_at - time.time(), fetched.asked_at - asked_at
        reading = Reading(fetched.asked_at, (least_s + most_s) / 2, (most_s - least_s) / 2)
        period = int(asked_at // _CLOCK_PERIOD_S)
        self.clock[period] = min(
            reading, self.clock.get(period, reading), key=attrgetter("error_s")
        )
        if self.offsets.keys() - fetched.rows.keys():
            self.lost_at.append(self.pulled_at)
        self.offsets = {
            name: self.offsets.get(name, 0) + len(r) for name, r in fetched.rows.items()
        }
        for name, rows in fetched.rows.items():
            if rows:
                self._folder.mkdir(parents=True, exist_ok=True)
                with (self._folder / Path(name).name).open("ab") as file:
                    file.write(rows)
        if fetched.sample:
            self.samples[fetched.started_at] = fetched.sample
        self.pulled_at = asked_at
        return True

    async def keep_pulling(self) -> None:
        while True:
            await self.pull()
            await asyncio.sleep(_PULL_S)


def run_remote(run_spec: RunSpec, out: Path, say: Say) -> Figures:
    if (out / "records").exists():
        raise ConfigError(f"{out} holds another run's records")
    raise_file_limit()
    course = uvloop.run(_drive(run_spec, out, say))
    (out / "course.json").write_bytes(msgspec.json.encode(course))
    say("checking every answer and promise")
    return report_again(out, None)


def report_again(out: Path, faults: Path | None) -> Figures:
    """`out` holds a run's `course.json` and `records`."""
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
    return write_report(course, find(course, out / "records"), out)


async def _drive(run_spec: RunSpec, out: Path, say: Say) -> Course:
    job, config = run_spec.job, run_spec.config
    assert config.tls is not None
    urls = {node.name: f"https://{node.http}" for node in config.nodes}
    connector = aiohttp.TCPConnector(ssl=client_context(config.tls), limit=0)
    async with aiohttp.ClientSession(
        connector=connector, timeout=_TIMEOUT, raise_for_status=True
    ) as http:
        collectors = [
            Collector(http, f"https://{machine}:{run_spec.port}/records", out / "records" / machine)
            for machine in run_spec.machines
        ]
        await _wait_ready(http, urls)
        if not all(await asyncio.gather(*(collector.pull() for collector in collectors))):
            raise Unavailable("some machines do not hand out their records")
        if any(collector.offsets for collector in collectors):
            raise ConfigError("the machines hold an earlier run: serve them again on empty folders")
        course, scraper = Course(job=job), Scraper(http, urls, run_spec.token)
        async with (
            _generating(run_spec, connector, out) as generators,
            asyncio.TaskGroup() as group,
        ):
            tasks = [group.create_task(collector.keep_pulling()) for collector in collectors]
            tasks.append(group.create_task(_keep_sampling(collectors, course.samples)))
            tasks.append(group.create_task(scraper.run()))
            await generators.begin(course)
            say(f"second 0 is at the Unix time {course.epoch_at:.3f}")
            await Conductor(course, time.time, generators.progress, say).conduct()
            course.extras |= await scraper.figures()
            await generators.finish(course)
            for task in tasks:
                task.cancel()
        for collector, reached in zip(
            collectors, await asyncio.gather(*(each.pull() for each in collectors)), strict=True
        ):
            course.records_lost_at += collector.lost_at + ([] if reached else [collector.pulled_at])
        for machine, collector in zip(run_spec.machines, collectors, strict=True):
            readings = list(collector.clock.values())
            usual_s = median(reading.error_s for reading in readings)
            course.clocks[machine] = [each for each in readings if each.error_s <= usual_s]
            course.skew_s = max(course.skew_s, 2 * usual_s + _DRIFT_S)
    course.extras |= {"machines": len(collectors), "processes": run_spec.layout.counts(job)}
    course.extras["reread"] = all(crowd.audits for crowd in run_spec.layout.crowds)
    return course


def _generating(
    run_spec: RunSpec, connector: aiohttp.BaseConnector, out: Path
) -> contextlib.AbstractAsyncContextManager[Generators[Generator]]:
    if placed_generators(run_spec):
        return relayed(run_spec, connector)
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
        await asyncio.sleep(_PULL_S)


async def _keep_sampling(collectors: Sequence[Collector], samples: list[Sample]) -> None:
    while True:
        cpu_s, memory_mb, anon_mb = (Counter[str]() for _ in range(3))
        for starts in (list(collector.samples.values()) for collector in collectors):
            for sample in starts:
                cpu_s.update(sample.cpu_s)
            for sample in starts[-1:]:
                memory_mb.update(sample.memory_mb)
                anon_mb.update(sample.anon_mb)
        samples.append(Sample(time.time(), dict(cpu_s), dict(memory_mb), dict(anon_mb)))
        await asyncio.sleep(_PULL_S)
