"""A worker that dies while its node is paused leaves its process id to any stranger."""

import asyncio
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import patch

import psutil
import pytest

from stoker.sandbox.killing import watchdog_main
from stoker.sandbox.killing.timer import watchdog_clock
from stoker.sandbox.pipe import INTERRUPT
from stoker.sandbox.pool import process
from tests.needs import cannot_run
from tests.sandbox.rig import sandboxes, until, value

OWN_IDS = ["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]


def replace_with_a_stranger(pid):
    """It blocks the node's loop, as a pause does. The stranger has a child, and echoes."""
    psutil.Process(pid).kill()
    command = ["sh", "-c", f"trap 'exit 1' {INTERRUPT:d}; exec 3<&0; cat <&3 & echo; wait"]
    while True:
        time.sleep(0.01)
        Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
        stranger = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0
        )
        stranger.stdout.readline()
        if stranger.pid == pid:
            return stranger
        stranger.communicate()


async def resume_beside_a_stranger(action):
    async with sandboxes() as rig:
        pid = value(await rig.call("wait_for", {"path": "/", "started": "/dev/null"}))
        await rig.until_no_worker_is_starting()
        (worker,) = (each for each in rig.boxes._runner._crew_of if each._pid == pid)
        stranger = replace_with_a_stranger(pid)
        assert not getattr(worker, action)()
    assert stranger.communicate(b"alive")[0] == b"alive"
    assert stranger.returncode == 0


async def resume_before_reading_the_id():
    late, strangers, read_line = [], [], process._read_line

    async def read_late(fate):
        line = await read_line(fate)
        if line.startswith(b"pid") and not late:
            late.append(int(line.split()[1]))
            await asyncio.sleep(0.02)  # Births are counted in hundredths of a second.
            # Another worker that is starting could take the id instead.
            await until(lambda: sum(not each.ready for each in workers) == 1)
            strangers.append(replace_with_a_stranger(*late))
        return line

    async with sandboxes() as rig:
        value(await rig.call("pid"))
        await rig.until_no_worker_is_starting()
        with patch.object(process, "_read_line", read_late):
            for worker in (workers := rig.boxes._runner._crew_of):
                worker.kill()
            await until(lambda: not any(each.killed for each in workers))
            value(await rig.call("pid"))
            await until(lambda: strangers)
    assert strangers[0].communicate(b"alive")[0] == b"alive"


async def watch_beside_a_stranger(action):
    """The worker dies before the lease watchdog reads its request, or between two renewals."""
    worker = await asyncio.create_subprocess_exec("sleep", "600", process_group=0)
    await asyncio.sleep(0.02)
    watchdog = watchdog_main._LeaseWatchdog(memoryview(bytearray(8)).cast("d"))
    watchdog.postpone(watchdog_clock() + 600)
    answer, asker = socket.socketpair()
    if action == "renewal":
        watchdog.take(worker.pid, asker)
    answer.close()
    stranger = replace_with_a_stranger(worker.pid)
    if action == "request":
        watchdog.take(worker.pid, asker)
    with patch.object(watchdog_main, "LIFE_S", 0):
        watchdog.tend()
    assert not watchdog._groups, "its alarm would kill the stranger"
    assert stranger.communicate(b"alive")[0] == b"alive"


OF_THE_WATCHDOG = "request", "renewal"


@pytest.mark.parametrize("action", ["kill", "interrupt", "programs", "start", *OF_THE_WATCHDOG])
def test_a_resumed_node_leaves_a_stranger_with_its_worker_s_id_alone(action):
    if not shutil.which("unshare") or subprocess.call([*OWN_IDS, "true"]):
        cannot_run("this user cannot have process ids of its own")
    command = [*OWN_IDS, sys.executable, "-m", "tests.sandbox.test_reused_ids", action]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, timeout=120)


if __name__ == "__main__":
    (action,) = sys.argv[1:]
    play = watch_beside_a_stranger if action in OF_THE_WATCHDOG else resume_beside_a_stranger
    asyncio.run(resume_before_reading_the_id() if action == "start" else play(action))
