"""Stand-in model servers that keep the benchmark's records, as processes: `python -m` this FILE."""

import asyncio
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import aiohttp
import msgspec
import uvloop
from msgspec import Struct

from stoker.bench.kit import Kit, Setup, model_name
from stoker.bench.planning.layout import standins_name
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.local import Launch
from stoker.cluster.machine.processes import ChildProcess
from stoker.errors import Unavailable
from stoker.observe.garbage import collect_garbage
from stoker.standins.server import FleetSpec, Served, serving
from stoker.standins.spec import ModelSpec

_READY_S = 120.0


class Posting(Struct):
    """One process's file."""

    fleet: FleetSpec
    setup: Setup


def place_standins(
    groups: Sequence[Sequence[int]],
    specs: Sequence[ModelSpec],
    ip_of: Callable[[str], str],
    port_of: Callable[[str], int] = lambda name: free_port(),
) -> tuple[dict[str, FleetSpec], list[str]]:
    """Each process's servers, by its name, and each model server's URL."""
    fleets, urls = {}, [""] * len(specs)
    for index, group in enumerate(groups):
        name = standins_name(index)
        servers = [Served(model_name(n), port_of(name), specs[n]) for n in group]
        fleets[name] = FleetSpec(servers=servers, host=ip_of(name))
        for n, served in zip(group, servers, strict=True):
            urls[n] = f"http://{ip_of(name)}:{served.port}"
    return fleets, urls


async def drop_caches(urls: Iterable[str]) -> None:
    """A server that another fault has taken down has nothing to drop."""
    async with aiohttp.ClientSession() as http:
        posts = (http.post(f"{url}/reset_prefix_cache") for url in urls)
        await asyncio.gather(*posts, return_exceptions=True)


class Standins:
    def __init__(
        self,
        fleets: dict[str, FleetSpec],
        setup: Setup,
        folder: Path,
        launch: Callable[[str], Launch],
    ) -> None:
        self.children: dict[str, ChildProcess] = {}
        self._folder = folder
        self._launch = launch
        for name, fleet in fleets.items():
            (folder / f"{name}.json").write_bytes(msgspec.json.encode(Posting(fleet, setup)))

    def stop(self) -> None:
        for name in list(self.children):
            self.kill(name)

    def start(self, name: str) -> None:
        command = [sys.executable, "-m", __name__, str(self._folder / f"{name}.json")]
        launch, log = self._launch(name), self._folder / "logs" / f"{name}.log"
        self.children[name] = ChildProcess(command, log, launch.env, launch.prefix)

    def kill(self, name: str) -> None:
        if child := self.children.pop(name, None):
            child.kill()

    def signal(self, name: str, number: int) -> None:
        self.children[name].signal(number)

    def check(self) -> None:
        for name, child in self.children.items():
            if child.exit_code is not None:
                raise Unavailable(f"{name} exited with {child.exit_code}:\n{child.log_tail()}")

    async def wait_ready(self, urls: Iterable[str]) -> None:
        waiting, deadline = list(urls), time.monotonic() + _READY_S
        timeout = aiohttp.ClientTimeout(total=5)
        async with aiohttp.ClientSession(raise_for_status=True, timeout=timeout) as http:
            while waiting:
                if time.monotonic() > deadline:
                    raise Unavailable(f"the stand-in at {waiting[-1]} does not answer")
                try:
                    async with http.get(f"{waiting[-1]}/health"):
                        waiting.pop()
                except (aiohttp.ClientError, TimeoutError):
                    self.check()
                    await asyncio.sleep(0.05)


async def _serve(posting: Posting) -> None:
    kit = Kit(posting.setup)
    async with serving(posting.fleet, kit.record_model, kit.record_made):
        await collect_garbage(lambda: 0)


if __name__ == "__main__":
    uvloop.run(_serve(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=Posting)))
