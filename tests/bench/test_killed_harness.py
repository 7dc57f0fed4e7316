"""A benchmark that is killed leaves nothing running."""

import asyncio
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
from click.testing import CliRunner

from stoker.bench.kit import Kit
from stoker.cli.bench import bench
from tests.bench.tiny import write_tiny

SMOKE = Path(__file__).parents[2] / "scenarios/smoke.toml"
LATE_FAULT = '\n[[faults]]\nat_s = 500\ndo = "kill"\ntarget = "host"\ncount = 1\nfor_s = 1\n'


def alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def test_a_sigterm_that_lands_inside_an_agent_stops_a_simulation(tmp_path, monkeypatch):
    deliveries = []

    def record_delivery(*row):
        deliveries.append(row)
        if len(deliveries) == 10:
            signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr(Kit, "record_delivery", record_delivery)
    handlers = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}
    try:
        ran = CliRunner().invoke(bench, [write_tiny(tmp_path), "--sim", f"--out={tmp_path}/out"])
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
    assert ran.exit_code == 1 and "Aborted!" in ran.output
    assert len(deliveries) < 20 and not list((tmp_path / "out").iterdir())


async def test_load_generators_die_with_their_harness(etcd, tmp_path, until):
    """With a fault in its scenario, a generator would go on to read its sessions again."""
    (scenario := tmp_path / "faulty.toml").write_text(SMOKE.read_text() + LATE_FAULT)
    settings = ["--set=run.measure_s=600", "--set=load.sessions=4", f"--out={tmp_path / 'out'}"]
    command = [sys.executable, "-m", "stoker", "bench", scenario, *settings]
    harness, generators = psutil.Popen(command, stdout=subprocess.DEVNULL), []

    def connected_generators():
        assert harness.poll() is None
        with suppress(psutil.Error):
            found = [p for p in harness.children(True) if "stoker.bench.users" in str(p.cmdline())]
            return [p for p in found if len(p.net_connections()) > 1]

    try:
        generators = await until(connected_generators, 120)
        await asyncio.sleep(1)
        harness.kill()
        await until(lambda: not any(map(alive, generators)), 20)
    finally:
        for process in filter(alive, [harness, *generators]):
            process.kill()
        harness.wait()
