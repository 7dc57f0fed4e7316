"""One machine's part of a run: keeps its processes alive, and hands out their records."""

import asyncio
import shutil
import time
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec import structs

from stoker.bench.planning.layout import role_of, setup_for
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.remote.checking import COPIES, Checker, MachineRecords, Wanted, connect, new_rows
from stoker.bench.remote.relay import GeneratorRelay
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.runs import Course
from stoker.bench.staging.conductor import Say
from stoker.bench.staging.real import directories_in, write_app
from stoker.bench.staging.standins import Standins
from stoker.bench.staging.usage import Meter
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.errors import ConfigError
from stoker.net.tls import server_context

_RESTART_S = 2.0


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
    setup = setup_for(WorkPlan(job.scenario), job.speed, str(records))
    write_app(setup, app)
    config = structs.replace(run_spec.config, app=str(app), data=str(data / "cluster"))
    config.directories = directories_in(data)
    cluster = LocalCluster(config, logs=data / "logs")
    fleets = {name: fleet for name, fleet in run_spec.standins.items() if name in names}
    standins = Standins(fleets, setup, data, lambda name: Launch())
    relay = GeneratorRelay(run_spec, machine, records, data / "logs")

    def roles() -> dict[int, str]:
        children = [*(cluster.children | standins.children).items()]
        children += [(name, old) for name, old in cluster.replaced if old.exit_code is None]
        found = {child.pid: role_of(name, cluster.config) for name, child in children}
        return found | {generator.process.pid: "load" for generator in relay.running}

    meter, started_at = Meter(roles), time.time()

    async def fetched(request: web.Request) -> web.Response:
        wanted = msgspec.json.decode(await request.read(), type=Wanted)
        at, sample = time.time(), meter.samples[-1] if meter.samples else None
        rows = await asyncio.to_thread(new_rows, records, wanted)
        answer = MachineRecords(started_at, at, time.time(), sample, rows)
        return web.Response(body=msgspec.msgpack.encode(answer))

    async def findings(request: web.Request) -> web.Response:
        course = msgspec.json.decode(await request.read(), type=Course)
        return web.Response(body=await checker.find(course))

    async def replaced(request: web.Request) -> web.Response:
        if (name := request.match_info["name"]) not in cluster.children:
            raise web.HTTPNotFound
        try:
            await cluster.replace(name)
        except ConfigError as error:
            return web.Response(status=409, text=str(error))
        return web.Response()

    http, server, duties = connect(run_spec), web.Application(client_max_size=0), [meter.run]
    if machine in (checkers := run_spec.checkers):
        shutil.rmtree(copies := records / COPIES, ignore_errors=True)
        checker = Checker(http, run_spec, copies, checkers.index(machine), len(checkers))
        server.router.add_post("/findings", findings)
        duties.append(checker.collect)
    server.router.add_post("/records", fetched)
    server.router.add_post("/replace/{name}", replaced)
    server.router.add_get(GeneratorRelay.ROUTE, relay.handle)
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
    tasks = [asyncio.create_task(duty()) for duty in duties]
    try:
        while True:
            for name in names:
                owner = standins if name in fleets else cluster
                if name not in owner.children or owner.children[name].exit_code is not None:
                    say(f"starting {name}; its log is in {data / 'logs'}")
                    owner.start(name)
            for task in (task for task in tasks if task.done()):
                task.result()
            await asyncio.sleep(_RESTART_S)
    finally:
        for task in tasks:
            task.cancel()
        await http.close()
        standins.stop()
        await cluster.stop()
        await runner.cleanup()
