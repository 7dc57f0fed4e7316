"""Gathering the machines' records, and checking them.

A session's records come from many machines. So each checker copies, from every machine, those of
its own part of the sessions, and only its findings go to the driver.
"""

import asyncio
import io
import os
import time
from operator import attrgetter
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from msgspec import Struct, structs

from stoker.bench.analysis.evidence import Array, row_type
from stoker.bench.analysis.findings import RunFindings, find
from stoker.bench.records import LAYOUTS, SESSION_SHIFT
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.runs import ClockOffset, Course, Sample
from stoker.net.tls import client_context

PULL_S = 0.5
COPIES = "copies"
"""The folder among a load machine's records that has those which it checks."""
_CLOCK_PERIOD_S = 10.0
_FIRST_READ_ROWS = 16
_ROWS = {layout.suffix: row_type(layout) for layout in LAYOUTS}


class Wanted(Struct):
    """The rows past these offsets, of one of several parts of the sessions. 0 parts: no rows."""

    offsets: dict[str, int]
    part: int = 0
    parts: int = 1


class MachineRecords(Struct):
    started_at: float
    """Tells this start of the machine's server from others."""
    asked_at: float
    answered_at: float
    sample: Sample | None
    rows: dict[str, tuple[int, bytes]]
    """For every file that there is, its new offset and the rows that were wanted."""


def new_rows(records: Path, wanted: Wanted) -> dict[str, tuple[int, bytes]]:
    """Each agent worker has its own files, so there are thousands, and most have nothing new."""
    found = {}
    for name in os.listdir(records):
        if (row := _ROWS.get(name[name.rfind(".") :])) is None:
            continue
        offset, data = wanted.offsets.get(name, 0), b""
        if wanted.parts and (data := _whole_rows(f"{records}/{name}", offset, row.itemsize)):
            offset, rows = offset + len(data), np.frombuffer(data, row)
            # Mixed, since a checker divides its sessions again by their remainders.
            mixed = (rows["step"] >> SESSION_SHIFT) * 2654435761 >> 16
            data = rows[mixed % wanted.parts == wanted.part].tobytes()
        found[name] = offset, data
    return found


def _whole_rows(path: str, offset: int, row_bytes: int) -> bytes:
    """A written row never ends in a zero byte."""
    file = os.open(path, os.O_RDONLY)
    try:
        size, block = 0, _FIRST_READ_ROWS * row_bytes
        while (written := len(os.pread(file, block, offset + size).rstrip(b"\0"))) == block:
            size, block = size + written, 2 * block
        size += written - written % row_bytes
        # The first read may have passed a row just before it was written.
        return os.pread(file, size, offset) if size else b""
    finally:
        os.close(file)


def connect(run_spec: RunSpec) -> aiohttp.ClientSession:
    assert run_spec.config.tls is not None
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=client_context(run_spec.config.tls), limit=0),
        timeout=aiohttp.ClientTimeout(sock_connect=5, sock_read=5),
        raise_for_status=True,
    )


class RecordCollector:
    """Copies one machine's records as they grow, so that its loss costs only the last moment's."""

    def __init__(self, http: aiohttp.ClientSession, url: str, folder: Path, wanted: Wanted) -> None:
        self.wanted = wanted
        self.samples: dict[float, Sample] = {}
        """The last from each start of the machine's server."""
        self.pulled_at = 0.0
        self.lost_at: list[float] = []
        self.restarts: list[tuple[float, float]] = []
        """When it last answered before each, and first answered after."""
        self.clock: dict[int, ClockOffset] = {}
        """The surest reading of each period, since clocks drift."""
        self._http = http
        self._url = url
        self._folder = folder
        self._started_at: float | None = None

    async def pull(self) -> bool:
        asked_at, wanted = time.time(), self.wanted
        try:
            async with self._http.post(self._url, data=msgspec.json.encode(wanted)) as response:
                fetched = msgspec.msgpack.decode(await response.read(), type=MachineRecords)
        except (aiohttp.ClientError, TimeoutError):
            return False
        least_s, most_s = fetched.answered_at - time.time(), fetched.asked_at - asked_at
        reading = ClockOffset(fetched.asked_at, (least_s + most_s) / 2, (most_s - least_s) / 2)
        period = int(asked_at // _CLOCK_PERIOD_S)
        self.clock[period] = min(
            reading, self.clock.get(period, reading), key=attrgetter("error_s")
        )
        if wanted.offsets.keys() - fetched.rows.keys():
            self.lost_at.append(self.pulled_at)
        if self._started_at not in (None, fetched.started_at):
            self.restarts.append((self.pulled_at, asked_at))
        wanted.offsets = {name: offset for name, (offset, _) in fetched.rows.items()}
        for name, (_, rows) in fetched.rows.items():
            if rows:
                self._folder.mkdir(parents=True, exist_ok=True)
                with (self._folder / Path(name).name).open("ab") as file:
                    file.write(rows)
        if fetched.sample:
            self.samples[fetched.started_at] = fetched.sample
        self.pulled_at, self._started_at = asked_at, fetched.started_at
        return True


class Checker:
    def __init__(
        self, http: aiohttp.ClientSession, run_spec: RunSpec, folder: Path, part: int, parts: int
    ) -> None:
        self.collectors = {
            name: RecordCollector(
                http, run_spec.url(name, "records"), folder / name, Wanted({}, part, parts)
            )
            for name in run_spec.machines
        }
        self._folder = folder
        self._gap_s = PULL_S * max(parts / 2, 1)
        self._stopping, self._stopped = asyncio.Event(), asyncio.Event()

    async def collect(self) -> None:
        async def keep_pulling(collector: RecordCollector) -> None:
            while not self._stopping.is_set():
                await collector.pull()
                await asyncio.sleep(self._gap_s)
            if not await collector.pull():
                collector.lost_at.append(collector.pulled_at)

        await asyncio.gather(*map(keep_pulling, self.collectors.values()))
        self._stopped.set()

    async def finish(self) -> list[float]:
        """Returns when machines were last heard from, whose later records are gone."""
        self._stopping.set()
        await self._stopped.wait()
        return [at for collector in self.collectors.values() for at in collector.lost_at]

    async def find(self, course: Course) -> bytes:
        lost_at = course.records_lost_at + await self.finish()
        course = structs.replace(course, records_lost_at=lost_at)
        findings = await asyncio.to_thread(find, course, self._folder)
        return msgspec.msgpack.encode(findings, enc_hook=_save)


def decode_findings(data: bytes) -> RunFindings:
    return msgspec.msgpack.decode(
        data, type=RunFindings, dec_hook=lambda _, it: np.load(io.BytesIO(it))
    )


def _save(array: Array) -> bytes:
    np.save(file := io.BytesIO(), array)
    return file.getvalue()
