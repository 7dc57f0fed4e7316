"""A node, in a process of its own, that holds a session and keeps having effects on a file."""

import asyncio
import os
import sys
from pathlib import Path

import uvloop

from stoker.sandbox.killing import watchdog
from tests.sandbox.rig import on, sandboxes


async def main(method, path):
    async with sandboxes() as rig:
        rig.bind()
        stateless = rig.call("sync_tree", {"started": path + ".stateless"})
        result = await rig.call(method, {"path": path}, target=on(1))
        print(result.retry.name, flush=True)
        print(await rig.call("Counter.add", target=on(2, fence=0)), flush=True)
        await asyncio.wait([stateless])


if __name__ == "__main__":
    watchdog._PACKAGE = Path(os.environ.get("WATCHDOG_PACKAGE", watchdog._PACKAGE))
    uvloop.run(main(*sys.argv[1:]))
