"""Does a cgroup for each stateful worker doom a daemon while its node is frozen?

Run `python -m experiments.worker_cgroups.trial` as a user who may make cgroups. It starts a real
sandbox whose method has just started a daemon, and puts that daemon in a cgroup for its worker.
See journal/worker-cgroups.md.
"""

import asyncio
import subprocess
import sys
import tempfile
from contextlib import AsyncExitStack

from stoker.limits import LEASE_WAIT_S
from tests.sandbox.freezer import Freezer
from tests.sandbox.rig import doomed, pids_in


async def trial(version: int) -> str:
    async with AsyncExitStack() as stack:
        effects = f"{stack.enter_context(tempfile.TemporaryDirectory())}/effects"
        node = Freezer(version)
        holder = [sys.executable, "-m", "tests.sandbox.holder", "Counter.start_a_daemon_unseen"]
        process = await asyncio.create_subprocess_exec(
            *node.launcher, *holder, effects, stdout=subprocess.DEVNULL
        )
        stack.push_async_callback(process.wait)
        stack.push_async_callback(node.close)
        worker = Freezer(2)  # Never frozen by itself. Only version 2 has `cgroup.kill`.
        if version == 2:  # What is delegated to a node lies below the node's own cgroup.
            worker._folder.rmdir()
            worker._folder = node._folder / "worker"
            worker._folder.mkdir()
            worker._switch = worker._folder / "cgroup.freeze"
        stack.push_async_callback(worker.close)
        stack.callback(node.thaw)

        (daemon,) = await pids_in(f"{effects}.pids")
        (worker._folder / "cgroup.procs").write_text(str(daemon))
        await node.freeze()
        await asyncio.sleep(LEASE_WAIT_S)
        by_itself = doomed(daemon)
        (worker._folder / "cgroup.kill").write_text("1")
        return f"doomed at the lease's end: {by_itself}; by a write from outside: {doomed(daemon)}"


if __name__ == "__main__":
    for version in (1, 2) * 3:
        print(f"freezer v{version}: {asyncio.run(trial(version))}")
