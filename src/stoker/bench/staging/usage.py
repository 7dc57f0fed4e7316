"""What the processes cost: CPU and memory by role, and what the nodes' metrics say."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from stoker.bench.runs import Sample
from stoker.observe.pauses import RECENT_S

HARNESS_ROLES = ("standins", "load")
"""Every other role is the runtime's, or a peer's."""
CPU_STATES = ("user", "nice", "system", "irq", "softirq", "iowait", "steal", "idle")

_SAMPLE_S = 0.5
_SCAN_S = 5.0


class Meter:
    """`roots` gives the role of each process that was started. Descendants share its role."""

    def __init__(self, roots: Callable[[], Mapping[int, str]]) -> None:
        self.samples: list[Sample] = []
        self._roots = roots
        self._live: dict[psutil.Process, str] = {}
        self._forks: dict[psutil.Process, _Forks] = {}
        self._cpu_s: dict[tuple[psutil.Process, str], float] = {}
        self._own: dict[tuple[psutil.Process, str], tuple[float, float, float]] = {}
        """Without its forks: each one's CPU time, the kernel's part, and its wait for a core."""

    async def run(self) -> None:
        """A scan of a thousand workers takes seconds, so only the first sample waits for one."""
        await asyncio.to_thread(self._scan, self._roots())
        await asyncio.gather(self._keep_scanning(), self._keep_sampling())

    async def _keep_scanning(self) -> None:
        while True:
            await asyncio.sleep(_SCAN_S)
            await asyncio.to_thread(self._scan, self._roots())

    async def _keep_sampling(self) -> None:
        while True:
            self.samples.append(await asyncio.to_thread(self._sample))
            await asyncio.sleep(_SAMPLE_S)

    def _scan(self, roots: Mapping[int, str]) -> None:
        roles, commands = dict(roots), dict[int, list[str]]()
        found: dict[int, _Forks] = {}
        originals: dict[int, int] = {}
        for process in psutil.Process().children(recursive=True):  # Parents come first.
            with contextlib.suppress(psutil.Error, OSError):
                parent = process.ppid()
                if role := roles.get(process.pid) or roles.get(parent):
                    roles[process.pid], commands[process.pid] = role, process.cmdline()
                    if commands[process.pid] == commands.get(parent):
                        originals[process.pid] = original = originals.get(parent, parent)
                        found.setdefault(original, _Forks()).add(process)
                    elif commands[process.pid]:  # A zombie has none.
                        self._live[process] = role
        self._forks |= {each: found[each.pid] for each in list(self._live) if each.pid in found}

    def _sample(self) -> Sample:
        live = self._live.copy()  # A scan adds to it meanwhile.
        memory_mb: dict[str, float] = dict.fromkeys(live.values(), 0.0)
        anon_mb = dict(memory_mb)
        for process, role in live.items():
            try:
                times, memory = process.cpu_times(), process.memory_info()
            except psutil.Error:
                del self._live[process]
                continue
            used_s = sum(times[:2])
            self._own[process, role] = used_s, times.system, _runnable_s(process.pid)
            memory_mb[role] += memory.rss / 1e6
            anon_mb[role] += (memory.rss - getattr(memory, "shared", 0)) / 1e6
            if forks := self._forks.get(process):
                used_s += times.children_user + times.children_system + forks.cpu_s()
                memory_mb[role] += forks.memory_mb
                anon_mb[role] += forks.anon_mb
            self._cpu_s[process, role] = max(used_s, self._cpu_s.get((process, role), 0.0))
        cpu_s: dict[str, float] = {}
        for (_, role), seconds in self._cpu_s.items():
            cpu_s[role] = cpu_s.get(role, 0.0) + seconds
        counters = _machine_counters()
        for (process, role), (used_s, system_s, runnable_s) in self._own.items():
            counters[f"{role} {process.pid}"] = used_s
            counters[f"{role} system_s"] += system_s
            counters[f"{role} runnable_s"] += runnable_s
        return Sample(time.time(), cpu_s, memory_mb, anon_mb, dict(counters))


def _runnable_s(pid: int) -> float:
    """How long its main thread has waited for a core. Only Linux says."""
    try:
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    except (OSError, IndexError):
        return 0.0


def _machine_counters() -> defaultdict[str, float]:
    times = psutil.cpu_times()._asdict()
    found = {f"{state}_s": times.get(state, 0.0) for state in CPU_STATES}
    disks, network = psutil.disk_io_counters(), psutil.net_io_counters()
    found["sent_bytes"] = network.bytes_sent if network else 0
    found["disk_bytes"] = disks.write_bytes if disks else 0
    return defaultdict(float, {f"machine {name}": value for name, value in found.items()})


class _Forks:
    """The copies of one process, such as tools' workers, at one scan.

    They share most of their pages, so each counts for its proportional set size. Many end between
    two scans, and the kernel then adds their CPU time to that of their parent's children.
    """

    def __init__(self) -> None:
        self._processes: list[psutil.Process] = []
        self.memory_mb = self.anon_mb = 0.0

    def add(self, process: psutil.Process) -> None:
        self._processes.append(process)
        lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
        mb = {name: int(kib) * 1024 / 1e6 for name, kib, _ in map(str.split, lines)}
        self.memory_mb += mb.get("Pss:", 0.0)
        self.anon_mb += mb.get("Pss_Anon:", 0.0)

    def cpu_s(self) -> float:
        total_s = 0.0
        for process in self._processes:
            with contextlib.suppress(psutil.Error):
                total_s += sum(process.cpu_times()[:2])
        return total_s


class Scraper:
    """Reads the nodes' metrics. `urls` are by name."""

    def __init__(
        self, http: aiohttp.ClientSession, urls: Mapping[str, str], token: str = ""
    ) -> None:
        self._http = http
        self._urls = urls
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._since_start_ms: dict[str, float] = {}
        self._under_load_ms: dict[str, float] = {}
        self._events: dict[str, dict[str, int]] = {}
        self._loaded = False

    async def run(self) -> None:
        """From second 0. The first wait lets start-up pass out of the nodes' recent pauses."""
        await asyncio.sleep(RECENT_S)
        self._loaded = True
        while True:
            await asyncio.gather(*map(self._read, self._urls), asyncio.sleep(0.75 * RECENT_S))

    async def figures(self) -> dict[str, Any]:
        """Each node's longest event-loop pause, and the events that all of them counted."""
        await asyncio.gather(*map(self._read, self._urls))
        events: Counter[str] = Counter()
        for counted in self._events.values():
            events.update(counted)
        found: dict[str, Mapping[str, float]] = {
            "loop_pause_ms": self._since_start_ms,
            "loop_pause_under_load_ms": self._under_load_ms,
            "events": events,
        }
        return {key: dict(sorted(values.items())) for key, values in found.items()}

    async def _read(self, name: str) -> None:
        try:
            async with (
                asyncio.timeout(5),
                self._http.get(f"{self._urls[name]}/metrics", headers=self._headers) as response,
            ):
                response.raise_for_status()
                families = text_string_to_metric_families(await response.text())
        except (aiohttp.ClientError, TimeoutError):
            return
        events = self._events[name] = {}
        for sample in (sample for family in families for sample in family.samples):
            if sample.name == "stoker_events_total":
                events[sample.labels["event"]] = int(sample.value)
            elif sample.name == "stoker_loop_pause_max_seconds":
                _keep_longest(self._since_start_ms, name, sample.value)
            elif sample.name == "stoker_loop_pause_recent_seconds" and self._loaded:
                _keep_longest(self._under_load_ms, name, sample.value)


def _keep_longest(pauses_ms: dict[str, float], name: str, pause_s: float) -> None:
    pauses_ms[name] = max(pauses_ms.get(name, 0.0), round(pause_s * 1000, 1))
