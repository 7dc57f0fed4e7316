"""The faults that are done to one machine's processes, by a command on that machine.

Its `serve` starts again whatever ends. Cutting a machine off, or its power, is for whoever runs it.
"""

import asyncio
import contextlib
import time
from pathlib import Path

import aiohttp
import psutil

from stoker.bench.faults.starving import SHARE, UsualCpu, starving
from stoker.bench.remote.checking import connect
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.runs import Struck
from stoker.config import NodeConfig
from stoker.errors import ConfigError

_USUAL_OVER_S = 3.0
_LOOK_S = 0.2


class _Served:
    """A node or a ledger member that `serve` has started."""

    def __init__(self, process: psutil.Process) -> None:
        self.process = process

    def pids(self) -> list[int]:
        with contextlib.suppress(psutil.NoSuchProcess):
            return [self.process.pid, *(each.pid for each in self.process.children(True))]
        return []

    def signal(self, number: int) -> None:
        for pid in self.pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(pid).send_signal(number)


def _served(data: Path) -> dict[str, _Served]:
    """By name. Each was started as `stoker node CONFIG NAME`, with its configuration in `data`.
    A process that is being replaced gives way to its successor."""
    found: dict[str, _Served] = {}
    processes = psutil.process_iter(["cmdline", "create_time"])
    for process in sorted(processes, key=lambda it: it.info["create_time"] or 0):
        match [word for word in process.info["cmdline"] or () if word != "--replace"]:
            case [*_, "stoker", "node", config, name] if Path(config).is_relative_to(data):
                if name not in found or process.pid not in found[name].pids():
                    found[name] = _Served(process)
    if not found:
        raise ConfigError(f"nothing is being served here with `--data {data}`")
    return found


async def starve(data: Path, for_s: float) -> Struck:
    """Give each node and member a tenth of the CPU that it was using."""
    served, usual = _served(data), UsualCpu()
    usual.read(served)
    await asyncio.sleep(_USUAL_OVER_S)
    began_at = time.time()
    with contextlib.ExitStack() as undo:
        for name, each in served.items():
            undo.enter_context(starving(each, SHARE * usual.cores(name, each), lambda: 0))
        await asyncio.sleep(for_s)
    return Struck("starve", began_at, time.time(), victims=sorted(served))


async def deploy(run_spec: RunSpec, data: Path, in_place: bool) -> Struck:
    """SIGTERM the hosts and the nodes of instances, and wait until their successors are ready.
    With `in_place`, `serve` replaces the nodes of instances instead."""

    async def replace(name: str) -> None:
        machine = next(machine for machine, its in run_spec.machines.items() if name in its)
        url, patient = run_spec.url(machine, f"replace/{name}"), aiohttp.ClientTimeout()
        async with http.post(url, timeout=patient, raise_for_status=False) as response:
            if not response.ok:
                raise ConfigError(await response.text())

    async def restart(node: NodeConfig) -> None:
        if in_place and node.role == "instances":
            return await replace(node.name)
        process, url = served[node.name].process, f"https://{node.http}/ready"
        process.terminate()
        while process.is_running():  # noqa: ASYNC110 It is no child of this process.
            await asyncio.sleep(_LOOK_S)
        while True:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with http.head(url):
                    return
            await asyncio.sleep(_LOOK_S)

    served, began_at = _served(data), time.time()
    nodes = [it for it in run_spec.config.nodes if it.name in served and it.role != "global"]
    async with connect(run_spec) as http:
        await asyncio.gather(*map(restart, nodes))
    return Struck("deploy", began_at, time.time(), victims=[it.name for it in nodes])
