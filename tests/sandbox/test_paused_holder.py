"""What a node's tools do when the node itself is paused or killed."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from stoker.limits import LEASE_WAIT_S
from tests.sandbox.rig import alive, pids_in, until
from tests.sandbox.tools_app import TREE_SIZE

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs the kernel's tethers")


@pytest.fixture
async def holder(tmp_path):
    path = str(tmp_path / "effects")
    command = [sys.executable, "-m", "tests.sandbox.holder", path]
    node = psutil.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True)
    try:
        node.stateful = await pids_in(path + ".pids", 2)
        node.stateless = await pids_in(path + ".stateless", TREE_SIZE)
        node.family = node.children(recursive=True)
        yield node
    finally:
        send([node, *getattr(node, "family", ())], signal.SIGKILL)
        node.communicate()


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@pytest.mark.parametrize("paused", ["the controller", "every process"])
async def test_a_paused_holder_is_dead_before_the_host_stops_waiting(holder, paused, tmp_path):
    frozen = [holder, *holder.family] if paused == "every process" else [holder]
    send(frozen, signal.SIGSTOP)
    await until(lambda: not any(map(alive, holder.stateful)), LEASE_WAIT_S)
    effects = (tmp_path / "effects").read_text()
    send(frozen, signal.SIGCONT)
    assert await asyncio.to_thread(holder.stdout.readline) == "FREE\n"
    assert await asyncio.to_thread(holder.stdout.readline) == "unbound\n"
    assert (tmp_path / "effects").read_text() == effects
    assert all(map(alive, holder.stateless))


async def test_a_worker_that_wakes_before_the_fuse_can_kill_it_does_nothing(holder, tmp_path):
    """As under a cgroup v1 freezer. Holding the fuse's pipes open keeps its tethers whole."""
    (fuse,) = (each for each in holder.family if "fuse_main" in " ".join(each.cmdline()))
    worker = next(p for p in holder.family if p.pid in holder.stateful and p.name() != "sh")
    pipes = [end for end in Path(f"/proc/{fuse.pid}/fd").iterdir() if is_tether(end)]  # noqa: ASYNC240
    with ExitStack() as held:
        for end in pipes:
            held.callback(os.close, os.open(end, os.O_RDWR))
        send([holder, *holder.family], signal.SIGSTOP)
        await until(lambda: not alive(fuse.pid))
        effects = (tmp_path / "effects").read_text()
        assert alive(worker.pid)
        worker.resume()
        await until(lambda: not alive(worker.pid), 20)
        assert (tmp_path / "effects").read_text() == effects


async def test_workers_and_all_their_descendants_die_with_the_node(holder):
    """The worker has a tether, of two descriptors, for its child and for each of two daemons."""
    worker = psutil.Process(holder.stateless[-1]).parent()
    descriptors = Path(f"/proc/{worker.pid}/fd")
    await until(lambda: sum(map(is_tether, descriptors.iterdir())) == 6)
    holder.kill()
    await until(lambda: not any(alive(process.pid) for process in holder.family))


def is_tether(descriptor):
    with suppress(OSError):
        flags = (descriptor.parent.with_name("fdinfo") / descriptor.name).read_text().split()[3]
        return bool(int(flags, 8) & os.O_ASYNC)
    return False
