"""A cluster of a probe's own, and a second cell for it."""

import asyncio
import contextlib
from dataclasses import replace

from audit import sabotage
from audit.processes import Node
from audit.runs import beside


@contextlib.asynccontextmanager
async def founded(lab, edits=(), app=""):
    """On empty disks. It leaves them empty for the next probe too."""

    async def afresh(text, source, **settings):
        async with lab.machine.down(lab.machine.nodes.values()):
            lab.plan.config.write_text(text)
            lab.rewrite(**settings)
            for node in lab.machine.nodes.values():
                node.source, node.version = source, "1"
                await node.spoil_disk("empty")
        await lab.wire.ready()

    before, source = lab.plan.config.read_text(), lab.plan.folder / lab.name()
    await afresh(before, sabotage.changed(edits, source), app=app or lab.setting("app"))
    yield
    if all(lab.held):  # Otherwise the disks are evidence.
        await afresh(before, "")


@contextlib.asynccontextmanager
async def second_cell(lab):
    """Its nodes run, and wait for `stoker cell add`. Use it inside `founded`."""
    plan, machine, hosts = lab.plan, lab.machine, lab.wire.hosts
    (both := replace(plan, places=[])).lay_out([], cells=2)
    first, places = plan.places, [place for place in both.places if place.cell]
    for place in places:
        place.ip = plan.ip(100 + places.index(place))

    async def keep():
        await asyncio.gather(*(machine.nodes[place.name].keep() for place in places))

    plan.places = first + places
    lab.rewrite(**plan.tables())
    assert (await lab.command("certs", plan.config))[0] == 0
    try:
        for place in places:
            prefix = machine.network.prefixes.get(place.name) or machine.network.connect(place)
            node = machine.nodes[place.name] = Node(plan, place, prefix)
            node.source = machine.nodes[first[0].name].source
            await node.spoil_disk("empty")
        async with beside(keep()):
            yield
    finally:
        plan.places, lab.wire.hosts = first, hosts
        for place in places:
            machine.nodes.pop(place.name, None)


async def cell(lab, verb, *arguments):
    """Repeats the command until it succeeds."""
    while (ended := await lab.command("cell", verb, lab.plan.config, *arguments))[0]:
        print(f"  `cell {verb}` is repeated: {ended[1].strip()[-200:]!r}", flush=True)
        await asyncio.sleep(1)


def blob_files(lab):
    paths = (path for member in lab.nodes("ledger") for path in member.disk.glob("blobs/*/*"))
    return [str(path.relative_to(lab.plan.folder)) for path in paths]
