"""What a node's tools do when the node itself is paused, frozen or killed."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from stoker.limits import LEASE_WAIT_S
from stoker.sandbox import killing
from tests.needs import cannot_run
from tests.sandbox.freezer import Freezer
from tests.sandbox.rig import alive, doomed, pids_in, until
from tests.sandbox.tools_app import TREE_SIZE, WRITERS

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs the kernel's kill switches")


@pytest.fixture
def effects(tmp_path):
    return tmp_path / "effects"


@pytest.fixture(params=["Counter", "PlainCounter"])
async def start_holder(request, effects):
    """Each test runs on a class that saves itself, and on a plain one."""
    nodes = []

    async def start(method="Counter.scribble", processes=2, launcher=()):
        method = method.replace("Counter", request.param)
        command = [*launcher, sys.executable, "-m", "tests.sandbox.holder", method, str(effects)]
        root = Path(__file__).parents[2]
        nodes.append(node := psutil.Popen(command, cwd=root, stdout=subprocess.PIPE, text=True))
        node.stateful = await pids_in(f"{effects}.pids", processes)
        node.stateless = await pids_in(f"{effects}.stateless", TREE_SIZE)
        node.family = node.children(recursive=True)
        (node.watchdog,) = (
            each for each in node.children() if "watchdog_main" in str(each.cmdline())
        )
        return node

    yield start
    for node in nodes:
        send([node, *getattr(node, "family", ())], signal.SIGKILL)
        node.communicate()


@pytest.fixture(params=[1, 2], ids=["cgroup v1", "cgroup v2"])
async def freezer(request, start_holder):
    """It asks for `start_holder` so as to thaw before that waits for the node."""
    try:
        made = Freezer(request.param)
    except OSError as error:
        cannot_run(str(error))
    yield made
    await made.close()


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


async def stop(processes):
    def stopped(process):
        with suppress(psutil.NoSuchProcess):
            # A parent in `vfork` sleeps, and cannot stop, for as long as its child is stopped.
            return process.status() not in (psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING)
        return True

    send(processes, signal.SIGSTOP)
    await until(lambda: all(map(stopped, processes)))


async def almost_as_long_as_a_host_waits():
    """In steps, so that a stall of the whole machine, its kernel included, uses up only one."""
    for _ in range(round(LEASE_WAIT_S / 0.1) - 1):
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("paused", ["the controller", "every process"])
async def test_a_paused_holder_is_dead_before_the_host_stops_waiting(start_holder, paused, effects):
    holder = await start_holder()
    await until(effects.exists)
    frozen = [holder, *holder.family] if paused == "every process" else [holder]
    await stop(frozen)
    await almost_as_long_as_a_host_waits()
    assert all(map(doomed, holder.stateful))
    await until(lambda: not any(map(alive, holder.stateful)))
    written = effects.read_text()
    send(frozen, signal.SIGCONT)
    assert await asyncio.to_thread(holder.stdout.readline) == "FREE\n"
    assert await asyncio.to_thread(holder.stdout.readline) == "unbound\n"
    assert effects.read_text() == written
    assert all(map(alive, holder.stateless))


async def test_nothing_of_a_frozen_holder_runs_after_the_thaw(freezer, start_holder, effects):
    holder = await start_holder("SyncCounter.write_every_way", WRITERS, freezer.launcher)
    await until(effects.exists)
    await freezer.freeze()
    await almost_as_long_as_a_host_waits()
    spared = [pid for pid in holder.stateful if not doomed(pid)]
    size = effects.stat().st_size
    freezer.thaw()
    assert await asyncio.to_thread(holder.stdout.readline) == "FREE\n"
    await until(lambda: not any(map(alive, holder.stateful)))
    assert (effects.stat().st_size - size, spared) == (0, [])
    assert all(map(alive, holder.stateless))


async def test_a_subprocess_does_not_start_until_the_kernel_can_kill_it(start_holder, effects):
    holder = await start_holder("Counter.touch_when_told", 1)
    await stop([holder])
    await stop([holder.watchdog])
    Path(f"{effects}.go").touch()  # noqa: ASYNC240
    await until(lambda: not any(map(alive, holder.stateful)))
    holder.resume()
    assert await asyncio.to_thread(holder.stdout.readline) == "FREE\n"
    assert not effects.exists()


@pytest.fixture
def alarms_stand_still(tmp_path, monkeypatch):
    """The holder's lease watchdog runs from a copy of its package, in which an alarm kills
    nothing."""
    package = shutil.copytree(Path(killing.__file__).parent, tmp_path / "killing")
    with (package / "alarm.py").open("a") as source:
        source.write("\nkill_on_event = lambda descriptor, group: None\n")
    monkeypatch.setenv("WATCHDOG_PACKAGE", str(package))


@pytest.mark.usefixtures("alarms_stand_still")
async def test_a_worker_that_wakes_before_the_fuse_can_kill_it_does_nothing(start_holder, effects):
    """As on a suspended machine. Holding the lease watchdog's pipes open keeps its kill switches
    whole."""
    holder = await start_holder()
    await until(effects.exists)
    worker = next(p for p in holder.family if p.pid in holder.stateful and p.name() != "sh")
    with ExitStack() as held:
        for end in filter(is_kill_switch, descriptors(holder.watchdog.pid)):
            with suppress(FileNotFoundError):
                held.callback(os.close, os.open(end, os.O_RDWR))
        await stop([holder, *holder.family])
        await until(lambda: not alive(holder.watchdog.pid))
        await almost_as_long_as_a_host_waits()
        assert not doomed(worker.pid), "only the worker itself is left to enforce the lease"
        written = effects.read_text()
        worker.resume()
        await until(lambda: not alive(worker.pid))
        assert effects.read_text() == written


async def test_workers_and_all_their_descendants_die_with_the_node(start_holder):
    """The worker has a kill switch, of two descriptors, for its child and for each of two daemons.
    The pipe that wakes its reaper looks like a fourth."""
    holder = await start_holder()
    worker = psutil.Process(holder.stateless[-1]).parent()
    await until(lambda: sum(map(is_kill_switch, descriptors(worker.pid))) == 8)
    holder.kill()
    await until(lambda: not any(alive(process.pid) for process in holder.family))


@pytest.mark.parametrize("fault", ["killed", "paused"])
async def test_a_daemon_that_has_no_tether_yet_dies_too(fault, start_holder, effects):
    holder = await start_holder("Counter.start_a_daemon_unseen", 1)
    (daemon,) = holder.stateful
    if fault == "killed":
        holder.kill()
    else:
        await stop([holder, *holder.family])
    await almost_as_long_as_a_host_waits()
    assert doomed(daemon)


@pytest.mark.xfail(
    strict=True, reason="a frozen reaper cannot kill a daemon that has no kill switch"
)
async def test_and_so_it_does_under_a_freezer(freezer, start_holder):
    holder = await start_holder("Counter.start_a_daemon_unseen", 1, freezer.launcher)
    await freezer.freeze()
    await almost_as_long_as_a_host_waits()
    assert all(map(doomed, holder.stateful))


def descriptors(pid):
    return list(Path(f"/proc/{pid}/fd").iterdir())


def is_kill_switch(descriptor):
    with suppress(OSError):
        flags = (descriptor.parent.with_name("fdinfo") / descriptor.name).read_text().split()[3]
        return descriptor.is_fifo() and bool(int(flags, 8) & os.O_ASYNC)
    return False
