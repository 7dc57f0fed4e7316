"""`python -m stoker.standins FLEET.json` serves a `FleetSpec` until it is told to stop."""

import asyncio
import gc
import resource
import signal
import sys
from pathlib import Path

import msgspec
import uvloop

from stoker.standins.server import FleetSpec, serving


async def _serve(fleet: FleetSpec) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with serving(fleet):
        # A full collection would put every server in the process behind its clock.
        gc.freeze()
        gc.set_threshold(20_000, 20, 1_000)
        await stop.wait()


if __name__ == "__main__":
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    uvloop.run(_serve(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=FleetSpec)))
