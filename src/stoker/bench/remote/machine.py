"""One machine's part of a run: keeps its processes alive, and hands out their records."""

import asyncio
import time
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec import Struct, structs

from stoker.bench.planning.layout import role_of, setup_for
from stoker.bench.planning.plan import Plan
from stoker.bench.records import LAYOUTS
from stoker.bench.remote.relay import Relay
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.runs import Sample
from stoker.bench.staging.conductor import Say
from stoker.bench.staging.real import write_app
from stoker.bench.staging.standins import Standins
from stoker.bench.staging.usage import Meter
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.errors import ConfigError
from stoker.net.tls import server_context

_RESTART_S = 2.0


class MachineRecords(Struct):
    """The answer to a list of how many bytes of each file the driver has."""

    started_at: float
    """Tells this start of the machine's server from others."""
    asked_at: float
    answered_at: float
    sample: Sample | None
    rows: dict[str, bytes]
    """What follows, for every file that there is."""


async def serve(run_spec: RunSpec, machine: str, data: Path, records: Path, say: Say) -> None:
    """Until cancelled. A process that dies is started again, on the same data."""
    if machine not in run_spec.machines:
        raise ConfigError(f"the plan has no machine {machine!r}: {', '.join(run_spec.machines)}")
    job, app = run_spec.job, data / "workload.py"
    names = [
        name for name in run_spec.machines[machine] if role_of(name, run_spec.config) != "load"
    ]
    raise_file_limit()
    for folder in (data / "logs", records):
        folder.mkdir(parents=True, exist_ok=True)
    setup = setup_for(Plan(job.scenario), job.speed, str(records))
    write_app(setup, app)
    config = structs.replace(run_spec.config, app=str(app), data=str(data / "cluster"))
    cluster = LocalCluster(config, logs=data / "logs")
    fleets = {name: fleet for name, fleet in run_spec.standins.items() if name in names}
    standins = Standins(fleets, setup, data, lambda name: Launch())
    relay = Relay(run_spec, machine, records, data / "logs")

    def roles() -> dict[int, str]:
        children = cluster.children | standins.children
        found = {child.pid: role_of(name, cluster.config) for name, child in children.items()}
        return found | {generator.process.pid: "load" for generator in relay.running}

    meter, started_at = Meter(roles), time.time()

    async def fetched(request: web.Request) -> web.Response:
        offsets = msgspec.json.decode(await request.read(), type=dict[str, int])
        at, sample = time.time(), meter.samples[-1] if meter.samples else None
        rows = await asyncio.to_thread(new_rows, records, offsets)
        answer = MachineRecords(started_at, at, time.time(), sample, rows)
        return web.Response(body=msgspec.msgpack.encode(answer))

    server = web.Application()
    server.router.add_post("/records", fetched)
    server.router.add_get(Relay.ROUTE, relay.handle)
    runner = web.AppRunner(server, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    assert run_spec.config.tls is not None
    site = web.TCPSite(
        runner, machine, run_spec.port, ssl_context=server_context(run_spec.config.tls)
    )
    try:
        await site.start()
    except OSError as error:
        raise ConfigError(f"cannot listen on {machine}:{run_spec.port}: {error}") from None
    metering = asyncio.create_task(meter.run())
    try:
        while True:
            for name in names:
                owner = standins if name in fleets else cluster
                if name not in owner.children or owner.children[name].exit_code is not None:
                    say(f"starting {name}; its log is in {data / 'logs'}")
                    owner.start(name)
            await asyncio.sleep(_RESTART_S)
    finally:
        metering.cancel()
        standins.stop()
        await cluster.stop()
        await runner.cleanup()


def new_rows(records: Path, offsets: dict[str, int]) -> dict[str, bytes]:
    """Each file's whole rows past its offset. A written row never ends in a zero byte."""
    found = {}
    for layout in LAYOUTS:
        for path in records.glob(f"*{layout.suffix}"):
            offset = offsets.get(path.name, 0)
            with path.open("rb", buffering=0) as file:
                file.seek(offset)
                size = len(file.readall().rstrip(b"\0"))
                # The first read may have passed a row just before it was written.
                file.seek(offset)
                found[path.name] = file.read(size - size % layout.row.size)
    return found
