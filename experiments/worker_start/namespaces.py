"""Could a PID namespace cover a descendant that has just left its process group?

A writer in a session of its own is frozen with its parent by a cgroup v1 freezer. SIGKILL is made
pending for one target, as a lease's alarm does, and the writes after the thaw are counted.
It needs the right to make a cgroup: python -m experiments.worker_start.namespaces
"""

import asyncio
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil

from tests.sandbox.freezer import Freezer
from tests.sandbox.rig import until

TRIALS = 20
NAMESPACE = ["unshare", "--user", "--map-current-user", "--pid", "--fork"]


async def writes_after_thaw(prefix, target, path):
    path.write_text("")
    freezer = Freezer(1)
    script = f"setsid sh -c 'while :; do echo >> {path}; done' & wait"
    top = subprocess.Popen([*freezer.launcher, *prefix, "sh", "-c", script], stderr=subprocess.PIPE)  # noqa: ASYNC220
    try:
        await until(lambda: path.stat().st_size)
        await freezer.freeze()
        *_, parent, writer = psutil.Process(top.pid), *psutil.Process(top.pid).children(True)
        os.kill((writer if target == "writer" else parent).pid, signal.SIGKILL)
        before = path.stat().st_size
        freezer.thaw()
        await asyncio.sleep(0.1)
        return path.stat().st_size - before
    finally:
        await freezer.close()
        top.communicate()


async def main():
    designs = {
        "the writer's own group has an alarm": ([], "writer"),
        "only its parent's group has one": ([], "parent"),
        "its parent is a PID namespace's init": (NAMESPACE, "parent"),
    }
    with tempfile.TemporaryDirectory() as folder:
        for title, design in designs.items():
            counts = [await writes_after_thaw(*design, Path(folder, "w")) for _ in range(TRIALS)]
            print(f"{title:40} wrote in {sum(map(bool, counts))} of {TRIALS}, up to {max(counts)}")


if __name__ == "__main__":
    asyncio.run(main())
