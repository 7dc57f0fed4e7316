"""What the processes cost: CPU and memory by role, and what the nodes' metrics say at the end."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from stoker.bench.runs import Sample

HARNESS_ROLES = ("standins", "load")
"""Every other role is the runtime's, or a peer's."""

_SAMPLE_S = 0.5
_SAMPLES_PER_SCAN = 10


class Meter:
    """`roots` gives the role of each process that was started. Descendants share its role."""

    def __init__(self, roots: Callable[[], Mapping[int, str]]) -> None:
        self.samples: list[Sample] = []
        self._roots = roots
        self._live: dict[psutil.Process, str] = {}
        self._cpu_s: dict[tuple[psutil.Process, str], float] = {}

    async def run(self) -> None:
        while True:
            if len(self.samples) % _SAMPLES_PER_SCAN == 0:
                await asyncio.to_thread(self._scan, self._roots())
            self.samples.append(await asyncio.to_thread(self._sample))
            await asyncio.sleep(_SAMPLE_S)

    def _scan(self, roots: Mapping[int, str]) -> None:
        roles = dict(roots)
        for process in psutil.Process().children(recursive=True):  # Parents come first.
            with contextlib.suppress(psutil.Error):
                if role := roles.get(process.pid) or roles.get(process.ppid()):
                    roles[process.pid] = self._live[process] = role

    def _sample(self) -> Sample:
        memory_mb: dict[str, float] = dict.fromkeys(self._live.values(), 0.0)
        anon_mb = dict(memory_mb)
        for process, role in list(self._live.items()):
            try:
                self._cpu_s[process, role] = sum(process.cpu_times()[:2])
                memory = process.memory_info()
                memory_mb[role] += memory.rss / 1e6
                anon_mb[role] += (memory.rss - getattr(memory, "shared", 0)) / 1e6
            except psutil.Error:
                del self._live[process]
        cpu_s: dict[str, float] = {}
        for (_, role), seconds in self._cpu_s.items():
            cpu_s[role] = cpu_s.get(role, 0.0) + seconds
        return Sample(time.time(), cpu_s, memory_mb, anon_mb)


async def scrape(
    http: aiohttp.ClientSession, urls: Mapping[str, str], token: str = ""
) -> dict[str, Any]:
    """Each node's longest event-loop pause, and the events that all of them counted."""
    pauses: dict[str, float] = {}
    events: Counter[str] = Counter()
    headers = {"Authorization": f"Bearer {token}"} if token else {}

    async def read(name: str) -> None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with (
                asyncio.timeout(5),
                http.get(f"{urls[name]}/metrics", headers=headers) as response,
            ):
                response.raise_for_status()
                families = text_string_to_metric_families(await response.text())
            for sample in (sample for family in families for sample in family.samples):
                if sample.name == "stoker_loop_pause_max_seconds":
                    pauses[name] = round(sample.value * 1000, 1)
                elif sample.name == "stoker_events_total":
                    events[sample.labels["event"]] += int(sample.value)

    await asyncio.gather(*map(read, urls))
    return {"loop_pause_ms": dict(sorted(pauses.items())), "events": dict(sorted(events.items()))}
