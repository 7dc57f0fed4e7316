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
    """By name. Each was started as `stoker node CONFIG NAME`, with its configuration in `data`."""
    found: dict[str, _Served] = {}
    for process in psutil.process_iter(["cmdline"]):
        match process.info["cmdline"]:
            case [*_, "stoker", "node", config, name] if Path(config).is_relative_to(data):
                found.setdefault(name, _Served(process))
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


async def deploy(run_spec: RunSpec, data: Path) -> Struck:
    """SIGTERM the hosts and the nodes of instances, and wait until their successors are ready."""

    async def restart(process: psutil.Process, url: str) -> None:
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
        await asyncio.gather(
            *(restart(served[it.name].process, f"https://{it.http}/ready") for it in nodes)
        )
    return Struck("deploy", began_at, time.time(), victims=[it.name for it in nodes])
