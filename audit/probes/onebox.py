"""`stoker dev` and `stoker up`: killed under load, they carry on from their folder."""

import asyncio
import contextlib

from audit.plan import STOKER, Place
from audit.probes.lab import Lab
from audit.probes.operations import Crowd
from audit.processes import Node
from audit.runs import beside
from audit.wire import Wire

PORT = 7420
"""It is free, in the run's own network namespace."""


@contextlib.asynccontextmanager
async def one_box(outer, command, app):
    """Gives a lab for it, and its process."""
    mock = f"mock=http://{outer.plan.of('mock')[0].address()}"
    plan, wire = outer.plan, Wire(outer.plan)
    wire.hosts = {command: f"http://127.0.0.1:{PORT}"}
    lab = Lab(plan, wire, None)
    lab.held, lab.name = outer.held, outer.name
    node = Node(plan, Place(f"{command}-{outer.name()}", "box", 0, "127.0.0.1", [PORT]))
    node.command = [*STOKER, command, app, "--model", mock, "--data", str(node.disk)]
    async with contextlib.aclosing(wire), beside(node.keep()):
        yield lab, node
        async with node.down():
            pass


async def one_machine_commands(outer):
    for command in ("dev", "up"):
        async with one_box(outer, command, "audit.probes.app:app") as (lab, node):
            await _kill_under_load(lab, node)
            for headers in ({"Origin": "https://example.org"}, {"Host": "example.org"}):
                reply = await lab.call("GET", "/v1/sessions", headers=headers)
                lab.expect(f"{command} refuses {headers}", reply.status, 403)


async def _kill_under_load(lab, node):
    async with Crowd(lab).talking() as crowd:
        for scope, gently in (("tree", False), ("main", False), ("main", True)):
            async with node.down(scope, gently):
                pass
            await asyncio.sleep(1)
            claim = f"{node.name} carries on after a {'stop' if gently else f'kill of its {scope}'}"
            lab.expect(claim, await crowd.goes_on(), True)
    damaged = []
    for id, seen in crowd.events.items():
        events = await lab.events(id)
        lines = events[-1]["lines"]
        whole = all(event["lines"] == lines[:n] for n, event in enumerate(events, 1))
        if events[: len(seen)] != seen or not whole:
            damaged.append(id)
    lab.expect("  with every event and all state", damaged, [])


PROBES = [one_machine_commands]
